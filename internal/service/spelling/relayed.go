package spelling

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/entente/internal/cluster/lease"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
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

// An upload touches most partitions, so each store's first would ask every other whether its names are all plain. A relay asks for them all.

// callPlain returns for how much longer each partition may be taken to have no odd name.
const callPlain rpc.Method[struct{}, []time.Duration] = "spelling/plain"

// A refresher lets many callers share one refresh, and spaces those.
type refresher struct {
	shared singleflight.Group
	ended  time.Time
}

func (r *refresher) await(ctx context.Context, gap time.Duration, refresh func()) {
	select {
	case <-r.shared.DoChan("", func() (any, error) {
		if time.Since(r.ended) > gap {
			refresh()
			r.ended = time.Now()
		}
		return nil, nil
	}):
	case <-ctx.Done():
	}
}

const plainPatience = 10 * time.Second

func (s *Speller) servePlain(ctx context.Context, _ struct{}) ([]time.Duration, error) {
	s.sweptPlain.await(ctx, s.plainLasts()/4, func() {
		ctx, cancel := context.WithTimeout(store.Peers(s.store).Context, plainPatience/2)
		defer cancel()
		replies, _, _ := s.plainQuery().Sweep(ctx, s.store, struct{}{}) // the rest are asked by whoever needs them
		for _, p := range slices.Concat(replies...) {
			s.notePlain(p, true)
		}
	})
	left := make([]time.Duration, record.Partitions)
	for p := range left {
		if until := s.plainUntil[p].Load(); until != nil {
			left[p] = time.Until(*until)
		}
	}
	return left, nil
}

func (s *Speller) plainQuery() store.Query[struct{}, found[record.Partition]] {
	return store.Query[struct{}, found[record.Partition]]{
		Name: "plain",
		Run: func(ctx context.Context, shards []store.Shard, _ struct{}) (plain found[record.Partition], _ error) {
			for i, shard := range shards {
				findings, err := s.spellingsQuery().Run(ctx, shards[i:i+1], questions[answer.Key]{shard.Partition: {{}}})
				if err == nil && len(findings) > 0 && findings[0].AllPlain {
					plain = append(plain, shard.Partition)
				}
			}
			return plain, nil
		},
	}
}

// learnPlain takes a relay's word for notePlain, among many stores, and for no longer than the relay itself does.
func (s *Speller) learnPlain(ctx context.Context) {
	table := store.Peers(s.store)
	if peers.GridSide(len(table.Layout().Now.Stores)) == 0 {
		return
	}
	s.learntPlain.await(ctx, s.plainLasts()/4, func() {
		ctx, cancel := context.WithTimeout(table.Context, plainPatience)
		defer cancel()
		for _, name := range lease.Relays(table.Layout().Now) {
			asked := time.Now()
			left, err := peers.Ask(ctx, table.Get(name), (*peers.Peer).Stalled, callPlain, s.servePlain, struct{}{})
			if err != nil || len(left) != record.Partitions {
				continue
			}
			for p := range left {
				until, odd := asked.Add(left[p]), s.oddAt[p].Load()
				if left[p] > 0 && (odd == nil || odd.Before(until.Add(-s.plainLasts()-plainPatience))) {
					s.plainUntil[p].Store(&until)
				}
			}
			return
		}
	})
}
