// Package fleet is the client side of a drill: swarms of field nodes that live
// through the storm, the traffic that goes on during the merge, and the reading
// back of what the networks hold.
package fleet

import (
	"sort"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/storm"
)

// A Network is one side of the storm, and how to reach it.
type Network struct {
	Name   string
	Access client.Config // as its operator
	Storm  storm.Workload
}

// A Step is a stretch of the storm that passes in one advance of the clocks.
// True time is the storm's time plus the real time, and any gaps, before the step.
type Step struct {
	FromMS, ToMS int64 // of the storm's own time
	ShiftMS      int64 // from there to true time; known once the step has begun
	Last         bool  // of its storm, so every device uploads all that it has
}

// A World is the ground truth of a drill. True time counts from Epoch.
type World struct {
	Epoch    time.Time
	Networks []Network
	Steps    []Step
}

// A Clock tells true time: real time since Zero, and every advance.
type Clock struct {
	Zero     time.Time
	advanced atomic.Int64
}

// SetAdvanced records the sum of all advances so far.
func (c *Clock) SetAdvanced(d time.Duration) { c.advanced.Store(int64(d)) }

// Advanced returns the sum of all advances so far.
func (c *Clock) Advanced() time.Duration { return time.Duration(c.advanced.Load()) }

// NowMS returns true time.
func (c *Clock) NowMS() int64 { return (time.Since(c.Zero) + c.Advanced()).Milliseconds() }

// Sources outside the storm show the checker their true time in one of two ways.
const (
	livePrefix    = "live-"    // its clock is right
	ErraticPrefix = "erratic-" // its clock is anything, and its sequence number is true time
)

// IsLive reports whether a source belongs to the traffic around a merge.
func IsLive(source string) bool { return strings.HasPrefix(source, livePrefix) }

// WatchedSuffix ends the name of a thing whose verdicts are always compared with the model's.
const WatchedSuffix = "-watched"

// truth is the checker's view of a World.
type truth struct {
	*World
	clocks [][]line        // by network and source
	scored map[string]int  // the number of each thing in the sample
	busy   map[string]bool // some of the busiest things
}

// A line is a device's clock as a function of true time.
type line struct{ atZero, rate float64 }

func newTruth(w *World, sample int) *truth {
	t := &truth{World: w, scored: map[string]int{}, busy: map[string]bool{}}
	for _, n := range w.Networks {
		const far = 1000 * storm.Span
		lines := make([]line, n.Storm.Sources)
		for s := range lines {
			zero := n.Storm.DeviceClock(s, 0)
			lines[s] = line{float64(zero), float64(n.Storm.DeviceClock(s, far)-zero) / far}
		}
		t.clocks = append(t.clocks, lines)
	}
	w.sample(sample, func(name string, _ int) { t.busy[name] = true }, func(name string, i int) { t.scored[name] = i })
	return t
}

// sample passes on some of the busiest things, and about n drawn evenly.
func (w *World) sample(n int, busy, drawn func(name string, number int)) {
	// Things are numbered from the busiest down, so an even stride is a fair sample.
	things := w.Networks[0].Storm
	stride := max(1, things.Things/max(1, n))
	for i := stride / 2; i < things.Things; i += stride {
		drawn(things.ThingName(i), i)
	}
	for i := 0; i < min(stride*8, things.Things); i += 1 + i {
		busy(things.ThingName(i), i)
	}
}

// Sample names the things that an Assignment with a Sample of n compares with the model.
func (w *World) Sample(n int) (busy, drawn []string) {
	w.sample(n, func(name string, _ int) { busy = append(busy, name) }, func(name string, _ int) { drawn = append(drawn, name) })
	return busy, drawn
}

func (t *truth) Sample(thing string) check.Sample {
	if _, ok := t.scored[thing]; ok {
		return check.Scored
	} else if t.busy[thing] || strings.HasSuffix(thing, WatchedSuffix) {
		return check.Modelled
	}
	return check.Skipped
}

// When undoes the device's clock, which is right to about two milliseconds.
func (t *truth) When(o *check.Observation) check.Moment {
	reading := o.ObservedAt/1000 - t.Epoch.UnixMilli()
	if strings.HasPrefix(o.Source, ErraticPrefix) {
		return check.Moment{TrueMS: int64(o.Seq)}
	}
	source, err := strconv.Atoi(o.Source[strings.LastIndexByte(o.Source, '-')+1:])
	for i := range t.Networks {
		n := &t.Networks[i]
		if n.Name == o.Network && !IsLive(o.Source) && err == nil && source < len(t.clocks[i]) {
			clock := t.clocks[i][source]
			trueMS := int64((float64(reading-n.Storm.ClockStep(source, o.Boot, o.Seq)) - clock.atZero) / clock.rate)
			return check.Moment{TrueMS: trueMS, Storm: true, Covered: n.Storm.Covered(source, t.stormMS(trueMS)), Revoked: n.Storm.Revoked(source)}
		}
	}
	return check.Moment{TrueMS: reading}
}

func (t *truth) stormMS(trueMS int64) int64 {
	s := t.Steps[sort.Search(len(t.Steps)-1, func(i int) bool { return t.Steps[i].ToMS+t.Steps[i].ShiftMS > trueMS })]
	return max(s.FromMS, trueMS-s.ShiftMS)
}

func (t *truth) Status(thing string, trueMS int64) string {
	return t.Networks[0].Storm.TrueStatus(t.scored[thing], t.stormMS(trueMS))
}
