package importer

import (
	"slices"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
)

// repeat compares an unedited row of an export with the loader's last repeat.
// Exports of one report differ in its location, so only values are compared.
func (p *pass) repeat(s *statement, h *answer.Listed) Report {
	d := p.decide(Report{Observation: *s, Row: int(s.Seq), Outcome: Changed}, h)
	d.Witness = "" // it is the original's, and none of the loader's
	switch last := h.Repeat; {
	case s.Withdrawn && (last == nil || last.Value == d.value):
		return Report{}
	case last == nil:
		d.Outcome = New
	case last.Value == d.value:
		return Report{Outcome: Unchanged}
	case d.rule.Sense(d.value).Warns() && d.graver(d.value, last.Value): // its time is another witness's, or another network's
	case d.timed && !s.ObservedAt.After(last.ObservedAt): // other people's words, which nothing corrects at the same time
		return Report{Outcome: Older}
	}
	d.finish()
	return d.Report
}

// gravestRepeat returns the last of a fact's rows, unless some witness's last is a graver warning.
func (p *pass) gravestRepeat(rows []*statement) int {
	rule, chosen, heard := p.treaty.Rule(record.KindOf(rows[0].Thing), rows[0].Attribute), len(rows)-1, map[[3]string]bool{}
	for i, s := range slices.Backward(rows) {
		witness, said := [3]string{s.Repeats.Network, s.Repeats.Source, s.Witness}, rule.Read(valueOf(s))
		if !heard[witness] && said.Sense.Warns() && said.Graver(new(rule.Read(valueOf(rows[chosen])))) {
			chosen = i
		}
		heard[witness] = true
	}
	return chosen
}

// putBack decides about the loader's earlier edit of a row that is now as it was exported.
// An old export looks the same, so an edit is withdrawn only if that is the cautious course.
func (p *pass) putBack(s *statement, h *answer.Listed) Report {
	if p.options.AsOf == "" || len(h.Standing) == 0 || s.Withdrawn {
		return Report{}
	}
	edit := &h.Standing[0]
	d := p.decide(Report{Row: int(s.Seq), Outcome: Changed, Observation: intake.Observation{
		Thing: s.Thing, Attribute: s.Attribute, Withdrawn: true, HomeOnly: edit.HomeOnly,
	}}, h)
	switch {
	case edit.Value == s.Value || edit.Value.Kind == record.Withdrawn || d.place(edit) == later:
	case d.graver(s.Value, edit.Value):
		d.finish()
		return d.Report
	case h.Here == 0:
		return Report{Outcome: Held}
	}
	return Report{}
}
