package importer

import (
	"context"
	"slices"
	"time"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/importer/mapping"
	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/timekeeper"
)

// A making is when the oldest of an export's rows was exported. Nothing tells a cell that was typed just now from one
// that was only saved again, so all that is known of any edit is that it is later than this.
type making struct {
	seen  bool
	token string // of no use if at is zero
	era   record.Era
	at    time.Time // zero if some row does not say
}

func (m *making) note(r *mapping.Reading) {
	if r.Added && r.Token == "" || m.seen && r.Token == m.token {
		return
	}
	if era, at := timekeeper.TokenMoment(r.Token); !m.seen || at.Before(m.at) {
		*m = making{true, r.Token, era, at}
	}
}

// HasAgelessEdits reports whether the file is an edited export that does not say when it was made.
func (f *File) HasAgelessEdits() bool { return f.Edited > 0 && f.made.at.IsZero() }

// madeAt returns when the export was made, or zero if that was not in the network's present era. It may then be another network's.
func (c *comparison) madeAt() time.Time {
	if era, _ := timekeeper.TokenMoment(c.read.Token); era != c.made.era {
		return time.Time{}
	}
	return c.made.at
}

// labelsOf returns between which labels of the network's timeline a list was true.
func (c *comparison) labelsOf(l answer.List) (from, to time.Time) {
	if l.Now {
		return l.At, l.At
	}
	ahead := c.options.Clock.ahead
	return l.At.Add(min(0, ahead) - c.mapping.Accuracy), l.At.Add(max(0, ahead) + c.mapping.Accuracy)
}

// follows reports whether the row is known to have been exported after an edit of its loader's.
func (d *decision) follows(edit *answer.Listing) bool {
	named := d.me
	named.Seq = edit.Seq
	if showed := d.showed[d.Row]; showed != nil && *showed == named {
		return true
	}
	list := d.listOf(edit)
	_, to := d.labelsOf(list)
	return !list.At.IsZero() && d.madeAt().After(to)
}

// edit compares an edited row of an export with the loader's last edit, which a new one replaces whatever their stamps.
// So a row that may be older lifts nothing, and has its words said again only if they are the more cautious.
func (p *pass) edit(s *statement, h *answer.Listed) Report {
	d := p.decide(Report{Observation: *s, Row: int(s.Seq), Outcome: Restated}, h)
	graded := d.rule.Numeric || len(d.rule.Hazards)+len(d.rule.Clear) > 0
	if graded && slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return d.graver(l.Value, d.value) && !d.follows(&l) }) {
		return Report{Outcome: Held}
	}
	if len(d.standing) != 1 || !d.standsFor(&d.standing[0]) {
		r := p.row(s, h)
		return d.sinceExport(r, r.Outcome == New || r.Outcome == Changed)
	}
	gainsaid := h.Here&answer.Outweighed != 0 || h.Here&answer.Contradicted != 0 && d.rule.Sense(d.value).Warns()
	last := &d.standing[0]
	if d.place(last) != earlier || !d.follows(last) && !gainsaid {
		return Report{Outcome: Unchanged}
	}
	d.finish()
	return d.sinceExport(d.Report, d.follows(last))
}

// sinceExport begins an edit's stamp no later than the making of its export, so that it ends only what that could have shown.
// It is news unless its loader may have loaded it before.
func (d *decision) sinceExport(r Report, news bool) Report {
	from, _ := d.labelsOf(d.list)
	// The gravest value can be taken as of the file, since it ends nothing more cautious.
	gravest := len(d.rule.Hazards) > 0 && d.rule.Read(d.value).Value == d.rule.Hazards[0]
	if made := d.madeAt(); made.IsZero() && gravest || !d.list.Now && !from.After(made) {
		return r
	}
	if r.dating = typed; news {
		d.newEdits.Store(d.Row, true)
	}
	return r
}

