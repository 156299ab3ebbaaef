package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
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
func (s *Store) dropSaved(l layout, slots []slot) []slot {
	var copies []frontier.Span
	for i := range slots {
		at := &slots[i]
		if first, found := s.recent.Redundant(&at.Record, at.id); found {
			log := frontier.Log{Origin: s.home, Life: first.Life, Partition: at.Partition, Lane: first.Lane}
			at.redundant, copies = true, append(copies, frontier.Span{Log: log, Range: frontier.Range{From: first.Position, To: first.Position + 1}})
		}
	}
	if copies == nil {
		return slots
	}
	copies = frontier.Union(copies)
	s.attempts.await(s.ctx, copies)
	// An old receipt would not do: that disk may have been lost since, or the partition have moved.
	again := newCheck(s, l)
	short := setOf(again.ask(copies))
	saved := func(at slot) bool { return at.redundant && !short[at.Partition] }
	again.after(slices.DeleteFunc(slices.Clone(slots), func(at slot) bool { return !saved(at) }))
	return slices.DeleteFunc(slots, saved)
}

// Stamps returns the stamp of a held copy of each of some home records that has one, by id.
// It spares the logs: a record that is numbered above its session's claims on its fact is new.
func (s Shard) Stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	type stream struct {
		fact    answer.Key
		session uint32
	}
	type highest struct {
		seq      uint64
		reported bool
	}
	known := map[stream]highest{}
	return s.ledger.Stamps(slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool {
		of := stream{answer.Key{Thing: r.Thing, Attribute: r.Attribute}, r.Teller.Session}
		h, asked := known[of]
		if !asked {
			h.seq, h.reported = s.Picture.HighestSeq(of.fact, r.Teller)
			known[of] = h
		}
		return !h.reported || r.Seq > h.seq
	}))
}

// promptly makes a call for a receipt, which is worth nothing if it is read late.
func promptly[Reply any](ctx context.Context, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := time.Now()
	reply, err := call(ctx)
	if err == nil && time.Since(start) > callTimeout {
		// This store was paused, and the peer may have lost its disk since it answered.
		err = context.DeadlineExceeded
	}
	return reply, err
}
