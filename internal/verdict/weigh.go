package verdict

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"entente/internal/treaty"
)

// pointsPerPercent makes a fresh report of full confidence weigh a thousand
// times its class's weight, which leaves room for ten halvings.
const pointsPerPercent = 10

// numberHalfLife is that of a number behind a more cautious one that disagrees.
const numberHalfLife = int64(10 * time.Minute / time.Millisecond)

// A ballot is a counted claim, ready to be sorted and summed.
type ballot struct {
	weight   int64
	halvings int64
	claim    int32
	bloc     int32
	sense    treaty.Sense
}

// valueAt returns the value of a ballot, by its place among the sorted ones.
func (h *hearing) valueAt(k int) *treaty.Reading { return &h.values[h.ballots[k].claim] }

// weigh is step 6. It leaves the ballots sorted: first the values that are not
// numbers and then the numbers, each from the most cautious.
func (h *hearing) weigh() {
	floors := h.row(h.tiers)
	for era := range floors {
		floors[era] = noEarliest
	}
	counted, notes, values, unlike := h.counted, h.notes, h.values, 0
	for _, i := range counted {
		h.readValue(i)
		n := &notes[i]
		floors[n.era] = max(floors[n.era], n.earliest)
		unlike |= values[i].Compare(&values[counted[0]])
	}
	if h.alike = unlike == 0; !h.alike {
		slices.SortFunc(counted, func(x, y int32) int {
			a, b := &values[x], &values[y]
			if c := count(a.IsNumber()) - count(b.IsNumber()); c != 0 {
				return c
			}
			return a.Compare(b)
		})
	}
	resize(&h.ballots, len(counted))
	ballots := h.ballots[:len(counted)]
	for k, i := range counted {
		b := &ballots[k]
		b.halvings, b.claim, b.bloc, b.sense = 0, i, int32(notes[i].member)*treaty.MaxClasses+int32(h.inputs[i].Class), values[i].Sense
	}
	h.age(floors)
	h.vote()
	for k := range ballots {
		h.inputs[ballots[k].claim].Weight = ballots[k].weight
	}
}

// age gives the ballots their halvings, and turns the row of their earliest bounds into floors.
func (h *hearing) age(floors []int64) {
	if !h.alike {
		h.ageNumbers(floors)
	}
	h.toFloors(floors, false)
	halfLife := h.rule.HalfLife.Milliseconds()
	for k := range h.ballots {
		b := &h.ballots[k]
		n := &h.notes[b.claim]
		b.halvings = max(b.halvings, past(floors[n.era], &n.span)/halfLife)
	}
}

// ageNumbers halves each number behind the more cautious ones that it does not
// agree with. Those only grow in number as the values grow less cautious.
func (h *hearing) ageNumbers(counted []int64) {
	graver, last := 0, len(h.ballots)-1
	if !h.valueAt(last).IsNumber() {
		return
	}
	for !h.valueAt(graver).IsNumber() {
		graver++
	}
	if h.rule.Agrees(h.valueAt(last), h.valueAt(graver)) {
		return
	}
	anchors := h.anchors(counted)
	resize(&h.strengths, len(counted))
	newest := h.strengths
	for era := range newest {
		newest[era] = noEarliest
	}
	for k := graver + 1; k <= last; k++ {
		for ; !h.rule.Agrees(h.valueAt(k), h.valueAt(graver)); graver++ {
			y := &h.notes[h.ballots[graver].claim]
			newest[y.era] = max(newest[y.era], y.earliest)
		}
		x := &h.ballots[k]
		n := &h.notes[x.claim]
		floor := newest[n.era]
		for _, from := range anchors {
			floor = max(floor, h.eras.floor(from, newest[from], n.era))
		}
		x.halvings = past(floor, &n.span) / numberHalfLife
	}
}

