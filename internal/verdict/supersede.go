package verdict

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"entente/internal/record"
)

// Supersedes reports whether y makes x irrelevant to their fact under every
// policy, whatever else arrives (step 1). The relation is a strict partial
// order, so dropping superseded claims on arrival leaves the same set in every
// order of arrival, and Decide answers the same with them or without.
//
// A higher sequence number is not enough: x may come from a device that has
// restarted its numbering. It cannot be provably later than y, though, unless
// it starts later. A device that sends no time token, or keeps an old one, gives no new
// start, and then only its own clock, or the order of arrival, can hint at the restart.
//
// Nor does the number of a backdated y say that it was seen after x. So it supersedes only
// another that is backdated and that it follows. A plain x may end late merely because it came late.
//
// No ruling is superseded, since only a policy can tell whether it is one of hazard. Nor does any one
// claim supersede a telling that is no confirmation: that takes two, and Decide finds them.
func Supersedes(y, x *Claim) bool {
	if x.Lineage == Doubt {
		return y.Lineage == Doubt && outlasts(y, x)
	}
	if y.Confirms() || x.Confirms() {
		return reconfirms(y, x)
	}
	if y.Teller.Session != x.Teller.Session || y.Lineage != x.Lineage || x.Lineage == Ruling || x.Lineage == Bulletin || y.Ref != x.Ref {
		return false
	}
	return lagBehind(y, x) == superseded
}

// A lag is how far a claim is behind those of its session. Each implies the ones before it.
type lag uint8

const (
	outnumbered lag = iota + 1 // one of its era has a higher number, and an earliest no earlier
	outdone                    // that one is as sure; if it is backdated, so is this, which it follows
	superseded                 // and its start and its reading are no earlier; if it is backdated, it has a reading only if this has
)

func lagBehind(y, x *Claim) lag {
	switch {
	case y.Stamp.Era != x.Stamp.Era || y.Seq <= x.Seq || y.Stamp.Earliest < x.Stamp.Earliest:
		return 0
	case y.confidence() < x.confidence(), y.backdated() && (!x.backdated() || !follows(y, x)):
		return outnumbered
	case y.start() < x.start() || y.reading() < x.reading(), y.backdated() && x.Reading == record.NoReading && y.Reading != record.NoReading:
		return outdone
	}
	return superseded
}

// follows takes two backdated claims. Of two with no earliest, only their ends are known.
func follows(y, x *Claim) bool {
	return int64(x.Stamp.Latest) <= y.reach() || y.Stamp.Earliest == record.NoEarliest && x.Stamp.Latest <= y.Stamp.Latest
}

// fewClaims is the size of session up to which trying every pair is the fastest way.
const fewClaims = 16

// dropSuperseded is step 1, for one session sorted by sequence number. It keeps their order.
func (j *Judge) dropSuperseded(session []int32) []int32 {
	lineage := j.claims[session[0]].Lineage
	switch {
	case lineage == Bulletin:
		return j.dropMiddleTellings(session)
	case len(session) > fewClaims:
		j.findLags(session)
	default:
		for k, x := range session {
			for _, y := range session[:k] {
				j.entries[x].lag = max(j.entries[x].lag, lagBehind(&j.claims[y], &j.claims[x]))
			}
		}
	}
	for _, i := range session {
		if j.entries[i].lag == superseded && lineage != Ruling {
			j.inputs[i].Role = RoleSuperseded
		}
	}
	return j.open(session)
}

// dropMiddleTellings leaves a session's first telling of each name and value, and its newest.
func (j *Judge) dropMiddleTellings(session []int32) []int32 {
	byMessage := func(a, b *Claim) int {
		return cmp.Or(cmp.Compare(a.Teller.Index, b.Teller.Index), cmp.Compare(a.Ref, b.Ref), byValueAndEra(a, b))
	}
	slices.SortFunc(session, func(x, y int32) int {
		a, b := &j.claims[x], &j.claims[y]
		if a.Confirms() || b.Confirms() {
			return byConfirmation(a, b)
		}
		return cmp.Or(byMessage(a, b), cmp.Compare(a.Stamp.Latest, b.Stamp.Latest), cmp.Compare(a.Seq, b.Seq))
	})
	var alike []int32
	rest := session
	for len(rest) > 0 && !j.claims[rest[0]].Confirms() {
		alike, rest = j.cut(rest, func(a, b *Claim) bool { return !b.Confirms() && byMessage(a, b) == 0 })
		j.dropBetween(alike)
	}
	for kept, k := 0, 1; k < len(rest); k++ {
		if reconfirms(&j.claims[rest[kept]], &j.claims[rest[k]]) {
			j.inputs[rest[k]].Role = RoleSuperseded
		} else {
			kept = k
		}
	}
	session = j.open(session)
	slices.SortFunc(session, j.byStream)
	return session
}

// dropBetween takes a teller's tellings of one message and era, by latest bound and then number. A backdated one may end
// late only because it was sent again, so it stands for no plain one.
func (j *Judge) dropBetween(alike []int32) {
	var highest, highestPlain uint64 // the numbers of those that end later
	for _, i := range slices.Backward(alike) {
		c := &j.claims[i]
		if c.Seq < max(highestPlain, when(c.backdated(), highest)) {
			j.inputs[i].Role = RoleSuperseded
		}
		highest, highestPlain = max(highest, c.Seq), max(highestPlain, when(!c.backdated(), c.Seq))
	}
	lowest := j.claims[alike[0]].Seq
	for _, i := range alike {
		if seq := j.claims[i].Seq; seq <= lowest {
			j.inputs[i].Role, lowest = undecided, seq
		}
	}
}

