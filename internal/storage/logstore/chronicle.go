package logstore

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A chronicle is what a page of a fact's history needs of all of it. It takes records in any order, and any number of times.
type chronicle struct {
	turn chan struct{} // guards the next two
	account
	marks *marks // under which it was read

	// These belong to the chronicles.
	size   int64 // in bytes
	used   time.Time
	expiry *time.Timer
}

type account struct {
	read   reading
	copies stampTable // the narrowest of each observation, by identityOf

	room    int
	leading map[uint64]dated // every observation that is newer than floor
	floor   *dated           // nil if that is all of them
	spare   []dated

	notes     map[record.ID]string // all of them, until they pass mostNoteBytes
	noteBytes int
}

const mostNoteBytes = 16 << 20

type dated struct {
	latestMS int64
	record.Record
}

func (a *account) begin(room int) {
	*a = account{read: reading{}, copies: stampTable{eraIDs: map[record.Era]int32{}}, room: room, leading: map[uint64]dated{}, notes: map[record.ID]string{}}
}

func (a *account) spans() (spans []frontier.Span) {
	for log, ranges := range a.read {
		spans = append(spans, ranges.Spans(log)...)
	}
	return spans
}

func (a *account) bytes() int64 {
	const leadingBytes = 512
	return a.copies.bytes() + int64(len(a.leading)*leadingBytes+a.noteBytes)
}

func (a *account) add(r *record.Record) {
	// All have one attribute, so its place takes what else is in an id. A session's number may go to another while this lasts.
	type rest struct {
		network, source, boot string
		homeOnly              bool
	}
	id := identityOf(r, 0, maphash.Comparable(textSeed, rest{r.Teller.Network, r.Teller.Source, r.Teller.JoinedBoot, r.HomeOnly}))
	narrowest, known := a.copies.entry(id)
	if !known {
		a.note(r)
	} else if held, leads := a.leading[id]; leads {
		if record.CompareCopies(r.Stamp, r.Teller, held.Stamp, held.Teller) >= 0 {
			return
		}
		delete(a.leading, id)
	} else if record.CompareCopies(r.Stamp, r.Teller, a.copies.stamp(narrowest), r.Teller) > 0 {
		return // of two with one stamp, the one that stands is listed first
	}
	a.copies.set(narrowest, r.Stamp)
	ms := labelMS(r.Stamp.Era, r.Stamp.Latest)
	if a.floor != nil && (ms < a.floor.latestMS || newestFirst(&dated{ms, *r}, a.floor) >= 0) {
		return
	}
	if a.leading[id] = (dated{ms, *r}); len(a.leading) > 2*a.room {
		a.floor = new(*a.sorted()[a.room])
		maps.DeleteFunc(a.leading, func(_ uint64, d dated) bool { return newestFirst(&d, a.floor) >= 0 })
	}
}

func (a *account) note(r *record.Record) {
	const entryBytes = 64
	if r.Extra != nil && r.Extra.Note != "" && a.noteBytes <= mostNoteBytes {
		a.notes[r.ID()], a.noteBytes = strings.Clone(r.Extra.Note), a.noteBytes+entryBytes+len(r.Extra.Note)
	}
}

func (a *account) sorted() []*dated {
	all := slices.AppendSeq(a.spare[:0], maps.Values(a.leading))
	order := make([]*dated, len(all))
	for i := range all {
		order[i] = &all[i]
	}
	slices.SortFunc(order, newestFirst)
	a.spare = all
	return order
}

// newest returns up to n of the leading observations.
func (a *account) newest(n int) (records []record.Record) {
	for _, d := range a.sorted()[:min(n, len(a.leading))] {
		records = append(records, d.Record)
	}
	return records
}

func newestFirst(a, b *dated) int {
	if a.latestMS != b.latestMS {
		return cmp.Compare(b.latestMS, a.latestMS)
	} else if a.Stamp == b.Stamp && a.Teller == b.Teller && a.Seq != b.Seq { // as in one upload
		return cmp.Compare(b.Seq, a.Seq)
	}
	return cmp.Or(cmp.Compare(labelMS(b.Stamp.Era, b.Stamp.Earliest), labelMS(a.Stamp.Era, a.Stamp.Earliest)),
		record.CompareTellers(a.Teller, b.Teller), cmp.Compare(b.Seq, a.Seq), record.Compare(&a.Record, &b.Record))
}

// labelMS is how people read a bound. A missing one is years away on its own side.
func labelMS(era record.Era, ticks int32) int64 {
	return era.Label(time.Duration(ticks) * record.Tick).UnixMilli()
}
