package column

import (
	"slices"

	"entente/internal/record"
)

// An encoder writes the pages of one body.
type encoder struct {
	*survey
	writer

	// Each page starts these afresh.
	mask       stream
	attributes map[string]int
	words      map[record.Value]int64

	cast   []int32 // the sessions of the group
	counts []uint32
	fact   factState
}

// factState is what the values of one fact are coded against.
type factState struct {
	memory
	scale  int16
	scaled bool
}

func encodeColumns(sorted []record.Record) []byte {
	e := encoder{survey: newSurvey(sorted)}
	e.head.write(&e.writer)
	body := e.flush([]byte{formatColumns}, headStreams)
	start := 0
	for _, p := range e.pages {
		e.page(start, start+p.records)
		body, start = e.flush(body, pageStreams), start+p.records
	}
	return body
}

func (e *encoder) page(start, end int) {
	e.mask, e.attributes, e.words = contextMask(end-start), map[string]int{}, map[record.Value]int64{}
	for i := start; i < end; {
		if i > start {
			e.text(pageThing, e.records[i-1].Thing, e.records[i].Thing)
		}
		i = e.group(i, end)
	}
}

// group writes the next few facts of one thing, and returns where they end.
func (e *encoder) group(start, pageEnd int) (end int) {
	bounds := append(make([]int, 0, groupFacts+1), start)
	e.cast = e.cast[:0]
	for end = start; end < pageEnd && e.records[end].Thing == e.records[start].Thing; end++ {
		if end > start && e.records[end].Attribute != e.records[end-1].Attribute {
			if len(bounds) == groupFacts {
				break
			}
			bounds = append(bounds, end)
		}
		if end == start || e.places[end].session != e.places[end-1].session {
			e.cast = append(e.cast, e.places[end].session)
		}
	}
	slices.Sort(e.cast)
	e.cast = slices.Compact(e.cast)

	e.count(pageFacts, len(bounds)-1)
	e.count(pageCast, len(e.cast)-1)
	next := int32(0)
	for i, session := range e.cast {
		e.shifted(pageCastGap, uint64(session-next), gapShift(uint64(len(e.sessions))-uint64(next), len(e.cast)-i))
		next = session + 1
	}
	e.counts = append(e.counts[:0], make([]uint32, len(e.cast))...)
	bounds = append(bounds, end)
	for n := range len(bounds) - 1 {
		e.writeFact(n, bounds[n], bounds[n+1])
	}
	return end
}

func (e *encoder) writeFact(n, start, end int) {
	attribute := e.records[start].Attribute
	index, ok := e.attributes[attribute]
	if e.count(pageAttribute, index); !ok {
		e.attributes[attribute] = len(e.attributes) + 1
		e.text(pageText, "", attribute)
	}
	e.fact.filled = 0
	if e.fact.scale, e.fact.scaled = scaleOf(e.records[start:end]); e.fact.scaled {
		e.number(pageScale, 1+zigzag(int64(e.fact.scale)))
	} else {
		e.number(pageScale, 0)
	}
	for member, session := range e.cast {
		length := 0
		for start+length < end && e.places[start+length].session == session {
			length++
		}
		e.count(pageCount+countContext(n, len(e.cast), e.counts[member])&e.mask, length)
		e.counts[member] = uint32(length)
		s := &e.sessions[session]
		for from := s.first; length > 0; length-- {
			from = e.record(start, s, from, length)
			start++
		}
	}
}

// record writes record i, the first of left that remain in its run.
func (e *encoder) record(i int, s *session, from point, left int) point {
	r := &e.records[i]
	to, flags := e.step(i, s, from)
	decimal, isDecimal := decimalOf(&r.Value, e.fact.scale)
	flags |= byte(bitIf(r.Stamp.Earliest == record.NoEarliest)*noEarliest | bitIf(e.fact.scaled && !isDecimal)*asWord |
		bitIf(r.Confidence != 0)*hasConfidence | bitIf(r.Extra != nil)*hasExtra | bitIf(r.HomeOnly)*isHomeOnly)
	e.byte(pageFlags+bitIf(s.jitter != 0), flags)
	if s.standings > 1 {
		e.count(pageStanding, int(e.places[i].standing))
	}
	if flags&(atStart|atEnd) == 0 {
		e.point(s, from, to, left, flags)
	}
	e.stamp(i, s, to.clock, flags)

	slot := e.slots.of(e.latest(i))
	switch guess, distance := e.fact.nearest(slot); {
	case flags&asWord != 0:
		e.word(&r.Value, 0, 0)
	case e.fact.scaled:
		e.signed(pageDecimal+decimalContext(guess, distance)&e.mask, decimal-guess)
		e.fact.put(slot, decimal)
	default:
		e.fact.put(slot, e.word(&r.Value, guess, distance))
	}
	if r.Confidence != 0 {
		e.byte(pageConfidence, r.Confidence)
	}
	if r.Extra != nil {
		e.extra(r.Extra)
	}
	return to
}

func (e *encoder) point(s *session, from, to point, left int, flags byte) {
	gap, room := to.seq-from.seq, s.last.seq-from.seq
	if left == 1 {
		e.uniform(gap, room)
	} else {
		e.shifted(pageSeq+bitIf(left > 3)&e.mask, gap, gapShift(room, left))
	}
	if flags&noReading == 0 {
		guess, shift := s.clockAfter(from, gap)
		e.shifted(pageClock, zigzag(to.clock-guess), shift)
	}
}

func (e *encoder) stamp(i int, s *session, clock int64, flags byte) {
	if len(e.eras) > 1 {
		e.count(pageEra, int(e.places[i].era))
	}
	width := e.width(i)
	if flags&noEarliest == 0 {
		e.signed(pageWidth+bitIf(s.jitter != 0), width-int64(s.width))
	}
	if s.unit != stampUnit {
		context, shift := s.tickContext(flags, width)
		e.shifted(pageTick+min(context, 1|e.mask&7), zigzag(e.latest(i)-s.tickAt(clock)-width>>1), shift)
	}
}

// word writes a value as 0 if it is the guess, 1 if it is new, or else two more
// than its index, which it returns.
func (e *encoder) word(v *record.Value, guess int64, distance stream) int64 {
	column := pageWord + distance&e.mask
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

func (e *encoder) extra(extra *record.Extra) {
	var present byte
	for i, field := range extra.Fields() {
		present |= byte(bitIf(*field != "")) << i
	}
	e.byte(pageExtras, present)
	for i, field := range extra.Fields() {
		if *field != "" {
			e.text(pageExtra+stream(i)*textStreams, "", *field)
		}
	}
}