// A runner is a claim in findLags.
type runner struct {
	seq        uint64
	reading    int64
	reach      int64 // the greatest latest bound that it can put behind, if it is backdated
	claim      int32
	place      int32 // by start, from 1 for the latest
	confidence uint8
	bounded    bool
	sets       bool // it can put others behind, in the comparison in hand
	most       lag  // how far it can be put behind there
}

// findLags is lagBehind for every pair of a large session, in n log n time, or n log² n if they are backdated.
func (j *Judge) findLags(session []int32) {
	byEra := slices.Clone(session)
	slices.SortStableFunc(byEra, func(x, y int32) int { return cmp.Compare(j.claims[x].Stamp.Era, j.claims[y].Stamp.Era) })
	var list []int32
	for len(byEra) > 0 {
		list, byEra = j.cut(byEra, func(a, b *Claim) bool { return a.Stamp.Era == b.Stamp.Era })
		j.findOutnumbered(list)
		starts := make([]int32, len(list))
		for k, i := range list {
			starts[k] = j.claims[i].start()
		}
		slices.Sort(starts)
		runners := make([]runner, len(list))
		var backdated, unread []runner
		for k, i := range list {
			c := &j.claims[i]
			earlier := sort.Search(len(starts), func(n int) bool { return starts[n] >= c.start() })
			runners[k] = runner{c.Seq, c.reading(), c.reach(), i, int32(len(starts) - earlier), c.confidence(), c.Stamp.Earliest != record.NoEarliest, !c.backdated(), superseded}
			if c.backdated() {
				if backdated = append(backdated, runners[k]); c.Reading == record.NoReading {
					backdated[len(backdated)-1].most, unread = outdone, append(unread, runners[k])
				}
			}
		}
		r := &race{all: make(readingTree, len(list)+1), bounded: make(readingTree, len(list)+1)}
		j.findOutdone(runners, r)
		j.findOutdoneByEnd(backdated, r, false)
		j.findOutdoneByEnd(unread, r, false)
		j.findOutdoneWithNoEarliest(backdated, r)
	}
}

// findOutdoneWithNoEarliest runs together the backdated runners that have none.
func (j *Judge) findOutdoneWithNoEarliest(runners []runner, r *race) {
	runners = slices.DeleteFunc(runners, func(x runner) bool { return x.bounded })
	for k := range runners {
		runners[k].reach, runners[k].most = int64(j.claims[runners[k].claim].Stamp.Latest), superseded
	}
	j.findOutdoneByEnd(runners, r, true)
}

// findOutdoneByEnd halves backdated runners by their numbers, and runs the higher against the lower in order of their ends.
func (j *Judge) findOutdoneByEnd(runners []runner, r *race, onlyByUnread bool) {
	if len(runners) == 0 || runners[0].seq == runners[len(runners)-1].seq {
		return
	}
	least := max(runners[len(runners)/2].seq, runners[len(runners)-1].seq+1) // of the higher half
	half, heat := sort.Search(len(runners), func(k int) bool { return runners[k].seq < least }), slices.Clone(runners)
	for k := range heat {
		x, c := &heat[k], &j.claims[heat[k].claim]
		x.sets, x.most = k < half && (!onlyByUnread || c.Reading == record.NoReading), when(k >= half, x.most)
		x.reach = either(k < half, x.reach, int64(c.Stamp.Latest))
	}
	slices.SortFunc(heat, func(a, b runner) int {
		return cmp.Or(cmp.Compare(b.reach, a.reach), count(b.sets)-count(a.sets))
	})
	for k := range heat {
		heat[k].seq = uint64(len(heat) - k)
	}
	j.findOutdone(heat, r)
	j.findOutdoneByEnd(runners[:half], r, onlyByUnread)
	j.findOutdoneByEnd(runners[half:], r, onlyByUnread)
}

func (j *Judge) findOutnumbered(list []int32) {
	var run []int32
	for newest := int64(math.MinInt64); len(list) > 0; {
		run, list = j.cut(list, sameSeq)
		higher := newest
		for _, i := range run {
			earliest := int64(j.claims[i].Stamp.Earliest)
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
	heat, lastAdded uint32
	all, bounded    readingTree
}

// A readingTree is a Fenwick tree of the greatest reading up to each place. A node of another heat is empty.
type readingTree []struct {
	reading int64
	heat    uint32
}

func (r *race) add(y *runner) {
	r.lastAdded = r.heat
	for _, tree := range []readingTree{r.all, r.bounded}[:1+count(y.bounded)] {
		for at := int(y.place); at < len(tree); at += at & -at {
			if node := &tree[at]; node.heat != r.heat || node.reading < y.reading {
				node.reading, node.heat = y.reading, r.heat
			}
		}
	}
}

func (r *race) lagOf(x *runner) (worst lag) {
	tree := r.bounded
	if !x.bounded {
		tree, worst = r.all, when(r.lastAdded == r.heat, outdone)
	}
	for at := x.place; at > 0; at &= at - 1 {
		if node := &tree[at]; node.heat == r.heat {
			worst = max(worst, outdone+lag(count(node.reading >= x.reading)))
		}
	}
	return worst
}
