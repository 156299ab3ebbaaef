package verdict

import "entente/internal/treaty"

// pointsPerPercent makes a fresh report of full confidence weigh a thousand
// times its class's weight, which leaves room for ten halvings.
const pointsPerPercent = 10

// setAside is step 5. It leaves the horizons of credible claims for step 9.
func (j *Judge) setAside() {
	// Whether a claim is credible, or is set aside, is as good as random, so the
	// loops over claims are written to compile without branches.
	credible, n := sized(j.spare, len(j.counted)), 0
	for _, i := range j.counted {
		credible[n] = i
		if j.notes[i].credible {
			n++
		}
	}
	j.spare = credible
	least, top := j.terms.CredibleClass, len(j.terms.Classes)-1
	for class := least; class <= top; class++ {
		j.credible[class].reset()
	}
	if n == 0 {
		return
	}
	for _, i := range credible[:n] {
		j.credible[j.inputs[i].Class].add(j.notes[i].era, j.notes[i].earliest)
	}
	for class := top; class > least; class-- {
		j.credible[class-1].addAll(&j.credible[class])
	}
	for _, i := range j.counted {
		role := undecided
		if j.overtaken(i) {
			role = RoleSetAside
		}
		j.inputs[i].Role = role
	}
	j.counted = j.openOrAll(j.counted)
}

// overtaken reports whether a credible claim of the same class or higher is
// provably later than this one by more than the window.
func (j *Judge) overtaken(i int32) bool {
	later := &j.credible[max(int(j.inputs[i].Class), j.terms.CredibleClass)]
	return later.lead(&j.eras, &j.notes[i]) > j.rule.Window.Milliseconds()
}

// weigh is step 6.
func (j *Judge) weigh() {
	newest, halfLife := j.horizonOf(j.counted), j.rule.HalfLife.Milliseconds()
	for _, i := range j.counted {
		in := &j.inputs[i]
		in.Weight = j.terms.Classes[in.Class].Weight * int64(confidence(&j.claims[i])) * pointsPerPercent
		in.Weight >>= uint64(newest.lead(&j.eras, &j.notes[i])) / uint64(halfLife)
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
