package block

import (
	"slices"

	"entente/internal/column"
	"entente/internal/frontier"
	"entente/internal/record"
)

// A Set is a block unpacked: the form in which spans are cut and joined.
type Set struct {
	Span      frontier.Span
	Records   []record.Record // in canonical order
	Positions []uint32        // each record's place in the span; nil away from the origin
}

// Sort returns the set of a span's records, given in the order of their positions.
// It keeps the slice if that is in canonical order already.
func Sort(span frontier.Span, records []record.Record) Set {
	s := Set{Span: span, Records: records, Positions: make([]uint32, len(records))}
	for i := range s.Positions {
		s.Positions[i] = uint32(i)
	}
	compare := func(a, b uint32) int { return record.Compare(&records[a], &records[b]) }
	if !slices.IsSortedFunc(s.Positions, compare) {
		slices.SortFunc(s.Positions, compare)
		s.Records = make([]record.Record, len(records))
		for i, at := range s.Positions {
			s.Records[i] = records[at]
		}
	}
	return s
}

// Each yields the set's records, one thing at a time.
func (s Set) Each(yield func(run []record.Record) bool) {
	for rest := s.Records; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Thing == rest[0].Thing {
			n++
		}
		if !yield(rest[:n]) {
			return
		}
		rest = rest[n:]
	}
}

// Unsort is the reverse of Sort.
func (s Set) Unsort() []record.Record {
	records := make([]record.Record, len(s.Records))
	for i, at := range s.Positions {
		records[at] = s.Records[i]
	}
	return records
}

// Cut returns the part of a set, which must have positions, that lies in r.
func (s Set) Cut(r frontier.Range) Set {
	if r = r.Within(s.Span.Range); r == s.Span.Range {
		return s
	}
	out := Set{Span: frontier.Span{Log: s.Span.Log, Range: r}}
	skip := uint32(r.From - s.Span.Range.From)
	for i, at := range s.Positions {
		if at >= skip && int(at-skip) < r.Len() {
			out.Records, out.Positions = append(out.Records, s.Records[i]), append(out.Positions, at-skip)
		}
	}
	return out
}

// Join returns the union of sets whose spans follow one another without a gap.
func Join(sets []Set) Set {
	if len(sets) == 1 {
		return sets[0]
	}
	out := Set{Span: sets[0].Span}
	out.Span.Range.To = sets[len(sets)-1].Span.Range.To
	out.Records = make([]record.Record, 0, out.Span.Len())
	if !slices.ContainsFunc(sets, func(s Set) bool { return s.Positions == nil }) {
		out.Positions = make([]uint32, 0, out.Span.Len())
	}
	for _, m := range mergeOrder(sets, 0) {
		s := &sets[m.set]
		out.Records = append(out.Records, s.Records[m.index])
		if out.Positions != nil {
			out.Positions = append(out.Positions, s.Positions[m.index]+uint32(s.Span.Range.From-out.Span.Range.From))
		}
	}
	return out
}

type member struct{ set, index int32 }

// mergeOrder lists the members of sets[first:] in canonical order. It splits by
// size, not by count, as one set is often far larger than all the rest.
func mergeOrder(sets []Set, first int) []member {
	if len(sets)-first == 1 {
		order := make([]member, len(sets[first].Records))
		for i := range order {
			order[i] = member{int32(first), int32(i)}
		}
		return order
	}
	half := (sets[first].Span.Range.From + sets[len(sets)-1].Span.Range.To) / 2
	split := first + 1
	for split < len(sets)-1 && sets[split].Span.Range.To <= half {
		split++
	}
	a, b := mergeOrder(sets[:split], first), mergeOrder(sets, split)
	order := make([]member, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if record.Compare(&sets[a[0].set].Records[a[0].index], &sets[b[0].set].Records[b[0].index]) <= 0 {
			order, a = append(order, a[0]), a[1:]
		} else {
			order, b = append(order, b[0]), b[1:]
		}
	}
	return append(append(order, a...), b...)
}

// Agrees reports whether two sets of one log can be of one history: they have as
// many records in common as positions. A set does not say which record is where.
func (s Set) Agrees(other Set) bool {
	common := 0
	for a, b := s.Records, other.Records; len(a) > 0 && len(b) > 0; {
		order := record.Compare(&a[0], &b[0])
		if order <= 0 {
			a = a[1:]
		}
		if order >= 0 {
			b = b[1:]
		}
		if order == 0 {
			common++
		}
	}
	return common >= s.Span.Range.Within(other.Span.Range).Len()
}

// Pack returns the set as a block with no seal.
func (s Set) Pack() Block {
	b := Block{Span: s.Span, Body: column.Encode(s.Records)}
	if s.Positions != nil {
		b.Positions = make([]byte, 0, positionSize*len(s.Positions))
		for _, at := range s.Positions {
			b.Positions = append(b.Positions, byte(at>>16), byte(at>>8), byte(at))
		}
	}
	return b
}
