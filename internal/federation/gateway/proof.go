package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/host"
)

// A path can pass heartbeats and lose every full packet, as a tunnel does behind a
// firewall that drops ICMP. So a link is healthy only if full packets cross it both
// ways. A busy link proves that as it goes. Any other is made to, when it is new and
// whenever a call has waited long for its next byte.

const (
	// fullRecord is a size of TLS record that cannot have come without a full packet.
	fullRecord = 2 << 10
	// padding holds one such record.
	padding   = 4 << 10
	proofPath = "/proof"

	// doubtAfter is the wait that puts a link in doubt.
	doubtAfter = 4 * time.Second
	// proofEchoes is how many soundings, a second or more apart, must overtake the full packets before those count as lost.
	proofEchoes = 8
	// proofGap is the least time between two trials. It grows while one follows another, as on a link that is merely choked.
	proofGap = 10 * time.Second
)

// segments are the sizes of TCP segment that a dialler tries in turn: the path's own,
// one that fits IPv6's least MTU in a tunnel, and the one that every IPv4 path carries.
var segments = [...]int{0, 1160, 536}

var troubleSmallPackets = Trouble{SmallPackets, "small packets cross and full ones do not; look for a tunnel with a small MTU, and a firewall that drops ICMP"}

// A proof is the evidence that full packets cross a link.
type proof struct {
	doubted      atomic.Bool
	full, theirs atomic.Int64 // full records that have reached this end, and the other by its last echo
	echoed       atomic.Int64 // when the sounding behind that echo was sent
}

// suspense returns a turn that puts the link in doubt when an answer keeps its caller waiting.
func (l *link) suspense() (_ turn, stop func() bool) {
	timer := time.AfterFunc(doubtAfter, func() { l.proof.doubted.Store(true) })
	return func(_ context.Context, _ int, write func() error) error {
		timer.Stop()
		defer timer.Reset(doubtAfter)
		return write()
	}, timer.Stop
}

// prove keeps the link shut for as long as it fails its trials.
func (l *link) prove() {
	host.Sleep(l.ctx, doubtAfter)
	for first, gap := true, proofGap; l.ctx.Err() == nil; first = false {
		// The dialler's first trial does for both ends.
		passed := first && !l.dialler() || l.trial(first)
		l.proof.doubted.Store(!passed)
		l.g.mu.Lock()
		l.narrow = !passed
		l.g.mu.Unlock()
		l.g.changed.Raise()
		for wait := gap; host.Sleep(l.ctx, wait) && !l.proof.doubted.Load(); {
			wait, gap = time.Second, proofGap/2
		}
		gap = min(2*gap, 6*proofGap)
	}
}

// trial reports whether full records cross both ways: ever, for a first trial, and otherwise from now on.
// It counts echoes and not seconds, so a link that is merely slow has all the time that it needs.
func (l *link) trial(first bool) bool {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	p := &l.proof
	var full, theirs int64
	for n := 0; n <= proofEchoes; n++ {
		if !l.awaitEcho() {
			return true
		}
		if n == 0 && !first {
			full, theirs = p.full.Load(), p.theirs.Load()
		}
		if p.full.Load() > full && p.theirs.Load() > theirs {
			return true
		}
		if n%4 == 2 {
			l.spawn(func() { l.pad(ctx) })
		}
		host.Sleep(ctx, time.Second)
	}
	return false
}

// awaitEcho sounds the link, and reports false if it ends before that sounding is answered.
// The echo of an earlier one will not do: it was ahead of the padding in the link's queue.
func (l *link) awaitEcho() bool {
	asked := int64(time.Since(l.began))
	l.soundNow()
	for l.proof.echoed.Load() < asked {
		if !host.Sleep(l.ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}

// pad sends full packets and asks for some. Whether they arrive is told by their count, not by the call.
func (l *link) pad(ctx context.Context) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://l"+proofPath, bytes.NewReader(make([]byte, padding)))
	if err != nil {
		return
	}
	if resp, err := l.transport.RoundTrip(r); err == nil {
		_, _ = io.Copy(io.Discard, io.LimitReader(resp.Body, 2*padding))
		resp.Body.Close()
	}
}

func servePadding(w http.ResponseWriter, r *http.Request) {
	bare(w)
	n, _ := io.Copy(io.Discard, io.LimitReader(r.Body, padding))
	_, _ = w.Write(make([]byte, n)) // no more than was sent, since no cap counts it
}
