// Package frontier names logs and ranges of them, and finds what one holder has
// that another lacks. It is pure: the exchange itself is in package store.
package frontier

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
)

// A Lane is fixed when a record is first written, and says whether and how
// soon it leaves its network.
type Lane uint8

// The lanes. Urgent crosses before Bulk; the others never cross.
const (
	Urgent  Lane = iota // kinds of thing that the treaty names
	Bulk                // every other shareable report
	Home                // reports that their authors marked home-only
	Private             // the network's own records, such as enrolments
)

// Shared reports whether the lane may leave its network.
func (l Lane) Shared() bool { return l != Home && l != Private }

// MostApart is how many kinds one life can keep apart. Each has an urgent and a bulk lane, after Private.
const MostApart = (1<<8 - 1 - int(Private)) / 2

// Apart returns the lane that takes the place of Urgent or Bulk for the nth kind that a life keeps apart.
func (l Lane) Apart(n int) Lane { return Private + 1 + Lane(2*n) + l }

// Kind undoes Apart. It is negative for a lane that is no one kind's.
func (l Lane) Kind() int { return (int(l) - int(Private) - 1) >> 1 }

// Plain returns the lane in which the same records would be if no kind were kept apart.
func (l Lane) Plain() Lane {
	if l > Private {
		return l & Bulk
	}
	return l
}

// A Life names one run of one store. Its high half is the wall-clock second at
// which the run began, which serves only to sort old logs away from new ones.
type Life uint64

// NewLife returns a fresh Life.
func NewLife(wall time.Time, random uint32) Life {
	return Life(uint64(uint32(wall.Unix()))<<32 | uint64(random))
}

// Began returns the second at which the run began.
func (l Life) Began() time.Time { return time.Unix(int64(l>>32), 0) }

// A Log is an append-only sequence of records with one writer and one life.
type Log struct {
	_         struct{} `cbor:",toarray"`
	Origin    string
	Life      Life
	Partition record.Partition
	Lane      Lane
}

func (l Log) String() string {
	return fmt.Sprintf("%s/%016x/%d/%d", l.Origin, uint64(l.Life), l.Partition, l.Lane)
}

// CompareLogs orders the logs of one partition, newest life first.
func CompareLogs(a, b Log) int {
	if a.Life != b.Life {
		return cmp.Compare(b.Life, a.Life)
	}
	return cmp.Or(strings.Compare(a.Origin, b.Origin), cmp.Compare(a.Lane, b.Lane))
}

// A Span is a range of one log.
type Span struct {
	_     struct{} `cbor:",toarray"`
	Log   Log
	Range Range
}

func (s Span) String() string { return fmt.Sprintf("%s [%d,%d)", s.Log, s.Range.From, s.Range.To) }

// Len returns the number of records in the span.
func (s Span) Len() int { return s.Range.Len() }

// Valid reports whether a span from another node could name records.
func (s Span) Valid() bool {
	const maxPosition = 1 << 48
	return s.Range.From < s.Range.To && s.Range.To <= maxPosition
}

// Count returns the number of records in spans.
func Count(spans []Span) (n int) {
	for _, s := range spans {
		n += s.Len()
	}
	return n
}
