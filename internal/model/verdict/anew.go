package verdict

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
)

// A warning that comes again under a newer time token is a retry, or its device has restarted its numbering and says it anew.
// Nothing can tell which. So it is timed as both: it is later only than what preceded its first copy, and earlier only than what follows its last.

// chooseCopy returns which of one observation's copies is its input. They are sorted from the narrowest.
func (j *Judge) chooseCopy(copies []identified) int32 {
	// The copy that lags least is the one that would be left, had the others been superseded.
	kept := slices.MinFunc(copies, func(a, b identified) int { return cmp.Compare(j.entries[a.claim].lag, j.entries[b.claim].lag) }).claim
	first, last := j.endsOfCopies(copies, kept)
	c := &j.claims[first]
	switch {
	case first == last:
		return kept
	case c.Lineage == Bulletin:
		return first // if it is told anew, it is an echo
	case c.Lineage != FirstHand || !j.rule.Sense(c.Value).Warns() && !j.rule.Restricts(new(j.rule.Read(c.Value))):
		return kept
	}
	from := c.Stamp
	if s := j.claims[last].Stamp; s.Era != from.Era {
		from = s.Unbound(record.UnknownWait)
	}
	j.widen(last, from.Earliest)
	return last
}

// endsOfCopies returns the first to end of the copies that do not lag, and the last that came again after it, or else the first too.
func (j *Judge) endsOfCopies(copies []identified, kept int32) (first, last int32) {
	byEnd := func(x, y record.Stamp) int { return cmp.Or(cmp.Compare(x.Era, y.Era), cmp.Compare(x.Latest, y.Latest)) }
	first = kept
	for _, x := range copies {
		if j.entries[x.claim].lag == 0 && byEnd(j.claims[x.claim].Stamp, j.claims[first].Stamp) < 0 {
			first = x.claim
		}
	}
	held := j.claims[first].Stamp
	last, newest := first, held
	for _, x := range copies {
		s := j.claims[x.claim].Stamp
		cameAgain := s.Follows(held) && j.entries[x.claim].lag == 0 || s.Wait() == record.UnknownWait
		if s.Bounded() {
			s.Latest = s.Earliest // so that a further try under the same token changes nothing
		}
		if cameAgain && byEnd(s, newest) > 0 {
			last, newest = x.claim, s
		}
	}
	return first, last
}

// widenRenumbered takes a witness's reports that are left. A warning that is later than a higher number may be a retry whose first copy has been superseded.
func (j *Judge) widenRenumbered(left []int32) {
	for _, i := range left {
		if j.inputs[i].Flags&Renumbered != 0 && j.rule.Sense(j.claims[i].Value).Warns() {
			j.widen(i, record.NoEarliest)
		}
	}
}

// widen times a report from another lower bound, or wait, than its stamp's.
func (j *Judge) widen(i, earliest int32) {
	if e, s := &j.entries[i], j.claims[i].Stamp; s.Earliest <= s.Latest {
		e.widened, e.from = true, earliest
		e.earliest, e.latest = j.eras.at(e.era).bounds(earliest, s.Latest)
	}
}

// timing returns the stamp by which a claim is timed.
func (f *fact) timing(i int32) record.Stamp {
	if e := &f.entries[i]; e.kind == unheard {
		i += e.toNarrowest
	}
	s := f.claims[i].Stamp
	if e := &f.entries[i]; e.widened {
		s.Earliest = e.from
	}
	return s
}
