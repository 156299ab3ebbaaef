package logstore

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// An Outline is what a ledger needs to know of a block in order not to unpack it.
type Outline struct {
	_      struct{} `cbor:",toarray"`
	Plain  int      // the sum of column.Size
	Kinds  kinds
	Things thingSet
	Survey survey
}

// kinds is a set of kinds of thing, hashed to a bit each. The lanes of a
// partition share their sessions' numbers, but seldom a kind.
type kinds uint64

func kindOf(thing string) kinds { return 1 << (xxh3.HashString(record.KindOf(thing)) % 64) }

// A thingSet is a Bloom filter of things, with three bits for each. Zero means that they are not known. It
// tells something only of a block with a few dozen, but ended lives leave hundreds of those in a partition.
type thingSet uint64

func thingSetOf(thing string) thingSet {
	h := xxh3.HashString(thing)
	return 1<<(h%64) | 1<<(h>>6%64) | 1<<(h>>12%64)
}

func (s thingSet) mayHave(t thingSet) bool { return s == 0 || s&t == t }

// A seqRange bounds some sequence numbers. Those past 32 bits all look alike,
// which only makes a piece worth reading more often.
type seqRange struct{ low, high uint32 }

var noNumbers = seqRange{low: math.MaxUint32}

func shorten(seq uint64) uint32 { return uint32(min(seq, math.MaxUint32)) }

func seqOf(r *record.Record) uint32 { return shorten(r.Seq) }

func (r seqRange) has(seq uint32) bool { return r.low <= seq && seq <= r.high }

// within returns the numbers that two ranges share.
func (r seqRange) within(s seqRange) seqRange {
	if both := (seqRange{max(r.low, s.low), min(r.high, s.high)}); both.low <= both.high {
		return both
	}
	return noNumbers
}

func (r *seqRange) widen(s seqRange) { r.low, r.high = min(r.low, s.low), max(r.high, s.high) }

// A survey lists the sessions of a block in order of record.Teller.SessionKey. Each is
// three varints: how far its key lies past the last, its lowest number, and how far its highest lies past that.
type survey []byte

// all yields each session's key and numbers.
func (s survey) all(yield func(uint64, seqRange) bool) {
	for at, key := 0, uint64(0); at < len(s); {
		var gap, low, width uint64
		gap, at = s.number(at)
		low, at = s.number(at)
		width, at = s.number(at)
		if key += gap; !yield(key, seqRange{uint32(low), uint32(low + width)}) {
			return
		}
	}
}

func (s survey) appendKeys(keys []uint64) []uint64 {
	for key := range s.all {
		keys = append(keys, key)
	}
	return keys
}

// number is binary.Uvarint with no loop for up to eight bytes. Their lengths cannot be predicted, and a status may go through millions.
func (s survey) number(at int) (n uint64, next int) {
	if at+8 <= len(s) {
		word := binary.LittleEndian.Uint64(s[at:])
		if ends := ^word & 0x8080808080808080; ends != 0 {
			word &= ends ^ (ends - 1)
			word = word&0x007f007f007f007f | word>>1&0x3f803f803f803f80
			word = word&0x00003fff00003fff | word>>2&0x0fffc0000fffc000
			return word&0x0fffffff | word>>32<<28, at + bits.TrailingZeros64(ends)/8 + 1
		}
	}
	n, size := binary.Uvarint(s[min(at, len(s)):])
	return n, at + max(size, 1)
}

// A surveyor finds the seqRange of each session in some records.
type surveyor struct {
	slots    []int32 // by session: one more than its index in sessions, or 0
	sessions []surveyed
	spare    []surveyed
	held     []*record.Teller // one of each session, so that its number stays its own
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
		s.note(records[i].Teller, records[i].Seq, records[i].Seq)
	}
}

// note takes some numbers of a teller's session.
func (s *surveyor) note(t *record.Teller, low, high uint64) {
	numbers := seqRange{shorten(low), shorten(high)}
	if known := s.find(t.Session); known != nil {
		known.widen(numbers)
		return
	}
	s.slots = append(s.slots, make([]int32, max(int(t.Session)+1-len(s.slots), 0))...)
	s.sessions = append(s.sessions, surveyed{t.SessionKey, t.Session, numbers})
	s.held = append(s.held, t)
	s.slots[t.Session] = int32(len(s.sessions))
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

// sort puts the sessions in order of key. Keys are hashes, so dealing by their first bits leaves little to sort.
func (s *surveyor) sort() {
	width := bits.Len(uint(len(s.sessions)))
	ends := make([]int32, 1<<width+1)
	for i := range s.sessions {
		ends[s.sessions[i].key>>(64-width)+1]++
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	s.sessions, s.spare = slices.Grow(s.spare[:0], len(s.sessions))[:len(s.sessions)], s.sessions
	for _, session := range s.spare {
		at := &ends[session.key>>(64-width)]
		s.sessions[*at] = session
		*at++
	}
	from := int32(0)
	for _, to := range ends {
		if to-from > 1 {
			slices.SortFunc(s.sessions[from:to], func(a, b surveyed) int { return cmp.Compare(a.key, b.key) })
		}
		from = to
	}
	for i := range s.sessions {
		s.slots[s.sessions[i].session] = int32(i + 1)
	}
}

func (s *surveyor) end() {
	for i := range s.sessions {
		s.slots[s.sessions[i].session] = 0
	}
	clear(s.held)
	s.sessions, s.held = s.sessions[:0], s.held[:0]
	surveyors.Put(s)
}

// surveyFeed is for a feed that has given nothing yet.
func surveyFeed(f *column.Feed) survey {
	s := newSurveyor()
	defer s.end()
	f.Sessions(s.note)
	s.sort()
	const usualSession = 12
	out, last := make(survey, 0, usualSession*len(s.sessions)), uint64(0)
	for _, e := range s.sessions {
		for _, n := range [...]uint64{e.key - last, uint64(e.low), uint64(e.high - e.low)} {
			out = binary.AppendUvarint(out, n)
		}
		last = e.key
	}
	return out
}

func outlineOf(f *column.Feed) (Outline, error) {
	o := Outline{Survey: surveyFeed(f)}
	err := column.Merge([]*column.Feed{f}, func(p *column.Part) bool {
		if p.NewThing {
			o.Kinds |= kindOf(p.Records[0].Thing)
			o.Things |= thingSetOf(p.Records[0].Thing)
		}
		return true
	})
	o.Plain = f.Size()
	return o, err
}

func plainSize(records []record.Record) (n int) {
	for i := range records {
		n += column.Size(&records[i])
	}
	return n
}
