package gateway

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// aimedQueue is how long a backlog may keep a link's queue: enough that it seldom runs dry.
	aimedQueue = 70 * time.Millisecond
	// longQueue starts the pacing of a backlog that had none.
	longQueue = 400 * time.Millisecond
	// settling is the time over which rates are averaged, and a longer queue is drained.
	// It must be well above the time that a sounding takes to come back.
	settling = 2 * time.Second
	// forgetting is how long a pause, or a queue that does not drain, makes all that was learnt stale.
	forgetting = 10 * time.Second

	// A sounding waits for both of these, so that it costs any link under 1%.
	soundingGap, soundingBytes = 200 * time.Millisecond, 32 << 10

	// With a round trip of over farAway, TCP's own start fills a queue for many
	// seconds. There a backlog starts at twice firstRate bytes a second.
	farAway, firstRate = 200 * time.Millisecond, 160 << 10
	// At a boost of unpaced, the backlog goes as fast as TCP takes it.
	unpaced = 3
)

// An echo answers a sounding. The two ends' clocks have unrelated zeros.
type echo struct {
	Sent, Heard time.Duration // by the clocks of the sounder and of the other end
	Received    int64         // the link's bytes so far, at the other end
	Full        int64         // and its full records
}

// A pacer holds a link's backlog to the rate that keeps its queue short, since
// every new report waits in that queue, and waits again for each lost packet.
// It measures from gateway to gateway, so it sees through a proxy on the way.
type pacer struct {
	limit *rate.Limiter

	mu        sync.Mutex
	roundTrip time.Duration // the least, or 0
	soundedAt time.Time
	unsounded int // bytes since then
	spell
}

// A spell is what has been learnt since a backlog began to flow.
type spell struct {
	last          echo
	empty         time.Duration // Heard less Sent, with no queue
	queue         time.Duration // at the last echo
	swollen       time.Duration // for how long it has been over its aim
	jitter        time.Duration // the usual change from one sounding to the next
	carried, peak float64       // bytes a second
	filled        bool
	window        window
	boost         float64 // how far above carried to try; it grows while there is no queue
}

func newPacer() *pacer { return &pacer{limit: rate.NewLimiter(rate.Inf, chunk)} }

// book returns how long n bytes of backlog must wait, and whether to sound the link.
func (p *pacer) book(n int) (wait time.Duration, sound bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	since := now.Sub(p.soundedAt)
	if since > forgetting {
		if p.spell = (spell{carried: firstRate, boost: unpaced}); p.roundTrip > farAway {
			p.boost, p.window.size = 1, firstWindow
		}
		p.apply()
	}
	if p.unsounded += n; since > forgetting || since >= soundingGap && p.unsounded >= soundingBytes {
		p.soundedAt, p.unsounded, sound = now, 0, true
	}
	wait = p.limit.ReserveN(now, n).DelayFrom(now)
	p.window.add(now.Add(min(wait, longestWait)), n)
	return wait, sound
}

// full reports whether the backlog must wait for an echo, and whether to sound the link for one.
func (p *pacer) full(young bool) (full, sound bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.window.full(young) {
		return false, false
	}
	now := time.Now()
	if sound = now.Sub(p.soundedAt) >= soundingGap && !p.soundedAt.After(p.window.pieces[len(p.window.pieces)-1].sent); sound {
		p.soundedAt, p.unsounded = now, 0
	}
	return true, sound
}

// tight reports whether the link is a long one, and its backlog is being paced.
func (p *pacer) tight() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.roundTrip > farAway && p.boost < unpaced
}

// charge takes bytes that do not wait out of the backlog's share, up to a second's worth.
func (p *pacer) charge(n int) {
	if p.limit.Tokens() > -float64(p.limit.Limit()) {
		p.limit.ReserveN(time.Now(), n)
	}
}

// hear takes an echo, at a time by this end's clock.
func (p *pacer) hear(e echo, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	trip := now - e.Sent
	if p.roundTrip == 0 || trip < p.roundTrip {
		p.roundTrip = trip
	}
	p.window.confirm(time.Now().Add(-trip), trip-p.roundTrip)
	if !p.soundedAt.IsZero() {
		p.learn(e)
		p.apply()
	}
}

func (s *spell) learn(e echo) {
	const (
		drift      = 2000                   // the two clocks part by less than one part in this many
		mostJitter = 150 * time.Millisecond // more is likely a lost packet
	)
	before, passed, lag := s.last, e.Heard-s.last.Heard, e.Heard-e.Sent
	if s.last = e; before == (echo{}) || passed < 0 || e.Received < before.Received {
		s.empty = lag
		return
	}
	if passed > 0 {
		weight := 1 - math.Exp(-passed.Seconds()/settling.Seconds())
		// With no queue, a shortfall is the window's doing and not the link's.
		if gap := float64(e.Received-before.Received)/passed.Seconds() - s.carried; gap > 0 || s.window.size == 0 || s.queue > s.aim() {
			s.carried += weight * gap
		}
		s.peak = max(s.peak, s.carried)
		change := min((lag - (before.Heard - before.Sent)).Abs(), mostJitter)
		s.jitter += time.Duration(float64(change-s.jitter) * min(passed, soundingGap).Seconds() / (2 * settling).Seconds())
	}
	// The last queue is taken to have held until now. So soundings that come in a
	// bunch, behind a lost packet or a busy processor, count for nothing.
	// A window lets pieces go in bunches, so until the link has once been filled a short queue means nothing.
	s.filled = s.filled || s.queue > 2*s.aim()
	if s.queue < s.aim()/2 || !s.filled && s.boost < unpaced || s.boost >= unpaced && s.queue < longQueue {
		s.boost = min(s.boost+(0.02+s.boost/4)*min(passed, 2*soundingGap).Seconds(), 2*unpaced)
	} else {
		s.boost *= math.Exp(-passed.Seconds() / soundingGap.Seconds())
	}
	if s.swollen += passed; s.queue <= s.aim() {
		s.swollen = 0
	}
	// A queue that will not drain is someone else's, or is a longer route.
	if s.empty = min(s.empty+passed/drift, lag); s.swollen > forgetting {
		s.empty = lag
	}
	s.queue = lag - s.empty
}

// aim allows for jitter, which looks like a queue but does not drain.
func (s *spell) aim() time.Duration { return max(aimedQueue, 2*s.jitter) }

// apply sets the rate. It stays above half of the best, so that traffic which
// gives way to nothing cannot starve the backlog.
func (p *pacer) apply() {
	if p.boost >= unpaced {
		p.limit.SetLimit(rate.Inf)
		return
	}
	gain := 1 + p.boost + (p.aim()-p.queue).Seconds()/settling.Seconds()
	limit := max(p.carried*gain, p.peak/2, soundingBytes/2)
	p.limit.SetLimit(rate.Limit(limit))
	p.limit.SetBurst(max(chunk, int(min(limit/20, 1<<24))))
}
