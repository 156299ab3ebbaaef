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
	last    echo          // that was read
	before  []echo        // a few before it, the oldest first
	paused  bool          // no backlog has flowed since those
	empty   time.Duration // the lag with no queue
	queue   time.Duration
	jitter  time.Duration // the usual change from one sounding to the next
	lastLag time.Duration
	falls   int
	drained time.Duration // when the queue was last within its aim
}

// A reading is what an echo says of the time before it.
type reading struct {
	passed  time.Duration // since the last
	carried float64       // bytes a second, over the last few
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
		g.last, g.before, g.lastLag, g.drained, g.paused = e, nil, e.lag(), e.Heard, false
		return r, false
	}
	// Soundings come in a bunch behind a lost packet, or a busy processor.
	if r.passed < soundingGap/3 {
		return r, false
	}
	if g.noteJitter(e.lag()); g.overtaken(e) && r.passed < forgetting/2 {
		return r, false
	}
	// A queue holds up every sounding. The more jitter there is, the more in a row it takes to tell.
	const jitterEach, mostInARow = 4 * time.Millisecond, 6
	inARow := min(max(1+int(g.jitter/jitterEach), 2), mostInARow)
	if g.falls < few {
		inARow = max(inARow, 3)
	}
	g.before = append(g.before[max(len(g.before)+1-inARow, 0):], g.last)
	lag := e.lag()
	for _, earlier := range g.before[max(len(g.before)+1-inARow, 0):] {
		lag = min(lag, earlier.lag())
	}
	// One that will not drain is someone else's, or is a longer route.
	if g.empty = min(g.empty+r.passed/drift, lag); e.Heard-g.drained > forgetting {
		g.empty = lag
	}
	if g.queue = lag - g.empty; g.queue <= aim {
		g.drained = e.Heard
	}
	r.carried = float64(e.Given-g.before[0].Given) / (e.Heard - g.before[0].Heard).Seconds()
	r.clear = max(e.lag(), g.last.lag())-g.empty <= aim
	g.last = e
	return r, true
}

// overtaken reports whether a sounding was held up on its own connection. Had it waited in
// the link's queue, the bytes that were given after it would not have arrived before it.
func (g *gauge) overtaken(e echo) bool {
	later, given := e.lag()-g.last.lag(), e.Given-g.last.Given
	beyond := e.Received - g.last.Received - given
	return later > soundingGap/2 && float64(beyond) > float64(given)*later.Seconds()/(e.Sent-g.last.Sent).Seconds()/3
}

// few is how many falls it takes to know the jitter.
const few = 8

// noteJitter takes a sounding's lag. Only falls count, since a rise may be the queue's. It steps toward their median,
// which a few long waits do not move. But until jitter is known it passes for a queue, so the first few are averaged.
func (g *gauge) noteJitter(lag time.Duration) {
	const most = 250 * time.Millisecond
	fall := g.lastLag - lag
	switch g.lastLag = lag; {
	case fall.Abs() > most:
		// A sounding was lost. A queue that overflows swings too, and must not be taken for jitter.
		g.jitter /= 2
	case fall < 0:
	case g.falls < few:
		g.falls++
		g.jitter += (fall - g.jitter) / time.Duration(g.falls+1)
	case fall > g.jitter:
		g.jitter += g.jitter/(2*few) + time.Millisecond/8
	default:
		g.jitter -= g.jitter / (2 * few)
	}
}
