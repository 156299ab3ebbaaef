package column

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// partSize is how many records of a large fact are made at a time, if it is wanted in parts.
const partSize = 512

// yieldThings turns the page's cells into records, and reports whether to go
// on. It makes records only of the things that are selected.
func (d *decoder) yieldThings(only selection, yield func([]record.Record) bool) bool {
	start := 0
	d.run = d.run[:0]
	for i := range d.facts {
		f := &d.facts[i]
		cells := d.cells[start:f.end]
		if start = f.end; !only.has(f.thing) {
			d.skip(cells)
			continue
		}
		for ; only.inParts && len(cells) > partSize; cells = cells[partSize:] {
			if len(d.run) > 0 && !yield(d.run) {
				return false
			}
			d.run = resize(d.run, partSize)
			if d.expand(f, cells[:partSize], d.run); d.err != nil {
				return false
			}
		}
		if only.inParts {
			d.run = slices.Grow(d.run, len(cells))
		} else if len(d.run) == 0 {
			d.run = resize(d.run, len(cells)+moreOfThing(d.facts[i:]))[:0]
		}
		d.run = d.run[:len(d.run)+len(cells)]
		d.expand(f, cells, d.run[len(d.run)-len(cells):])
		if i+1 == len(d.facts) {
			d.close()
		} else if d.facts[i+1].thing == f.thing && d.err == nil {
			continue
		}
		if d.err != nil || !yield(d.run) {
			return false
		}
		d.run = d.run[:0]
	}
	return true
}

// moreOfThing returns how many records follow the first fact on the same thing.
func moreOfThing(facts []fact) int {
	last := 0
	for last+1 < len(facts) && facts[last+1].thing == facts[0].thing {
		last++
	}
	return facts[last].end - facts[0].end
}

// skip reads past the rare parts of some records.
func (d *decoder) skip(cells []cell) {
	var r record.Record
	for i := range cells {
		if s := &d.sessions[cells[i].session]; s.standings > 1 {
			d.count(pageStanding, int(s.standings)-1)
		}
		d.rareParts(&r, cells[i].flags)
	}
}

// expand makes the records of one fact.
func (d *decoder) expand(f *fact, cells []cell, records []record.Record) {
	for _, i := range d.expandUsual(f, cells, records) {
		if d.err != nil {
			return
		}
		c, r := &cells[i], &records[i]
		if r.Teller == nil {
			found := d.voices[c.session]
			if found.teller == nil {
				found = d.findTeller(c.session)
			}
			r.Teller = found.teller
			d.charge(int(found.size))
		}
		if c.flags&(hasConfidence|hasExtra) != 0 {
			d.rareParts(r, c.flags)
		}
		// Order holds by construction, except between reports that share a number.
		if i > 0 && c.seq == cells[i-1].seq && record.Compare(&records[i-1], r) > 0 {
			d.fail(errOrder)
		}
	}
}

// expandUsual is the part of expand that needs no call, so its loop keeps its numbers in registers.
// It returns the places of the records that lack a teller or a rare part, or that share a number with the one before.
func (d *decoder) expandUsual(f *fact, cells []cell, records []record.Record) (unusual []int32) {
	d.unusual, records = resize(d.unusual, len(cells)), records[:len(cells)]
	n, plain, before := 0, 0, ^cells[0].seq
	for i := range cells {
		c, r := &cells[i], &records[i]
		v := &d.voices[c.session]
		r.Thing, r.Attribute, r.Teller, r.Extra = f.thing, f.attribute, v.teller, nil
		r.Seq, r.ObservedAt, r.Confidence, r.HomeOnly = c.seq, c.clock, 0, c.flags&isHomeOnly != 0
		r.Stamp = record.Stamp{Era: d.eras[c.era].name, Earliest: c.earliest, Latest: c.latest}
		d.unusual[n] = int32(i)
		n += int(bitIf(c.flags&(hasConfidence|hasExtra) != 0) | bitIf(v.teller == nil) | bitIf(c.seq == before))
		if plain, before = plain+int(v.size), c.seq; !f.scaled || c.flags&asWord != 0 {
			word := &d.words[c.value]
			r.Value, plain = *word, plain+len(word.Text)
		} else if r.Value = record.NumberValue(c.value, f.scale); c.value <= -1e18 || c.value >= 1e18 || r.Value.Exp > record.MaxExp {
			d.fail(errRange)
		}
		if plain > MaxPlain {
			break
		}
	}
	d.charge(plain)
	return d.unusual[:n]
}

// internAll finds the head's tellers, which is quicker together than when each is first needed.
func (d *decoder) internAll() {
	d.names = d.names[:0]
	for i := range d.tellers {
		t := &d.tellers[i]
		d.names = record.AppendTellerNames(d.names, t.source, t.boot, t.authority, t.level)
	}
	var err error
	d.interned, err = record.ReadTellers(d.interned, d.network, d.names)
	if d.fail(err); err != nil {
		return
	}
	for i := range d.sessions {
		if s := &d.sessions[i]; s.standings == 1 {
			d.voices[i] = d.voiceOf(int(s.standing))
		}
	}
}

// A voice is a session's teller, once that is known to be its only one. It is apart from the session so that thousands fit the cache.
type voice struct {
	teller *record.Teller
	size   int32 // the bytes in its names
}

func (d *decoder) voiceOf(teller int) voice {
	t := &d.tellers[teller]
	v := voice{size: int32(len(t.source) + len(t.boot) + len(t.authority) + len(t.level))}
	if teller < len(d.interned) {
		v.teller = d.interned[teller]
	} else {
		v.teller = record.Intern(d.network, t.source, t.boot, t.authority, t.level)
	}
	return v
}

// findTeller returns the voice of the next record of a session that has none.
func (d *decoder) findTeller(session int32) voice {
	s := &d.sessions[session]
	if s.standings > 1 {
		return d.voiceOf(int(s.standing) + d.count(pageStanding, int(s.standings)-1))
	}
	d.voices[session] = d.voiceOf(int(s.standing))
	return d.voices[session]
}

func (d *decoder) rareParts(r *record.Record, flags byte) {
	if flags&hasConfidence != 0 {
		r.Confidence = d.byte(pageConfidence)
	}
	if flags&hasExtra == 0 {
		return
	}
	if len(d.extras) == 0 {
		d.extras = make([]record.Extra, 32)
	}
	r.Extra, d.extras = &d.extras[0], d.extras[1:]
	present, bytes := d.byte(pageExtras), 0
	for i, field := range r.Extra.Fields() {
		if present>>i&1 != 0 {
			*field = d.text(pageExtra+stream(i)*textStreams, "")
			bytes += len(*field)
		}
	}
	if d.charge(bytes); bytes == 0 || present>>record.ExtraFields != 0 {
		d.fail(errRange)
	}
}
