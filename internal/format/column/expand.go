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
	for i := range cells {
		c, r := &cells[i], &records[i]
		v := &d.voices[c.session]
		if !v.settled {
			d.findTeller(c.session)
		}
		r.Thing, r.Attribute, r.Teller, r.Seq, r.ObservedAt = f.thing, f.attribute, v.teller, c.seq, c.clock
		r.Stamp = record.Stamp{Era: d.eras[c.era].name, Earliest: c.earliest, Latest: c.latest}
		if !f.scaled || c.flags&asWord != 0 {
			r.Value = d.words[c.value]
		} else if r.Value = record.NumberValue(c.value, f.scale); c.value <= -1e18 || c.value >= 1e18 || r.Value.Exp > record.MaxExp {
			d.fail(errRange)
		}
		r.Confidence, r.Extra, r.HomeOnly = 0, nil, c.flags&isHomeOnly != 0
		if c.flags&(hasConfidence|hasExtra) != 0 {
			d.rareParts(r, c.flags)
		}
		if d.charge(int(v.size) + len(r.Value.Text)); d.err != nil {
			return
		}
		// Order holds by construction, except between reports that share a number.
		if i > 0 && c.seq == cells[i-1].seq && record.Compare(&records[i-1], r) > 0 {
			d.fail(errOrder)
		}
	}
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
			d.voices[i] = d.voiceOf(s, int(s.standing))
		}
	}
}

// A voice is the teller of a session's last record. It is apart from the session so that thousands fit the cache.
type voice struct {
	teller  *record.Teller
	size    int32 // the bytes in its names
	settled bool  // the session has no other
}

func (d *decoder) voiceOf(s *session, teller int) voice {
	t := &d.tellers[teller]
	v := voice{size: int32(len(t.source) + len(t.boot) + len(t.authority) + len(t.level)), settled: s.standings == 1}
	if teller < len(d.interned) {
		v.teller = d.interned[teller]
	} else {
		v.teller = record.Intern(d.network, t.source, t.boot, t.authority, t.level)
	}
	return v
}

// findTeller sets a session's voice to that of its next record.
func (d *decoder) findTeller(session int32) {
	s := &d.sessions[session]
	i := int(s.standing)
	if s.standings > 1 {
		i += d.count(pageStanding, int(s.standings)-1)
	}
	d.voices[session] = d.voiceOf(s, i)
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
	salted := present&record.HasSalt != 0
	if salted {
		for i := range r.Extra.Salt {
			r.Extra.Salt[i] = byte(d.bits(8))
		}
		bytes += len(r.Extra.Salt)
	}
	if d.charge(bytes); bytes == 0 || salted && (flags&isHomeOnly == 0 || !r.IsSalted()) {
		d.fail(errRange)
	}
}
