package column

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// An encoder writes the pages of one body. A page is written in passes over
// its records, so that a decoder can run each as one tight loop.
type encoder struct {
	*survey
	writer

	// Each page starts these afresh.
	mask       stream
	attributes map[string]int
	words      map[record.Value]int64
	facts      []fact
	cells      []cell // one for each record
	start      int    // the index of its first record

	cast     []int32 // the sessions of the group
	contexts []stream
}

// A fact is the records of one thing and attribute in a page.
type fact struct {
	thing, attribute string
	end              int // the index in the page after its last record
	scale            int16
	scaled           bool
}

// A cell is a record's numbers, as the passes hand them on.
type cell struct {
	point
	value            int64 // a decimal or the index of a word
	session          int32
	left             int32 // how many records of its run remain, itself included
	era              int32
	earliest, latest int32
	flags, slot      uint8
}

func encodeColumns(sorted []record.Record) []byte {
	e := encoder{survey: newSurvey(sorted)}
	e.writeHead(&e.writer)
	body := e.flush([]byte{formatColumns}, headStreams)
	for _, p := range e.pages {
		e.page(sorted[e.start:][:p.records])
		body, e.start = e.flush(body, pageStreams), e.start+p.records
	}
	return body
}

func (e *encoder) page(records []record.Record) {
	e.mask, e.attributes, e.words = contextMask(len(records)), map[string]int{}, map[record.Value]int64{}
	e.facts, e.cells = e.facts[:0], resize(e.cells, len(records))
	for i := 0; i < len(records); i = e.group(records, i) {
		if i > 0 {
			e.text(pageThing, records[i-1].Thing, records[i].Thing)
		}
	}
	e.points(records)
	e.stamps()
	start := 0
	for _, f := range e.facts {
		e.values(f, records[start:f.end], e.cells[start:f.end])
		start = f.end
	}
	for i := range records {
		e.rareParts(&records[i], e.places[e.start+i])
	}
}

// group writes the outline of the next few facts of one thing, and returns where they end.
func (e *encoder) group(records []record.Record, start int) (end int) {
	places, bounds := e.places[e.start:], append(make([]int, 0, groupFacts+1), start)
	e.cast = e.cast[:0]
	for end = start; end < len(records) && records[end].Thing == records[start].Thing; end++ {
		if end > start && records[end].Attribute != records[end-1].Attribute {
			if len(bounds) == groupFacts {
				break
			}
			bounds = append(bounds, end)
		}
		if end == start || places[end].session != places[end-1].session {
			e.cast = append(e.cast, places[end].session)
		}
	}
	slices.Sort(e.cast)
	e.cast, e.contexts = slices.Compact(e.cast), e.contexts[:0]

	e.count(pageFacts, len(bounds)-1)
	e.count(pageCast, len(e.cast)-1)
	next := int32(0)
	for i, session := range e.cast {
		e.shifted(pageCastGap, uint64(session-next), gapShift(uint64(len(e.sessions))-uint64(next), len(e.cast)-i))
		next, e.contexts = session+1, append(e.contexts, firstCountContext(len(e.cast)))
	}
	bounds = append(bounds, end)
	for n := range len(bounds) - 1 {
		e.outline(records[:bounds[n+1]], bounds[n])
	}
	return end
}

// outline writes the attribute, scale and run lengths of the fact records[start:].
func (e *encoder) outline(records []record.Record, start int) {
	f := fact{attribute: records[start].Attribute, end: len(records)}
	index, ok := e.attributes[f.attribute]
	if e.count(pageAttribute, index); !ok {
		e.attributes[f.attribute] = len(e.attributes) + 1
		e.text(pageText, "", f.attribute)
	}
	if f.scale, f.scaled = scaleOf(records[start:]); f.scaled {
		e.number(pageScale, 1+zigzag(int64(f.scale)))
	} else {
		e.number(pageScale, 0)
	}
	e.facts = append(e.facts, f)
	for member, session := range e.cast {
		length := 0
		for start+length < f.end && e.places[e.start+start+length].session == session {
			length++
		}
		e.count(pageCount+e.contexts[member]&e.mask, length)
		e.contexts[member] = nextCountContext(length)
		for ; length > 0; length, start = length-1, start+1 {
			c := &e.cells[start]
			*c = cell{session: session, left: int32(length)}
			if c.value, ok = decimalOf(&records[start].Value, f.scale); f.scaled && !ok {
				c.flags = asWord
			}
		}
	}
}

