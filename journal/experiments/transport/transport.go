//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"

	"example.org/entente/journal/experiments/trial"
)

// A transport joins two sites, and returns what opens one stream and gives both its ends.
type transport func(a, b *site) func() (near, far io.ReadWriter)

var transports = map[string]transport{
	"bbr": overTCP("bbr"), "cubic": overTCP("cubic"), "quic": overQUIC(true), "quics": overQUIC(false),
}

// secure serves both ends.
var secure = func() *tls.Config {
	public, private, err := ed25519.GenerateKey(nil)
	trial.Check(err)
	template := &x509.Certificate{DNSNames: []string{"far"}, NotAfter: time.Now().Add(24 * time.Hour)}
	der := trial.Must(x509.CreateCertificate(rand.Reader, template, template, public, private))
	roots := x509.NewCertPool()
	roots.AddCert(trial.Must(x509.ParseCertificate(der)))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}, RootCAs: roots,
		ServerName: "far", NextProtos: []string{"contest"}, CurvePreferences: []tls.CurveID{tls.X25519},
	}
}()

// overTCP gives each stream a connection, with a gateway's limit on unsent bytes.
func overTCP(congestion string) transport {
	tune := func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			trial.Check(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion))
			trial.Check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 64<<10))
		})
	}
	return func(a, b *site) func() (io.ReadWriter, io.ReadWriter) {
		var listener net.Listener
		b.within(func() {
			config := net.ListenConfig{Control: tune}
			config.SetMultipathTCP(false)
			listener = trial.Must(config.Listen(context.Background(), "tcp4", b.address+":0"))
		})
		return func() (io.ReadWriter, io.ReadWriter) {
			var near net.Conn
			a.within(func() { near = trial.Must((&net.Dialer{Control: tune}).Dial("tcp4", listener.Addr().String())) })
			client, server := tls.Client(near, secure), tls.Server(trial.Must(listener.Accept()), secure)
			go func() { trial.Check(client.Handshake()) }()
			trial.Check(server.Handshake())
			return client, server
		}
	}
}

// overQUIC puts all streams on one connection, or gives each its own.
func overQUIC(shared bool) transport {
	// Windows so wide that only congestion control limits a sender.
	config := &quic.Config{
		InitialStreamReceiveWindow: 4 << 20, InitialConnectionReceiveWindow: 15 << 20,
		HandshakeIdleTimeout: time.Minute, MaxIdleTimeout: 5 * time.Minute,
	}
	socket := func(s *site) (t *quic.Transport) {
		s.within(func() { t = &quic.Transport{Conn: trial.Must(net.ListenPacket("udp4", s.address+":0"))} })
		return t
	}
	return func(a, b *site) func() (io.ReadWriter, io.ReadWriter) {
		ctx, dialler, listener := context.Background(), socket(a), trial.Must(socket(b).Listen(secure, config))
		var client, server *quic.Conn
		return func() (io.ReadWriter, io.ReadWriter) {
			if client == nil || !shared {
				client = trial.Must(dialler.Dial(ctx, listener.Addr(), secure, config))
				server = trial.Must(listener.Accept(ctx))
			}
			// The far end learns of a stream from its first byte.
			near := trial.Must(client.OpenStreamSync(ctx))
			trial.Must(near.Write([]byte{0}))
			far := trial.Must(server.AcceptStream(ctx))
			trial.Must(io.ReadFull(far, []byte{0}))
			return near, far
		}
	}
}
