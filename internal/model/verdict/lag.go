package verdict

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"example.org/entente/internal/model/record"
)

// A lag is how far a claim is behind those of its session. Each implies the ones before it.
type lag uint8

const (
	outnumbered lag = iota + 1 // one of its era has a higher number, and an earliest no earlier
	outdone                    // that one is as sure, and is plain or postdates it
	superseded                 // and its latest and its reading are no earlier
)

func lagBehind(y, x *Claim) lag {
	switch {
	case y.Stamp.Era != x.Stamp.Era || y.Seq <= x.Seq || y.Stamp.Start() < x.Stamp.Start():
		return 0
	case y.confidence() < x.confidence(), y.backdated() && !postdates(y, x):
		return outnumbered
	case y.Stamp.Latest < x.Stamp.Latest || y.Reading < x.Reading:
		return outdone
	}
	return superseded
}

// postdates takes a backdated y. With a reading it has a date, and dates are ordered by their readings.
// With none it has an age, which orders nothing, since the report may have been held back.
func postdates(y, x *Claim) bool {
	return x.backdated() && int64(x.Stamp.Latest) <= y.reach(kinOf(y) != kinOf(x))
}

// A kin is the backdated reports that follow each other with no proof: those with dates of one calendar, or those with ages and one value.
type kin struct {
	dated bool
	// A clock that has lost its date orders its own readings, but not those that it made while it had one.
	// This is 0 for a date near its report's arrival, and moves away from 0 by one each time that the distance doubles.
	calendar int
	value    record.Value
}

// farMS is how far from its report's arrival a date may lie, and still be taken for a true one.
const farMS = 7 * 24 * 3_600_000

func kinOf(c *Claim) kin {
	if c.Reading == record.NoReading {
		return kin{value: c.Value}
	}
	ahead := c.Reading/1000 - c.Stamp.Era.LabelMS(c.Stamp.Latest)
	return kin{dated: true, calendar: cmp.Compare(ahead, 0) * bits.Len64(uint64(max(ahead, -ahead)/farMS))}
}

// reach returns the greatest latest bound of a claim that this one can follow, with proof or without.
func (c *Claim) reach(proof bool) int64 {
	return either(proof, min(int64(c.Stamp.Start())-1, int64(c.Stamp.Latest)), int64(c.Stamp.Latest))
}

// A runner is a claim in findLags.
type runner struct {
	seq        uint64
	reading    int64
	claim      int32
	place      int32 // by earliest, from 1 for the greatest
	confidence uint8
	sets       bool // it can put others behind, in the comparison in hand
	most       lag  // how far it can be put behind there
}

// findLags is lagBehind for every pair of a large session, in n log² n time.
func (j *Judge) findLags(session []int32) {
	byEra := slices.Clone(session)
	slices.SortStableFunc(byEra, func(x, y int32) int { return cmp.Compare(j.claims[x].Stamp.Era, j.claims[y].Stamp.Era) })
	for list := range j.runs(byEra, func(a, b *Claim) bool { return a.Stamp.Era == b.Stamp.Era }) {
		j.findOutnumbered(list)
		starts := make([]int32, len(list))
		for k, i := range list {
			starts[k] = j.claims[i].Stamp.Start()
		}
		slices.Sort(starts)
		all, backdated, kins := make([]runner, len(list)), []runner(nil), map[kin][]runner{}
		for k, i := range list {
			c := &j.claims[i]
			earlier, _ := slices.BinarySearch(starts, c.Stamp.Start())
			x := runner{c.Seq, c.Reading, i, int32(len(starts) - earlier), c.confidence(), true, superseded}
			if c.backdated() {
				backdated, kins[kinOf(c)] = append(backdated, x), append(kins[kinOf(c)], x)
			}
			all[k], all[k].sets = x, !c.backdated()
		}
		r := &race{best: make(readingTree, len(list)+1)}
		j.findOutdoneByEnd(all, r, false)
		if len(kins) > 1 {
			j.findOutdoneByEnd(backdated, r, true)
		}
		for _, alike := range kins {
			j.findOutdoneByEnd(alike, r, false)
		}
		for k := range all {
			all[k].most = outdone
		}
		j.findOutdone(all, r)
	}
}

