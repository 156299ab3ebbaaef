package query

import (
	"context"
	"fmt"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// A ReceiptsRequest asks for the proofs of one thing's records, home-only ones included.
type ReceiptsRequest struct {
	Thing string
	Most  int // records; a thing with more is refused
	Stale bool
}

// Proofs is a receipt from every block that mentions a thing, and what those leave out.
type Proofs struct {
	Receipts   []block.Receipt
	Linked     bool     // the thing has statements on links
	Summarised []string // the attributes on which a partner's summary stands in for its records

	thing string // at the replica
}

// Receipts returns the proofs of a thing, and of each id that its links lead to, or ErrNotFound.
func (r *Reader) Receipts(ctx context.Context, req ReceiptsRequest) (Proofs, answer.Freshness, error) {
	all, fresh, err := r.receiptsUnder(ctx, req)
	if err == nil && len(all.Receipts) == 0 {
		err = fmt.Errorf("%w on %.100q", ErrNotFound, req.Thing)
	}
	if err != nil || !all.Linked {
		return all, fresh, err
	}
	g := r.gathering("", req.Stale, fresh)
	_ = r.Links.Gather(ctx, g, req.Thing) // Doubts says what follows if some id cannot be read
	for _, id := range g.Group(req.Thing, false).Linked() {
		if id == req.Thing || g.Node(id).Unread {
			continue
		}
		left := req.Most
		for _, receipt := range all.Receipts {
			left -= receipt.Count
		}
		r.store.Puller.AwaitRecords(ctx, id)
		more, theirs, err := r.receiptsUnder(ctx, ReceiptsRequest{id, left, req.Stale})
		if err == nil {
			g.Fresh, err = r.Links.Join(g.Fresh, theirs)
		}
		if err != nil {
			return Proofs{}, fresh, err
		}
		all.Receipts, all.Summarised = append(all.Receipts, more.Receipts...), append(all.Summarised, more.Summarised...)
	}
	return all, g.Fresh, nil
}

func (r *Reader) receiptsUnder(ctx context.Context, req ReceiptsRequest) (Proofs, answer.Freshness, error) {
	parts, fresh, err := receiptsQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(req.Thing)}, req.Stale, receiptsAsk{req, r.store.Budget.Limit()})
	if err != nil {
		return Proofs{}, fresh, err
	}
	return parts[0], fresh, nil
}

// mostRowBytes leaves room in one message for the seals and proofs.
const mostRowBytes = rpc.MaxMessage - 8<<20

// What it takes to judge a thing from its receipts and write its bundle, and how much of a budget may go to that.
const (
	memoryPerRowByte = 8
	memoryPerRecord  = 250
	casesPerBudget   = 2
)

type receiptsAsk struct {
	ReceiptsRequest
	Memory int64 // the asking store's budget
}

// receiptsQuery refuses as soon as it has read too much.
var receiptsQuery = store.Query[receiptsAsk, Proofs]{
	Name: "receipts",
	Run: func(_ context.Context, shards []store.Shard, ask receiptsAsk) (proofs Proofs, _ error) {
		// This comes first, since a summary is retired once its records are held.
		proofs.Summarised = shards[0].Picture.Summarised(ask.Thing)
		proofs.thing, proofs.Linked = ask.Thing, shards[0].Picture.HasLinks(ask.Thing)
		records, size, memory := 0, int64(0), min(ask.Memory, shards[0].Memory())
		err := shards[0].Receipts(ask.Thing, func(r block.Receipt) error {
			proofs.Receipts, records, size = append(proofs.Receipts, r), records+r.Count, size+int64(len(r.Rows)+len(r.Body))
			switch {
			case records > ask.Most || size > mostRowBytes:
				return fmt.Errorf("%w: thing: is past the limits here, of %d records and %d MiB; stream its observations instead",
					rpc.ErrRefused, ask.Most, mostRowBytes>>20)
			case size*memoryPerRowByte+int64(records)*memoryPerRecord > memory/casesPerBudget:
				return fmt.Errorf("%w: thing: has more than a store with %s of memory can put together; raise --memory, or stream its observations instead",
					rpc.ErrRefused, budget.Size(memory))
			}
			return nil
		})
		if err != nil {
			return Proofs{}, err
		}
		return proofs, nil
	},
}
