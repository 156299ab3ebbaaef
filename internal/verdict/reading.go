package verdict

import (
	"cmp"
	"slices"

	"entente/internal/record"
)

// A device's own clock proves nothing, so it never changes a value or a status.
// It can only keep a replaced report in sight, and call a person to look.

// A staircase stands for a set of claims in step 1. For each era it holds those
// that no other matches in both earliest and reading, from the highest earliest
// down, and so with rising readings.
type staircase []stair

type stair struct {
	era      record.Era
	earliest int32
	reading  int64
}

// below returns the place of the first stair that is past c's era, or starts before c.
func (s staircase) below(c *Claim) int {
	at, _ := slices.BinarySearchFunc(s, c.Stamp, func(s stair, c record.Stamp) int {
		return cmp.Or(cmp.Compare(s.era, c.Era), cmp.Compare(c.Earliest, s.earliest), -1)
	})
	return at
}

// newestReading returns the greatest reading among the members that are of c's
// era and start no earlier, if there are any.
func (s staircase) newestReading(c *Claim) (reading int64, found bool) {
	if at := s.below(c) - 1; at >= 0 && s[at].era == c.Stamp.Era {
		return s[at].reading, true
	}
	return 0, false
}

func (s *staircase) add(c *Claim) {
	reading, found := s.newestReading(c)
	if found && reading >= c.Reading {
		return
	}
	from := s.below(c)
	to := from
	if found && (*s)[from-1].earliest == c.Stamp.Earliest {
		from--
	}
	for to < len(*s) && (*s)[to].era == c.Stamp.Era && (*s)[to].reading <= c.Reading {
		to++
	}
	*s = slices.Replace(*s, from, to, stair{c.Stamp.Era, c.Stamp.Earliest, c.Reading})
}

// A doubted claim is timed by its narrowest copy, so that a retry cannot undo a proof.
type doubted struct{ claim, narrowest int32 }

// doubt lists those of a session's inputs, sorted by sequence number, that read
// later than every higher number. It adds them all to j.told.
func (j *Judge) doubt(session []int32) {
	var run []int32
	for newest, rest := int64(record.NoReading), session; len(rest) > 0; {
		run, rest = j.cut(rest, sameSeq)
		higher := newest
		for _, i := range run {
			j.told.add(j.notes[i].era, j.notes[i].earliest)
			if reading := j.claims[i].Reading; reading > higher {
				if newest = max(newest, reading); higher != record.NoReading {
					j.doubted = append(j.doubted, doubted{i, i + j.notes[i].toNarrowest})
				}
			}
		}
	}
}

// flagDoubted is step 3.4, for the source whose claims begin at j.doubted[from].
func (j *Judge) flagDoubted(from int) {
	kept := j.doubted[:from]
	for _, d := range j.doubted[from:] {
		if in := &j.inputs[d.claim]; in.Role == RoleReplaced && j.told.lead(&j.eras, &j.notes[d.narrowest]) == 0 {
			in.Flags, kept = in.Flags|ReadsLater, append(kept, d)
		}
	}
	j.doubted = kept
}

// unheard returns the flagged claims for which step 10 escalates a fact.
func (j *Judge) unheard(v *Verdict) []int32 {
	unheard := j.spare[:0]
	for _, d := range j.doubted {
		c := &j.claims[d.claim]
		if c.Lineage == FirstHand && j.notes[d.claim].barred == undecided && !agrees(j.rule, &c.Value, &v.Value) && !j.overtaken(d.narrowest) {
			unheard = append(unheard, d.claim)
		}
	}
	j.spare = unheard
	if v.Rule != Ruled || len(unheard) == 0 {
		return unheard
	}
	ids, weighed := j.byID(unheard), map[int32]bool{}
	for _, ruling := range j.rulings {
		if j.inputs[ruling].Role == RoleRuling {
			for _, i := range j.named(ruling, ids) {
				weighed[i] = true
			}
		}
	}
	return slices.DeleteFunc(unheard, func(i int32) bool { return weighed[i] })
}
