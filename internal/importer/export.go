package importer

import (
	"math"
	"slices"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
)

// repeat compares an unedited row of an export with the loader's last repeat.
// Exports of one report differ in its location, so only values are compared.
func (p *pass) repeat(s *statement, h *answer.Listed) Report {
	d := p.decide(Report{Observation: *s, Row: int(s.Seq), Outcome: Changed}, h)
	d.Witness, d.Bulletin = "", "" // they are the original's, and none of the loader's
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
// A telling ends only its teller's tellings of that series that are no later in it.
func (p *pass) gravestRepeat(rows []*statement) int {
	rule, chosen, heard := p.treaty.Rule(record.KindOf(rows[0].Thing), rows[0].Attribute), len(rows)-1, map[[4]string]record.Edition{}
	for i, s := range slices.Backward(rows) {
		edition, said := placeInSeries(s.Bulletin), rule.Read(valueOf(s))
		witness := [4]string{s.Repeats.Network, s.Repeats.Source, s.Witness, edition.Series}
		if last, ok := heard[witness]; ok && last.Compare(edition) >= 0 {
			continue
		}
		if heard[witness] = edition; said.Sense.Warns() && said.Graver(new(rule.Read(valueOf(rows[chosen])))) {
			chosen = i
		}
	}
	return chosen
}

// placeInSeries orders a bulletin by its edition or its number. With neither, it is a series to itself.
func placeInSeries(bulletin string) record.Edition {
	if edition, ok := record.EditionOf(bulletin); ok {
		return edition
	}
	if series, number, ok := record.SerialOf(bulletin); ok {
		return record.Edition{Series: series, Stated: int64(min(number, math.MaxInt64))}
	}
	return record.Edition{Series: bulletin}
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
