package block

import (
	"encoding/binary"
	"slices"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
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
	if n := len(records); n <= len(inOrder) && isSorted(records) {
		return Set{Span: span, Records: records, Positions: inOrder[:n:n]}
	}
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

// inOrder is the positions that all small sets share whose records came in canonical order.
var inOrder = [...]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

func isSorted(records []record.Record) bool {
	for i := 1; i < len(records); i++ {
		if record.Compare(&records[i-1], &records[i]) > 0 {
			return false
		}
	}
	return true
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
	out := roomFor(frontier.Span{Log: s.Span.Log, Range: r})
	out.take(s)
	return out
}

func roomFor(span frontier.Span) Set {
	return Set{span, make([]record.Record, 0, span.Len()), make([]uint32, 0, span.Len())}
}

// take appends those records of a wider set that lie in its span.
func (s *Set) take(wider Set) {
	skip := uint32(s.Span.Range.From - wider.Span.Range.From)
	for i, at := range wider.Positions {
		if at >= skip && int(at-skip) < s.Span.Len() {
			s.Records, s.Positions = append(s.Records, wider.Records[i]), append(s.Positions, at-skip)
		}
	}
}

// Join returns the union of sets whose spans follow one another without a gap.
func Join(sets []Set) Set { return JoinIn(record.Make, sets) }

// JoinIn is Join with the caller's room. The records of a fact share one copy of its names, which later passes then compare without reading.
func JoinIn(room record.Room, sets []Set) Set {
	if len(sets) == 1 {
		return sets[0]
	}
	out := Set{Span: sets[0].Span}
	out.Span.Range.To = sets[len(sets)-1].Span.Range.To
	out.Records = room(out.Span.Len())[:0]
	if !slices.ContainsFunc(sets, func(s Set) bool { return s.Positions == nil }) {
		out.Positions = make([]uint32, 0, out.Span.Len())
	}
	order := members.Lend(2 * out.Span.Len())
	defer order.Return()
	for i, m := range mergeOrder(sets, order.Slice) {
		s := &sets[m.set]
		out.Records = append(out.Records, s.Records[m.index])
		if r, prev := &out.Records[i], &out.Records[max(i-1, 0)]; r.Thing == prev.Thing {
			if r.Thing = prev.Thing; r.Attribute == prev.Attribute {
				r.Attribute = prev.Attribute
			}
		}
		if out.Positions != nil {
			out.Positions = append(out.Positions, s.Positions[m.index]+uint32(s.Span.Range.From-out.Span.Range.From))
		}
	}
	return out
}

// A member is a record of one of several sets. The first bytes of its thing's name settle
// most comparisons, with no look at the record.
type member struct {
	prefix     [2]uint64
	set, index int32
}

var members freelist.Lender[member]

// mergeOrder lists the members of some sets in canonical order, given room for twice as many.
func mergeOrder(sets []Set, room []member) []member {
	starts := make([]int, len(sets)+1)
	for i := range sets {
		starts[i+1] = starts[i] + len(sets[i].Records)
	}
	order := room[:0]
	for i := range sets {
		for k := range sets[i].Records {
			var name [16]byte
			copy(name[:], sets[i].Records[k].Thing)
			order = append(order, member{[2]uint64{binary.BigEndian.Uint64(name[:]), binary.BigEndian.Uint64(name[8:])}, int32(i), int32(k)})
		}
	}
	mergeInto(sets, order, append(order[len(order):], order...), starts)
	return order
}

// mergeInto sorts the stretches of dst between some starts into one. It spoils those of src, which are the same.
// It splits by size, not by count, as one set is often far larger than all the rest.
func mergeInto(sets []Set, dst, src []member, starts []int) {
	last := len(starts) - 1
	if last == 1 {
		return
	}
	split, _ := slices.BinarySearch(starts, (starts[0]+starts[last])/2)
	split = min(max(split, 1), last-1)
	mergeInto(sets, src, dst, starts[:split+1])
	mergeInto(sets, src, dst, starts[split:])
	a, b, at := src[starts[0]:starts[split]], src[starts[split]:starts[last]], starts[0]
	for ; len(a) > 0 && len(b) > 0; at++ {
		x, y := &a[0], &b[0]
		first := x.prefix[0] < y.prefix[0] || x.prefix[0] == y.prefix[0] && x.prefix[1] < y.prefix[1]
		if first || x.prefix == y.prefix && record.Compare(&sets[x.set].Records[x.index], &sets[y.set].Records[y.index]) <= 0 {
			dst[at], a = *x, a[1:]
		} else {
			dst[at], b = *y, b[1:]
		}
	}
	copy(dst[at+copy(dst[at:], a):], b)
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
func (s Set) Pack() Block { return s.with(column.Encode(s.Records)) }

// Draft is Pack for a set that fits a block, and will soon be joined to others.
func (s Set) Draft() Block { return s.with(column.Draft(s.Records)) }

func (s Set) with(body []byte) Block {
	b := Block{Span: s.Span, Body: body}
	if s.Positions != nil {
		b.Positions = packPositions(s.Positions)
	}
	return b
}
