package linksim

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab/ports"
)

// serve runs a link to a server that handles each connection, and returns a way to dial it.
func serve(t testing.TB, p Profile, handle func(net.Conn)) (*Link, func() net.Conn) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for {
			c, err := server.Accept()
			if err != nil {
				return
			}
			go func() { handle(c); c.Close() }()
		}
	}()
	link := New(p)
	t.Cleanup(func() { link.Close(); server.Close() })
	entrance, err := link.Forward(A, "127.0.0.1:0", server.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	return link, func() net.Conn {
		c, err := net.Dial("tcp", entrance)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		return c
	}
}

func echo(c net.Conn) { _, _ = io.Copy(c, c) }

func ping(c net.Conn, patience time.Duration) error {
	_ = c.SetDeadline(time.Now().Add(patience))
	if _, err := c.Write([]byte{1}); err != nil {
		return err
	}
	_, err := c.Read(make([]byte, 1))
	return err
}

func TestConnectionsShareTheRateAndLoseNothing(t *testing.T) {
	p := Profile{BitsPerSecond: 16e6, RoundTrip: 20 * time.Millisecond}
	link, dial := serve(t, p, echo)
	const streams, size = 4, 200_000
	start := time.Now()
	var all sync.WaitGroup
	for range streams {
		c, sent := dial(), make([]byte, size)
		_, _ = rand.Read(sent)
		all.Go(func() { _, _ = c.Write(sent); _ = c.(*net.TCPConn).CloseWrite() })
		all.Go(func() {
			if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("got %d bytes back, error %v; want the %d sent", len(got), err, size)
			}
		})
	}
	all.Wait()
	if took, least := time.Since(start), p.timeFor(streams*size)-catchUp; took < least {
		t.Errorf("took %v, but the cap allows no less than %v", took, least)
	}
	if a, b := link.Bytes(A), link.Bytes(B); a != streams*size || b != a {
		t.Errorf("counted %d and %d bytes, want %d each way", a, b, streams*size)
	}
}

func TestSettingUpCostsARoundTrip(t *testing.T) {
	p := Profile{RoundTrip: 80 * time.Millisecond}
	_, dial := serve(t, p, echo)
	start := time.Now()
	if err := ping(dial(), time.Minute); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(start); took < 2*p.RoundTrip {
		t.Errorf("first answer after %v, want two round trips of %v", took, p.RoundTrip)
	}
}

func TestCuts(t *testing.T) {
	link, dial := serve(t, Profile{}, echo)
	c := dial()
	if err := ping(c, time.Minute); err != nil {
		t.Fatal(err)
	}
	link.Silence(B)
	if err := ping(c, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) || link.Up() {
		t.Fatalf("during a one-way cut: %v, want silence", err)
	}
	link.Cut()
	if ping(c, time.Minute) == nil || ping(dial(), time.Minute) == nil {
		t.Fatal("a cut link answered")
	}
	link.Heal()
	if err := ping(dial(), time.Minute); err != nil || !link.Up() {
		t.Fatalf("after healing: %v", err)
	}
}

// BenchmarkRate reports what eight streams get out of each profile, and how evenly.
func BenchmarkRate(b *testing.B) {
	for _, p := range profiles {
		b.Run(p.Name, func(b *testing.B) {
			_, dial := serve(b, p, func(c net.Conn) {
				for buf := make([]byte, 256<<10); ; {
					if _, err := c.Write(buf); err != nil {
						return
					}
				}
			})
			const span = 3 * time.Second
			var got [8]int
			var all sync.WaitGroup
			from := time.Now().Add(2*p.RoundTrip + time.Second/2)
			for i := range got {
				c := dial()
				_ = c.SetDeadline(from.Add(span))
				all.Go(func() {
					for buf := make([]byte, 256<<10); ; {
						n, err := c.Read(buf)
						if err != nil {
							return
						} else if time.Now().After(from) {
							got[i] += n
						}
					}
				})
			}
			all.Wait()
			sum, least := 0, got[0]
			for _, n := range got {
				sum, least = sum+n, min(least, n)
			}
			b.ReportMetric(float64(sum)*8/1e6/span.Seconds(), "Mbit/s")
			b.ReportMetric(float64(least*len(got))/float64(sum), "least/mean")
		})
	}
}

// A child that is being started has a copy of every socket.
func TestAClosedLinksPortIsFreeWhileAChildHoldsItsSocket(t *testing.T) {
	old, next := New(Profile{}), New(Profile{})
	defer next.Close()
	port, release, err := ports.Reserve(1)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	address, err := old.Forward(A, ports.Address(port), "127.0.0.1:1")
	if err != nil {
		t.Fatal(err)
	}
	inherited, err := old.listeners[0].(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer inherited.Close()
	old.Close()
	if _, err := next.Forward(A, address, "127.0.0.1:1"); err != nil {
		t.Error(err)
	}
}
