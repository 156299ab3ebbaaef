package column

import "example.org/entente/internal/model/record"

// These loops are most of the cost of a merge. They avoid calls, and branches
// that go both ways often: a run's length and a word's change are coin tosses.
// Each has a kernel in assembly, which takes its place where the processor allows. See journal/kernels.md.

func (d *decoder) fast() bool { return hasKernels && !d.portable }

// spareCells follow a page's, so that loops may write and look ahead.
const spareCells = 16

// readCast fills in the sessions of a group, and reports whether all exist.
func (d *decoder) readCast() bool {
	if d.fast() {
		return castKernel(d)
	}
	next, sessions := uint64(0), uint64(len(d.sessions))
	for i := range d.cast {
		gap := d.shifted(pageCastGap, gapShift(sessions-next, len(d.cast)-i))
		if gap >= sessions-next {
			return false
		}
		d.cast[i], next = int32(next+gap), next+gap+1
	}
	return true
}

// runs lays out each member's cells of one fact, after end, in a page of so many records. It returns their end.
func (d *decoder) runs(end, records int) int {
	if d.fast() {
		return runsKernel(d, end, records)
	}
	const ahead = 4 // are filled for every run, to spare most a loop whose end cannot be predicted
	for member, session := range d.cast {
		length := d.count(pageCount+d.contexts[member]&d.mask, records-end)
		d.contexts[member] = nextCountContext(length)
		run := d.cells[end : end+max(length, ahead)]
		for i := range run {
			run[i].session, run[i].left = session, int32(length-i)
		}
		end += length
	}
	return end
}

const touchCells = 64

// touch brings the sessions of the next few cells into the cache. In a loop this short, the misses overlap.
func (d *decoder) touch(from int) {
	cells, sum := d.cells[from:min(from+touchCells, len(d.cells))], uint8(0)
	for i := range cells {
		sum += d.sessions[cells[i].session].unit
	}
	d.touched = sum
}

// points reads each record's flags, sequence number and clock. It reports whether each number is within its session's.
func (d *decoder) points() bool {
	if d.fast() {
		return pointsKernel(d)
	}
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
				return false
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
	return true
}

// stamps reads each record's era and bounds, finds its slot, and turns its clock into its reading.
func (d *decoder) stamps() bool {
	if d.fast() {
		return stampsKernel(d)
	}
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
	return d.err == nil
}

// values reads the decimals and words of one fact.
func (d *decoder) values(f *fact, cells []cell) {
	for d.memory = (memory{}); len(cells) > 0; cells = cells[1:] {
		n := d.knownValues(cells, f.scaled)
		if n < 0 {
			d.fail(errRange)
			return
		} else if cells = cells[n:]; len(cells) == 0 {
			return
		}
		if cells[0].value, d.words = int64(len(d.words)), append(d.words, d.literal()); !f.scaled {
			d.memory.put(cells[0].slot, cells[0].value)
		}
	}
}

// knownValues goes on with some cells of a fact until it has read the code for a new word.
// It returns how many have their values, or -1 for a word that does not exist.
func (d *decoder) knownValues(cells []cell, scaled bool) int {
	if d.fast() {
		return knownValuesKernel(d, cells, scaled)
	}
	m := &d.memory
	for i := range cells {
		c := &cells[i]
		steps, guess := m.nearest(c.slot)
		if scaled && c.flags&asWord == 0 {
			miss, raw := untoken(d.quickByte(pageDecimal+decimalContext(steps, guess)&d.mask), 0)
			c.value = guess + unzigzag(miss|d.quickBits(raw))
			m.put(c.slot, c.value)
			continue
		}
		if scaled {
			steps, guess = slotCount, 0
		}
		code, raw := untoken(d.quickByte(pageWord+wordContext(steps)&d.mask), 0)
		if raw > 0 {
			code |= d.quickBits(raw)
		}
		if c.value = int64(code-2) ^ (int64(code-2)^guess)&-int64(bitIf(code == 0)); code == 1 {
			return i
		}
		if uint64(c.value) >= uint64(len(d.words)) {
			return -1
		}
		if !scaled {
			m.put(c.slot, c.value)
		}
	}
	return len(cells)
}
