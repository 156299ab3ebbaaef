package block

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Only its origin knows each record's position. When an imported block takes the place of smaller ones, it keeps
// their *seams* in its Positions: which of its records came together. So it can still be read as far as any earlier frontier.
//
// After the byte seamsFormat come the stretches of the span, in order. Each is a uvarint of twice its length, and begins
// a new part. If that number is odd, the number of an earlier part follows instead. Last comes each record's part, packed as positions are.
const seamsFormat = 3

// HasSeams reports whether the block has seams in the place of positions.
func (b *Block) HasSeams() bool {
	return len(b.Positions) > 0 && b.Positions[0] == seamsFormat && len(b.Positions) != 3*b.Span.Len()
}

// Cuttable reports whether the block claims to have the position of each record.
func (b *Block) Cuttable() bool { return b.Positions != nil && !b.HasSeams() }

// seams divide a block into parts, each of which is the records at some positions.
type seams struct {
	parts  []frontier.Ranges
	partOf []uint32 // by record
}

var errSeams = errors.New("its seams are damaged")

// seams returns a single part for a block that has none.
func (b *Block) seams() (s seams, _ error) {
	if !b.HasSeams() {
		return seams{[]frontier.Ranges{{b.Span.Range}}, make([]uint32, b.Span.Len())}, nil
	}
	rest := b.Positions[1:]
	number := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest = rest[max(size, 0):]
		return n
	}
	for at := b.Span.Range.From; at < b.Span.Range.To; {
		head, part := number(), uint64(len(s.parts))
		if head%2 == 1 {
			part = number()
		} else {
			s.parts = append(s.parts, nil)
		}
		if head < 2 || head/2 > b.Span.Range.To-at || part >= uint64(len(s.parts)) {
			return s, fmt.Errorf("block %s: %w", b.Span, errSeams)
		}
		s.parts[part], at = append(s.parts[part], frontier.Range{From: at, To: at + head/2}), at+head/2
	}
	width := positionBits(len(s.parts))
	if len(rest) >= (b.Span.Len()*width+7)/8 {
		if s.partOf = unpackBits(rest, b.Span.Len(), width); int(slices.Max(s.partOf)) < len(s.parts) {
			return s, nil
		}
	}
	return s, fmt.Errorf("block %s: %w", b.Span, errSeams)
}

func (s seams) pack() []byte {
	type stretch struct {
		frontier.Range
		part int
	}
	var stretches []stretch
	for part, ranges := range s.parts {
		for _, r := range ranges {
			stretches = append(stretches, stretch{r, part})
		}
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.From, b.From) })
	b, numbers := []byte{seamsFormat}, map[int]uint32{}
	for _, r := range stretches {
		if number, met := numbers[r.part]; met {
			b = binary.AppendUvarint(binary.AppendUvarint(b, 2*uint64(r.Len())+1), uint64(number))
		} else {
			b, numbers[r.part] = binary.AppendUvarint(b, 2*uint64(r.Len())), uint32(len(numbers))
		}
	}
	for i, part := range s.partOf {
		s.partOf[i] = numbers[int(part)]
	}
	if b = appendBits(b, s.partOf, positionBits(len(numbers))); len(b) == 3*len(s.partOf) {
		b = append(b, 0) // or it would pass for the positions of release 0.1.0
	}
	return b
}

// Replacing returns an imported block with the seams of some that lie within its span, given in order of position.
// It passes over any that has a record which the block lacks, or that overlaps an earlier one and has a record which the block has twice.
func (b *Block) Replacing(within []*Block) (*Block, error) {
	var scratch record.Scratch
	defer scratch.Release()
	whole, err := b.OpenIn(scratch.Take)
	if err != nil {
		return nil, err
	}
	s, taken := seams{make([]frontier.Ranges, 1), make([]uint32, len(whole.Records))}, frontier.Ranges{}
	for _, small := range within {
		set, err := small.Open()
		own, errOwn := small.seams()
		if err = cmp.Or(err, errOwn); err != nil {
			return nil, err
		}
		if len(taken) > 0 && small.Span.Range.From < taken[len(taken)-1].To {
			if s.refine(whole.Records, set.Records, own, taken) {
				taken = taken.Plus(small.Span.Range)
			}
		} else if places := s.find(whole.Records, set.Records); places != nil {
			for i, at := range places {
				s.partOf[at] = uint32(len(s.parts)) + own.partOf[i]
			}
			s.parts, taken = append(s.parts, own.parts...), taken.Plus(small.Span.Range)
		}
	}
	s.parts[0] = taken.Lacks(b.Span.Range)
	seamed := *b
	seamed.Positions = s.pack()
	return &seamed, nil
}

