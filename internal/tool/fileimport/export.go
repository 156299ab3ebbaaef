package fileimport

import (
	"math"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// repeat compares an unedited row of an export with the loader's last repeat.
// Exports of one report differ in its location, so only values and times are compared.
func (p *pass) repeat(s *statement, h *answer.Listed) Report {
	d := p.decide(Report{Observation: *s, Row: int(s.Seq), Outcome: Changed}, h)
	d.Witness, d.Bulletin = "", "" // they are the original's, and none of the loader's
	d.HomeOnly = true              // whoever may have the facts of an export has the originals
	warns := d.rule.Sense(d.value).Warns()
	switch last := h.Repeat; {
	case s.Withdrawn && (last == nil || last.Value == d.value):
		return Report{}
	case last == nil:
		d.Outcome = New
	case last.Value == d.value:
		// A warning that was given again is another observation, and the first may since have been ended.
		if again := s.ObservedAt.After(last.ObservedAt) || !d.timed && last.List.File != p.Digest; !warns || !again {
			return Report{Outcome: Unchanged}
		}
	case warns && d.graver(d.value, last.Value): // its time is another witness's, or another network's
	case d.timed && !s.ObservedAt.After(last.ObservedAt): // other people's words, which nothing corrects at the same time
		return Report{Outcome: Older}
	}
	d.finishOn(record.Stated)
	return d.Report
}

// rowToRepeat returns the newest warning that its witness has not ended, a hazard before any other, or else the last row.
// An older one is likelier to have crossed, and a repeat of what the network holds queues nothing.
// A telling ends only its teller's tellings of that series that are no later in it.
func (p *pass) rowToRepeat(rows []*statement) int {
	rule, chosen, heard := p.treaty.Rule(record.KindOf(rows[0].Thing), rows[0].Attribute), len(rows)-1, map[[4]string]*statement{}
	for i, s := range slices.Backward(rows) {
		edition, said := placeInSeries(s.Bulletin), rule.Sense(valueOf(s))
		witness := [4]string{s.Repeats.Network, s.Repeats.Source, s.Witness, edition.Series}
		if !p.unordered.has(int(s.Seq)) {
			if last := heard[witness]; last != nil && placeInSeries(last.Bulletin).Compare(edition) >= 0 &&
				(last.Repeats.Boot != s.Repeats.Boot || last.Repeats.Seq > s.Repeats.Seq) {
				continue
			}
			heard[witness] = s
		}
		if said == treaty.Hazard {
			return i
		} else if said.Warns() && !rule.Sense(valueOf(rows[chosen])).Warns() {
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
