package verdict

import "entente/internal/treaty"

// pointsPerPercent makes a fresh report of full confidence weigh a thousand
// times its class's weight, which leaves room for ten halvings.
const pointsPerPercent = 10

// The rows of Judge.floors, each of which has an entry for every era of the fact.
const (
	rowCounted  = iota // the counted claims; scratch until step 6
	rowCredible        // the credible claims of the least credible class or higher; then a row for each higher class
)

func (j *Judge) row(n int) []int64 { return j.floors[n*len(j.eras.here):][:len(j.eras.here)] }

// classify notes what follows from a claim's class, once its confidence is noted.
func (n *note) classify(class int, terms *treaty.Treaty) {
	n.credible = min(class-terms.CredibleClass, int(n.confidence)-terms.CredibleConfidence) >= 0
	n.rowOver = uint8(rowCredible + max(class-terms.CredibleClass, 0))
	n.rowIn = n.rowOver * uint8(count(n.credible))
}

// setAside is step 5. It leaves the floors of credible claims for steps 9 and 10.
func (j *Judge) setAside() {
	eras, top := len(j.eras.here), rowCredible+max(len(j.terms.Classes)-1-j.terms.CredibleClass, 0)
	j.floors = sized(j.floors, (top+1)*eras)
	floors, notes, inputs := j.floors, j.notes, j.inputs
	for at := range floors {
		floors[at] = noEarliest
	}
	// Whether a claim is credible, or is set aside, is as good as random, so the
	// loops over claims are written to compile without branches.
	for _, i := range j.counted {
		n := &notes[i]
		newest := &floors[int(n.rowIn)*eras+int(n.era)]
		*newest = max(*newest, n.earliest)
	}
	for at := top*eras - 1; at >= rowCredible*eras; at-- {
		floors[at] = max(floors[at], floors[at+eras])
	}
	for row := rowCredible; row <= top && eras > 1; row++ {
		j.toFloors(j.row(row))
	}
	counted, kept, window := sized(j.spare, len(j.counted)), 0, j.rule.Window.Milliseconds()
	for _, i := range j.counted {
		aside := count(notes[i].behind(floors, eras) > window)
		inputs[i].Role, counted[kept] = Role(aside)*RoleSetAside, i
		kept += 1 - aside
	}
	if j.spare = counted; kept == 0 {
		j.giveRole(j.counted, undecided) // see openOrAll
	} else {
		j.counted, j.spare = counted[:kept], j.counted
	}
}

// count is 1 for true, and compiles without a branch.
func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// overtaken reports whether a credible claim of the same class or higher is
// provably later than this one by more than the window.
func (j *Judge) overtaken(i int32) bool {
	return j.notes[i].behind(j.floors, len(j.eras.here)) > j.rule.Window.Milliseconds()
}

func (n *note) behind(floors []int64, eras int) int64 {
	return past(floors[int(n.rowOver)*eras+int(n.era)], n)
}

// weigh is step 6.
func (j *Judge) weigh() {
	floors, halfLife := j.row(rowCounted), uint64(j.rule.HalfLife.Milliseconds())
	for era := range floors {
		floors[era] = noEarliest
	}
	for _, i := range j.counted {
		n := &j.notes[i]
		floors[n.era] = max(floors[n.era], n.earliest)
	}
	j.toFloors(floors)
	for _, i := range j.counted {
		in, n := &j.inputs[i], &j.notes[i]
		fresh := j.terms.Classes[in.Class].Weight * int64(n.confidence) * pointsPerPercent
		in.Weight = fresh >> (uint64(past(floors[n.era], n)) / halfLife)
	}
	for _, list := range j.shared {
		var shares int64
		for _, i := range list {
			if j.inputs[i].Role == undecided {
				shares++
			}
		}
		for _, i := range list {
			j.inputs[i].Weight /= max(shares, 1)
		}
	}
}

// A scale gives the strength of a growing set of ballots: the sum of their
// weights, with each bloc capped.
type scale struct {
	cap      int64 // in hundredths
	strength int64
	blocs    [maxBlocs]bloc
	used     [maxBlocs + 1]uint16 // the first n are the blocs that have weight
	n        int
}

const maxBlocs = (treaty.MaxMembers + 1) * treaty.MaxClasses

type bloc struct{ sum, heaviest, strength int64 }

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