// find returns the places of some records among those of a block that are in no part yet, or nil if any is missing.
func (s seams) find(all, some []record.Record) (places []int) {
	at := 0
	for i := range some {
		at += sort.Search(len(all)-at, func(k int) bool { return record.Compare(&all[at+k], &some[i]) >= 0 })
		for at < len(all) && s.partOf[at] != 0 {
			at++
		}
		if at == len(all) || record.Compare(&all[at], &some[i]) != 0 {
			return nil
		}
		places, at = append(places, at), at+1
	}
	return places
}

// refine divides the parts so far, which cover the positions taken, by those of a block that overlaps them. It reports whether it could.
func (s *seams) refine(all, some []record.Record, own seams, taken frontier.Ranges) bool {
	type meeting struct{ old, own uint32 }
	places, shared := map[meeting][]int{}, map[meeting]frontier.Ranges{}
	for i := range some {
		at, found := sort.Find(len(all), func(k int) int { return record.Compare(&some[i], &all[k]) })
		if !found || at+1 < len(all) && record.Compare(&all[at+1], &some[i]) == 0 {
			return false
		}
		m := meeting{s.partOf[at], own.partOf[i]}
		places[m] = append(places[m], at)
	}
	placed := 0
	for m := range places {
		positions := 0
		for _, r := range own.parts[m.own] {
			elsewhere := taken
			if m.old != 0 {
				elsewhere = s.parts[m.old].Lacks(r)
			}
			for _, both := range elsewhere.Lacks(r) {
				shared[m], positions = shared[m].Plus(both), positions+both.Len()
			}
		}
		if places[m] = slices.Compact(places[m]); positions != len(places[m]) {
			return false
		}
		placed += positions
	}
	if placed != len(some) {
		return false
	}
	for m, ranges := range shared {
		for _, r := range ranges {
			s.parts[m.old] = s.parts[m.old].Minus(r)
		}
		for _, at := range places[m] {
			s.partOf[at] = uint32(len(s.parts))
		}
		s.parts = append(s.parts, ranges)
	}
	return true
}

// Around returns the positions of each part of the block that has any of some. It is for a block that cannot be cut.
func (b *Block) Around(wanted frontier.Ranges) (around frontier.Ranges, _ error) {
	s, err := b.seams()
	for _, ranges := range s.parts {
		if slices.ContainsFunc(ranges, func(r frontier.Range) bool { return !slices.Equal(wanted.Lacks(r), frontier.Ranges{r}) }) {
			for _, r := range ranges {
				around = around.Plus(r)
			}
		}
	}
	return around, err
}

// Within returns those of some positions whose records the block can tell from the rest, and by record whether it is at one of them.
func (b *Block) Within(wanted frontier.Ranges) (known frontier.Ranges, inside []bool, _ error) {
	inside = make([]bool, b.Span.Len())
	if b.Cuttable() {
		positions, err := unpackPositions(b.Positions, b.Span.Len())
		isWanted := make([]bool, len(inside))
		for _, r := range wanted {
			if r = r.Within(b.Span.Range); r.Len() > 0 {
				known = append(known, r)
			}
			for at := r.From; at < r.To; at++ {
				isWanted[at-b.Span.Range.From] = true
			}
		}
		for i, at := range positions {
			inside[i] = int(at) < len(isWanted) && isWanted[at]
		}
		return known, inside, err
	}
	s, err := b.seams()
	if err != nil {
		return nil, nil, err
	}
	isWanted := make([]bool, len(s.parts))
	for part, ranges := range s.parts {
		isWanted[part] = !slices.ContainsFunc(ranges, func(r frontier.Range) bool { return len(wanted.Lacks(r)) > 0 })
		for i := 0; i < len(ranges) && isWanted[part]; i++ {
			known = known.Plus(ranges[i])
		}
	}
	for i, part := range s.partOf {
		inside[i] = isWanted[part]
	}
	return known, inside, nil
}
