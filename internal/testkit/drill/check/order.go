package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"example.org/entente/internal/model/record"
)

const (
	tickMS   = int64(record.Tick / time.Millisecond)
	driftPPM = 200 // how far from true time a network's timeline may run
	sliceMS  = 60_000
)

// An Era is one stretch of one network's timeline.
type Era struct {
	Network string
	ID      record.Era
}

// An Order is what a network believes of its eras and its partners'. The checker
// tests it against true time, and then takes it as an input to verdicts.
type Order interface {
	// Floor is the least that era to can have read when era from read ms, if known.
	Floor(from Era, ms int64, to Era) (int64, bool)
	// Cap is the latest that any stamp of the era counts as, if there is a limit.
	Cap(Era) (ms int64, capped bool)
	// LostSince returns the most that a network's time may have lost since an era of it read ms.
	LostSince(era Era, ms int64) int64
}

// A bound is one end of a stamp, beside the true time of its observation. Both
// are milliseconds, each from its own zero.
type bound struct {
	_           struct{} `cbor:",toarray"`
	Set         bool
	Stamp, True int64
}

// Edges holds, for one era and minute of true time, the earliest bound that is
// furthest ahead of the truth and the latest bound that is furthest behind it.
// If any two observations are wrongly ordered, then so are two of these.
type Edges struct {
	_                struct{} `cbor:",toarray"`
	Earliest, Latest bound
}

func (e *Edges) add(other Edges) {
	ahead := func(b bound) int64 { return b.Stamp - b.True }
	if b := other.Earliest; b.Set && (!e.Earliest.Set || ahead(b) > ahead(e.Earliest)) {
		e.Earliest = b
	}
	if b := other.Latest; b.Set && (!e.Latest.Set || ahead(b) < ahead(e.Latest)) {
		e.Latest = b
	}
}

// An Envelope stands for any number of stamps when their order is tested.
type Envelope map[Era]map[int64]*Edges

func (v Envelope) of(era Era) map[int64]*Edges {
	if v[era] == nil {
		v[era] = map[int64]*Edges{}
	}
	return v[era]
}

func addEdges(minutes map[int64]*Edges, minute int64, e Edges) {
	if held := minutes[minute]; held != nil {
		held.add(e)
	} else {
		minutes[minute] = new(e)
	}
}

func edgesOf(s record.Stamp, trueMS int64) Edges {
	return Edges{
		Earliest: bound{Set: s.Bounded(), Stamp: int64(s.Earliest) * tickMS, True: trueMS},
		Latest:   bound{Set: s.Latest != record.NoLatest, Stamp: int64(s.Latest) * tickMS, True: trueMS},
	}
}

func (v Envelope) merge(w Envelope) {
	for era, minutes := range w {
		into := v.of(era)
		for minute, e := range minutes {
			addEdges(into, minute, *e)
		}
	}
}

// Misorders tests every claim of the form "y is later than x by at least d",
// within eras and across them, against true time, which is known to slackMS. It
// returns how many claims it tested, and describes the worst false one of each two eras.
func (v Envelope) Misorders(order Order, slackMS int64) (tested int64, problems []string) {
	for to, xs := range v {
		ends := endsOf(xs)
		for from, ys := range v {
			worst, problem := slackMS, ""
			for _, y := range ys {
				at, known := order.Floor(from, y.Earliest.Stamp, to)
				if !known || !y.Earliest.Set {
					continue
				}
				earlier := ends[:sort.Search(len(ends), func(i int) bool { return ends[i].Stamp >= at })]
				if tested += int64(len(earlier)); len(earlier) == 0 || at+earlier[len(earlier)-1].behind-fastest(y.Earliest.True)+1 <= worst {
					continue
				}
				for _, x := range earlier {
					claimed, truth := at-x.Stamp, y.Earliest.True-x.True
					if over := claimed - truth - max(truth, 0)*driftPPM/1e6; over > worst {
						worst, problem = over, fmt.Sprintf(
							"a report at true time %d ms (%s, era %x) is called %d ms later than one at %d ms (%s, era %x)",
							y.Earliest.True, from.Network, from.ID, claimed, x.True, to.Network, to.ID)
					}
				}
			}
			if problem != "" {
				problems = append(problems, problem)
			}
		}
	}
	return tested, problems
}

// An end is a latest bound, with the most by which it or a lower one is behind the fastest that a timeline may run.
// That bounds how false any claim about those can be, so that a year's true claims need not be taken in pairs.
type end struct {
	bound
	behind int64
}

// fastest returns the most that a timeline may have counted in some true time, to within a millisecond.
func fastest(trueMS int64) int64 { return trueMS + trueMS*driftPPM/1e6 }

// endsOf returns an era's latest bounds, from the lowest.
func endsOf(minutes map[int64]*Edges) (ends []end) {
	for _, x := range minutes {
		if x.Latest.Set {
			ends = append(ends, end{x.Latest, fastest(x.Latest.True) - x.Latest.Stamp + 1})
		}
	}
	slices.SortFunc(ends, func(a, b end) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for i := 1; i < len(ends); i++ {
		ends[i].behind = max(ends[i].behind, ends[i-1].behind)
	}
	return ends
}
