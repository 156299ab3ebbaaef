package verdict

import (
	"cmp"
	"slices"

	"entente/internal/record"
)

// A device's own clock and the order of arrival prove nothing, so they never change
// a value or a status. They can only keep a replaced report in sight, and call a person to look.

// A staircase stands for a set of claims in step 1. For each era it holds those
// that no other matches in both earliest and reading, from the highest earliest
// down, and so with rising readings.
type staircase []stair

type stair struct {
	era      record.Era
	earliest int32
	reading  int64
}

// below returns the place of the first stair that is past the era, or starts before earliest.
func (s staircase) below(era record.Era, earliest int32) int {
	at, _ := slices.BinarySearchFunc(s, stair{era: era, earliest: earliest}, func(s, c stair) int {
		return cmp.Or(cmp.Compare(s.era, c.era), cmp.Compare(c.earliest, s.earliest), -1)
	})
	return at
}

// newestReading returns the greatest reading among the members that are of the
// era and start no earlier, if there are any.
func (s staircase) newestReading(era record.Era, earliest int32) (reading int64, found bool) {
	if at := s.below(era, earliest) - 1; at >= 0 && s[at].era == era {
		return s[at].reading, true
	}
	return 0, false
}

func (s *staircase) add(c stair) {
	reading, found := s.newestReading(c.era, c.earliest)
	if found && reading >= c.reading {
		return
	}
	from := s.below(c.era, c.earliest)
	to := from
	if found && (*s)[from-1].earliest == c.earliest {
		from--
	}
	for to < len(*s) && (*s)[to].era == c.era && (*s)[to].reading <= c.reading {
		to++
	}
	*s = slices.Replace(*s, from, to, c)
}

// A doubted claim is timed by its narrowest copy, so that a retry cannot undo a proof.
type doubted struct {
	claim, narrowest int32
	flag             Flags
}

func byArrival(a, b record.Stamp) int {
	return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Latest, b.Latest))
}

// doubt lists those of a session's inputs, sorted by sequence number, that read
// later than every higher number, or have no earliest and arrived after every
// higher number. It adds them all to j.told.
func (j *Judge) doubt(session []int32) {
	var run []int32
	newest, last := int64(record.NoReading), j.claims[session[0]+j.notes[session[0]].toNarrowest].Stamp
	for rest := session; len(rest) > 0; {
		highest := len(rest) == len(session)
		run, rest = j.cut(rest, sameSeq)
		higher, lastHigher := newest, last
		for _, i := range run {
			j.told.add(j.notes[i].era, j.notes[i].earliest)
			narrowest := i + j.notes[i].toNarrowest
			reading, stamp := j.claims[i].Reading, j.claims[narrowest].Stamp
			switch {
			case highest:
			case reading > higher && higher != record.NoReading:
				j.doubted = append(j.doubted, doubted{i, narrowest, ReadsLater})
			case stamp.Earliest == record.NoEarliest && byArrival(stamp, lastHigher) > 0:
				j.doubted = append(j.doubted, doubted{i, narrowest, ArrivedLater})
			}
			if newest = max(newest, reading); byArrival(stamp, last) > 0 {
				last = stamp
			}
		}
	}
}

// flagDoubted is step 3.4, for the source whose claims begin at j.doubted[from].
func (j *Judge) flagDoubted(from int) {
	kept := j.doubted[:from]
	for _, d := range j.doubted[from:] {
		if in := &j.inputs[d.claim]; in.Role == RoleReplaced && j.told.lead(&j.eras, &j.notes[d.narrowest]) == 0 {
			in.Flags, kept = in.Flags|d.flag, append(kept, d)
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