// findOutdoneByEnd halves runners by their numbers, and runs the higher against the lower that they reach.
func (j *Judge) findOutdoneByEnd(runners []runner, r *race, proof bool) {
	if len(runners) == 0 || runners[0].seq == runners[len(runners)-1].seq {
		return
	}
	heat, end := slices.Clone(runners), func(x runner) int64 { return j.claims[x.claim].reach(proof && x.sets) }
	if !proof && slices.IsSortedFunc(heat, func(a, b runner) int { return cmp.Compare(end(b), end(a)) }) {
		j.findOutdone(heat, r) // as a rule, each reaches all that have lower numbers
		return
	}
	least := max(runners[len(runners)/2].seq, runners[len(runners)-1].seq+1) // of the higher half
	half := sort.Search(len(runners), func(k int) bool { return runners[k].seq < least })
	for k := range heat {
		heat[k].sets, heat[k].most = k < half && heat[k].sets, when(k >= half, heat[k].most)
	}
	slices.SortFunc(heat, func(a, b runner) int { return cmp.Or(cmp.Compare(end(b), end(a)), count(b.sets)-count(a.sets)) })
	for k := range heat {
		heat[k].seq = uint64(len(heat) - k)
	}
	j.findOutdone(heat, r)
	j.findOutdoneByEnd(runners[:half], r, proof)
	j.findOutdoneByEnd(runners[half:], r, proof)
}

func (j *Judge) findOutnumbered(list []int32) {
	newest := int64(math.MinInt64)
	for run := range j.runs(list, sameSeq) {
		higher := newest
		for _, i := range run {
			earliest := int64(j.claims[i].Stamp.Start())
			j.entries[i].lag, newest = when(higher >= earliest, outnumbered), max(newest, earliest)
		}
	}
}

// findOutdone halves the range of confidences until each part has one, so that
// every pair meets once: across a split, or within a part.
func (j *Judge) findOutdone(runners []runner, r *race) {
	least, most := uint8(math.MaxUint8), uint8(0)
	for k := range runners {
		least, most = min(least, runners[k].confidence), max(most, runners[k].confidence)
	}
	split := least + (most-least)/2
	r.heat++
	for from, to := 0, 0; from < len(runners); from = to {
		for to = from; to < len(runners) && runners[to].seq == runners[from].seq; to++ {
			if x := &runners[to]; x.confidence <= split {
				j.entries[x.claim].lag = max(j.entries[x.claim].lag, min(r.lagOf(x), x.most))
			}
		}
		for k := from; k < to; k++ {
			if y := &runners[k]; y.sets && (y.confidence > split || least == most) {
				r.add(y)
			}
		}
	}
	if least < most {
		j.findOutdone(slices.DeleteFunc(slices.Clone(runners), func(x runner) bool { return x.confidence > split }), r)
		j.findOutdone(slices.DeleteFunc(runners, func(x runner) bool { return x.confidence <= split }), r)
	}
}

// A race holds the runners with higher numbers, in the heat in hand.
type race struct {
	heat uint32
	best readingTree
}

// A readingTree is a Fenwick tree of the greatest reading up to each place. A node of another heat is empty.
type readingTree []struct {
	reading int64
	heat    uint32
}

func (r *race) add(y *runner) {
	for at := int(y.place); at < len(r.best); at += at & -at {
		if node := &r.best[at]; node.heat != r.heat || node.reading < y.reading {
			node.reading, node.heat = y.reading, r.heat
		}
	}
}

func (r *race) lagOf(x *runner) (worst lag) {
	for at := x.place; at > 0; at &= at - 1 {
		if node := &r.best[at]; node.heat == r.heat {
			worst = max(worst, outdone+lag(count(node.reading >= x.reading)))
		}
	}
	return worst
}

// PlainlySpares spots most of the records that a claim Spares, without making their claims.
func (c *Claim) PlainlySpares(x *record.Record) bool {
	return c.Teller == x.Teller && x.Extra == nil && c.Confidence|uint8(c.Lineage) == 0 && x.Confidence <= 100 && x.Value.Kind <= record.Withdrawn &&
		c.Seq > x.Seq && c.Stamp.Era == x.Stamp.Era && c.Stamp.Start() >= x.Stamp.Start() && c.Stamp.Latest >= x.Stamp.Latest && c.Reading >= x.ObservedAt && c.saysAsMuch(&x.Value, x.Stamp)
}
