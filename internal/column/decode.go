package column

import (
	"fmt"
	"slices"
	"sort"
	"sync"

	"entente/internal/record"
)

// A decoder reads the pages of one body at a time.
type decoder struct {
	head
	reader
	network string
	plain   int // the Sizes of the records so far

	// Each page starts these afresh.
	mask       stream
	left       int // records
	attributes []string
	words      []record.Value

	run    []record.Record // of the thing being read
	cast   []int32
	counts []uint32
	fact   factState
	extras []record.Extra // allocated ahead
}

var decoders = sync.Pool{New: func() any { return &decoder{reader: reader{unpacker: newUnpacker()}} }}

func decodeColumns(network string, body []byte, n int, only *string, yield func([]record.Record) bool) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	d.network, d.plain, d.budget, d.err = network, 0, MaxPlain, nil

	section, body := d.section(body)
	d.open(section, headStreams)
	d.head.read(&d.reader, n)
	if d.close(); d.err != nil {
		return fmt.Errorf("%w: head: %w", ErrMalformed, d.err)
	}
	first, last := 0, len(d.pages)-1
	if only != nil {
		last = sort.Search(len(d.pages), func(i int) bool { return d.pages[i].thing > *only }) - 1
		first = last
	}
	for i := 0; i <= last; i++ {
		if section, body = d.section(body); i == len(d.pages)-1 && len(body) > 0 {
			d.fail(errLeftOver)
		}
		more := i < first || d.page(i, section, yield)
		if d.err != nil {
			return fmt.Errorf("%w: page %d: %w", ErrMalformed, i, d.err)
		} else if !more {
			break
		}
	}
	return nil
}

// page yields the things of a page, and reports whether to go on.
func (d *decoder) page(n int, section []byte, yield func([]record.Record) bool) bool {
	d.open(section, pageStreams)
	thing := d.pages[n].thing
	d.left, d.attributes, d.words, d.run = d.pages[n].records, d.attributes[:0], d.words[:0], d.run[:0]
	d.mask = contextMask(d.left)
	for d.group(thing); d.left > 0 && d.err == nil; d.group(thing) {
		next := d.text(pageThing, thing)
		if next < thing {
			d.fail(errOrder)
		} else if next > thing {
			if d.err != nil || !yield(d.run) {
				return false
			}
			thing, d.run = next, d.run[:0]
		}
	}
	if d.close(); n+1 < len(d.pages) && thing >= d.pages[n+1].thing {
		d.fail(errOrder)
	}
	return d.err == nil && yield(d.run)
}

// group appends the next few facts of a thing to the run.
func (d *decoder) group(thing string) {
	facts := d.count(pageFacts, groupFacts-1) + 1
	size := d.count(pageCast, min(len(d.sessions), d.left)-1) + 1
	d.cast = d.cast[:0]
	for next, sessions := uint64(0), uint64(len(d.sessions)); size > 0; size-- {
		gap := d.shifted(pageCastGap, gapShift(sessions-next, size))
		if gap >= sessions-next {
			d.fail(errRange)
			return
		}
		d.cast, next = append(d.cast, int32(next+gap)), next+gap+1
	}
	d.counts = append(d.counts[:0], make([]uint32, len(d.cast))...)
	for n := 0; n < facts && d.err == nil; n++ {
		d.readFact(n, thing)
	}
}

func (d *decoder) readFact(n int, thing string) {
	index := d.count(pageAttribute, len(d.attributes))
	if index == 0 {
		d.attributes = append(d.attributes, d.text(pageText, ""))
		index = len(d.attributes)
	}
	attribute, start := d.attributes[index-1], len(d.run)
	if start > 0 && attribute <= d.run[start-1].Attribute {
		d.fail(errOrder)
	}
	scale := d.count(pageScale, 2*record.MaxExp+1)
	d.fact.filled, d.fact.scaled, d.fact.scale = 0, scale > 0, int16(unzigzag(uint64(scale-1)))
	for member, session := range d.cast {
		length := d.count(pageCount+countContext(n, len(d.cast), d.counts[member])&d.mask, d.left)
		d.counts[member] = uint32(length)
		if length > 0 && d.err == nil {
			d.readRun(&d.sessions[session], thing, attribute, length)
		}
	}
	if len(d.run) == start {
		d.fail(errShort)
	}
}

