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

// rowOver returns the row of the claims that may set aside one of a class.
func (j *Judge) rowOver(class int8) int {
	return rowCredible + max(int(class)-j.terms.CredibleClass, 0)
}

// setAside is step 5. It leaves the floors of credible claims for steps 9 and 10.
func (j *Judge) setAside() {
	eras, top := len(j.eras.here), j.rowOver(int8(len(j.terms.Classes)-1))
	j.floors = sized(j.floors, (top+1)*eras)
	floors, notes, inputs := j.floors, j.notes, j.inputs
	for at := range floors {
		floors[at] = noEarliest
	}
	// Whether a claim is credible, or is set aside, is as good as random, so the
	// loops over claims are written to compile without branches.
	for _, i := range j.counted {
		n := &notes[i]
		newest := &floors[j.rowOver(inputs[i].Class)*count(n.credible)*eras+int(n.era)]
		*newest = max(*newest, n.earliest)
	}
	for at := top*eras - 1; at >= rowCredible*eras; at-- {
		floors[at] = max(floors[at], floors[at+eras])
	}
	for row := rowCredible; row <= top && eras > 1; row++ {
		j.toFloors(j.row(row))
	}
	counted, kept := sized(j.spare, len(j.counted)), 0
	for _, i := range j.counted {
		aside := count(j.overtaken(i))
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
	n := &j.notes[i]
	return past(j.floors[j.rowOver(j.inputs[i].Class)*len(j.eras.here)+int(n.era)], n) > j.windowMS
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
	blocs    [(treaty.MaxMembers + 1) * treaty.MaxClasses]bloc
	used     []uint16
}

type bloc struct{ sum, heaviest, strength int64 }

func (s *scale) reset() {
	for _, b := range s.used {
		s.blocs[b] = bloc{}
	}
	s.strength, s.used = 0, s.used[:0]
}

func (s *scale) add(ballot *ballot) {
	b := &s.blocs[ballot.bloc]
	if b.sum == 0 {
		s.used = append(s.used, ballot.bloc)
	}
	b.sum, b.heaviest = b.sum+ballot.weight, max(b.heaviest, ballot.weight)
	strength := min(b.sum, b.heaviest*s.cap/100)
	s.strength, b.strength = s.strength+strength-b.strength, strength
}

// of returns the strength of some lists of ballots together.
func (s *scale) of(lists ...[]ballot) int64 {
	s.reset()
	for _, list := range lists {
		for i := range list {
			s.add(&list[i])
		}
	}
	return s.strength
}
