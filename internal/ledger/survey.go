package ledger

import (
	"math"
	"sync"

	"github.com/zeebo/xxh3"

	"entente/internal/record"
)

// A seqRange bounds some sequence numbers of one session. Numbers past 32 bits
// all look alike, which only makes a piece worth reading more often.
type seqRange struct{ session, low, high uint32 }

// seqRangeOf returns the range from first to the number of r.
func seqRangeOf(r *record.Record, first uint64) seqRange {
	return seqRange{r.Teller.Session, uint32(min(first, math.MaxUint32)), uint32(min(r.Seq, math.MaxUint32))}
}

func numberOf(r *record.Record) seqRange { return seqRangeOf(r, r.Seq) }

func (r seqRange) overlaps(s seqRange) bool { return r.low <= s.high && s.low <= r.high }

// kinds is a set of kinds of thing, hashed to a bit each. The lanes of a
// partition share their sessions' numbers, but seldom a kind.
type kinds uint64

func kindOf(thing string) kinds { return 1 << (xxh3.HashString(record.KindOf(thing)) % 64) }

// A survey finds the kinds of some records, and each session's seqRange in them.
type survey struct {
	slot   []int32 // by session: one more than its index in ranges, or 0
	ranges []seqRange
	kinds  kinds
}

var surveys = sync.Pool{New: func() any { return new(survey) }}

func newSurvey() *survey { return surveys.Get().(*survey) }

// add takes records of one thing. With firsts, they are the ends of chains.
func (s *survey) add(run []record.Record, firsts []uint64) {
	s.kinds |= kindOf(run[0].Thing)
	for i := range run {
		first := run[i].Seq
		if firsts != nil {
			first = firsts[i]
		}
		s.widen(seqRangeOf(&run[i], first))
	}
}

func (s *survey) widen(r seqRange) {
	if int(r.session) >= len(s.slot) {
		s.slot = append(s.slot, make([]int32, int(r.session)+1-len(s.slot))...)
	}
	if at := s.slot[r.session]; at != 0 {
		known := &s.ranges[at-1]
		known.low, known.high = min(known.low, r.low), max(known.high, r.high)
	} else {
		s.ranges = append(s.ranges, r)
		s.slot[r.session] = int32(len(s.ranges))
	}
}

// meets returns, by session, the ranges of a piece that may hold a record that was surveyed.
func (s *survey) meets(p *piece) (met map[uint32]seqRange) {
	if s.kinds&p.kinds == 0 {
		return nil
	}
	for _, r := range p.sessions {
		if s.overlaps(r) {
			if met == nil {
				met = map[uint32]seqRange{}
			}
			met[r.session] = r
		}
	}
	return met
}

func (s *survey) overlaps(r seqRange) bool {
	if int(r.session) >= len(s.slot) || s.slot[r.session] == 0 {
		return false
	}
	return s.ranges[s.slot[r.session]-1].overlaps(r)
}

// describe records the survey in a piece, and ends it.
func (s *survey) describe(p *piece) {
	p.kinds, p.sessions = s.kinds, append(make([]seqRange, 0, len(s.ranges)), s.ranges...)
	s.end()
}

func (s *survey) end() {
	for _, r := range s.ranges {
		s.slot[r.session] = 0
	}
	s.ranges, s.kinds = s.ranges[:0], 0
	surveys.Put(s)
}