// readRun appends one session's reports on one fact.
func (d *decoder) readRun(s *session, thing, attribute string, length int) {
	start := len(d.run)
	d.run, d.left = slices.Grow(d.run, length)[:start+length], d.left-length
	run := d.run[start:]
	if s.teller == nil {
		s.teller = d.teller(s.standing)
		s.size = int32(tellerSize(s.teller))
	}
	d.plain += length * (fixedSize + len(thing) + len(attribute) + int(s.size))
	at := s.first
	for i := range run {
		r := &run[i]
		flags := d.byte(pageFlags + bitIf(s.jitter != 0))
		r.Thing, r.Attribute, r.Teller = thing, attribute, s.teller
		if s.standings > 1 {
			r.Teller = d.teller(s.standing + int32(d.count(pageStanding, int(s.standings)-1)))
			d.plain += tellerSize(r.Teller) - int(s.size)
		}
		if flags&(atStart|atEnd) == 0 {
			at = d.point(s, at, length-i, flags)
		} else if flags&atEnd != 0 {
			at = s.last
		}
		r.Seq, r.ObservedAt = at.seq, at.clock*unitMicros[s.unit%8]
		if flags&noReading != 0 || s.unit == stampUnit {
			r.ObservedAt = record.NoReading
		}
		latest := d.stamp(&r.Stamp, s, at.clock, flags)
		d.value(&r.Value, d.slots.of(latest), flags)
		r.Confidence, r.Extra, r.HomeOnly = 0, nil, flags&isHomeOnly != 0
		if flags&(hasConfidence|hasExtra) != 0 {
			d.rareParts(r, flags)
		}
		if i > 0 && r.Seq == run[i-1].Seq && d.plain <= MaxPlain && record.Compare(&run[i-1], r) > 0 {
			d.fail(errOrder)
		}
		if d.plain > MaxPlain && s.standings > 1 {
			break
		}
	}
	if d.plain > MaxPlain {
		d.fail(errTooLarge)
	}
}

func (d *decoder) teller(i int32) *record.Teller {
	t := &d.tellers[i]
	return record.Intern(d.network, t.source, t.boot, t.authority, t.level)
}

func (d *decoder) point(s *session, from point, left int, flags byte) point {
	var gap uint64
	if room := s.last.seq - from.seq; left == 1 {
		gap = d.uniform(room)
	} else if gap = d.shifted(pageSeq+bitIf(left > 3)&d.mask, gapShift(room, left)); gap > room {
		d.fail(errRange)
		return from
	}
	clock, shift := s.clockAfter(from, gap)
	if flags&noReading == 0 {
		clock += unzigzag(d.shifted(pageClock, shift))
	}
	return point{from.seq + gap, clock}
}

// stamp reads a stamp, and returns its Latest as shifted for its era.
func (d *decoder) stamp(stamp *record.Stamp, s *session, clock int64, flags byte) int64 {
	era := &d.eras[0]
	if len(d.eras) > 1 {
		era = &d.eras[d.count(pageEra, len(d.eras)-1)]
	}
	width, latest := int64(s.width), clock
	if flags&noEarliest == 0 {
		width += d.signed(pageWidth + bitIf(s.jitter != 0))
	}
	if s.unit != stampUnit {
		context, shift := s.tickContext(flags, width)
		latest = s.tickAt(clock) + width>>1 + unzigzag(d.shifted(pageTick+min(context, 1|d.mask&7), shift))
	}
	stamp.Era, stamp.Latest = era.name, int32(latest-era.shift)
	if stamp.Earliest = stamp.Latest - int32(width); flags&noEarliest != 0 {
		stamp.Earliest = record.NoEarliest
	}
	return latest
}

func (d *decoder) value(v *record.Value, slot uint, flags byte) {
	switch guess, distance := d.fact.nearest(slot); {
	case flags&asWord != 0:
		d.word(v, 0, 0)
	case d.fact.scaled:
		decimal := guess + d.signed(pageDecimal+decimalContext(guess, distance)&d.mask)
		d.fact.put(slot, decimal)
		*v = record.NumberValue(decimal, d.fact.scale)
		if decimal <= -1e18 || decimal >= 1e18 || v.Exp > record.MaxExp {
			d.fail(errRange)
		}
	default:
		d.fact.put(slot, d.word(v, guess, distance))
	}
}

func (d *decoder) word(v *record.Value, guess int64, distance stream) int64 {
	code := d.number(pageWord + distance&d.mask)
	index := code - 2
	if code == 0 {
		index = uint64(guess)
	}
	if code == 1 {
		index = uint64(len(d.words))
		d.words = append(d.words, d.literal())
	}
	if index >= uint64(len(d.words)) {
		d.fail(errRange)
		return 0
	}
	*v = d.words[index]
	d.plain += len(v.Text)
	return int64(index)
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
	present := d.byte(pageExtras)
	for i, field := range r.Extra.Fields() {
		if present>>i&1 != 0 {
			*field = d.text(pageExtra+stream(i)*textStreams, "")
			d.plain += len(*field)
		}
	}
	if *r.Extra == (record.Extra{}) || present>>record.ExtraFields != 0 {
		d.fail(errRange)
	}
}
