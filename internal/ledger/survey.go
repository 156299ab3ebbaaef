package ledger

import (
	"math"
	"sync"

	"entente/internal/column"
	"entente/internal/record"
)

// A seqRange bounds one session's sequence numbers in a piece. Numbers past 32
// bits all look alike, which only makes a piece worth reading more often.
type seqRange struct{ session, low, high uint32 }

func seqRangeOf(r *record.Record) seqRange {
	seq := uint32(min(r.Seq, math.MaxUint32))
	return seqRange{r.Teller.Session, seq, seq}
}

func (r seqRange) overlaps(s seqRange) bool { return r.low <= s.high && s.low <= r.high }

// A survey finds each session's seqRange in some records.
type survey struct {
	slot   []int32 // by session: one more than its index in ranges, or 0
	ranges []seqRange
	plain  int
}

var surveys = sync.Pool{New: func() any { return new(survey) }}

func newSurvey() *survey { return surveys.Get().(*survey) }

func (s *survey) add(run []record.Record) {
	for i := range run {
		r := &run[i]
		s.plain += column.Size(r)
		own := seqRangeOf(r)
		session, seq := own.session, own.low
		if int(session) >= len(s.slot) {
			s.slot = append(s.slot, make([]int32, int(session)+1-len(s.slot))...)
		}
		if at := s.slot[session]; at != 0 {
			known := &s.ranges[at-1]
			known.low, known.high = min(known.low, seq), max(known.high, seq)
		} else {
			s.ranges = append(s.ranges, own)
			s.slot[session] = int32(len(s.ranges))
		}
	}
}

// meets reports whether a piece may have a session and number that was surveyed.
func (s *survey) meets(p *piece) bool {
	for _, r := range p.sessions {
		if s.overlaps(r) {
			return true
		}
	}
	return false
}

func (s *survey) overlaps(r seqRange) bool {
	if int(r.session) >= len(s.slot) || s.slot[r.session] == 0 {
		return false
	}
	return s.ranges[s.slot[r.session]-1].overlaps(r)
}

// describe records the survey in a piece, and ends it.
func (s *survey) describe(p *piece) {
	p.plain, p.sessions = s.plain, append(make([]seqRange, 0, len(s.ranges)), s.ranges...)
	s.end()
}

func (s *survey) end() {
	for _, r := range s.ranges {
		s.slot[r.session] = 0
	}
	s.ranges, s.plain = s.ranges[:0], 0
	surveys.Put(s)
}
