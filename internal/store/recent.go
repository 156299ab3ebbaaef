package store

import (
	"sync/atomic"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// recentSeconds is more than a satellite link takes from coming up to its first
// watch, with a packet lost. Reports made meanwhile are news, though no watch saw them come.
const recentSeconds = 6

// frontiers is what a store held at one time.
type frontiers [record.Partitions]frontier.Frontier

// earlier is what this store held a few seconds ago, or nil if it had not started.
type earlier struct{ atomic.Pointer[frontiers] }

func (s *Store) runRecent() {
	var ring [recentSeconds]*frontiers
	for i := 0; host.Pause(s.ctx, time.Second, nil); i = (i + 1) % len(ring) {
		now := new(frontiers)
		for p := range now {
			now[p] = s.ledger.Frontier(record.Partition(p))
		}
		s.earlier.Store(ring[i])
		ring[i] = now
	}
}

// SplitRecent divides spans into the rest and what was written at home in the last few seconds.
func (x exporter) SplitRecent(spans []frontier.Span) (rest, recent []frontier.Span) {
	s := x.store
	then := s.earlier.Load()
	for _, span := range spans {
		if then != nil && s.isHome(span.Log) {
			since := then[span.Log.Partition].Held(span.Log).Lacks(span.Range)
			if n := len(since); n > 0 && since[n-1].To == span.Range.To {
				recent, span.Range.To = append(recent, since[n-1:].Spans(span.Log)...), since[n-1].From
			}
		}
		if span.Len() > 0 {
			rest = append(rest, span)
		}
	}
	return rest, recent
}
