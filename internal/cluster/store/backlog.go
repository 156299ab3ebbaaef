package store

import (
	"sync"
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/storage/logstore"
)

// largestJob is the number of records past which no further span joins a fetch.
const largestJob = threshold.LargestJob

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
	return b.queue.Take(time.Now(), schedule.Size{Records: largestJob, Bytes: pageBytes},
		func(span frontier.Span, _ bool) ([]frontier.Span, bool) { return s.claims.claim(span, s.ledger) })
}

// claims is what is being fetched now, from anywhere. It is why a range that
// two peers or two networks both offer is sent only once.
type claims struct {
	mu   sync.Mutex
	logs map[frontier.Log]frontier.Ranges
}

// claim returns what is lacking of a span, or false if some of that is claimed already.
func (c *claims) claim(span frontier.Span, held *logstore.Ledger) ([]frontier.Span, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lacking, claimed := held.Lacks(span), c.logs[span.Log]
	for _, s := range lacking {
		if free := claimed.Lacks(s.Range); len(free) != 1 || free[0] != s.Range {
			return nil, false
		}
		claimed = claimed.Plus(s.Range)
	}
	if len(lacking) > 0 {
		if c.logs == nil {
			c.logs = map[frontier.Log]frontier.Ranges{}
		}
		c.logs[span.Log] = claimed
	}
	return lacking, true
}

func (c *claims) release(spans []frontier.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range spans {
		if rest := c.logs[s.Log].Minus(s.Range); len(rest) > 0 {
			c.logs[s.Log] = rest
		} else {
			delete(c.logs, s.Log)
		}
	}
}
