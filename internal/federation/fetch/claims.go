package fetch

import (
	"sync"

	"example.org/entente/internal/model/frontier"
)

// Claims is what is being fetched now, from anywhere. It is why a range that
// two peers or two networks both offer is sent only once.
type Claims struct {
	mu   sync.Mutex
	logs map[frontier.Log]frontier.Ranges
}

// Logs is what a store holds.
type Logs interface {
	Lacks(...frontier.Span) []frontier.Span
}

// Claim returns what is lacking of a span, or false if some of that is claimed already.
func (c *Claims) Claim(span frontier.Span, held Logs) ([]frontier.Span, bool) {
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

// Release gives up spans that were claimed.
func (c *Claims) Release(spans []frontier.Span) {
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
