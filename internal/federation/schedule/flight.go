package schedule

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// A Flight is a job that is being fetched over a link.
type Flight struct {
	Job  Job
	Link string
	// Light means that it has only a few new reports that the partner relays. No backlog should wait for it.
	Light bool

	rank     rank
	size     Size
	began    time.Time
	received atomic.Int64
	measured int64 // of received
	gauge    gauge
	recalled bool
}

// Received counts bytes of the flight's answer. It may be called at any time.
func (f *Flight) Received(bytes int) { f.received.Add(int64(bytes)) }

// Bytes returns how many have been received.
func (f *Flight) Bytes() int64 { return f.received.Load() }

// telling reports whether the flight says anything of its link's rate. A short one takes a round trip on any link.
func (f *Flight) telling(now time.Time) bool {
	return f.size.Bytes >= leastJob && f.Bytes() > 0 || now.Sub(f.began) > linkMemory/2
}

// move recalls the flights that another link would finish far sooner, if that
// link is idle, has a stream to spare, or is carrying work that is less pressing.
func (s *Scheduler) move(now time.Time, fast []*link, streams int) (recall []*Flight) {
	const mostDoublings = 2 // so that it moves before a link that has run out of work is stale
	free := len(s.on(fast...)) < streams
	for _, f := range s.on(s.links...) {
		wait := patience << min(f.Job[0].moves, mostDoublings)
		if f.rank == patches {
			wait = patience << mostDoublings // they are long in the making, and would only be made again
		}
		if now.Sub(f.began) < wait {
			continue
		}
		from, left := f.Job[0].From, float64(max(f.size.Bytes-f.measured, leastJob))
		hopeful := s.hopes == 0 || now.Sub(s.hoped) >= min(firstHope*time.Duration(s.hopes), lastHope)
		better := func(l *link) bool {
			others, gain, rate := s.on(l), patience, s.rate(l)
			if !l.good() {
				gain = staleAfter
			}
			if !l.known() {
				rate = max(rate, hopedRate)
			}
			return l.name != f.Link && !l.resting(from, now) && (l.good() || l.swift || hopeful) &&
				(free || len(others) == 0 || slices.ContainsFunc(others, func(o *Flight) bool { return o.rank > f.rank })) &&
				left/f.gauge.rate() > gain.Seconds()+slowness*left*float64(len(others)+1)/rate
		}
		if !slices.ContainsFunc(fast, better) {
			continue
		}
		if !s.Better(f.Link) {
			s.hopes, s.hoped = s.hopes+1, now
		}
		for i := range f.Job {
			f.Job[i].moves++
		}
		l := s.link(f.Link)
		l.rests[from] = rest{now.Add(patience), l.rests[from].failures}
		f.recalled, recall = true, append(recall, f)
	}
	return recall
}

// yield recalls the flights that began before a table was made, and would hold it up for long.
func (s *Scheduler) yield(now time.Time, limits Limits) (recall []*Flight) {
	for _, f := range s.on(s.links...) {
		if limits.awaitsTable(f.rank) && now.Sub(f.began) > linkMemory/2 && float64(f.size.Bytes-f.measured) > f.gauge.rate()*2*jobTime.Seconds() {
			f.recalled, recall = true, append(recall, f)
		}
	}
	return recall
}

// shed recalls the streams beyond what the links have turned out to carry, from the least pressing and least advanced.
func (s *Scheduler) shed(now time.Time, fast []*link, streams int) []*Flight {
	flights := slices.DeleteFunc(s.on(fast...), isLight) // as in room, or what that starts would be recalled at once
	// A few too many end soon enough by themselves.
	if !s.choked || len(flights) <= 2*streams || now.Sub(flights[0].began) < patience {
		return nil
	}
	slices.SortStableFunc(flights, func(a, b *Flight) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.measured, a.measured))
	})
	for _, f := range flights[streams:] {
		f.recalled = true
	}
	return flights[streams:]
}