// vote weighs the ballots by their halvings. A witness has one vote for each of its
// values, that of its heaviest claim, divided by the number of those values.
func (h *hearing) vote() {
	h.shared = h.shared[:0]
	for k := range h.ballots {
		b := &h.ballots[k]
		n := &h.notes[b.claim]
		b.weight = h.terms.Classes[h.inputs[b.claim].Class].Weight * int64(n.confidence) * pointsPerPercent >> uint64(b.halvings)
		if h.entries[b.claim].crowded || n.issuer != 0 {
			h.shared = append(h.shared, b)
		}
	}
	if len(h.shared) < 2 {
		return
	}
	slices.SortFunc(h.shared, h.byVote)
	var own []*ballot
	for rest := h.shared; len(rest) > 0; {
		own, rest = cutFunc(rest, func(a, b *ballot) bool { return h.witness(a) == h.witness(b) })
		values := int64(1)
		for k, b := range own[1:] {
			if h.values[b.claim].Compare(&h.values[own[k].claim]) == 0 {
				b.weight = 0
			} else {
				values++
			}
		}
		for _, b := range own {
			b.weight /= values
		}
	}
}

// witness returns a number that only the ballots of one witness share.
func (h *hearing) witness(b *ballot) int64 {
	if issuer := h.notes[b.claim].issuer; issuer != 0 {
		return -int64(issuer)
	}
	return int64(h.witnesses[b.claim])
}

// byVote sorts by witness and value, and puts first the claim that carries the vote.
func (h *hearing) byVote(a, b *ballot) int {
	if c := cmp.Compare(h.witness(a), h.witness(b)); c != 0 {
		return c
	}
	if c := cmp.Or(h.values[a.claim].Compare(&h.values[b.claim]), cmp.Compare(b.weight, a.weight), cmp.Compare(h.inputs[b.claim].Class, h.inputs[a.claim].Class)); c != 0 {
		return c
	}
	return cmp.Or(strings.Compare(h.claims[b.claim].Teller.Network, h.claims[a.claim].Teller.Network), h.newestFirst(a.claim, b.claim))
}

// A scale gives the strength of a growing set of ballots: the sum of their
// weights, with each bloc capped.
type scale struct {
	cap      int64 // in hundredths
	strength int64
	blocs    []bloc
	used     []int32 // the first n are the blocs that have weight
	n        int
}

type bloc struct{ sum, heaviest, strength int64 }

// prepare makes room for the blocs of some networks, and of bulletins.
func (s *scale) prepare(networks int, limit treaty.Hundredths) {
	if blocs := (networks + 1) * treaty.MaxClasses; len(s.blocs) < blocs {
		*s = scale{blocs: make([]bloc, blocs), used: make([]int32, blocs+1)}
	}
	s.cap = int64(limit)
}

func (s *scale) reset() {
	for _, b := range s.used[:s.n] {
		s.blocs[b] = bloc{}
	}
	s.strength, s.n = 0, 0
}

func (s *scale) add(ballot *ballot) {
	b := &s.blocs[ballot.bloc]
	s.used[s.n] = ballot.bloc
	s.n += count(b.sum == 0) & count(ballot.weight > 0)
	b.sum, b.heaviest = b.sum+ballot.weight, max(b.heaviest, ballot.weight)
	strength := min(b.sum, b.heaviest*s.cap/100)
	s.strength, b.strength = s.strength+strength-b.strength, strength
}

// of returns the strength of some lists of ballots together.
func (s *scale) of(lists ...[]ballot) int64 {
	if len(lists) == 1 && len(lists[0]) == 1 {
		return lists[0][0].weight // a cap is at least 1
	}
	s.reset()
	for _, list := range lists {
		for i := range list {
			s.add(&list[i])
		}
	}
	return s.strength
}

// where returns the strength of the ballots that are hazards, or of those that are not.
func (s *scale) where(ballots []ballot, hazard bool) int64 {
	s.reset()
	for i := range ballots {
		if (ballots[i].sense == treaty.Hazard) == hazard {
			s.add(&ballots[i])
		}
	}
	return s.strength
}
