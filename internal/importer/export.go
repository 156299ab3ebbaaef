package importer

import (
	"context"
	"math"
	"slices"
	"time"

	"entente/internal/answer"
	"entente/internal/importer/mapping"
	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/treaty"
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
	d.finish()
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

// edit compares an edited row of an export with the loader's last edit. The same words in a row from after
// that edit have been typed again. In that edit's own row, an older one or one with no time, they may only have been saved again.
// Other words lift nothing from a row that may be older than both that edit and its row.
func (p *pass) edit(s *statement, h *answer.Listed) Report {
	d := p.decide(Report{Observation: *s, Row: int(s.Seq), Outcome: Restated}, h)
	exported := p.exported[d.Row]
	minute := func(t time.Time) time.Time { return t.Truncate(time.Minute) } // a spreadsheet may have dropped the seconds
	if slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		return exported.Before(minute(l.Exported)) && exported.Before(minute(d.listOf(&l).At)) && d.graver(l.Value, d.value)
	}) {
		return Report{Outcome: Held}
	}
	if len(d.standing) != 1 || !d.standsFor(&d.standing[0]) {
		return p.row(s, h)
	}
	last := &d.standing[0]
	// A partner's report is labelled by its own clock, so even the row that was edited can seem to be from after the edit.
	sameRow := last.List.File == p.Digest || exported.Equal(last.Exported) || exported.Equal(minute(last.Exported))
	switch {
	case d.place(last) != earlier:
		return Report{Outcome: Unchanged}
	case exported.After(d.listOf(last).At) && !sameRow:
	case d.rule.Sense(d.value).Warns() && h.Here&(answer.Contradicted|answer.Outweighed) != 0:
		return d.ofUnknownAge()
	default:
		return Report{Outcome: Unchanged}
	}
	d.finish()
	return d.Report
}

// ofUnknownAge finishes a report that may or may not have been typed just now, so that it ends no other witness's.
func (d *decision) ofUnknownAge() Report {
	d.finish()
	d.dating = undated
	return d.Report
}

// putBack decides about the loader's earlier edit of a row that is now as it was exported.
// An old export looks the same, so an edit is ended only if that is the cautious course.
func (p *pass) putBack(ctx context.Context, s *statement, h *answer.Listed) error {
	if p.options.AsOf == "" || len(h.Standing) == 0 || s.Withdrawn {
		return nil
	}
	edit := &h.Standing[0]
	end := p.decide(Report{Row: int(s.Seq), Outcome: Changed, Observation: intake.Observation{
		Thing: s.Thing, Attribute: s.Attribute, Withdrawn: true, HomeOnly: edit.HomeOnly,
	}}, h)
	switch {
	case edit.Value == s.Value || edit.Value.Kind == record.Withdrawn || end.place(edit) == later:
		return nil
	case !end.graver(s.Value, edit.Value):
		if h.Here == 0 {
			return p.report(ctx, Report{Outcome: Held}, h)
		}
		return nil
	}
	// A row from before the edit may have been typed back, and the report that it names may have been ended since.
	// Only a warning is set against what others have said meanwhile.
	typed := !s.ObservedAt.After(end.listOf(edit).At) && (h.Here&answer.Contradicted == 0 || end.rule.Sense(s.Value).Warns())
	if !typed || s.HomeOnly && !edit.HomeOnly {
		end.finish()
		if err := p.report(ctx, end.Report, h); err != nil || !typed {
			return err
		}
	}
	own := p.decide(Report{Row: int(s.Seq), Outcome: Changed, Observation: intake.Observation{
		Thing: s.Thing, Attribute: s.Attribute, Value: s.Value, HomeOnly: s.HomeOnly, Note: mapping.EditNote,
	}}, h)
	return p.report(ctx, own.ofUnknownAge(), h)
}
