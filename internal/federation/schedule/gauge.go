package schedule

import (
	"math"
	"time"
)

// A gauge measures a rate over the time spent trying. It forgets with that time, too.
type gauge struct {
	bytes, seconds float64
}

func (g *gauge) add(bytes int64, took, memory time.Duration) {
	kept := math.Exp(-took.Seconds() / memory.Seconds())
	g.bytes, g.seconds = g.bytes*kept+float64(bytes), g.seconds*kept+took.Seconds()
}

// rate returns bytes a second, and is never zero.
func (g *gauge) rate() float64 { return max(g.bytes/max(g.seconds, 1e-3), 1) }

// knows reports whether the gauge has seen enough: half of linkMemory, or many bytes.
func (g *gauge) knows() bool {
	const manyBytes = 256 << 10
	return g.seconds >= linkMemory.Seconds()/2 || g.bytes >= manyBytes
}
