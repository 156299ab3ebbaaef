package verdict

import (
	"slices"

	"entente/internal/record"
	"entente/internal/treaty"
)

// A ballot is a counted claim, ready to be sorted and summed.
type ballot struct {
	caution
	weight int64
	claim  int32
	bloc   uint16
}

// A candidate is a value that might lead, and the sorted ballots that agree with it.
type candidate struct {
	claim    int32 // one that has the value
	from, to int
	support  int64
}

// count is steps 7 and 8, for a fact with at least one counted claim.
func (j *Judge) count(v *Verdict) {
	j.scale.cap = int64(j.rule.Cap)
	j.ballots = sized(j.ballots, len(j.counted))
	ballots, first, alike := j.ballots, &j.claims[j.counted[0]].Value, true
	for k, i := range j.counted {
		in := &j.inputs[i]
		ballots[k] = ballot{weight: in.Weight, claim: i, bloc: uint16(j.notes[i].network)*treaty.MaxClasses + uint16(in.Class)}
		alike = alike && j.claims[i].Value == *first
	}
	if alike {
		v.Rule, v.Value, v.Support = Unopposed, *first, j.scale.of(ballots)
		j.leading = candidate{to: len(ballots)}
		return
	}

	for k := range ballots {
		ballots[k].caution = cautionOf(j.rule, &j.claims[ballots[k].claim].Value)
	}
	j.sortBallots()
	leader := j.leader()
	j.leading = leader
	v.Support, v.Opposition = leader.support, j.scale.of(ballots[:leader.from], ballots[leader.to:])
	switch {
	case leader.to-leader.from == len(ballots):
		v.Rule = Unopposed
	case v.Support == 0 || 100*v.Support < int64(j.rule.Margin)*v.Opposition:
		v.Rule = NoMargin
	case !isHazard(j.rule, &j.claims[leader.claim].Value) && j.holdsHazard(ballots[:leader.from]):
		v.Rule = HazardHeld
	case j.strongDissent(leader):
		v.Rule = StrongDissent
	default:
		v.Rule = Margin
	}
	if v.Value = j.claims[leader.claim].Value; v.Rule.Status() == Contested {
		v.Value = j.claims[ballots[0].claim].Value
	}
}

// sortBallots puts the most cautious first. Ballots of one value stay in no
// particular order, and nothing after looks at them except as a whole.
func (j *Judge) sortBallots() {
	slices.SortFunc(j.ballots, func(a, b ballot) int {
		if c := a.compare(b.caution); c != 0 || a.tier != tierText {
			return c
		}
		return compareText(&j.claims[a.claim].Value, &j.claims[b.claim].Value)
	})
}

// endOfValue returns the end of the run of sorted ballots that starts at from.
func (j *Judge) endOfValue(from int) int {
	first, to := &j.ballots[from], from+1
	for to < len(j.ballots) && j.ballots[to].caution == first.caution &&
		(first.tier != tierText || j.claims[j.ballots[to].claim].Value == j.claims[first.claim].Value) {
		to++
	}
	return to
}

func (j *Judge) leader() candidate {
	best := candidate{support: -1}
	for from, to := 0, 0; from < len(j.ballots); from = to {
		to = j.endOfValue(from)
		c := candidate{claim: j.ballots[from].claim, from: from, to: to}
		if j.ballots[from].tier == tierNumber {
			for to < len(j.ballots) && j.ballots[to].tier == tierNumber {
				to++
			}
			c = j.median(from, to)
		}
		if c.support = j.scale.of(j.ballots[c.from:c.to]); c.support > best.support {
			best = c
		}
	}
	return best
}

// median returns the candidate of the numbers in ballots[from:to]. It compares
// strengths and not sums, or a crowd could slip the cap by varying its last digit.
func (j *Judge) median(from, to int) candidate {
	j.strengths = sized(j.strengths, len(j.ballots))
	after := j.strengths
	j.scale.reset()
	for k := to - 1; k >= from; k-- {
		after[k] = j.scale.strength
		j.scale.add(&j.ballots[k])
	}
	// Strength only grows with a set, so the first ballot to tip the balance
	// has the first value to do so, whatever the order within that value.
	j.scale.reset()
	at := from
	for j.scale.add(&j.ballots[at]); j.scale.strength < after[at]; j.scale.add(&j.ballots[at]) {
		at++
	}

	c := candidate{claim: j.ballots[at].claim, from: from, to: to}
	value := &j.claims[c.claim].Value
	for !agrees(j.rule, &j.claims[j.ballots[c.from].claim].Value, value) {
		c.from++
	}
	for !agrees(j.rule, &j.claims[j.ballots[c.to-1].claim].Value, value) {
		c.to--
	}
	return c
}

// holdsHazard looks only before the leader, since hazards sort first.
func (j *Judge) holdsHazard(moreCautious []ballot) bool {
	for k := range moreCautious {
		if i := moreCautious[k].claim; j.notes[i].credible && isHazard(j.rule, &j.claims[i].Value) {
			return true
		}
	}
	return false
}

func (j *Judge) strongDissent(leader candidate) bool {
	var agreeing, dissenting int64
	var highest int8
	for _, b := range j.ballots[leader.from:leader.to] {
		agreeing, highest = agreeing+b.weight, max(highest, j.inputs[b.claim].Class)
	}
	for k, b := range j.ballots {
		if (k < leader.from || k >= leader.to) && j.inputs[b.claim].Class < highest {
			dissenting += b.weight
		}
	}
	return 100*dissenting >= int64(j.rule.Dissent)*agreeing
}

// mostCautious returns the most cautious value in some lists, the first not empty.
func (j *Judge) mostCautious(lists ...[]int32) record.Value {
	best := &j.claims[lists[0][0]].Value
	for _, list := range lists {
		for _, i := range list {
			if v := &j.claims[i].Value; compareCaution(j.rule, v, best) < 0 {
				best = v
			}
		}
	}
	return *best
}
