package verdict

import "entente/internal/treaty"

// pointsPerPercent makes a fresh report of full confidence weigh a thousand
// times its class's weight, which leaves room for ten halvings.
const pointsPerPercent = 10

// setAside is step 5. It leaves the horizons of credible claims for step 9.
func (j *Judge) setAside() {
	least := j.terms.CredibleClass
	for class := least; class < len(j.terms.Classes); class++ {
		j.credible[class].reset()
	}
	for _, i := range j.counted {
		if n := &j.notes[i]; n.credible {
			for class := least; class <= int(j.inputs[i].Class); class++ {
				j.credible[class].add(n.era, n.earliest)
			}
		}
	}
	for _, i := range j.counted {
		if j.overtaken(i) {
			j.inputs[i].Role = RoleSetAside
		}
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
		if age := newest.lead(&j.eras, &j.notes[i]); age >= halfLife {
			in.Weight >>= uint64(age / halfLife)
		}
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