// points writes each record's flags, sequence number and clock.
func (e *encoder) points(records []record.Record) {
	var from point
	for i := range records {
		r, c := &records[i], &e.cells[i]
		s := &e.sessions[c.session]
		if i == 0 || e.cells[i-1].left == 1 {
			from = s.first
		}
		to, flags := e.step(e.start+i, s, from)
		c.flags |= flags | byte(bitIf(r.Stamp.Earliest == record.NoEarliest)*noEarliest|
			bitIf(r.Confidence != 0)*hasConfidence|bitIf(r.Extra != nil)*hasExtra|bitIf(r.HomeOnly)*isHomeOnly)
		e.byte(pageFlags+bitIf(s.jitter != 0), c.flags)
		if flags&(atStart|atEnd) == 0 {
			gap, room := to.seq-from.seq, s.last.seq-from.seq
			shift := gapShift(room, int(c.left))
			e.shifted(pageSeq+seqContext(room>>shift, int(c.left))&e.mask, gap, shift)
			if flags&noReading == 0 {
				e.shifted(pageClock, zigzag(to.clock-s.clockAfter(from, gap)), s.clockShift(from, gap))
			}
		}
		c.point, from = to, to
	}
}

func (e *encoder) stamps() {
	for i := range e.cells {
		c := &e.cells[i]
		s, width, latest := &e.sessions[c.session], e.width(e.start+i), e.latest(e.start+i)
		if len(e.eras) > 1 {
			e.count(pageEra, int(e.places[e.start+i].era))
		}
		if c.flags&noEarliest == 0 {
			e.signed(pageWidth+bitIf(s.jitter != 0), width-int64(s.width))
		}
		if s.unit != stampUnit {
			context, shift := s.tickContext(c.flags, width, e.mask)
			e.shifted(pageTick+context, zigzag(latest-s.tickAt(c.clock)-width>>1), shift)
		}
		c.slot = e.slots.of(latest)
	}
}

func (e *encoder) values(f fact, records []record.Record, cells []cell) {
	var m memory
	for i := range cells {
		switch c := &cells[i]; {
		case !f.scaled:
			steps, guess := m.nearest(c.slot)
			m.put(c.slot, e.word(&records[i].Value, steps, guess))
		case c.flags&asWord != 0:
			e.word(&records[i].Value, slotCount, 0)
		default:
			steps, guess := m.nearest(c.slot)
			e.signed(pageDecimal+decimalContext(steps, guess)&e.mask, c.value-guess)
			m.put(c.slot, c.value)
		}
	}
}

// word writes a value as 0 if it is the guess, 1 if it is new, or else two more
// than its index, which it returns.
func (e *encoder) word(v *record.Value, steps int, guess int64) int64 {
	column := pageWord + wordContext(steps)&e.mask
	index, ok := e.words[*v]
	switch {
	case !ok:
		index = int64(len(e.words))
		e.words[*v] = index
		e.number(column, 1)
		e.literal(*v)
	case index == guess:
		e.number(column, 0)
	default:
		e.number(column, uint64(index)+2)
	}
	return index
}

func (e *encoder) rareParts(r *record.Record, p place) {
	if e.sessions[p.session].standings > 1 {
		e.count(pageStanding, int(p.standing))
	}
	if r.Confidence != 0 {
		e.byte(pageConfidence, r.Confidence)
	}
	if r.Extra == nil {
		return
	}
	var present byte
	for i, field := range r.Extra.Fields() {
		if *field != "" {
			present |= 1 << i
			e.text(pageExtra+stream(i)*textStreams, "", *field)
		}
	}
	if !r.IsSalted() {
		e.byte(pageExtras, present)
		return
	}
	e.byte(pageExtras, present|record.HasSalt)
	for _, b := range r.Extra.Salt {
		e.bits(uint64(b), 8)
	}
}
