package gateway

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A sounding waits for both of these, so that it costs any link under 1%.
const soundingGap, soundingBytes = 200 * time.Millisecond, 32 << 10

// A pacer deals a link's time to the answers that carry a backlog, a few packets at a turn. It keeps
// the queue short, since every new report waits there, and waits again for each lost packet.
//
// Only an answer that has bytes, and room in its socket, asks for a turn. So when one
// connection stalls, as BBR's do for two round trips in every ten seconds, the others fill in.
type pacer struct {
	sound func()

	mu         sync.Mutex
	pace       pace
	roundTrip  time.Duration // the least, or 0
	waiting    []*waiter     // oldest first
	timer      *time.Timer
	due        time.Time // when the link will have sent all that it was given
	dealtAt    time.Time
	unanswered time.Time // the first sounding since the last echo, if any
	soundedAt  time.Time
	// The bytes given to the link: in all, before the last sounding, and before the last that was echoed.
	given, sounded, echoed int64
}

// A waiter is an answer that is ready to write some bytes.
type waiter struct {
	rank, bytes int // the rank is in route.Fetches
	since       time.Time
	turn        chan struct{}
}

func (p *pacer) rate() float64 {
	if p.unanswered.IsZero() {
		return p.pace.rate(0)
	}
	return p.pace.rate(time.Since(p.unanswered) - p.roundTrip - 2*soundingGap)
}

// piece returns how many bytes an answer should write at a turn. Even a shallow queue holds several.
func (p *pacer) piece() int {
	const framing = 30 // that of HTTP and TLS
	p.mu.Lock()
	defer p.mu.Unlock()
	packets := int(min(p.rate()*p.pace.aim().Seconds()/3, chunk)) / packet
	return (packets+1)*packet - framing
}

// await returns when an answer may write so many bytes.
func (p *pacer) await(ctx context.Context, rank, bytes int) error {
	w := &waiter{rank, bytes, time.Now(), make(chan struct{})}
	p.mu.Lock()
	if w.since.Sub(p.dealtAt) > forgetting && len(p.waiting) == 0 {
		p.pace.begin(p.roundTrip)
		p.echoed, p.sounded = p.given, p.given-soundingBytes
	}
	p.waiting = append(p.waiting, w)
	p.deal()
	p.mu.Unlock()
	select {
	case <-w.turn:
		return nil
	case <-ctx.Done():
		p.mu.Lock()
		defer p.mu.Unlock()
		p.waiting = slices.DeleteFunc(p.waiting, func(other *waiter) bool { return other == w })
		return context.Cause(ctx)
	}
}

// deal gives the turns that are due, and comes back for the rest. The caller holds p.mu.
func (p *pacer) deal() {
	for now := time.Now(); len(p.waiting) > 0; {
		wait := p.due.Sub(now)
		// Nothing waits so long that its caller would give up.
		if p.pace.window > 0 && p.given-p.echoed >= p.pace.window && now.Sub(p.waiting[0].since) < stuck {
			if wait = soundingGap / 3; p.given > p.sounded && now.Sub(p.dealtAt) >= wait {
				p.sound()
			}
		}
		if wait > 0 {
			p.dealAfter(wait)
			return
		}
		next := 0
		for i, w := range p.waiting {
			if w.rank < p.waiting[next].rank && now.Sub(p.waiting[next].since) < longestWait {
				next = i
			}
		}
		w := p.waiting[next]
		p.waiting, p.dealtAt = slices.Delete(p.waiting, next, next+1), now
		p.give(now, w.bytes)
		close(w.turn)
	}
}

func (p *pacer) dealAfter(wait time.Duration) {
	if p.timer != nil {
		p.timer.Reset(wait)
		return
	}
	p.timer = time.AfterFunc(wait, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.deal()
	})
}

// give books the link's time for some bytes, up to a second ahead.
func (p *pacer) give(now time.Time, bytes int) {
	// So much unused time is made up for, or every late wakeup would be taken out of the rate.
	if catchUp := 3 * p.pace.aim() / 2; now.Sub(p.due) > catchUp {
		p.due = now.Add(-catchUp)
	}
	if p.given += int64(bytes); p.due.Sub(now) < time.Second {
		p.due = p.due.Add(time.Duration(float64(bytes) / p.rate() * float64(time.Second)))
	}
}

// charge takes bytes that do not wait out of the backlog's share.
func (p *pacer) charge(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.give(time.Now(), bytes)
}

// wrote sounds the link behind a turn, if that is due.
func (p *pacer) wrote() {
	p.mu.Lock()
	defer p.mu.Unlock()
	often := 1
	if p.pace.window > 0 && p.pace.ceiling == 0 {
		often = 2 // the start waits for each echo
	}
	if time.Since(p.soundedAt) >= soundingGap/time.Duration(often) && p.given-p.sounded >= soundingBytes/int64(often) {
		p.sound()
	}
}

// soundsSoon reports whether an echo can wait to share a packet with a sounding.
func (p *pacer) soundsSoon() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pace.window == 0 && p.roundTrip > farAway && len(p.waiting) > 0
}

// sounding returns what to send, at a time by this end's clock.
func (p *pacer) sounding(now time.Duration) echo {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unanswered.IsZero() {
		p.unanswered = time.Now()
	}
	p.soundedAt, p.sounded = time.Now(), p.given
	return echo{Sent: now, Given: p.given}
}

// hear takes an echo, at a time by this end's clock.
func (p *pacer) hear(e echo, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	trip := now - e.Sent
	e.Given = min(e.Given, p.given) // whatever the partner says
	// A backlog may have begun before the first echo, or after a late one.
	if p.roundTrip == 0 || p.roundTrip > farAway && trip <= farAway {
		p.pace.begin(trip)
		p.roundTrip = trip
	}
	p.roundTrip = min(p.roundTrip, trip)
	p.pace.widen(e.Given-p.echoed, trip-p.roundTrip)
	p.pace.learn(e, p.roundTrip)
	p.echoed, p.unanswered = max(p.echoed, e.Given), time.Time{}
	p.deal()
}
