package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"example.org/entente/internal/platform/rpc"
)

// protocol is the link's name and version, as TLS negotiates it.
const protocol = "entente/2"

// handshakeTimeout allows for a whole pool's handshakes sharing 50 kbit/s.
const handshakeTimeout = 20 * time.Second

// A hello is the first thing that the dialler sends on each connection, after TLS.
type hello struct {
	Use  use
	Slot uint16  // which of the dialler's targets this is; a new link replaces the old one of its slot
	Link [8]byte // its dialler's process, then random; the same on all connections of one link
}

// A use is what a connection is for.
type use byte

const (
	useControl       use = 'C' // signals, for as long as the link lives
	useDiallerCalls  use = 'D'
	useListenerCalls use = 'L'
)

func (h hello) write(w io.Writer) error { return binary.Write(w, binary.BigEndian, h) }

func readHello(r io.Reader) (h hello, err error) {
	err = binary.Read(r, binary.BigEndian, &h)
	return h, err
}

// A signal is the first byte of a message on the control connection, and most often all of it.
type signal byte

const (
	// Each end repeats one of these three as its heartbeat.
	signalReady  signal = 'r'
	signalPaused signal = 'p'
	signalNarrow signal = 'n' // full packets do not cross
	// The listener asks the dialler for one more connection to call on.
	signalWant signal = 'w'
	// Either end sounds the link, and the other answers. Each is followed by an echo;
	// a sounding fills in only Sent and Given.
	signalSounding signal = 's'
	signalEcho     signal = 'e'
	// The listener says why it refuses the link, and closes it.
	signalNotInTreaty signal = 't'
	signalWrongKey    signal = 'k'
	signalFormerSite  signal = 'f' // followed by a Site's Proof
)

// tlsConfig serves both ends. Neither uses the web's chains of authority, names
// or dates: admit decides, from pinned keys. The handshake is as small as TLS 1.3
// allows, since a link pays for a pool of them each time that it comes up.
func (g *Gateway) tlsConfig() *tls.Config {
	return &tls.Config{
		Certificates:                []tls.Certificate{g.Certificate},
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		NextProtos:                  []string{protocol},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // its small first records each take a packet of TCP's first windows
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
	}
}

// admit returns who holds a certificate, or the Trouble that keeps them out.
func (g *Gateway) admit(certificate *x509.Certificate) (rpc.Peer, error) {
	peer, err := g.Identify(certificate)
	if _, named := g.currentTerms().Partners[peer.Network]; !named && peer.Network != "" {
		return peer, Trouble{NotInTreaty, fmt.Sprintf("the treaty in force here does not name %.64q as a partner", peer.Network)}
	}
	if err != nil {
		return peer, Trouble{WrongKey, "the other end's key is not a gateway's under a root key that the treaty pins: " + err.Error()}
	}
	return peer, nil
}
