package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"example.org/entente/internal/platform/socket"
)

const (
	// beat is the time between the dialler's heartbeats. The listener answers
	// each at once, so that its heartbeat and TCP's acknowledgement share a packet.
	beat = 2500 * time.Millisecond
	// silentChecks is the number of checks, a second apart, that must find no new
	// byte before a link is dead. Counting checks, not time, keeps a gateway
	// that was itself suspended from blaming its links.
	silentChecks = 6
)

// listen reads the partner's signals. It calls admitted when the partner has let this gateway in.
func (l *link) listen(control io.Reader, admitted func()) error {
	in := bufio.NewReaderSize(control, 256)
	for {
		b, err := in.ReadByte()
		var e echo
		if s := signal(b); err == nil && (s == signalSounding || s == signalEcho) {
			err = binary.Read(in, binary.BigEndian, &e)
		}
		if err != nil {
			return Trouble{Lost, "the connection closed: " + err.Error()}
		}
		switch s := signal(b); s {
		case signalReady, signalPaused, signalNarrow:
			admitted()
			l.hear(s)
		case signalWant:
			if l.dialler() {
				l.supply(useListenerCalls)
			}
		case signalSounding:
			answer := &echo{e.Sent, time.Since(l.began), e.Given, l.received.Load(), l.proof.full.Load()}
			l.answer.Store(answer)
			// With over four packets in flight, BBR would often hold this connection back, and that looks like a queue.
			if l.pacer.soundsSoon() {
				time.AfterFunc(soundingGap, func() {
					if l.answer.Load() == answer {
						l.wake()
					}
				})
			} else {
				l.wake()
			}
		case signalEcho:
			l.pacer.hear(e, time.Since(l.began))
			l.proof.theirs.Store(e.Full)
			l.proof.echoed.Store(int64(e.Sent))
		case signalNotInTreaty:
			return Trouble{NotInTreaty, "the treaty in force at the partner does not name this network"}
		case signalFormerSite:
			return l.hearSuperseded(in)
		case signalWrongKey:
			return Trouble{WrongKey, "the partner does not accept this gateway's key under the root key that its treaty pins"}
		default:
			return Trouble{Lost, fmt.Sprintf("the partner sent the unknown signal %q", b)}
		}
	}
}

func (l *link) hear(s signal) {
	l.g.mu.Lock()
	defer l.g.mu.Unlock()
	if l.theirs != s {
		l.theirs = s
		l.reconsider()
		l.g.changed.Raise()
	} else if !l.dialler() {
		l.pinged.Store(true)
		l.wake()
	}
}

func (l *link) wake() { nudge(l.speak) }

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// talk writes this end's signals. The listener also beats unprompted, in case
// the dialler's heartbeats are stuck behind a backlog.
func (l *link) talk(control io.Writer) error {
	period := beat
	if !l.dialler() {
		period += beat / 5
	}
	next := time.NewTimer(period)
	defer next.Stop()
	var said signal
	for due := false; ; due = false {
		select {
		case <-l.speak:
		case <-next.C:
			due = true
		case <-l.ctx.Done():
			return nil
		}
		l.g.mu.Lock()
		ours := l.ours
		l.g.mu.Unlock()
		out := bytes.Repeat([]byte{byte(signalWant)}, int(l.wanted.Swap(0)))
		if (l.pinged.Swap(false) || due || ours != said) && ours != 0 {
			out, said = append(out, byte(ours)), ours
			next.Reset(period)
		}
		if said != 0 && l.sound.Swap(false) {
			out = l.pacer.sounding(time.Since(l.began)).appendAs(out, signalSounding)
		}
		if e := l.answer.Swap(nil); e != nil {
			out = e.appendAs(out, signalEcho)
		}
		if _, err := control.Write(out); err != nil {
			return Trouble{Lost, "the connection closed: " + err.Error()}
		}
	}
}

func (e echo) appendAs(out []byte, s signal) []byte {
	out, _ = binary.Append(append(out, byte(s)), binary.BigEndian, e) // its size is fixed
	return out
}

// guard holds the link to the terms as they change, and returns when it is barred or silent.
func (l *link) guard() error {
	check := time.NewTicker(time.Second)
	defer check.Stop()
	changed := l.g.changed.Wait()
	err := l.obey()
	for received, best, silent, patience := int64(0), int64(1), 0, silentChecks; err == nil; {
		select {
		case <-changed:
			changed = l.g.changed.Wait()
			err = l.obey()
		case <-check.C:
			if now := l.received.Load(); now != received {
				received, best, silent = now, max(best, now-received), 0
				patience = silentChecks + l.unheard(best)
				continue
			}
			// Halfway, the first look at the kernel's counters sets their baseline.
			const halfway = silentChecks / 2
			if silent++; silent >= halfway && l.acknowledged() {
				silent = halfway
			}
			if silent >= patience {
				err = Trouble{NoRoute, fmt.Sprintf("nothing has arrived for %d seconds", silent)}
			}
		case <-l.ctx.Done():
			err = context.Cause(l.ctx)
		}
	}
	return err
}

// unheard returns for how many seconds a link of some rate may yet carry bytes for a connection
// that has been closed. They are no proof of life, and heartbeats wait behind them.
func (l *link) unheard(bytesPerSecond int64) int {
	const most = 2 * silentChecks
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.closedAt) > most*time.Second {
		return 0
	}
	return int(min(firstWindow/bytesPerSecond, most))
}

// acknowledged reports whether a distant kernel has acknowledged more of this
// end's bytes since the last call. When a backlog fills a deep queue one way,
// it also holds up the acknowledgements that the partner needs to go on sending
// heartbeats, and this is the only sign of life left.
func (l *link) acknowledged() (progress bool) {
	for _, w := range l.attached() {
		acked, roundTrip := socket.Progress(w.Conn)
		// Quick acknowledgements come from a proxy on the way, and prove nothing.
		progress = progress || acked != w.acked && roundTrip > 250*time.Millisecond
		w.acked = acked
	}
	return progress
}

func (l *link) obey() error {
	if _, err := l.g.admit(l.certificate); err != nil {
		return err
	}
	if _, err := l.g.unlessSuperseded(l.peer.Network, l.site); err != nil && !l.dialler() {
		return err
	}
	l.g.mu.Lock()
	defer l.g.mu.Unlock()
	ours := signalReady
	if l.g.terms.Partners[l.peer.Network].Paused {
		ours = signalPaused
	} else if l.narrow {
		ours = signalNarrow
	}
	if l.dialler() && (l.narrow || l.theirs == signalNarrow) && l.segment < len(segments)-1 {
		return troubleSmallPackets // and smaller ones are tried
	}
	if ours != l.ours {
		l.ours = ours
		l.reconsider()
		l.wake()
	}
	return nil
}
