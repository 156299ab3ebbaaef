package verdict

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/treaty"
)

// pointsPerPercent makes a fresh report of full confidence weigh a thousand
// times its class's weight, which leaves room for ten halvings.
const pointsPerPercent = 10

// numberHalfLife is that of a number behind a more cautious one that disagrees.
const numberHalfLife = int64(10 * time.Minute / time.Millisecond)

// A ballot is a counted claim, ready to be sorted and summed.
type ballot struct {
	weight   int64
	spare    int64 // what of that is above an even share of its witness's vote
	halvings int64
	aged     int64 // those of them that age alone gives
	minor    int64 // with major, the value's place in the order of ballots
	major    int32
	fresh    int32 // its weight with no halvings
	claim    int32
	bloc     int32
	sense    treaty.Sense
	shares   bool // its witness may have other ballots
}

// valueAt returns the value of a ballot, by its place among the sorted ones.
func (h *evaluation) valueAt(k int) *treaty.Reading { return &h.values[h.ballots[k].claim] }

// weigh is step 6. It leaves the ballots sorted: first the values that are not
// numbers and then the numbers, each from the most cautious.
func (h *evaluation) weigh() {
	floors := h.row(h.tiers)
	for era := range floors {
		floors[era] = noEarliest
	}
	resize(&h.ballots, len(h.counted))
	for _, i := range h.counted {
		h.readValue(i)
	}
	h.cast(floors)
	h.sortBallots()
	h.age(floors)
	h.vote()
	inputs := h.inputs
	for k := range h.ballots {
		b := &h.ballots[k]
		inputs[b.claim].Weight = b.weight
	}
}

// cast makes a ballot of each counted claim, and enters it in a row.
func (h *evaluation) cast(row []int64) {
	const numbersLast = 1 << 24
	ballots := h.ballots[:len(h.counted)]
	for k, i := range h.counted {
		b, n, value, class := &ballots[k], &h.notes[i], &h.values[i], h.inputs[i].Class
		row[n.era] = max(row[n.era], n.earliest)
		b.major, b.minor = value.Order()
		b.major += numbersLast * int32(count(value.IsNumber()))
		b.halvings = 0
		b.claim = i
		b.sense = value.Sense
		b.shares = h.entries[i].crowded || n.issuer != 0 || h.restores
		b.bloc = int32(n.member)*treaty.MaxClasses + int32(class)
		b.fresh = int32(h.terms.Classes[class].Weight) * int32(n.confidence) * pointsPerPercent
	}
}

// sortBallots also tells whether they all have one value.
func (h *evaluation) sortBallots() {
	const few = 12
	ballots := h.ballots
	for k := 1; k < len(ballots); k++ {
		if k > few || ballots[k].sense == treaty.Unlisted {
			slices.SortFunc(ballots, func(a, b ballot) int { return h.byValue(&a, &b) })
			break
		}
		for at := k; at > 0 && ballots[at].before(&ballots[at-1]); at-- {
			ballots[at], ballots[at-1] = ballots[at-1], ballots[at]
		}
	}
	h.alike = len(ballots) > 0 && h.byValue(&ballots[0], &ballots[len(ballots)-1]) == 0
}

func (b *ballot) before(other *ballot) bool {
	return b.major < other.major || b.major == other.major && b.minor < other.minor
}

func (h *evaluation) byValue(a, b *ballot) int {
	switch {
	case a.major != b.major:
		return int(a.major - b.major)
	case a.sense == treaty.Unlisted:
		return h.values[a.claim].Compare(&h.values[b.claim])
	}
	return cmp.Compare(a.minor, b.minor)
}

// age gives the ballots their halvings, and turns the row of their earliest bounds into floors.
func (h *evaluation) age(floors []int64) {
	if len(h.ballots) > 1 && !h.alike {
		h.ageNumbers(floors)
	}
	if h.toFloors(floors, false); h.rule.Descriptive {
		return
	}
	ballots, notes, halfLife := h.ballots, h.notes, h.rule.HalfLife.Milliseconds()
	for k := range ballots {
		b := &ballots[k]
		n := &notes[b.claim]
		b.aged = past(floors[n.era], &n.span) / halfLife
		b.halvings = max(b.halvings, b.aged)
	}
}

// ageNumbers halves each number behind the more cautious ones that it does not
// agree with. Those only grow in number as the values grow less cautious.
func (h *evaluation) ageNumbers(counted []int64) {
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
// values, that of its heaviest claim, divided by the number of those values unless it is for the most cautious.
func (h *evaluation) vote() {
	ballots, sharing := h.ballots, 0
	for k := range ballots {
		b := &ballots[k]
		b.weight, b.spare, sharing = int64(b.fresh)>>uint64(b.halvings), 0, sharing+count(b.shares)
	}
	if h.split = false; sharing < 2 {
		return
	}
	h.shared = h.shared[:0]
	for k := range ballots {
		if ballots[k].shares {
			h.shared = append(h.shared, &ballots[k])
		}
	}
	slices.SortFunc(h.shared, h.byVote)
	for own := range runsOf(h.shared, func(a, b *ballot) bool { return h.witness(a) == h.witness(b) }) {
		values := int64(1)
		for k, b := range own[1:] {
			if h.byValue(b, own[k]) == 0 {
				b.weight = 0
			} else {
				values++
			}
		}
		gravest := slices.MinFunc(own, func(a, b *ballot) int { return h.values[a.claim].Compare(&h.values[b.claim]) })
		for _, b := range own {
			if share := b.weight / values; b == gravest {
				b.spare, h.split = b.weight-share, h.split || values > 1
			} else {
				b.weight = share
			}
		}
	}
}

// witness returns a number that only the ballots of one witness share.
func (h *evaluation) witness(b *ballot) int64 {
	if issuer := h.notes[b.claim].issuer; issuer != 0 {
		return -int64(issuer)
	}
	return int64(h.witnesses[b.claim])
}

// byVote sorts by witness and value, and puts first the claim that carries the vote.
func (h *evaluation) byVote(a, b *ballot) int {
	if c := cmp.Compare(h.witness(a), h.witness(b)); c != 0 {
		return c
	}
	if c := cmp.Or(h.byValue(a, b), cmp.Compare(b.weight, a.weight), cmp.Compare(h.inputs[b.claim].Class, h.inputs[a.claim].Class)); c != 0 {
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
	b.sum += ballot.weight
	b.heaviest = max(b.heaviest, ballot.weight)
	strength := min(b.sum, int64(uint64(b.heaviest*s.cap)/100))
	s.strength += strength - b.strength
	b.strength = strength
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

// where returns the strength of some ballots.
func (s *scale) where(ballots []ballot, wanted func(*ballot) bool) int64 {
	s.reset()
	for i := range ballots {
		if wanted(&ballots[i]) {
			s.add(&ballots[i])
		}
	}
	return s.strength
}

func (b *ballot) isHazard() bool { return b.sense == treaty.Hazard }
