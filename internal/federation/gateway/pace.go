package gateway

import (
	"math"
	"time"
)

const (
	// leastAim is the wait in a link's queue that shows it to be full. A dish's queue may hold only 50 ms.
	leastAim = 15 * time.Millisecond
	// longQueue, once it has lasted for settling, starts the pacing of a backlog that had none.
	longQueue, settling = 400 * time.Millisecond, 2 * time.Second
	// deepQueue halves the window.
	deepQueue = 1500 * time.Millisecond
	// forgetting is how long a pause, or a queue that does not drain, makes what was learnt stale.
	forgetting = 10 * time.Second

	// With a round trip of over farAway, TCP's own start fills a queue for many seconds, so a backlog is paced from the first.
	farAway = 200 * time.Millisecond
	// Rates are in bytes a second. TCP's first round trip allows little more than firstRate, which does not flood a thin link.
	// A link that takes that with no queue is tried at secondRate.
	leastRate, firstRate, secondRate = 16 << 10, 160 << 10, 400 << 10
	// While there is no queue, the rate grows by a share of itself each second. A ceiling that is only a guess is passed at rough.
	leastGrowth, rough, mostGrowth = 0.004, 0.1, 0.4

	// A window is in bytes. At lastWindow the link has shown itself fast, and needs none.
	leastWindow, firstWindow, lastWindow = 16 << 10, 64 << 10, 512 << 10
)

// A pace is the rate at which a backlog fills a link and not its queue, as learnt from echoes.
// It creeps up until a queue shows, and then steps back. journal/link-pacer.md has the trials.
//
// A rate is measured by what was given to the link between two soundings, over the time between their
// arrivals. What was received would tell less: it stops at each lost packet, and then comes in a rush.
type pace struct {
	gauge
	spell
}

// A spell is what has been learnt since a backlog began to flow.
type spell struct {
	target       float64 // 0 while the backlog goes as fast as TCP takes it
	ceiling      float64 // the rate that last made a queue, or 0
	doubt        float64 // the growth at the ceiling, which is the more the less that is known
	proven, peak float64 // the best that has crossed with no queue: of late, and at all
	cut          echo    // at which the ceiling was set
	swollen      bool    // the queue has been over its aim since then
	mark         echo    // since which the bytes received are being counted
	marked       float64 // the target then
	uncut        *spell  // as it was before the cut, if that was for a queue so slight that it may have been jitter
	// window bounds the bytes that no sounding has yet followed across, unless it is 0. A rate cannot do that:
	// before its first echo came back, a thin link would have been given minutes of work.
	window int64
}

// begin starts a spell.
func (p *pace) begin(roundTrip time.Duration) {
	if p.spell = (spell{}); roundTrip > farAway {
		p.target, p.window = firstRate, firstWindow
	}
	p.pause()
}

// rate is never below half of the best, so that traffic which gives way to nothing cannot
// starve the backlog. It falls while an echo is overdue, since a queue that overflows drops soundings too.
func (p *pace) rate(overdue time.Duration) float64 {
	gain := 1.0
	switch {
	case p.target == 0:
		return math.Inf(1)
	case overdue > 0 && p.ceiling == 0:
		gain = max(0.97*p.proven/p.target, 0.6) * math.Exp2(-overdue.Seconds()/(2*settling).Seconds())
	case overdue > 0:
		gain = 0.95 * min(max(p.ceiling, p.proven)/p.target, 1)
	case p.queue > p.aim():
		gain = 0.92 - min(p.queue.Seconds()/(2*settling).Seconds(), 0.5)
	}
	return max(p.target*gain, p.peak/2, leastRate)
}

// aim allows for a few packets, and for jitter, which looks like a queue but does not drain.
func (p *pace) aim() time.Duration {
	return max(leastAim, 3*p.jitter, time.Duration(2*packet/max(p.target, leastRate)*float64(time.Second)))
}

// widen takes an echo that follows so many more bytes, and waited so long in the link's two queues.
func (p *pace) widen(bytes int64, queues time.Duration) {
	switch {
	case bytes <= 0 || p.window == 0:
	case queues > deepQueue:
		p.window = max(p.window/2, leastWindow)
	case queues < longQueue:
		if p.window += 2 * bytes; p.window >= lastWindow {
			p.window = 0
		}
	}
}

