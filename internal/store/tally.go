package store

import (
	"fmt"
	"maps"
	"sync/atomic"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

// A census lets those who wait for a partition's totals share one count, as a whole network may ask at once.
type census struct {
	turn  chan struct{} // guards what follows begun
	begun atomic.Uint64 // counts so far

	policy   string // its version, or "" if the count failed
	counts   map[string]int64
	sum      record.Sum
	verdicts picture.Reckoning
}

// Verdicts sum up a partition's. The totals are of its rows, and those of linked ids and twins rest on other partitions too.
type Verdicts struct {
	picture.Totals
	// Exact follows from the partition's holdings and the policy alone. If some of its ids are linked, their holdings stand for their verdicts.
	Exact record.Sum
}

// Totals returns the number of distinct shareable observations from each network,
// the digest of their distinct stamped copies, and the totals of the verdicts on
// exactly those observations, all as of an instant after the read began.
func (s Shard) Totals() (counts map[string]int64, sum record.Sum, verdicts Verdicts, _ error) {
	c, policy := s.census, s.Picture.Policy().Version
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if c.begun.Load() == s.counted || c.policy != policy {
		c.begun.Add(1)
		var err error
		c.verdicts = s.Picture.Reckon(func(prepare, look func()) error {
			c.counts, c.sum, err = s.ledger.Still(s.Partition, prepare, look)
			return err
		})
		if c.policy = policy; err != nil || s.Picture.Err() != nil {
			c.policy = ""
		}
		if err != nil {
			return nil, sum, verdicts, fmt.Errorf("%w: count partition %d: %w", rpc.ErrUnavailable, s.Partition, err)
		}
	}
	if verdicts = (Verdicts{c.verdicts.Totals, c.verdicts.Alone}); c.verdicts.Linked {
		verdicts.Exact = verdicts.Exact.Plus(c.sum)
	}
	return maps.Clone(c.counts), c.sum, verdicts, nil
}

// Surplus returns how many of one origin's records in some spans are notices, or second copies of others among them.
func (s Shard) Surplus(origin string, spans []frontier.Span) (int64, error) {
	n, err := s.ledger.Surplus(s.Partition, origin, spans)
	if err != nil {
		return 0, fmt.Errorf("%w: count partition %d: %w", rpc.ErrUnavailable, s.Partition, err)
	}
	return n, nil
}
