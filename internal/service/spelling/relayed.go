package spelling

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/lease"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/platform/rpc"
)

// A backfill calls every store, and what it shows holds for them all. So of many stores only the lease relays make one.

// callBackfill answers, with the lost disks that it came after, once the callee has seen a backfill through.
const callBackfill rpc.Method[struct{}, []string] = "spelling/backfill"

func (s *Speller) serveBackfill(ctx context.Context, _ struct{}) ([]string, error) {
	if err := s.sweep(ctx); err != nil {
		return nil, err
	}
	return *s.backfill.covered.Load(), nil
}

// runBackfill has a relay see one through, or does so itself if none answers.
func (s *Speller) runBackfill(ctx context.Context) (refused error) {
	if s.Indexed() {
		return nil
	}
	table := store.Peers(s.store)
	for _, name := range lease.Relays(table.Layout().Now) {
		covered, err := peers.Ask(ctx, table.Get(name), (*peers.Peer).Dead, callBackfill, s.serveBackfill, struct{}{})
		if err == nil && !slices.ContainsFunc(s.lostDisks(nil), func(disk string) bool { return !slices.Contains(covered, disk) }) {
			s.backfill.covered.Store(&covered)
			s.backfill.tried.Store(true)
			return nil
		} else if rpc.Answered(err) {
			refused = err
		}
	}
	if refused == nil {
		return s.sweep(ctx)
	}
	s.backfill.tried.Store(true)
	return refused
}

// A failedSweep answers all who were waiting when it began.
type failedSweep struct {
	began time.Time
	why   error
}
