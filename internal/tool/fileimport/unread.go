package fileimport

import (
	"bytes"
	"cmp"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// hasNoReading reports whether the file has a cell for the fact that is blank, or that the treaty cannot read.
func (d *decision) hasNoReading() bool {
	blank := d.Withdrawn && !d.mapping.Lacks(d.about.Absent, d.Attribute)
	return !d.Own && d.Row > 0 && (blank || d.rule.Graded() && d.rule.Sense(d.value) == treaty.Unlisted)
}

// needsReading reports whether a claim is one that such a cell cannot end.
func (d *decision) needsReading(l answer.Listing) bool {
	return !l.Weak && !l.HasGone() && d.rule.NeedsEvidence(new(d.rule.Read(l.Value)))
}

// hidesAHazard reports whether a cell has no reading where the feed has a hazard or a limit. It is then not reported:
// an own feed's report has no basis, and a partner on an earlier release reads none.
func (d *decision) hidesAHazard() bool {
	return d.hasNoReading() && !d.isAwaited() && slices.ContainsFunc(d.standing, d.needsReading)
}

// unreadOr returns the chosen row, unless that would lift a hazard or limit of the feed's only because another has lost its reading.
// It then returns that one.
func (p *pass) unreadOr(chosen int, rows []*statement, h *answer.Listed) int {
	if len(rows) == 1 || rows[chosen].Withdrawn {
		return chosen
	}
	for i, s := range slices.Backward(rows) {
		d := p.decide(Report{Observation: *s, Row: int(s.Seq)}, h)
		if d.hasNoReading() && slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
			was := *s
			was.Value, was.Withdrawn, was.ObservedAt = l.Value, false, earliest(s.ObservedAt, cmp.Or(l.ObservedAt, s.ObservedAt))
			return d.needsReading(l) && d.rule.Lifts(rows[chosen].Value, l.Value) && (l.ID == "" || bytes.Equal(idCite(l.ID), s.Cites)) && p.mayBeNewest(&was, rows)
		}) {
			return i
		}
	}
	return chosen
}

// basis returns what an outside feed's report rests on. The rule needs that for the claims which have yet to cross.
func (d *decision) basis() record.Basis {
	// The rule takes what an earlier release gave a thing that had gone for a cell's value.
	endsOldLeaving := slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		return seq(l.Seq).gone() && record.BasisOf(l.Bulletin) != record.NoRow && d.rule.NeedsEvidence(new(d.rule.Read(l.Value)))
	})
	lacksColumn := d.Withdrawn && d.mapping.Lacks(d.about.Absent, d.Attribute)
	switch {
	case d.Outcome == Gone && !d.Withdrawn:
		return record.NoRow
	case d.Outcome == Gone || endsOldLeaving:
		return record.Stated
	case d.hasNoReading(), lacksColumn && !slices.ContainsFunc(d.said, d.needsReading): // its loader has vouched only for ending what it knew
		return record.Unread
	}
	return record.Stated
}

// noteGap leaves a trace of a list that had no reading for a hazard. Nothing else would tell the next closure
// from the one that stands, which an officer may have ruled to be over.
func (d *decision) noteGap() {
	homeOnly := !slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return d.needsReading(l) && !l.HomeOnly })
	gap := d.trace(anchor{d.key(), homeOnly}, d.list, ","+answer.GapCite)
	if !slices.ContainsFunc(d.history.Gaps, func(l answer.Listing) bool { return gap.HomeOnly || !l.HomeOnly }) {
		gap.Outcome, gap.Row = Gap, d.Row
		gap.repeatNothing(gapNumber, d.history.Revision+1)
		d.more = append(d.more, *gap)
	}
}

// followsAGap reports whether a list that is no newer has had no reading since the feed's last report.
func (d *decision) followsAGap() bool {
	return slices.ContainsFunc(d.history.Gaps, func(l answer.Listing) bool { return d.place(&l) <= same })
}

// unmentioned decides about a fact on which a snapshot has no row, unless among its wrong ones.
func (p *pass) unmentioned(h *answer.Listed) Report {
	d := p.decide(Report{Observation: intake.Observation{Thing: h.Thing, Attribute: h.Attribute, HomeOnly: p.mapping.HomeOnly}}, h)
	if d.scope.Reads(h.Attribute) && slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		return d.needsReading(l) && d.place(&l) == earlier && d.scope.Names(h.Thing, l.ID != "")
	}) {
		d.noteGap()
	}
	return d.Report
}
