package gateway

import "time"

// An echo answers a sounding. The two ends' clocks have unrelated zeros.
type echo struct {
	Sent, Heard time.Duration // by the clocks of the sounder and of the other end
	Given       int64         // the bytes of answers that the sounder had given to the link
	Received    int64         // the link's bytes so far, at the other end
	Full        int64         // and its full records
}

func (e echo) lag() time.Duration { return e.Heard - e.Sent }

// A gauge follows the queue in one direction of a link, by how long soundings take. They go from
// gateway to gateway, so it sees through a proxy on the way.
type gauge struct {
	last, before echo          // the two latest that were read
	paused       bool          // no backlog has flowed since those
	empty        time.Duration // the lag with no queue
	queue        time.Duration
	jitter       time.Duration // the change from one sounding to the next, which three in four stay within
	drained      time.Duration // when the queue was last within its aim
}

// A reading is what an echo says of the time before it.
type reading struct {
	passed  time.Duration // since the last
	carried float64       // bytes a second, since the one before that
	clear   bool          // neither of the last two met a queue
}

func (g *gauge) pause() { g.paused, g.queue = true, 0 }

// read takes an echo, and reports whether it tells anything. A queue within aim counts as none.
func (g *gauge) read(e echo, aim time.Duration) (r reading, ok bool) {
	const drift = 2000 // the two clocks part by less than one part in this many
	r.passed = e.Heard - g.last.Heard
	if g.last == (echo{}) || r.passed < 0 {
		g.empty, g.paused = e.lag(), true
	}
	if g.paused {
		g.empty = min(g.empty+max(r.passed, 0)/drift, e.lag())
		g.last, g.before, g.drained, g.paused = e, e, e.Heard, false
		return r, false
	}
	// Soundings come in a bunch behind a lost packet, or a busy processor.
	if r.passed < soundingGap/3 || g.overtaken(e) && r.passed < forgetting/2 {
		return r, false
	}
	g.noteJitter((e.lag() - g.last.lag()).Abs())
	// One late sounding is no queue, and one that will not drain is someone else's, or is a longer route.
	lag := min(e.lag(), g.last.lag())
	if g.empty = min(g.empty+r.passed/drift, lag); e.Heard-g.drained > forgetting {
		g.empty = lag
	}
	if g.queue = lag - g.empty; g.queue <= aim {
		g.drained = e.Heard
	}
	r.carried = float64(e.Given-g.before.Given) / (e.Heard - g.before.Heard).Seconds()
	r.clear = max(e.lag(), g.last.lag())-g.empty <= aim
	g.before, g.last = g.last, e
	return r, true
}

// overtaken reports whether a sounding was held up on its own connection. Had it waited in
// the link's queue, the bytes that were given after it would not have arrived before it.
func (g *gauge) overtaken(e echo) bool {
	later, given := e.lag()-g.last.lag(), e.Given-g.last.Given
	beyond := e.Received - g.last.Received - given
	return later > soundingGap/2 && float64(beyond) > float64(given)*later.Seconds()/(e.Sent-g.last.Sent).Seconds()/3
}

// noteJitter steps toward a quartile, which a few long waits do not move as they would a mean.
func (g *gauge) noteJitter(change time.Duration) {
	const step, most = 8, 120 * time.Millisecond
	if change > g.jitter {
		g.jitter = min(g.jitter+g.jitter/step+time.Millisecond/2, most)
	} else {
		g.jitter -= g.jitter / (3 * step)
	}
}
