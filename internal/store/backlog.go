package store

import (
	"sync"
	"time"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/model/frontier"
)

// A backlog is what is to be copied from a peer, by several fetches at once.
type backlog struct {
	mu    sync.Mutex
	queue schedule.Queue
}

func (b *backlog) add(from string, spans []frontier.Span) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, span := range spans {
		b.queue.Put(schedule.Want{Span: span, From: from, Bytes: schedule.UsualBytes(span), After: time.Now()})
	}
}

// take removes and claims a job, or returns nil if none can be asked for now.
func (s *Store) take(b *backlog) schedule.Job {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.queue.Take(time.Now(), schedule.Size{Records: fetch.LargestJob, Bytes: fetch.PageBytes},
		func(span frontier.Span, _ bool) ([]frontier.Span, bool) {
			return s.fetcher.Claims.Claim(span, s.ledger)
		})
}
