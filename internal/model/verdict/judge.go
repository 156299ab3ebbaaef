package verdict

import (
	"iter"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
)

// A Judge holds the scratch space for deciding facts, so that a verdict on an
// ordinary fact allocates nothing. The zero value is ready. A Judge is not safe
// for concurrent use, and keeps room for the largest fact it has seen.
type Judge struct {
	// SameID, if set, spares the ids of retries. It takes two claims of one session and
	// sequence number, and may report that they have one id only if they do.
	SameID func(i, k int) bool
	// Plans are the Ends of the verdicts on related ids. They make an all-clear fall due, as its own do.
	Plans []timeline.Instant

	fact
	now, then evaluation // under the treaty in force, and under an earlier one
	inputs    []Input    // by claim; those of now

	lapser  Lapser
	fates   []Fate  // or nil, if no claim is old enough to lapse
	markers []int32 // of reports

	// For steps 1 to 3.
	rule       *treaty.Rule
	seen       []slot
	claimsSeen uint32  // see slot
	crowd      []int32 // the claims whose witness has more than one of their lineage
	own        []int32 // those of the witness in hand
	odd        []int32 // those that may not be reports that stand
	told       []int32 // the inputs of the stream in hand
	proofs     []int32 // those that are not outnumbered
	copies     []identified
	search     search

	summarized []int32    // the entries and answers of rows
	rows       []rowUnder // where those are
	row        Row
	besideRows
}

// A fact is what every stage reads. Lists name its claims and entries by index.
type fact struct {
	policy          *Policy
	kind, attribute string
	claims          []Claim
	idOf            func(i int) record.ID
	entries         []entry // by claim
	live            []int32
	eras            eras
	keys            []uint64         // for sorting
	later           horizon          // for whichever set is in hand
	editions        map[string]place // see placeOf
}

// Decide returns the verdict on a fact. Claims may come in any order, and any
// number of times. idOf returns the ID of claims[i]; it is called only where
// sequence numbers tie, and for facts that have rulings. The entries of a Row may
// stand in for a network's claims; idOf then returns the ID of the Entry.
func (j *Judge) Decide(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID) Verdict {
	j.begin(p, thing, attribute, claims, idOf)
	j.findEntries()
	j.findLive()
	v := j.decideLive()
	if len(j.summarized) > 0 {
		v = j.weighBeside(thing, v)
	}
	j.claims, j.idOf = nil, nil
	return v
}

// Ends returns the stated ends that nothing answers in the verdict on a fact, whatever its own due time is.
func (j *Judge) Ends(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID) []timeline.Instant {
	j.begin(p, thing, attribute, claims, idOf)
	j.findEntries()
	j.findLive()
	ends := expiry{&j.now}.ends(new(j.decideLive()))
	j.claims, j.idOf = nil, nil
	return ends
}

// Eras returns the number of eras in which the claims of the last fact lay.
func (j *Judge) Eras() int { return len(j.eras.here) }

func (j *Judge) begin(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID) {
	if p != j.policy {
		j.policy = p
		j.eras.reset(p.Order)
	}
	j.kind, j.attribute, j.claims, j.idOf = record.KindOf(thing), attribute, claims, idOf
	j.now.begin(&j.fact, p.terms)
	j.rule, j.inputs = j.now.rule, j.now.inputs
	j.read()
}

// findLive drops the entries that are cold under every treaty that has been in force.
func (j *Judge) findLive() {
	for _, t := range j.policy.past {
		j.then.begin(&j.fact, t)
		j.then.findLive()
		for _, i := range j.live {
			j.entries[i].lasts = true
		}
	}
	if j.now.findLive(); j.anySuspectLives() {
		j.keepMarkersLive()
	}
}

// decideLive is steps 4 to 10.
func (j *Judge) decideLive() Verdict {
	v := Verdict{Inputs: j.inputs}
	j.now.evaluate(&v)
	v.Due = expiry{&j.now}.due(&v, j.Plans)
	if j.anySuspectLives() {
		j.doubtSuspects()
	}
	for _, t := range j.policy.past {
		if j.then.begin(&j.fact, t); j.then.anyWarns() {
			j.evaluateAgain(false)
			j.now.heed(&j.then, &v)
		}
	}
	if len(j.now.weak) > 0 && v.Rule != Ruled && j.now.shown.Sense != treaty.NoValue {
		j.then.begin(&j.fact, j.policy.terms)
		j.evaluateAgain(true)
		j.now.heedRestored(&j.then)
	}
	j.now.conclude(&v, len(j.summarized) > 0 && j.incomplete(&v))
	return v
}

// evaluateAgain takes the live entries through a second evaluation, which has begun.
func (j *Judge) evaluateAgain(restores bool) {
	j.then.forget()
	j.then.restores = restores
	j.then.evaluate(new(Verdict))
}

// conclude gives a verdict its rank and concern. It may be called again, to say that it is incomplete.
func (h *evaluation) conclude(v *Verdict, incomplete bool) {
	h.reasons |= when(incomplete, ReasonIncompleteSummary)
	h.rank(v)
	v.Concern = h.concern(v)
}

// resize gives a slice a length, with whatever it held before or else zeros. Unless it grows, it writes no pointer.
func resize[T any](s *[]T, n int) {
	if n > cap(*s) {
		*s = make([]T, n, n+n/4)
	}
	*s = (*s)[:n]
}

// count is 1 for true, and compiles without a branch.
func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// either chooses between two numbers, and compiles without a branch.
func either(first bool, a, b int64) int64 {
	if first {
		b = a
	}
	return b
}

// runsOf yields each run of a sorted list whose members are alike. The caller may overwrite what it has been given.
func runsOf[T any](list []T, alike func(a, b T) bool) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for from, to := 0, 1; from < len(list); from, to = to, to+1 {
			for to < len(list) && alike(list[from], list[to]) {
				to++
			}
			if !yield(list[from:to]) {
				return
			}
		}
	}
}

// group sorts those claims of a list that have one hash, and brings them together. That is far quicker than to sort them all.
func (f *fact) group(list []int32, hash func(int32) uint64, order func(x, y int32) int) {
	const few = 4
	if len(list) <= few {
		slices.SortFunc(list, order)
		return
	}
	resize(&f.keys, len(list))
	for k, i := range list {
		f.keys[k] = hash(i)<<32 | uint64(i)
	}
	slices.Sort(f.keys)
	for from, k := 0, 0; k < len(list); k++ {
		if list[k] = int32(f.keys[k]); k+1 == len(list) || f.keys[k+1]>>32 != f.keys[k]>>32 {
			if k > from {
				slices.SortFunc(list[from:k+1], order)
			}
			from = k + 1
		}
	}
}

// runs is runsOf for a list of claims.
func (f *fact) runs(list []int32, alike func(a, b *Claim) bool) iter.Seq[[]int32] {
	return runsOf(list, func(a, b int32) bool { return alike(&f.claims[a], &f.claims[b]) })
}

// keepOrAll drops members from a list, in place and in order, unless that would
// leave none. Only crossings that contradict each other make every claim the earlier.
func keepOrAll[T any](list []T, drop func(T) bool) []T {
	if !slices.ContainsFunc(list, func(x T) bool { return !drop(x) }) {
		return list
	}
	return slices.DeleteFunc(list, drop)
}
