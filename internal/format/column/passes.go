package column

import "example.org/entente/internal/model/record"

// These loops are most of the cost of a merge. They avoid calls, and branches
// that go both ways often: a run's length and a word's change are coin tosses.

const touchCells = 64

// touch brings the sessions of the next few cells into the cache. In a loop this short, the misses overlap.
func (d *decoder) touch(from int) {
	cells, sum := d.cells[from:min(from+touchCells, len(d.cells))], uint8(0)
	for i := range cells {
		sum += d.sessions[cells[i].session].unit
	}
	d.touched = sum
}

// points reads each record's flags, sequence number and clock.
func (d *decoder) points() {
	var from point
	fresh := int64(-1) // all ones at the start of a run
	for i := range d.cells {
		if i%touchCells == 0 {
			d.touch(i)
		}
		c := &d.cells[i]
		s := &d.sessions[c.session]
		from.seq ^= (from.seq ^ s.first.seq) & uint64(fresh)
		from.clock ^= (from.clock ^ s.first.clock) & fresh
		c.flags = d.quickByte(pageFlags + bitIf(s.jitter != 0))
		if c.flags&(atStart|atEnd) == 0 {
			room := s.last.seq - from.seq
			shift := gapShift(room, int(c.left))
			gap, raw := untoken(d.quickByte(pageSeq+seqContext(room>>(shift%64), int(c.left))&d.mask), shift)
			if gap |= d.quickBits(raw); gap > room {
				d.fail(errRange)
				return
			}
			shift = s.clockShift(from, gap)
			from = point{from.seq + gap, s.clockAfter(from, gap)}
			if c.flags&noReading == 0 {
				miss, raw := untoken(d.quickByte(pageClock), shift)
				from.clock += unzigzag(miss | d.quickBits(raw))
			}
		} else if c.flags&atEnd != 0 {
			from = s.last
		}
		c.point, fresh = from, -int64(bitIf(c.left == 1))
	}
}

// stamps reads each record's era and bounds, finds its slot, and turns its clock into its reading.
func (d *decoder) stamps() {
	for i := range d.cells {
		if i%touchCells == 0 {
			d.touch(i)
		}
		c := &d.cells[i]
		s := &d.sessions[c.session]
		if c.era = 0; len(d.eras) > 1 {
			c.era = int32(d.count(pageEra, len(d.eras)-1))
		}
		width, latest := int64(s.width), c.clock
		if c.flags&noEarliest == 0 {
			miss, raw := untoken(d.quickByte(pageWidth+bitIf(s.jitter != 0)), 0)
			if raw > 0 {
				miss |= d.quickBits(raw)
			}
			width += unzigzag(miss)
		}
		if s.unit != stampUnit {
			context, shift := s.tickContext(c.flags, width, d.mask)
			miss, raw := untoken(d.quickByte(pageTick+context), shift)
			latest = s.tickAt(c.clock) + width>>1 + unzigzag(miss|d.quickBits(raw))
		}
		c.latest, c.slot = int32(latest-d.eras[c.era].shift), d.slots.of(latest)
		if c.earliest = c.latest - int32(width); c.flags&noEarliest != 0 {
			c.earliest = record.NoEarliest
		}
		if c.clock *= unitMicros[s.unit%8]; c.flags&noReading != 0 || s.unit == stampUnit {
			c.clock = record.NoReading
		}
	}
}

// values reads the decimals and words of one fact.
func (d *decoder) values(f *fact, cells []cell) {
	m := &d.memory
	*m = memory{}
	for i := range cells {
		c := &cells[i]
		steps, guess := m.nearest(c.slot)
		if f.scaled && c.flags&asWord == 0 {
			miss, raw := untoken(d.quickByte(pageDecimal+decimalContext(steps, guess)&d.mask), 0)
			c.value = guess + unzigzag(miss|d.quickBits(raw))
			m.put(c.slot, c.value)
			continue
		}
		if f.scaled {
			steps, guess = slotCount, 0
		}
		code, raw := untoken(d.quickByte(pageWord+wordContext(steps)&d.mask), 0)
		if raw > 0 {
			code |= d.quickBits(raw)
		}
		if c.value = int64(code-2) ^ (int64(code-2)^guess)&-int64(bitIf(code == 0)); code == 1 {
			c.value, d.words = int64(len(d.words)), append(d.words, d.literal())
		}
		if uint64(c.value) >= uint64(len(d.words)) {
			d.fail(errRange)
			return
		}
		if !f.scaled {
			m.put(c.slot, c.value)
		}
	}
}
