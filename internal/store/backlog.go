package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"entente/internal/column"
	"entente/internal/frontier"
	"entente/internal/ledger"
	"entente/internal/record"
)

// largestJob is the number of records past which no further span joins a fetch.
const largestJob = column.MaxRecords / 4

// A want is a span that some store has offered and this one lacks.
type want struct {
	span     frontier.Span
	from     string
	after    time.Time // not to be asked for before
	refusals int
	news     bool // small, or written since the watch began, so it goes ahead of the backlog
}

func (w want) rank() int {
	if w.news {
		return 2 * int(w.span.Log.Lane)
	}
	return 2*int(w.span.Log.Lane) + 1
}

// A backlog is wants in the order in which to fetch them: urgent before bulk,
// large partitions before small, so that the links finish together, and each
// partition all at once, so that its facts are judged once.
type backlog struct {
	mu     sync.Mutex
	wants  []want
	sorted bool
}

func (b *backlog) add(from string, spans []frontier.Span, delay time.Duration) {
	after := time.Now().Add(delay)
	for _, span := range spans {
		b.put(want{span: span, from: from, after: after})
	}
}

func (b *backlog) put(w want) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wants, b.sorted = append(b.wants, w), false
}

func (b *backlog) drop(unwanted func(want) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wants = slices.DeleteFunc(b.wants, unwanted)
}

func (b *backlog) size() (wants, records int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, w := range b.wants {
		records += w.span.Len()
	}
	return len(b.wants), records
}

// A job is wants that one store can serve in one call.
type job []want

func (j job) spans() []frontier.Span {
	spans := make([]frontier.Span, len(j))
	for i, w := range j {
		spans[i] = w.span
	}
	return spans
}

// take removes and claims about budget records, or returns nil if none can be asked for now.
func (s *Store) take(b *backlog, budget int) job { return s.takeSome(b, budget, false) }

func (s *Store) takeSome(b *backlog, budget int, onlyNews bool) (j job) {
	const mostSpans = 512
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.sorted {
		var sizes [frontier.Private + 1][record.Partitions]int
		size := func(w want) *int { return &sizes[w.span.Log.Lane][w.span.Log.Partition] }
		for _, w := range b.wants {
			*size(w) += w.span.Len()
		}
		slices.SortStableFunc(b.wants, func(x, y want) int {
			return cmp.Or(cmp.Compare(x.rank(), y.rank()), cmp.Compare(*size(y), *size(x)),
				cmp.Compare(x.span.Log.Partition, y.span.Log.Partition), cmp.Compare(x.span.Len(), y.span.Len()))
		})
		b.sorted = true
	}
	now := time.Now()
	b.wants = slices.DeleteFunc(b.wants, func(w want) bool {
		if budget <= 0 || len(j) >= mostSpans || w.after.After(now) || onlyNews && !w.news {
			return false
		}
		// A span that has failed goes alone, so that it holds up no other.
		if j != nil && (w.from != j[0].from || w.rank() != j[0].rank() || w.refusals+j[0].refusals > 0) {
			return false
		}
		spans, ok := s.claims.claim(w.span, s.ledger)
		for _, w.span = range spans {
			j, budget = append(j, w), budget-w.span.Len()
		}
		return ok
	})
	// Whoever claimed what is left may never deliver: a partner can offer another's log and then dawdle.
	const claimPatience = time.Minute
	if i := slices.IndexFunc(b.wants, func(w want) bool { return now.Sub(w.after) > claimPatience }); i >= 0 && j == nil && !onlyNews {
		w := b.wants[i]
		b.wants = slices.Delete(b.wants, i, i+1)
		for _, w.span = range s.ledger.Lacks(w.span) {
			j = append(j, w)
		}
	}
	return j
}

// claims is what is being fetched now, from anywhere. It is why a range that
// two peers or two networks both offer is sent only once.
type claims struct {
	mu   sync.Mutex
	logs map[frontier.Log]frontier.Ranges
}

// claim returns what is lacking of a span, or false if some of that is claimed already.
func (c *claims) claim(span frontier.Span, held *ledger.Ledger) ([]frontier.Span, bool) {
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
