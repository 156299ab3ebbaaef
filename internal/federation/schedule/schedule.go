// Package schedule decides what an importing store fetches next, and over which link.
//
// A link is worth what it has lately been measured to carry. Fast links share the
// most pressing work. A slow one gets only what can wait for it, and loses even that
// once a faster one would otherwise idle. A fetch resumes at the byte, so moving one
// wastes less than racing it would. The number of streams follows the total rate.
//
// The package is pure: time and bytes are inputs, and the caller does the fetching.
package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// linkMemory is the time over which the rate of a link or a flight is averaged.
	linkMemory = 4 * time.Second
	// staleAfter is how long an unused link keeps its rate. It is then tried afresh.
	staleAfter = 20 * time.Second
	// hopedRate, in bytes a second, is that of a link while none has been measured.
	hopedRate = 128 << 10
	// slowness is how many times slower than the best a link may be, and still count as fast.
	slowness = 6
	// streamRate, in bytes a second, earns one more stream. Some are always idle, between jobs or behind a lost packet.
	// On choked links, whose jobs are small, chokedRate does.
	streamRate, chokedRate = 16 << 10, 4 << 10
	// peakMemory is how long the best total rate is remembered, through any loss of the links.
	peakMemory = time.Minute
	// goodRate, in bytes a second, shows that a link is not choked. Breaking off a call costs a
	// handshake and what was in flight, which only makes matters worse on links that all are.
	goodRate = 16 << 10
	// The wait between moves to links that are not known to be good grows from firstHope to lastHope.
	firstHope, lastHope = 10 * time.Second, 40 * time.Second

	// A job is sized to take jobTime, within leastJob and mostJob bytes.
	jobTime           = 4 * time.Second
	leastJob, mostJob = 16 << 10, 4 << 20
	// On choked links it takes chokedJobTime, however few bytes that is. TCP would send more
	// at once than their queues hold, so the size of a job has to be its window.
	chokedJobTime = 2 * time.Second

	// patience is how long a flight is left alone. It doubles each time that its wants are moved.
	patience = 3 * time.Second

	// Under trickleRate bytes a second, averaged over trickleMemory, a backlog stands still.
	trickleRate   = 256
	trickleMemory = 40 * time.Second
)

// Limits are what the caller allows one Step.
type Limits struct {
	Links   []string // those that are up, in order of preference
	Streams int      // at most, on fast links
	Records int64    // at most in one job, unless a single want has more
	// AwaitSummary keeps back all that the picture can do without, since some store is still fetching first pieces.
	AwaitSummary bool
	// AwaitTable keeps back what ranks after a table, and would cross in more bytes without it.
	// The urgent lane's small blocks still go, and keep the links busy while the table is passed round and read.
	AwaitTable bool
}

func (l Limits) awaitsTable(r rank) bool {
	return l.AwaitTable && r > tableParts && r != deferredUrgent
}

// A Scheduler is a Queue and the links that drain it. Its zero value is ready. It is not safe for concurrent use.
type Scheduler struct {
	Queue
	links          []*link
	flights        []*Flight // oldest first
	launched       int
	measured       time.Time
	total, lasting gauge   // of all links, over linkMemory and over trickleMemory
	peak           float64 // the best of total, since peakAt
	peakAt         time.Time
	choked         bool      // a link has been found thin, and none has been found good since
	hopes          int       // moves since then to links that were not known to be good
	hoped          time.Time // when the last was made
}

// Step returns the flights to start, and those to break off. Call it whenever there
// are new wants or a flight has landed, and a few times a second.
func (s *Scheduler) Step(now time.Time, limits Limits, claim Claim) (start, recall []*Flight) {
	s.measure(now)
	s.relink(now, limits.Links)
	if len(s.links) == 0 {
		return nil, nil
	}
	if best := s.best(); best >= goodRate {
		s.choked, s.hopes = false, 0
	} else if best > 0 && s.total.rate() < goodRate {
		s.choked = true
	}
	fast, slow := s.classes()
	streams := s.streams(limits.Streams)
	for r := range ranks {
		most := streams
		if r.isSummary() && !s.choked {
			most = limits.Streams
		}
		for s.room(fast, most, r) {
			f := s.launch(now, s.byLoad(fast), r, limits, claim)
			if f == nil {
				break
			}
			start = append(start, f)
		}
	}
	if spare := s.spare(slow); len(spare) > 0 && len(s.on(s.links...)) < s.streams(limits.Streams+len(slow)) {
		if f := s.launch(now, spare, s.lastRank(), limits, claim); f != nil {
			start = append(start, f)
		}
	}
	return start, slices.Concat(s.yield(now, limits), s.move(now, fast, streams), s.shed(now, fast, streams))
}

