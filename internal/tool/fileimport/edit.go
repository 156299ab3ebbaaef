package fileimport

import (
	"slices"
	"strconv"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport/mapping"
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

// name tells the export from others, in its edits' cites. Two networks' times may read alike.
func (m *making) name() string { return m.at.UTC().Format(time.RFC3339Nano) + " era=" + m.era.Name() }

// follows reports whether the row is known to have been exported after a word of its loader's:
// by its time, or because it shows a word of that load or a later one.
func (d *decision) follows(word *answer.Listing) bool {
	if showed := d.showed[d.Row]; showed != nil && (client.Reference{Network: showed.Network, Source: showed.Source, Boot: showed.Boot}) == d.me &&
		slices.ContainsFunc(d.said, func(l answer.Listing) bool { return l.List == word.List && l.Seq <= showed.Seq }) {
		return true
	}
	list := d.listOf(word)
	_, to := d.labelsOf(list)
	return !list.At.IsZero() && d.madeAt().After(to)
}

// edit decides about an edited row. It was typed at some time between the export and the file's time, so it is a report
// with that stamp, which ends only what the export could show. It is also a doubt at the file's time, which it may be as new as.
// A loader's edit replaces the last whatever their stamps, so a row that may be the older lifts nothing.
func (p *pass) edit(s *statement, h *answer.Listed) Report {
	d := p.decide(Report{Observation: *s, Row: int(s.Seq), Outcome: Changed, original: strconv.AppendQuote(nil, answer.ExportCite+p.made.name())}, h)
	if d.isGraded() && slices.ContainsFunc(d.said, func(l answer.Listing) bool { return d.graver(l.Value, d.value) && !d.follows(&l) }) {
		return Report{Outcome: Held}
	}
	if len(d.standing) == 0 {
		d.Outcome = New
	}
	d.settle()
	if d.Outcome == Unchanged && !slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return d.place(&l) != earlier || !d.follows(&l) }) {
		d.Outcome = Restated // it has been typed again
		d.finishOn(record.Stated)
	}
	if from, _ := d.labelsOf(d.list); d.list.Now || from.After(d.madeAt()) { // or the file is said to be true from before its export
		d.dating = typed
	}
	if (d.isListing() || d.Outcome == Unchanged) && d.isGraded() && !d.rule.AllClear(d.value) && !slices.ContainsFunc(d.said, func(l answer.Listing) bool {
		return l.Doubt && l.Value == d.value && d.serves(&l) && d.list.At.Sub(d.listOf(&l).At) <= d.rule.Window
	}) {
		d.doubt(d.value)
	}
	return d.Report
}

func (d *decision) isGraded() bool { return d.rule.Graded() || len(d.rule.Clear) > 0 }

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

// putBack decides about the loader's edit of a row that is as it was exported. It may have been typed back, or never touched.
// If it is the more cautious, it withdraws the edit and is a doubt. A partner's export counts only if the edit was made in it.
func (p *pass) putBack(s *statement, h *answer.Listed) Report {
	if p.options.AsOf == "" || len(h.Standing) == 0 || s.Withdrawn {
		return Report{}
	}
	edit := &h.Standing[0]
	d := p.decide(Report{Row: int(s.Seq), Outcome: Changed, Observation: intake.Observation{
		Thing: s.Thing, Attribute: s.Attribute, Withdrawn: true, HomeOnly: edit.HomeOnly,
	}}, h)
	graver := d.isGraded() && d.graver(s.Value, edit.Value)
	switch another := edit.Export != "" && edit.Export != p.made.name(); {
	case d.rule.Read(edit.Value) == d.rule.Read(s.Value) || edit.Value.Kind == record.Withdrawn || d.place(edit) == later || d.follows(edit),
		another && (!graver || p.madeAt() != p.made.at):
		return Report{}
	case d.isGraded() && !graver:
		return Report{Outcome: Held}
	case s.HomeOnly && !edit.HomeOnly && d.rule.Sense(edit.Value).Warns(): // a partner would be left with no warning
		d.Outcome = ""
	default:
		d.finishOn(record.Stated)
		d.dating = undated // so that it ends nothing that its loader has reported by hand
	}
	end := d.Report
	if d.HomeOnly = s.HomeOnly; graver {
		d.suspect(s.Value)
	}
	end.more = d.more
	return end
}
