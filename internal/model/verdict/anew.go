package verdict

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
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
	j.widen(last, j.startOf(first, last))
	return last
}

// startOf returns where a first copy starts in the era of a later one, or else an unknown wait.
func (j *Judge) startOf(first, last int32) int32 {
	from, s := &j.entries[first], j.claims[last].Stamp
	if from.era == j.entries[last].era {
		return j.claims[first].Stamp.Earliest
	}
	if s.Earliest = min(timeline.TickAtOrBefore(j.eras.floor(from.era, from.earliest, j.entries[last].era)), s.Latest); !s.Bounded() {
		s = s.Unbound(record.UnknownWait)
	}
	return s.Earliest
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

// mayBeOutdated reports whether the leader's margin could be lost, were each such report as new as it may be if it is the warier, and else as old.
func mayBeOutdated(h *evaluation) bool {
	some, credible := false, false
	for k := range h.ballots {
		if b := &h.ballots[k]; h.entries[b.claim].widened {
			some, credible = true, credible || h.notes[b.claim].credible && h.isWarier(b)
		}
	}
	if !some || credible { // a credible one could set the others aside
		return some
	}
	ballots, split := slices.Clone(h.ballots), h.split
	stale := h.mayBeStale(h.shown.Sense == treaty.Hazard)
	h.ballots, h.split = append(h.ballots[:0], ballots...), split
	return stale
}

// mayBeSaidSince reports whether one of some claims may be new, is more cautious than a ruling, and may have last come after it.
// Its id is then no sign that the ruling has weighed it.
func mayBeSaidSince(h *evaluation, ruling int32, claims []int32) bool {
	return slices.ContainsFunc(claims, func(i int32) bool {
		e := &h.entries[i]
		return e.widened && e.kind == report && e.doubt == 0 && h.values[i].Compare(&h.values[ruling]) < 0 && h.eras.mayEndLater(&e.span, &h.entries[ruling].span)
	})
}

// mayEndLater reports whether y ends after x, or may do so for all that the relation of their eras shows.
func (e *eras) mayEndLater(y, x *span) bool {
	if y.latest == noLatest || x.latest == noLatest {
		return false
	} else if end := e.floor(x.era, x.latest, y.era); end != noEarliest {
		return end < y.latest
	}
	return e.floor(y.era, y.latest, x.era) > x.latest
}

// widen times a report from another lower bound, or wait, than its stamp's.
func (j *Judge) widen(i, earliest int32) {
	if e, s := &j.entries[i], j.stampOf(i); s.Earliest <= s.Latest {
		e.widened, e.from = true, earliest
		e.earliest, e.latest = j.eras.at(e.era).bounds(earliest, s.Latest)
	}
}

// timing returns the stamp by which a claim is timed.
func (f *fact) timing(i int32) record.Stamp {
	if e := &f.entries[i]; e.kind == unheard {
		i += e.toNarrowest
	}
	s := f.stampOf(i)
	if e := &f.entries[i]; e.widened {
		s.Earliest = e.from
	} else if e.kind == lapsed && f.claims[i].Lineage == FirstHand && f.claims[i].Marks == 0 {
		s = record.Stamp{Era: f.eras.at(e.era).Era, Earliest: record.NoEarliest, Latest: e.from}
	}
	return s
}
