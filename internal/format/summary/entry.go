package summary

import (
	"math/bits"
	"slices"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// A form is the parts of an entry that take few values together, and which others follow.
type form uint32

// The bits of a form, above its marks (8 bits), its lineage (3) and its kind of value (8).
const (
	hasConfidence form = 1 << (19 + iota)
	hasID
	hasRef
	noEarliest
	noLatest
	offGrain // a bound is no multiple of the grain
	otherEra // than the entry before
	newer    // than the entry before, or than its era's newest if that is another's
	formBits = iota + 19
)

// hasUntil stands in the place of a lineage. The true one follows, and then the end that the entry states.
const hasUntil form = 7 << 8

func (f form) lineage() verdict.Lineage { return verdict.Lineage(f >> 8 & 7) }
func (f form) kind() record.Kind        { return record.Kind(f >> 11) }

func (f form) where(set bool) form { return f & -form(one(set)) }

const (
	mostLevels = 6 // classes past these share contexts
	stages     = 4 // quarters of an era
	mostForms  = 255
)

type entryModel struct {
	entries []verdict.Entry // a decoder's, of the thing in hand
	era     int             // a place among eras
	eras    []era
	eraAt   map[record.Era]int
	forms   []form

	goesOn    [5][mostLevels + 1][stages + 1]arith.Bit
	usual     [3][mostLevels + 1]arith.Bit
	form      [3]ladder
	whichEra  ladder
	gap       [mostLevels + 1][3][stages + 1]*arith.Number
	leap      arith.Number
	widths    [2][3]arith.Number
	narrow    [3][2]arith.Bit
	certainty [128]arith.Bit
}

type era struct {
	record.Era
	newest int64 // the greatest latest bound so far, in grains
}

// A course is where a row has got to, going back in time.
type course struct {
	at     int64 // the last entry's latest bound, in grains
	top    int   // one more than the highest class that has been credible, or 0
	recent int   // 0 after a usual entry, 1 after a telling, or else 2
}

func (b *body) stage(c *course) int {
	if newest := at(b.eras, b.era).newest; newest > 0 && c.at > 0 {
		return int(min(c.at*stages/newest, stages))
	}
	return 0
}

// rowEntries codes a row's entries. A decoder appends them to b.entries.
func (b *body) rowEntries(in []verdict.Entry, rule *rule) {
	c, v := course{at: at(b.eras, b.era).newest}, lastValue{}
	b.beginRow()
	if b.ids = b.ids[:0]; len(b.names) > 0 {
		b.names = nil
	}
	for i := 0; ; i++ {
		place, stage := min(i, 4), b.stage(&c)
		goesOn := b.Bit(&b.goesOn[place][c.top][stage], i < len(in))
		if b.ends("counts"); !goesOn || !b.spend(itemSize) {
			break
		}
		var e *verdict.Entry
		if b.decoding {
			b.entries = append(b.entries, verdict.Entry{Claim: verdict.Claim{Reading: record.NoReading}})
			e = &b.entries[len(b.entries)-1]
		} else {
			e = new(in[i])
		}
		b.entry(e, rule, &c, &v, min(i, 2), stage)
		if b.decoding && (!e.Sound() || e.Stamp.Earliest > e.Stamp.Latest) {
			b.fail("an entry makes no sense")
		}
	}
	b.endRow()
}

func (b *body) formOf(e *verdict.Entry, c *course) form {
	s := e.Stamp
	f := form(e.Marks) | form(e.Lineage)<<8 | form(e.Value.Kind)<<11 | hasConfidence.where(e.Confidence != 0) | hasID.where(e.ID != record.ID{}) |
		hasRef.where(e.Ref != "") | noEarliest.where(s.Earliest == record.NoEarliest) | noLatest.where(s.Latest == record.NoLatest)
	f |= offGrain.where(f&noEarliest == 0 && int64(s.Earliest)%b.grain != 0 || f&noLatest == 0 && int64(s.Latest)%b.grain != 0 || e.Lineage == verdict.Bulletin)
	f |= hasUntil.where(e.Until != 0)
	from := c.at
	if len(b.eras) == 0 || s.Era != b.eras[b.era].Era {
		f, from = f|otherEra, at(b.eras, b.eraAt[s.Era]-1).newest
	}
	return f | newer.where(f&noLatest == 0 && b.grainsUp(s.Latest) > from)
}

func (b *body) grainsUp(ticks int32) int64 {
	n := int64(ticks) / b.grain
	return n + int64(one(n*b.grain < int64(ticks)))
}

func (b *body) entry(e *verdict.Entry, rule *rule, c *course, v *lastValue, place, stage int) {
	var f form
	if !b.decoding {
		f = b.formOf(e, c)
	}
	if b.Bit(&b.usual[c.recent][c.top], f == rule.usual) {
		f = rule.usual
	} else {
		f = b.unusual(f, c.recent)
	}
	if e.Marks, e.Value.Kind = verdict.Marks(f), f.kind(); f&hasUntil != hasUntil {
		e.Lineage = f.lineage()
	} else if e.Lineage, e.Until = verdict.Lineage(b.raw(uint64(e.Lineage), 3)), record.Until(b.raw(uint64(e.Until), 32)); b.decoding && e.Until == 0 {
		b.fail("an entry makes no sense")
	}
	isReport := e.Marks == verdict.IsEntry && e.Lineage == verdict.FirstHand && e.Value.Kind != record.Withdrawn
	if c.recent = one(!isReport) << one(e.Lineage != verdict.Bulletin); isReport && f < hasConfidence {
		rule.usual = f
	}
	b.ends("forms")
	gap := b.stamp(&e.Stamp, f, c, place, stage)
	source := b.source(e.Teller, c.top*one(e.Lineage == verdict.FirstHand), c.recent)
	e.Teller = source.teller
	b.ends("sources")
	if f&hasConfidence != 0 {
		e.Confidence = uint8(b.below(b.certainty[:], uint64(e.Confidence), 256))
		b.ends("confidences")
	}
	b.value(&e.Value, rule, v, gap, source.class)
	if isReport && source.class >= rule.credible && e.Confidence-1 >= rule.sure-1 && f&noEarliest == 0 {
		c.top = max(c.top, source.class+1)
	}
	if f&hasID != 0 {
		e.ID = b.id(e.ID, 0)
		b.ends("ids")
	}
	if f&hasRef != 0 {
		b.ref(e)
	}
}

// unusual codes a form by its place among those that have come before.
func (b *body) unusual(f form, recent int) form {
	place := b.small(&b.form[recent], slices.Index(b.forms, f)+1)
	if place > 0 {
		return at(b.forms, place-1)
	}
	if f = form(b.raw(uint64(f), formBits)); len(b.forms) < mostForms {
		b.forms = append(b.forms, f)
	}
	return f
}

// stamp codes a stamp, and returns how many bits its gap from the one before has.
func (b *body) stamp(s *record.Stamp, f form, c *course, place, stage int) (gapBits int) {
	if f&otherEra != 0 {
		b.changeEra(s.Era)
		c.at = at(b.eras, b.era).newest
	}
	if b.era >= len(b.eras) {
		b.fail("no such era")
		return 0
	}
	era, unit := &b.eras[b.era], b.grain
	if f&offGrain != 0 {
		unit = 1
	}
	latest := c.at * b.grain
	if s.Era = era.Era; f&noLatest == 0 {
		if grains := b.grainsUp(s.Latest); f&newer != 0 {
			c.at += int64(b.Number(&b.leap, uint64(grains-c.at)) & (1<<33 - 1))
			era.newest = max(era.newest, c.at)
		} else {
			model := made(&b.gap[c.top][place][stage])
			gap := b.Number(model, uint64(c.at-grains)) & (1<<33 - 1)
			c.at, gapBits = c.at-int64(gap), bits.Len64(gap)
		}
		if latest = c.at * b.grain; f&offGrain != 0 {
			latest -= int64(b.Uniform(uint64(latest-int64(s.Latest)), uint64(b.grain)))
		}
	}
	b.ends("times")
	earliest := int64(record.NoEarliest)
	switch width := (latest - int64(s.Earliest)) / unit; {
	case f&noEarliest != 0:
	case f&noLatest != 0:
		earliest = int64(int32(b.raw(uint64(s.Earliest), 32)))
	case f&offGrain == 0 && b.Bit(&b.narrow[min(gapBits, 2)][one(place == 0)], width == 1):
		earliest = latest - unit
	default:
		model := &b.widths[one(f&offGrain != 0)][min(gapBits, 2)]
		earliest = latest - unit*int64(b.Number(model, uint64(width))&(1<<32-1))
	}
	if f&noLatest != 0 {
		latest = record.NoLatest
	}
	if s.Earliest, s.Latest = int32(earliest), int32(latest); earliest != int64(s.Earliest) || latest != int64(s.Latest) {
		b.fail("a stamp is out of range")
	}
	b.ends("widths")
	return gapBits
}

func (b *body) changeEra(to record.Era) {
	if b.era = b.small(&b.whichEra, b.eraAt[to]) - 1; b.era >= 0 {
		return
	}
	b.era, b.eras = len(b.eras), append(b.eras, era{Era: record.Era(b.raw(uint64(to), 64))})
	if b.spend(itemSize); !b.decoding {
		b.eraAt[to] = len(b.eras)
	}
}

// A rule is the contexts of one attribute of one kind of thing, and what the treaty says of it.
type rule struct {
	usual    form  // that of the last report with nothing odd
	credible int   // the least class that can set an entry aside
	sure     uint8 // and the least confidence
	valueRule
}

func (b *body) ruleOf(kind, attribute int, name string) *rule {
	r := b.rules[kind][attribute]
	if r != nil {
		return r
	}
	var in rule
	if !b.decoding {
		in.credible = b.policy.Rule(b.thing.Name, name).CredibleClass
		if b.policy.Treaty != nil {
			in.sure = uint8(b.policy.Treaty.CredibleConfidence)
		}
	}
	r = &rule{credible: int(b.Uniform(uint64(in.credible), treaty.MaxClasses+1)), sure: max(1, uint8(b.Uniform(uint64(in.sure), 101)))}
	b.rules[kind][attribute] = r
	return r
}
