package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"entente/internal/column"
	"entente/internal/record"
)

// An Outline is what a ledger needs to know of a block in order not to unpack it.
type Outline struct {
	_      struct{} `cbor:",toarray"`
	Plain  int      // the sum of column.Size
	Kinds  kinds
	Survey survey
}

// kinds is a set of kinds of thing, hashed to a bit each. The lanes of a
// partition share their sessions' numbers, but seldom a kind.
type kinds uint64

const allKinds = ^kinds(0)

func kindOf(thing string) kinds { return 1 << (xxh3.HashString(record.KindOf(thing)) % 64) }

// A seqRange bounds some sequence numbers. Those past 32 bits all look alike,
// which only makes a piece worth reading more often.
type seqRange struct{ low, high uint32 }

func seqOf(r *record.Record) uint32 { return uint32(min(r.Seq, math.MaxUint32)) }

func (r seqRange) has(seq uint32) bool { return r.low <= seq && seq <= r.high }

func (r seqRange) overlaps(s seqRange) bool { return r.low <= s.high && s.low <= r.high }

// A survey lists the sessions of a block in order of record.Teller.SessionKey. Each is
// three varints: how far its key lies past the last, its lowest number, and how far its highest lies past that.
type survey []byte

// all yields each session's key and numbers.
func (s survey) all(yield func(uint64, seqRange) bool) {
	next := func() uint64 {
		n, size := binary.Uvarint(s)
		s = s[max(size, 1):]
		return n
	}
	for key := uint64(0); len(s) > 0; {
		key += next()
		low := uint32(next())
		if !yield(key, seqRange{low, low + uint32(next())}) {
			return
		}
	}
}

// A surveyor finds the seqRange of each session in some records.
type surveyor struct {
	slots    []int32 // by session: one more than its index in sessions, or 0
	sessions []surveyed
}

type surveyed struct {
	key     uint64
	session uint32
	seqRange
}

var surveyors = sync.Pool{New: func() any { return new(surveyor) }}

func newSurveyor() *surveyor { return surveyors.Get().(*surveyor) }

func (s *surveyor) add(records []record.Record) {
	for i := range records {
		t, seq := records[i].Teller, seqOf(&records[i])
		if known := s.find(t.Session); known != nil {
			known.low, known.high = min(known.low, seq), max(known.high, seq)
			continue
		}
		s.slots = append(s.slots, make([]int32, max(int(t.Session)+1-len(s.slots), 0))...)
		s.sessions = append(s.sessions, surveyed{t.SessionKey, t.Session, seqRange{seq, seq}})
		s.slots[t.Session] = int32(len(s.sessions))
	}
}

func (s *surveyor) find(session uint32) *surveyed {
	if int(session) >= len(s.slots) || s.slots[session] == 0 {
		return nil
	}
	return &s.sessions[s.slots[session]-1]
}

// spans reports whether a record's number lies among those that were added of its session.
func (s *surveyor) spans(r *record.Record) bool {
	known := s.find(r.Teller.Session)
	return known != nil && known.has(seqOf(r))
}

// sort puts the sessions in order of key.
func (s *surveyor) sort() {
	slices.SortFunc(s.sessions, func(a, b surveyed) int { return cmp.Compare(a.key, b.key) })
	for i := range s.sessions {
		s.slots[s.sessions[i].session] = int32(i + 1)
	}
}

func (s *surveyor) end() {
	for i := range s.sessions {
		s.slots[s.sessions[i].session] = 0
	}
	s.sessions = s.sessions[:0]
	surveyors.Put(s)
}

// outlined returns things that, once they have been gone through, have filled in their outline.
func outlined(things Things, o *Outline) Things {
	return func(yield func([]record.Record) bool) error {
		s := newSurveyor()
		defer s.end()
		err := things(func(run []record.Record) bool {
			s.add(run)
			o.Plain, o.Kinds = o.Plain+plainSize(run), o.Kinds|kindOf(run[0].Thing)
			return yield(run)
		})
		s.sort()
		const usualSession = 12
		o.Survey = make(survey, 0, usualSession*len(s.sessions))
		last := uint64(0)
		for _, e := range s.sessions {
			for _, n := range [...]uint64{e.key - last, uint64(e.low), uint64(e.high - e.low)} {
				o.Survey = binary.AppendUvarint(o.Survey, n)
			}
			last = e.key
		}
		return err
	}
}

func outlineOf(things Things) (o Outline, _ error) {
	err := outlined(things, &o)(func([]record.Record) bool { return true })
	return o, err
}

func plainSize(records []record.Record) (n int) {
	for i := range records {
		n += column.Size(&records[i])
	}
	return n
}
