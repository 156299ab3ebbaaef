package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A replica holds a record before a majority does, and the write may then fail. Readers act on what they are
// shown, and writers skip what they find there. So a default read ends by making sure that all which it may have
// shown is saved. What was once saved stays so, and is not asked about again.

var errUnsaved = fmt.Errorf("%w: this store has reports that no majority of their replicas has taken, for want of stores or of room on their disks, so it gives only stale answers", rpc.ErrUnavailable)

// shown is what reads may have seen of some partitions.
type shown map[record.Partition]frontier.Frontier

func (s *Store) shown(parts []record.Partition) shown {
	all := make(shown, len(parts))
	for _, p := range parts {
		all[p] = s.ledger.Shown(p)
	}
	return all
}

// unsaved returns the spans that are not known to be saved.
func (s *Store) unsaved(all shown) (spans []frontier.Span) {
	for p := range record.Partitions {
		if f := all[record.Partition(p)]; len(f) > 0 {
			spans = append(spans, f.Minus(s.savedOf(record.Partition(p)))...)
		}
	}
	return spans
}

// saved is what is known to be saved of one partition's logs. It only grows.
type saved struct {
	mu sync.Mutex
	frontier.Frontier
}

func (s *Store) savedOf(p record.Partition) frontier.Frontier {
	s.saved[p].mu.Lock()
	defer s.saved[p].mu.Unlock()
	return s.saved[p].Frontier
}

// noteSaved takes spans to be saved, but for those of some partitions.
func (s *Store) noteSaved(spans []frontier.Span, but []record.Partition) {
	short := setOf(but)
	for p, some := range inventory.ByPartition(spans) {
		if len(some) > 0 && !short[p] {
			s.saved[p].mu.Lock()
			s.saved[p].Frontier = s.saved[p].Plus(some...)
			s.saved[p].mu.Unlock()
			s.savedMore.Store(true)
		}
	}
}

// ensureSaved returns once a majority of each partition's replicas has all that was shown. With
// insist, those that lack some of it fetch that from this store.
func (s *Store) ensureSaved(ctx context.Context, l layout, all shown, insist bool) error {
	spans := s.unsaved(all)
	if len(spans) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	short, why := s.unconfirmed(ctx, l, spans, (*peers.Peer).Stalled, insist)
	s.noteSaved(spans, short)
	if len(short) > 0 {
		return fmt.Errorf("%s: %w (%v)", s.name, errUnsaved, why) //nolint:errorlint // a peer's kind of error is not the reader's
	}
	return nil
}

// unconfirmed returns the partitions in which no majority gives a receipt for some spans now.
func (s *Store) unconfirmed(ctx context.Context, l layout, spans []frontier.Span, giveUp peers.GiveUp, fetch bool) ([]record.Partition, error) {
	return s.quorum(l, spans, nil, func(_ context.Context, to *peer, share []int) (receipt, error) {
		req := holdsRequest{From: s.Process.Address(), Map: l.ID(), Spans: quorum.Share(spans, share), Fetch: fetch && !to.Self(), Governance: s.Board.Governance()}
		reply, err := quorum.Promptly(ctx, func(ctx context.Context) (holdsReply, error) {
			return peers.Ask(ctx, to.Peer, giveUp, callHolds, s.serveHolds, req)
		})
		return reply.counted(), err
	})
}

// onItsWay is how long a replica waits for what its writer or importer is probably sending.
const onItsWay = 200 * time.Millisecond

// obtain gets spans that a peer is about to show.
func (s *Store) obtain(ctx context.Context, from *peer, spans []frontier.Span) error {
	uncounted := setOf(s.standing.uncounted(partitionsOf(spans)))
	spans = slices.DeleteFunc(slices.Clone(spans), func(span frontier.Span) bool { return uncounted[span.Log.Partition] })
	if spans = s.verifier.AwaitPasses(ctx, s.ledger.Await(ctx, spans, onItsWay)); ctx.Err() != nil {
		return ctx.Err()
	}
	return s.pull(ctx, s.layout(), from, spans)
}

// runSaved learns what is saved as it goes, so that no read waits for a replica that has come back to catch up on it.
func (s *Store) runSaved() {
	var before shown
	for host.Pause(s.ctx, time.Second+4*s.peers.Slack(), nil) {
		l := s.layout()
		_ = s.ensureSaved(s.ctx, l, before, false) // the next round or read asks again
		before = s.shown(record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(s.name, p) }))
	}
}
