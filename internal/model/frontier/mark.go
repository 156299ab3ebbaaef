package frontier

// A record of a shared log can be marked, by another at a position that follows from its own. That position is in the upper half
// of the Home or the Private log of the same life, which no writer's count reaches. So a frontier alone says what is marked.
// Any replica may write a mark, since all would write the same.
//
// A mark in the Home lane recalls its record, and is the record's home-only twin. One in the Private lane says that
// the record has crossed, and outweighs the other. So does a second copy of the twin, which reinstates a recalled record.
// That is not private, so that checkpoints and the change feed have it. See internal/model/homeonly/README.md.

const (
	firstMark  = 1 << 47
	laneShift  = 39      // a mark's position has the lane of its record above the position of its record
	secondMark = 1 << 38 // how far past a twin its second copy lies
)

// MarksIn returns where the marks for a span of a shared log lie, in the Home or the Private lane.
func (s Span) MarksIn(lane Lane) Span {
	base := firstMark | uint64(s.Log.Lane)<<laneShift
	s.Log.Lane, s.Range = lane, Range{From: base + s.Range.From, To: base + s.Range.To}
	return s
}

// Reinstatements returns where the marks lie that reinstate a span of a shared log.
func (s Span) Reinstatements() Span {
	s.Range = Range{From: secondMark + s.Range.From, To: secondMark + s.Range.To}
	return s.MarksIn(Home)
}

// IsMarks reports whether a span's records are marks.
func (s Span) IsMarks() bool { return s.Range.From >= firstMark && !s.Log.Lane.Shared() }

// Marked returns the positions that a frontier's marks in one lane are for.
func (f Frontier) Marked(lane Lane) Frontier { return f.marked(lane, 0) }

// Reinstated returns the positions that a frontier's marks reinstate.
func (f Frontier) Reinstated() Frontier { return f.marked(Home, secondMark) }

func (f Frontier) marked(lane Lane, offset uint64) Frontier {
	var marked []Span
	for _, e := range f.Only(func(log Log) bool { return log.Lane == lane }) {
		for _, s := range e.Held.Spans(e.Log) {
			if s.IsMarks() && s.Range.From&secondMark == offset {
				base := s.Range.From>>laneShift<<laneShift + offset
				s.Log.Lane, s.Range = Lane((base-firstMark)>>laneShift), Range{From: s.Range.From - base, To: s.Range.To - base}
				marked = append(marked, s)
			}
		}
	}
	return Of(marked)
}

// Overlaps reports whether a frontier has any position of some spans.
func (f Frontier) Overlaps(spans ...Span) bool {
	for i := 0; i < len(spans) && len(f) > 0; i++ {
		if s := spans[i]; f.Held(s.Log).Missing(s.Range) < s.Len() {
			return true
		}
	}
	return false
}

// Without returns the frontier of what f has and a small frontier lacks. That is f itself if they have nothing in common.
func (f Frontier) Without(few Frontier) Frontier {
	if len(few) == 0 || !f.Overlaps(few.Spans()...) {
		return f
	}
	return Of(f.Minus(few))
}
