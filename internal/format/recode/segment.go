package recode

import "example.org/entente/internal/model/record"

// A segment is an upload as far as a Builder has seen it. Records come in no useful
// order, so it keeps every way to describe them that is still open.
type segment struct {
	from, to     uint64
	lower, upper fit
	era          uint16
	open         uint8 // of the ways below
	kind         uint8 // once it is chosen
}

// The ways to describe a segment's bounds. The first three are those of a kind.
const (
	lowerStays = kinds << iota
	upperStays

	lowerWays = lowerMoves | lowerStays | noLower
	upperWays = upperMoves | upperStays
)

// A fit is what one bound may be: a tick if it stays, and any of some offsets if it moves.
type fit struct{ tick, from, to int64 }

func segmentOf(r *record.Record, era uint16) segment {
	moved := passed(r.ObservedAt)
	fitOf := func(tick int32) fit {
		t := int64(tick) + zero(r.Stamp.Era)
		return fit{t, t<<fineBits - moved, (t+1)<<fineBits - 1 - moved}
	}
	s := segment{from: r.Seq, to: r.Seq, lower: fitOf(r.Stamp.Earliest), upper: fitOf(r.Stamp.Latest), era: era, open: lowerMoves | lowerStays | upperWays}
	if r.Stamp.Earliest == record.NoEarliest {
		s.open = noLower | upperWays
	}
	return s
}

// absorb widens s to take in another segment, if one upload can describe both.
func (s *segment) absorb(o *segment) bool {
	open := s.open & o.open
	meet := func(f, g fit, moves, stays uint8) fit {
		if f.from, f.to = max(f.from, g.from), min(f.to, g.to); f.from > f.to {
			open &^= moves
		}
		if f.tick != g.tick {
			open &^= stays
		}
		return f
	}
	lower, upper := meet(s.lower, o.lower, lowerMoves, lowerStays), meet(s.upper, o.upper, upperMoves, upperStays)
	if s.era != o.era || open&lowerWays == 0 || open&upperWays == 0 {
		return false
	}
	s.from, s.to, s.lower, s.upper, s.open = min(s.from, o.from), max(s.to, o.to), lower, upper, open
	return true
}

// choose settles the segment's kind. Where both ways are open it keeps to the kind before.
func (s *segment) choose(before uint8) {
	s.kind = s.open & (kinds - 1)
	if s.open&lowerStays != 0 && before&(lowerMoves|upperMoves) == 0 {
		s.kind &^= lowerMoves
	}
	if s.open&upperStays != 0 && before&upperMoves == 0 {
		s.kind &^= upperMoves
	}
}
