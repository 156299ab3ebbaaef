package picture

import (
	"cmp"
	"fmt"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Copies cross between stores as a run, whose format may change with any release. While a network is being upgraded,
// a store that has other formats is sent them plainly instead. That is a call between stores, and changes as those do.

// Formats are the versions of a store's runs, and of its verdict runs' rows.
type Formats [2]int

// OwnFormats are this program's.
var OwnFormats = Formats{run.Format, verdictRunFormat}

// SendTo has MarshalCBOR spell the batch so that a store with some formats can read it.
func (all *PackedBatch) SendTo(reader Formats) { all.plain = reader != OwnFormats }

type plainCopy struct {
	Thing string
	Label uint64
	Load  int
	Parts []plainPart
}

// A plainPart has the fields of its kind.
type plainPart struct {
	Kind          partKind
	Attribute     string
	Claims        Entries         `cbor:",omitzero"` // one
	Sightings     []plainSighting `cbor:",omitempty"`
	Memo          []byte          `cbor:",omitempty"`
	Shown, Shared geometry.Place  `cbor:",omitzero"`
	Row           plainRow        `cbor:",omitzero"`
}

type plainSighting struct {
	Sighting run.Sighting // with no teller
	Teller   plainTeller
}

type plainRow struct {
	Text, Aliases       string
	Mant                int64
	Exp                 int16
	Kind                record.Kind
	Lead                *plainTeller
	LeadSeq, Hash, News uint64
	LeadEra             record.Era
	DueNetwork          string
	DueEra              record.Era
	DueMS               int64
	ReportedBy, Inputs  uint32
	Rank                uint16
	Reasons             verdict.Reasons
	Rule                verdict.Rule
	Concern             verdict.Concern
	Marks               uint8
	Authorities         []string
	ChangesNext         bool
}

type plainTeller [5]string

func plainTellerOf(t *record.Teller) plainTeller {
	return plainTeller{t.Network, t.Source, t.JoinedBoot, t.Authority, t.Level}
}

func (t *plainTeller) intern() *record.Teller { return record.Intern(t[0], t[1], t[2], t[3], t[4]) }

func plainRowOf(r *row) plainRow {
	p := plainRow{
		Text: r.value.Text, Mant: r.value.Mant, Exp: r.value.Exp, Kind: r.value.Kind, Aliases: r.aliases, LeadSeq: r.leadSeq, LeadEra: r.leadEra,
		DueNetwork: r.due.Network, DueEra: r.due.Era, DueMS: r.due.MS, Hash: r.hash, News: r.news, ReportedBy: r.reportedBy, Inputs: r.inputs,
		Rank: r.rank, Reasons: r.reasons, Rule: r.rule, Concern: r.concern, Marks: r.marks, Authorities: r.authorities, ChangesNext: r.changesNext,
	}
	if r.lead != nil {
		p.Lead = new(plainTellerOf(r.lead))
	}
	return p
}

func (p *plainRow) row() *row {
	r := &row{authorities: p.Authorities, changesNext: p.ChangesNext, outcome: outcome{
		value: record.Value{Text: p.Text, Mant: p.Mant, Exp: p.Exp, Kind: p.Kind}, aliases: p.Aliases, leadSeq: p.LeadSeq, leadEra: p.LeadEra,
		due: timeline.Instant{EraKey: timeline.EraKey{Network: p.DueNetwork, Era: p.DueEra}, MS: p.DueMS}, hash: p.Hash, news: p.News,
		reportedBy: p.ReportedBy, inputs: p.Inputs, rank: p.Rank, reasons: p.Reasons, rule: p.Rule, concern: p.Concern, marks: p.Marks,
	}}
	if p.Lead != nil {
		r.lead = p.Lead.intern()
	}
	return r
}

// plainOf spells plainly the copies in a run that a repacker wrote.
func plainOf(spelt []byte) ([]byte, error) {
	var all PackedBatch
	if err := all.takeRun(spelt); err != nil {
		return nil, err
	}
	var u unpacker
	copies := make([]plainCopy, len(all.Copies))
	for i, m := range all.Copies {
		copies[i] = plainCopy{Thing: m.Thing, Label: m.Label, Load: m.load}
		for _, part := range m.parts() {
			copies[i].Parts = append(copies[i].Parts, u.plainPart(&all, &part))
		}
	}
	b, err := wire.Marshal(copies)
	return b, cmp.Or(u.Err(), err)
}

func (u *unpacker) plainPart(all *PackedBatch, part *packedPart) plainPart {
	p := plainPart{Kind: part.kind, Attribute: part.attribute}
	switch u.claims, u.sightings = nil, u.sightings[:0]; part.kind {
	case ofSightings:
		u.decode(all, part)
		for _, s := range u.sightings {
			if teller := s.Teller; teller != nil { // or else the reader has failed
				s.Teller = nil
				p.Sightings = append(p.Sightings, plainSighting{s, plainTellerOf(teller)})
			}
		}
	case ofClaims, ofEntries:
		u.decode(all, part)
		p.Claims = Entries{{Claims: u.claims}}
	case ofMemo:
		p.Memo = new(u.Body(&all.clips, part.Clip)).Bytes()
	case ofChoice:
		var c choice
		c.readFrom(u.Body(&all.clips, part.Clip))
		p.Shown, p.Shared = c.shown, c.shared
	case ofRow:
		var r row
		r.readFrom(u.Body(&all.clips, part.Clip))
		p.Row = plainRowOf(&r)
	}
	return p
}

// runOfPlain undoes plainOf, in this program's formats.
func runOfPlain(b []byte) ([]byte, error) {
	var copies []plainCopy
	if err := wire.Unmarshal(b, &copies); err != nil {
		return nil, err
	}
	w := new(run.Writer)
	for i, m := range copies {
		if i > 0 && m.Thing <= copies[i-1].Thing {
			return nil, fmt.Errorf("%w: copies are out of order", run.ErrDamaged)
		}
		w.Number(uint64(m.Load))
		for _, part := range m.Parts {
			w.Byte(uint8(part.Kind))
			w.Word(part.Attribute)
			begun := w.BeginPart()
			part.write(w)
			w.EndPart(begun)
		}
		w.End(run.Key{Thing: m.Thing}, m.Label)
	}
	return w.Close(), nil
}

func (p *plainPart) write(w *run.Writer) {
	var claims []run.Claim
	for _, e := range p.Claims {
		claims = append(claims, e.Claims...)
	}
	switch p.Kind {
	case ofSightings:
		sightings := make([]run.Sighting, len(p.Sightings))
		for i, s := range p.Sightings {
			sightings[i] = s.Sighting
			sightings[i].Teller = s.Teller.intern()
		}
		w.Sightings(sightings)
	case ofClaims:
		w.Claims(claims)
	case ofEntries:
		entries := make([]verdict.Entry, len(claims))
		for i := range claims {
			entries[i] = claims[i].Entry()
		}
		w.Entries(entries)
	case ofMemo:
		w.Bytes(p.Memo)
	case ofChoice:
		(&choice{p.Shown, p.Shared}).write(w)
	case ofRow:
		p.Row.row().write(w)
	}
}
