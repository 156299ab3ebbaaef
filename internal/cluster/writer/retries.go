package writer

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/schedlag"
)

// A record that is sent again takes no second place in a log if its first copy says all that it does, and a
// majority say that they hold that copy now. Forgetting the first costs only a second. See journal/retries.md.

func newRecent(b *budget.Budget) *writes.Recent {
	const usual, most = 48 << 20, 512 << 20
	return writes.NewRecent(int(b.Scale(usual)/writes.RecordBytes), int(min(b.Limit()/32, most)/writes.RecordBytes))
}

// attempts are the writes that have their positions, and have yet to end.
type attempts struct {
	mu       sync.Mutex
	underWay []*attempt
}

type attempt struct {
	spans []frontier.Span
	done  chan struct{}
}

func (all *attempts) begin(spans []frontier.Span) (end func()) {
	a := &attempt{spans, make(chan struct{})}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.underWay = append(all.underWay, a)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.underWay = slices.DeleteFunc(all.underWay, func(other *attempt) bool { return other == a })
		close(a.done)
	}
}

// await waits for those that may still be saving some spans, which are in order.
func (all *attempts) await(ctx context.Context, spans []frontier.Span) {
	all.mu.Lock()
	pending := slices.Clone(all.underWay)
	all.mu.Unlock()
	ends := make(map[frontier.Log]uint64, len(spans))
	for _, span := range spans {
		ends[span.Log] = span.Range.To
	}
	// An attempt that has lost one receipt waits for this store's own disk, which may have hung.
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second+30*schedlag.Late())
	defer cancel()
	for _, a := range pending {
		if slices.ContainsFunc(a.spans, func(span frontier.Span) bool { return span.Range.From < ends[span.Log] }) {
			select {
			case <-a.done:
			case <-ctx.Done():
			}
		}
	}
}

// dropSaved returns the slots but for those that need not be written again.
func (w *Writer) dropSaved(l peers.Layout, slots []slot) []slot {
	var copies []frontier.Span
	for i := range slots {
		at := &slots[i]
		if first, found := w.recent.Redundant(&at.Record, at.id); found {
			log := frontier.Log{Origin: w.Ledger.Home, Life: first.Life, Partition: at.Partition, Lane: first.Lane}
			at.redundant, copies = true, append(copies, frontier.Span{Log: log, Range: frontier.Range{From: first.Position, To: first.Position + 1}})
		}
	}
	if copies == nil {
		return slots
	}
	copies = frontier.Union(copies)
	w.attempts.await(w.Peers.Context, copies)
	// An old receipt would not do: that disk may have been lost since, or the partition have moved.
	again := newCheck(w, l)
	short := again.ask(copies)
	saved := func(at slot) bool { return at.redundant && !slices.Contains(short, at.Partition) }
	again.after(slices.DeleteFunc(slices.Clone(slots), func(at slot) bool { return !saved(at) }))
	return slices.DeleteFunc(slots, saved)
}