// Land ends a flight, whole or not. If its path failed, that path rests. The
// caller puts back whatever is still lacking of the flight's Job.
func (s *Scheduler) Land(now time.Time, f *Flight, pathFailed bool) {
	const firstRest, mostDoublings = 50 * time.Millisecond, 7
	s.measure(now)
	s.flights = slices.DeleteFunc(s.flights, func(other *Flight) bool { return other == f })
	l, from := s.link(f.Link), f.Job[0].From
	if l == nil {
		return
	}
	if l.swift = !f.recalled && !pathFailed && now.Sub(f.began) < chokedJobTime/2; f.recalled {
		return
	}
	// A piece's size is a guess, and a job is sized by guesses. One that comes whole is that much progress, in however few bytes.
	if f.rank.isSummary() && !pathFailed && f.Bytes() > 0 {
		s.lasting.add(max(f.size.Bytes-f.Bytes(), 0), 0, trickleMemory)
	}
	if f.Bytes() > 0 || !pathFailed {
		delete(l.rests, from)
	} else {
		l.gauge = gauge{} // or it would go on putting slower links that work in the shade
	}
	// Flights that fail together are one failure.
	if last := l.rests[from]; pathFailed && !l.resting(from, now) {
		l.rests[from] = rest{now.Add(firstRest << min(last.failures, mostDoublings)), last.failures + 1}
	}
}

// Drop removes wants from the queue, and returns the flights to break off because they have any.
func (s *Scheduler) Drop(unwanted func(Want) bool) (recall []*Flight) {
	s.Queue.Drop(unwanted)
	for _, f := range s.flights {
		if !f.recalled && slices.ContainsFunc(f.Job, unwanted) {
			f.recalled, recall = true, append(recall, f)
		}
	}
	return recall
}

// Choked says that a short call has taken many seconds. Streams are then opened only as their rate earns them.
func (s *Scheduler) Choked() { s.choked = true }

// Better reports whether some other link than this one is known to be good.
func (s *Scheduler) Better(than string) bool {
	return slices.ContainsFunc(s.links, func(l *link) bool { return l.name != than && l.good() })
}

// Fast returns those of some links that are not known to be slow, or else all of them.
func (s *Scheduler) Fast(links []string) []string {
	_, slow := s.classes()
	fast := slices.DeleteFunc(slices.Clone(links), func(name string) bool { return slices.Contains(slow, s.link(name)) })
	if len(fast) == 0 {
		return links
	}
	return fast
}

// Trickle returns the rate in bytes a second, if work has long been in flight and hardly moving.
func (s *Scheduler) Trickle() (rate float64, trickles bool) {
	return s.lasting.rate(), len(s.flights) > 0 && s.lasting.seconds >= trickleMemory.Seconds()/2 && s.lasting.rate() < trickleRate
}

// on returns the flights on some links, oldest first, but for those being broken off.
func (s *Scheduler) on(links ...*link) (flights []*Flight) {
	for _, f := range s.flights {
		if !f.recalled && slices.ContainsFunc(links, func(l *link) bool { return l.name == f.Link }) {
			flights = append(flights, f)
		}
	}
	return flights
}

// streams returns how many the measured rate earns. With no measure, that is all of them.
func (s *Scheduler) streams(most int) int {
	switch {
	case s.choked && !s.total.knows():
		return 1
	case s.choked:
		return min(most, 1+int(s.total.rate()/chokedRate))
	case s.measured.Sub(s.peakAt) <= peakMemory:
		return min(most, max(len(s.links), 1+int(s.peak/streamRate)))
	}
	return most
}

