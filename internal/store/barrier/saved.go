package barrier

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
	"example.org/entente/internal/platform/schedlag"
)

// A replica holds a record before a majority does, and the write may then fail. Readers act on what they are
// shown, and writers skip what they find there. So a default read ends by making sure that all which it may have
// shown is saved. What was once saved stays so, and is not asked about again.

var errUnsaved = fmt.Errorf("%w: this store has reports that no majority of their replicas has taken, since stores are away or their disks are slow or full, so it gives only stale answers", rpc.ErrUnavailable)

// Shown is what reads may have seen of some partitions.
type Shown map[record.Partition]frontier.Frontier

func (b *Barrier) shown(parts []record.Partition) Shown {
	all := make(Shown, len(parts))
	for _, p := range parts {
		all[p] = b.Ledger.Shown(p)
	}
	return all
}

// unsaved returns the spans that are not known to be saved.
func (b *Barrier) unsaved(all Shown) (spans []frontier.Span) {
	for p := range record.Partitions {
		if f := all[record.Partition(p)]; len(f) > 0 {
			spans = append(spans, b.saved[p].lacks(f)...)
		}
	}
	return spans
}

// saved is what is known to be saved of one partition's logs. It only grows.
type saved struct {
	mu sync.Mutex
	frontier.Frontier
}

// lacks returns what is not known to be saved of a frontier. If the two are equal it keeps that one in
// the place of its own. They then share their memory, and are compared at no cost until a log grows.
func (s *saved) lacks(f frontier.Frontier) []frontier.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	spans := f.Minus(s.Frontier)
	if len(spans) == 0 && len(f) == len(s.Frontier) && len(s.Minus(f)) == 0 {
		s.Frontier = f
	}
	return spans
}

// Saved returns what is known to be saved of a partition.
func (b *Barrier) Saved(p record.Partition) frontier.Frontier {
	b.saved[p].mu.Lock()
	defer b.saved[p].mu.Unlock()
	return b.saved[p].Frontier
}

// noteSaved takes spans to be saved, but for those of some partitions.
func (b *Barrier) noteSaved(spans []frontier.Span, but []record.Partition) {
	for p, some := range inventory.ByPartition(spans) {
		if len(some) > 0 && !slices.Contains(but, record.Partition(p)) {
			b.saved[p].mu.Lock()
			b.saved[p].Frontier = b.saved[p].Plus(some...)
			b.saved[p].mu.Unlock()
			b.savedMore.Store(true)
		}
	}
}

// EnsureSaved returns once a majority of each partition's replicas has all that was shown. With
// insist, those that lack some of it fetch that from this store.
func (b *Barrier) EnsureSaved(ctx context.Context, l peers.Layout, all Shown, insist bool) error {
	spans := b.unsaved(all)
	if len(spans) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	short, why := b.unconfirmed(ctx, l, spans, (*peers.Peer).Stalled, insist)
	b.noteSaved(spans, short)
	if len(short) > 0 {
		return fmt.Errorf("%s: %w (%v)", b.Peers.Self, errUnsaved, why) //nolint:errorlint // a peer's kind of error is not the reader's
	}
	return nil
}

// unconfirmed returns the partitions in which no majority gives a receipt for some spans now.
func (b *Barrier) unconfirmed(ctx context.Context, l peers.Layout, spans []frontier.Span, giveUp peers.GiveUp, fetch bool) ([]record.Partition, error) {
	return b.gather(l, spans, func(to *peer, share []int) (quorum.Receipt, error) {
		req := HoldsRequest{From: b.Address(), Map: l.ID(), Spans: quorum.Share(spans, share), Fetch: fetch && !to.Self(), Governance: b.Governance()}
		reply, err := quorum.Promptly(ctx, func(ctx context.Context) (HoldsReply, error) {
			return peers.Ask(ctx, to.Peer, giveUp, callHolds, b.serveHolds, req)
		})
		return reply.counted(), err
	})
}

// onItsWay is how long a replica waits for what its writer or importer is probably sending.
const onItsWay = 200 * time.Millisecond

// obtain gets spans that a peer is about to show.
func (b *Barrier) obtain(ctx context.Context, from *peer, spans []frontier.Span) error {
	uncounted := b.Uncounted(quorum.Partitions(spans))
	spans = slices.DeleteFunc(slices.Clone(spans), func(span frontier.Span) bool { return slices.Contains(uncounted, span.Log.Partition) })
	if spans = b.AwaitPasses(ctx, b.Ledger.Await(ctx, spans, onItsWay)); ctx.Err() != nil {
		return ctx.Err()
	}
	return b.pull(ctx, b.Peers.Layout(), from, spans)
}

// runSaved learns what is saved as it goes, so that no read waits for a replica that has come back to catch up on it.
func (b *Barrier) runSaved() {
	var before Shown
	for host.Pause(b.Peers.Context, schedlag.Stretch(time.Second, 4*time.Second)+4*b.Peers.Slack(), nil) {
		l := b.Peers.Layout()
		_ = b.EnsureSaved(b.Peers.Context, l, before, false) // the next round or read asks again
		before = b.shown(record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(b.Peers.Self, p) }))
	}
}
