package recode

import (
	"math/bits"
	"sort"

	"example.org/entente/internal/model/record"
)

// A Table describes the sources of one network's backlog. It never changes, and is safe for concurrent use.
type Table struct {
	network  string
	eras     []record.Era
	lines    []line
	tracks   []track
	anchors  []anchor
	uploads  []upload
	byTeller map[*record.Teller]int
	primed   *memory // what every body starts from
	size     int
}

// A line is tracks of one source that follow one another in time, as its boots do.
// Its positions count through their numbers, so a body need not name the boot.
type line struct {
	tracks, uploads extent
	positions       uint32
}

type extent struct{ from, to uint32 }

// A track is one teller's reports, from one number to another.
type track struct {
	teller      *record.Teller
	first, last uint64
	unit        int64  // a reading is a clock times this
	line        uint32 // and its first position there
	start       uint32
	anchor      uint32 // its first
	calm        uint8  // how many bits more regular than random its reports are
	standing    uint8  // tells authorities and levels apart, as some are more often right
}

// stride is the distance between anchors. Doubling it costs each record half a bit, and halves their memory.
const stride = 16

// An anchor is a track's clock at a multiple of stride, or at the nearer end of the track if that is outside.
type anchor struct {
	clock  int64
	upload uint32 // that holds its position
}

// cell returns the index of the last anchor at or before a number, and the numbers of that anchor and the next.
func (k *track) cell(seq uint64) (index uint32, from, to uint64) {
	from = seq &^ (stride - 1)
	return k.anchor + uint32(seq/stride-k.first/stride), max(from, k.first), from + min(stride, k.last-from)
}

func (k *track) position(seq uint64) uint32 { return k.start + uint32(seq-k.first) }

func (k *track) seq(position uint32) uint64 { return k.first + uint64(position-k.start) }

// reading guesses the reading at a number.
func (t *Table) reading(k *track, seq uint64) int64 {
	i, from, to := k.cell(seq)
	return between(t.anchors[i].clock, t.anchors[i+1].clock, seq-from, to-from) * k.unit
}

// between returns the value that lies part of the whole way from a to b.
func between(a, b int64, part, whole uint64) int64 {
	return a + (b-a)*int64(part)/int64(max(whole, 1))
}

// An upload is positions whose stamps follow from their readings, as those of one batch do.
type upload struct {
	lower, upper int64  // see bounds
	start        uint32 // its first position
	sent         uint32 // roughly when, in units of 16 s; it never falls along a line
	era          uint16
	kind         uint8
}

// The bits of an upload's kind.
const (
	lowerMoves = 1 << iota // with the reading
	upperMoves
	noLower
	kinds
)

// fineBits is how finely a table divides a tick.
const fineBits = 12

// passed is how far a bound that moves has moved by a reading, in fine ticks. It is
// the rate at which package timeline credits a steady clock.
func passed(reading int64) int64 {
	const perMicrosecond = (1 << (64 + fineBits)) * (1_000_000 - 200) / (1_000_000 + 20_000) / 250_000
	fine, _ := bits.Mul64(uint64(reading), perMicrosecond)
	return int64(fine)
}

// zero is about when an era began, in ticks since 1970.
func zero(e record.Era) int64 { return int64(e >> 30) }

// bounds returns a report's bounds in fine ticks since 1970.
func (u *upload) bounds(reading int64) (lower, upper int64) {
	p := passed(reading)
	return u.lower + p*int64(one(u.kind&lowerMoves != 0)), u.upper + p*int64(one(u.kind&upperMoves != 0))
}

// stamp guesses the stamp of a report in an upload.
func (t *Table) stamp(u *upload, reading int64) record.Stamp {
	lower, upper := u.bounds(reading)
	era := t.eras[u.era]
	if u.kind&noLower != 0 {
		lower = (record.NoEarliest + zero(era)) << fineBits
	}
	return record.Stamp{Era: era, Earliest: int32(lower>>fineBits - zero(era)), Latest: int32(upper>>fineBits - zero(era))}
}

func (t *Table) trackAt(l *line, position uint32) *track {
	tracks := t.tracks[l.tracks.from:l.tracks.to]
	return &tracks[sort.Search(len(tracks)-1, func(i int) bool { return tracks[i+1].start > position })]
}

// window returns the positions of a line that were sent within some times, both included.
func (t *Table) window(l *line, sent extent) extent {
	uploads := t.uploads[l.uploads.from:l.uploads.to]
	first := func(later func(sent uint32) bool) uint32 {
		if i := sort.Search(len(uploads), func(i int) bool { return later(uploads[i].sent) }); i < len(uploads) {
			return uploads[i].start
		}
		return l.positions
	}
	return extent{first(func(s uint32) bool { return s >= sent.from }), first(func(s uint32) bool { return s > sent.to })}
}

// trackOf returns the track that covers a record, or nil.
func (t *Table) trackOf(r *record.Record) *track {
	i, ok := t.byTeller[r.Teller]
	if !ok || r.HomeOnly || r.ObservedAt == record.NoReading {
		return nil
	}
	if k := &t.tracks[i]; k.first <= r.Seq && r.Seq <= k.last && r.ObservedAt%k.unit == 0 {
		return k
	}
	return nil
}

// Network returns whose records the table describes.
func (t *Table) Network() string { return t.network }

// Size returns about how many bytes of memory the table holds.
func (t *Table) Size() int { return t.size }