// learn takes an echo.
func (p *pace) learn(e echo, roundTrip time.Duration) {
	r, ok := p.read(e, p.aim())
	if p.cut == (echo{}) {
		p.cut, p.mark = e, e
	}
	p.reckon(e)
	answer := max(roundTrip, soundingGap) + 2*soundingGap // the time in which a change of rate shows
	since := e.Heard - p.cut.Heard
	received := float64(e.Received-p.cut.Received) / max(since, soundingGap).Seconds()
	switch {
	case p.target > 0 && p.ceiling == 0 && e.lag()-p.empty > settling:
		// The start has flooded the link so that hardly a sounding gets through.
		p.slow(e, min(p.target, max(1.15*received, p.proven)), rough)
	case !ok:
	case p.target == 0 && p.queue < longQueue:
		p.cut = e
	case p.target == 0:
		if since > settling {
			p.slow(e, received, rough)
		}
	case p.queue <= p.aim():
		// A sounding that left before the cut took effect would have met a real queue.
		if p.uncut != nil && e.Sent-p.cut.Sent < roundTrip {
			p.uncut.window = p.window
			p.spell = *p.uncut
		}
		p.quicken(r, answer)
	case !p.swollen && (p.ceiling == 0 || since > answer):
		p.stepBack(e, r)
	case since > 2*answer:
		// A queue that overflows hides by how much. Then only what was received can tell.
		rate := min(p.target, max(1.15*received, 0.96*p.proven, p.target/3))
		p.slow(e, rate, max(p.doubt, rough*(1-rate/p.target)))
	}
}

// reckon checks the rate against what has been received, which holds whatever the soundings say.
func (p *pace) reckon(e echo) {
	since := e.Heard - p.mark.Heard
	if since <= settling {
		return
	}
	received := float64(e.Received-p.mark.Received) / since.Seconds()
	if p.ceiling > 0 && received < 0.9*p.marked {
		// A rate far above both that and the ceiling is either unused or harmful.
		p.target = min(p.target, max(p.ceiling, 1.1*received))
	}
	p.proven, p.mark, p.marked = max(p.proven, min(0.85*received, p.target)), e, p.target
}

// quicken takes a reading with no queue.
func (p *pace) quicken(r reading, answer time.Duration) {
	if p.swollen = false; r.clear {
		p.proven = max(p.proven, min(r.carried, p.target))
		if p.peak = max(p.peak, p.proven); p.ceiling == 0 && r.carried > firstRate*3/4 {
			p.target = max(p.target, secondRate)
		}
	}
	if p.queue <= p.aim()/2 || p.ceiling == 0 {
		// A rate grows only on the evidence of one nearly as high.
		grown := p.target * math.Exp(p.growth()*min(r.passed, 2*soundingGap).Seconds())
		p.target = max(p.target, min(grown, 1.1*r.carried*math.Exp(p.growth()*answer.Seconds())))
	}
}

// stepBack takes the first reading of a queue. A busy processor at either end looks like one too, so the ceiling falls little.
func (p *pace) stepBack(e echo, r reading) {
	before, slight, doubt := p.spell, p.queue <= 2*p.aim(), max(p.growth()/12, p.doubt/3)
	if p.proven == 0 {
		doubt = rough
	}
	p.slow(e, min(p.target, max(r.carried, p.proven)), doubt)
	p.ceiling += max(before.ceiling-p.ceiling, 0) * 2 / 3
	if before.uncut = nil; slight {
		p.uncut = &before
	}
}

// growth is least near the ceiling.
func (p *pace) growth() float64 {
	return min(p.doubt+math.Abs(math.Log(p.target/p.ceiling))/3, mostGrowth)
}

// slow takes a rate that has made a queue.
func (p *pace) slow(e echo, rate, doubt float64) {
	p.ceiling, p.doubt = max(rate, leastRate), max(doubt, leastGrowth)
	p.target, p.cut, p.swollen, p.uncut = 0.98*p.ceiling, e, true, nil
	p.proven = min(p.proven, p.target)
}