// room reports whether a job of a rank may start. One that outranks every flight never waits for them,
// and the urgent tier waits for none of the history that found the rate.
func (s *Scheduler) room(fast []*link, streams int, r rank) bool {
	flights := s.on(fast...)
	// A relay's new reports never stop coming. A stream for each few would leave none for a backlog, so they have one of their own.
	if s.isLight(r) {
		ofRank := slices.DeleteFunc(slices.Clone(flights), func(f *Flight) bool { return f.rank != r })
		if len(ofRank) == 0 || len(flights) >= streams && slices.ContainsFunc(ofRank, isLight) {
			return len(ofRank) == 0
		}
	}
	// Nor do any others. If they took the only stream, their few bytes would be all that is ever measured, and earn no second.
	if !r.isNews() && s.lines[urgentNews].bytes+s.lines[otherNews].bytes <= leastJob && !slices.ContainsFunc(flights, func(f *Flight) bool { return !f.rank.isNews() }) {
		flights = nil
	}
	flights = slices.DeleteFunc(flights, isLight)
	if r == urgentRows {
		flights = slices.DeleteFunc(flights, func(f *Flight) bool { return f.rank >= deferredUrgent })
	}
	return len(s.lines[r].wants) > 0 && (len(flights) < streams || !slices.ContainsFunc(flights, func(f *Flight) bool { return f.rank <= r }))
}

// A light flight has at most so much. An offer's size is rounded up to 256 bytes.
const lightRecords, lightBytes = 1024, 256 << 10

// isLight reports whether all that waits in a rank is a few new reports that the partner relays.
func (s *Scheduler) isLight(r rank) bool {
	l := &s.lines[r]
	return r.isNews() && !s.choked && l.bytes <= lightBytes && s.origin != "" &&
		slices.ContainsFunc(l.wants, func(w Want) bool { return w.Span.Log.Origin != s.origin })
}

func isLight(f *Flight) bool { return f.Light }

// byLoad puts the idlest links first, and of those the proven. While none is good, the others take turns.
func (s *Scheduler) byLoad(links []*link) []*link {
	turn := func(l *link) int64 {
		switch {
		case l.good() || l.swift && s.choked:
			return math.MinInt64
		case s.choked:
			return l.used.UnixMilli()
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(links), func(a, b *link) int {
		return cmp.Or(cmp.Compare(len(s.on(a)), len(s.on(b))), cmp.Compare(turn(a), turn(b)))
	})
}

// spare returns the idle slow links that would finish a job before the fast ones had emptied the queue.
func (s *Scheduler) spare(slow []*link) []*link {
	return slices.DeleteFunc(slices.Clone(slow), func(l *link) bool {
		return len(s.on(l)) > 0 || leastJob/l.gauge.rate() > float64(s.size.Bytes)/s.best()
	})
}

// lastRank returns the least pressing rank that has any wants.
func (s *Scheduler) lastRank() rank {
	r := ranks - 1
	for r > 0 && len(s.lines[r].wants) == 0 {
		r--
	}
	return r
}

// launch starts a job of a rank on the first of some links that can take one.
func (s *Scheduler) launch(now time.Time, links []*link, r rank, limits Limits, claim Claim) *Flight {
	if limits.awaitsTable(r) || limits.AwaitSummary && (r == patches || r > otherRows && r != otherBacklog) {
		return nil
	}
	light := s.isLight(r)
	for _, l := range links {
		each := s.rate(l) / max(1, float64(limits.Streams)/float64(len(s.links)))
		budget := Size{
			// Jobs shrink toward the end, so that the streams finish together.
			Records: min(max(s.size.Records/int64(2*limits.Streams), limits.Records/8, 1), limits.Records),
			Bytes:   min(max(int64(each*jobTime.Seconds()), leastJob), mostJob),
		}
		// Streams share a link equally, so like jobs would all end at once, and leave it idle for a round trip.
		_, turn := math.Modf(float64(s.launched) * math.Phi)
		budget.Bytes = int64(float64(budget.Bytes) * (0.6 + 0.8*turn))
		if r.isSummary() {
			budget.Bytes = s.pieceBytes(r, limits.Streams)
		}
		if s.choked {
			// A small job measures the round trip, and not the link. With no floor, each would make the next smaller still.
			budget.Bytes = 1 + int64(max(s.rate(l), chokedRate/2)*chokedJobTime.Seconds())
		}
		if j := s.take(now, r, budget, claim, func(from string) bool { return !l.resting(from, now) }); j != nil {
			f := &Flight{Job: j, Link: l.name, rank: r, began: now}
			for _, w := range j {
				f.size.add(w, 1)
			}
			f.Light = light && f.size.Records <= lightRecords
			s.flights, s.launched = append(s.flights, f), s.launched+1
			return f
		}
	}
	return nil
}