// typedHeader dates edits between the making of their export and the file's time.
func (c *comparison) typedHeader(h client.Header) client.Header {
	if c.list.Now || !c.madeAt().IsZero() { // or the stated time may be the earlier of the two
		h.TimeToken = c.made.token
	}
	if !c.list.Now { // these readings give an upper bound alone, which holds if either clock is right
		h.Steady, h.SentAt = true, time.Now().Add(min(0, c.options.Clock.ahead)-c.mapping.Accuracy)
	}
	return h
}

// restateOutweighed says again, as of the file's time, each new edit that has lost to a less cautious value.
// For such an edit the cautious reading of its stamp is the latest.
func (c *comparison) restateOutweighed(ctx context.Context) error {
	_, err := c.eachPass(ctx, workers, true, func(ctx context.Context, p *pass, statements []*statement) error {
		out := &sender{comparison: c}
		for _, s := range statements {
			h := p.facts[answer.Key{Thing: s.Thing, Attribute: s.Attribute}]
			if _, news := c.newEdits.Load(int(s.Seq)); !news || h == nil || challengeTo(s, h)&answer.Outweighed == 0 {
				continue
			}
			if d := p.decide(Report{Observation: *s, Row: int(s.Seq), Outcome: Restated}, h); d.confirms() {
				d.finish()
				if err := out.add(ctx, &d.Report); err != nil {
					return err
				}
			}
		}
		return out.flush(ctx)
	})
	return err
}

// putBack decides about the loader's edit of a row that is as it was exported, and may have been typed back since.
// An old export looks the same, so the edit is ended only if that is the cautious course, and by a report of no known age.
func (p *pass) putBack(ctx context.Context, s *statement, h *answer.Listed) error {
	if p.options.AsOf == "" || len(h.Standing) == 0 || s.Withdrawn {
		return nil
	}
	edit := &h.Standing[0]
	end := p.decide(Report{Row: int(s.Seq), Outcome: Changed, Observation: intake.Observation{
		Thing: s.Thing, Attribute: s.Attribute, Withdrawn: true, HomeOnly: edit.HomeOnly,
	}}, h)
	switch {
	case edit.Value == s.Value || edit.Value.Kind == record.Withdrawn || end.place(edit) == later || end.follows(edit):
		return nil
	case !end.graver(s.Value, edit.Value):
		if h.Here == 0 {
			return p.report(ctx, Report{Outcome: Held}, h)
		}
		return nil
	case end.mayBeUntouched(s, edit):
		return p.report(ctx, end.ofUnknownAge(), h)
	case s.HomeOnly && !edit.HomeOnly:
		if err := p.report(ctx, end.ofUnknownAge(), h); err != nil {
			return err
		}
	}
	// The report that the row names may have been ended since.
	own := p.decide(Report{Row: int(s.Seq), Outcome: Changed, Observation: intake.Observation{
		Thing: s.Thing, Attribute: s.Attribute, Value: s.Value, HomeOnly: s.HomeOnly, Note: mapping.EditNote,
	}}, h)
	return p.report(ctx, own.ofUnknownAge(), h)
}

// mayBeUntouched reports whether a row must not be given its loader's weight: it shows a report that seems newer
// than the edit, or it is no warning, and what another witness has said since may be more cautious.
func (d *decision) mayBeUntouched(s *statement, edit *answer.Listing) bool {
	if challengeTo(s, d.history)&answer.Eased != 0 {
		return false // to withdraw the edit would leave only less cautious reports
	}
	return d.madeAt().IsZero() && s.ObservedAt.After(d.listOf(edit).At) ||
		challengeTo(s, d.history)&(answer.Contradicted|answer.Outweighed) == answer.Contradicted && !d.rule.Sense(s.Value).Warns()
}

// challengeTo returns how the loader's edit fares among those whom a row would reach. No home-only report decides what is shared.
func challengeTo(s *statement, h *answer.Listed) answer.Challenge {
	if s.HomeOnly {
		return h.Here
	}
	return h.Abroad
}

// ofUnknownAge finishes a report so that it ends no other witness's.
func (d *decision) ofUnknownAge() Report {
	d.finish()
	d.dating = undated
	return d.Report
}
