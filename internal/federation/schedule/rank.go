package schedule

import (
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Kind says what a want is for.
type Kind uint8

// The kinds: records, the three tiers of a summary, a small piece that brings a summary up to date,
// and a part of the table against which records are recoded.
const (
	Records Kind = iota
	UrgentRows
	HazardRows
	OtherRows
	Patch
	TablePart
)

// A Place says how soon a partition's history is needed.
type Place uint8

// The places.
const (
	Usual    Place = iota
	Hastened       // somebody is waiting for it
	Deferred       // a summary stands in for it, or soon will
	Halved         // its urgent lane is Usual, and the other Deferred
	Withheld       // it is not to be fetched yet
)

// Places has one for each partition.
type Places [record.Partitions]Place

// A rank is a place in the order of fetching.
type rank int

const (
	urgentNews rank = iota
	urgentRows
	patches
	hastened
	urgentBacklog
	otherNews
	hazardRows
	otherRows
	tableParts
	otherBacklog
	deferredUrgent
	deferred
	ranks // and the rank of what is withheld
)

var rankOfRows = [...]rank{UrgentRows: urgentRows, HazardRows: hazardRows, OtherRows: otherRows, Patch: patches, TablePart: tableParts}

func (r rank) isNews() bool { return r == urgentNews || r == otherNews }

func (r rank) isSummary() bool { return slices.Contains(rankOfRows[UrgentRows:], r) }

func (q *Queue) rank(w *Want) rank {
	byLane := func(urgent, other rank) rank {
		if w.Span.Log.Lane.Plain() == frontier.Urgent {
			return urgent
		}
		return other
	}
	place := Usual
	if w.Span.Log.Origin == q.origin || q.places[w.Span.Log.Partition] == Hastened {
		place = q.places[w.Span.Log.Partition]
	} else if places := q.relayed[w.Span.Log.Origin]; places != nil {
		place = places[w.Span.Log.Partition]
	}
	if place == Halved {
		if place = Deferred; w.Span.Log.Lane.Plain() == frontier.Urgent {
			place = Usual
		}
	}
	switch {
	case w.Kind != Records:
		return rankOfRows[w.Kind]
	case place == Hastened:
		return hastened
	case w.News && (!w.Old || place == Usual):
		return byLane(urgentNews, otherNews)
	case place == Deferred:
		return byLane(deferredUrgent, deferred)
	case place == Withheld:
		return ranks
	}
	return byLane(urgentBacklog, otherBacklog)
}

// Urgent reports whether the flight should go ahead of other stores' backlogs.
func (f *Flight) Urgent() bool { return f.rank <= urgentBacklog }

// A flight that has no longer to go than nearlyDone is not worth breaking off.
const nearlyDone = 250 * time.Millisecond

// Place says how soon each partition of an origin is needed, and of the networks that it relays. It
// returns the flights to break off, because they would keep a summary waiting.
func (s *Scheduler) Place(origin string, places *Places, relayed map[string]*Places) (recall []*Flight) {
	if s.origin == origin && s.places == *places && maps.EqualFunc(s.relayed, relayed, func(a, b *Places) bool { return *a == *b }) {
		return nil
	}
	var moved []Want
	if s.origin != origin { // by which wants are counted and sorted
		moved = s.remove(func(rank, *Want) bool { return true })
	}
	s.origin, s.places, s.relayed = origin, *places, relayed
	for _, w := range append(moved, s.remove(func(r rank, w *Want) bool { return s.rank(w) != r })...) {
		s.Put(w)
	}
	for _, f := range s.on(s.links...) {
		if r := s.rank(&f.Job[0]); f.rank < deferredUrgent && r >= deferredUrgent {
			if f.rank = r; float64(f.size.Bytes-f.measured) > f.gauge.rate()*nearlyDone.Seconds() {
				f.recalled, recall = true, append(recall, f)
			}
		}
	}
	return recall
}

// Age makes Old the news that has waited, if there is more than the links would soon carry. A flood of it is a backlog like any other.
func (s *Scheduler) Age(now time.Time) {
	const flood, waited = 15 * time.Second, 2 * time.Second
	rate, measured := s.Rate()
	q, before := &s.Queue, now.Add(-waited)
	if measured < linkMemory/2 || float64(q.lines[urgentNews].bytes+q.lines[otherNews].bytes) < rate*flood.Seconds() {
		return
	}
	for _, w := range q.remove(func(r rank, w *Want) bool { return r.isNews() && !w.Old && w.After.Before(before) }) {
		w.Old = true
		q.Put(w)
	}
}

// A Backlog is about how many bytes of a partition's history are still to come, news aside.
type Backlog struct{ Urgent, All int64 }

func (b *Backlog) add(w Want, bytes int64) {
	if !w.isHistory() {
		return
	}
	if b.All += bytes; w.Span.Log.Lane.Plain() == frontier.Urgent {
		b.Urgent += bytes
	}
}

// Backlogs returns what is queued or in flight.
func (s *Scheduler) Backlogs() [record.Partitions]Backlog {
	all := s.history
	for _, f := range s.flights {
		left := 1 - min(float64(f.Bytes())/float64(f.size.Bytes+1), 1)
		for _, w := range f.Job {
			all[w.Span.Log.Partition].add(w, int64(left*float64(min(w.Bytes, f.size.Bytes))))
		}
	}
	return all
}

// Offered returns the bytes of an origin's history that are queued or in flight, by partition.
func (s *Scheduler) Offered(origin string) (bytes [record.Partitions]int64) {
	if queued := s.offered[origin]; queued != nil {
		bytes = *queued
	}
	for _, f := range s.flights {
		for _, w := range f.Job {
			if w.isHistory() && w.Span.Log.Origin == origin {
				bytes[w.Span.Log.Partition] += min(w.Bytes, 1<<40)
			}
		}
	}
	return bytes
}

// Rate returns the bytes a second that the links have lately carried at best, and for how long they have been measured.
func (s *Scheduler) Rate() (rate float64, measured time.Duration) {
	if rate = s.total.rate(); s.measured.Sub(s.peakAt) <= staleAfter {
		rate = max(rate, s.peak)
	}
	return rate, time.Duration(s.total.seconds * float64(time.Second))
}
