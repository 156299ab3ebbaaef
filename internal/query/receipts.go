package query

import (
	"context"
	"fmt"

	"entente/internal/answer"
	"entente/internal/block"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/store"
)

// A ReceiptsRequest asks for the proofs of one thing's records, home-only ones included.
type ReceiptsRequest struct {
	Thing string
	Most  int // records; a thing with more is refused
	Stale bool
}

// Receipts returns a receipt from every block that mentions a thing, or ErrNotFound.
func (r *Reader) Receipts(ctx context.Context, req ReceiptsRequest) ([]block.Receipt, answer.Freshness, error) {
	parts, fresh, err := receiptsQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(req.Thing)}, req.Stale, req)
	if err != nil {
		return nil, fresh, err
	}
	if len(parts[0]) == 0 {
		return nil, fresh, fmt.Errorf("%w on %.100q", ErrNotFound, req.Thing)
	}
	return parts[0], fresh, nil
}

// mostRowBytes leaves room in one message for the seals and proofs.
const mostRowBytes = rpc.MaxMessage - 8<<20

var receiptsQuery = store.Query[ReceiptsRequest, []block.Receipt]{
	Name: "receipts",
	Run: func(_ context.Context, shards []store.Shard, req ReceiptsRequest) ([]block.Receipt, error) {
		receipts, err := shards[0].Receipts(req.Thing)
		records, size := 0, 0
		for _, r := range receipts {
			records, size = records+r.Count, size+len(r.Rows)+len(r.Body)
		}
		if records > req.Most || size > mostRowBytes {
			return nil, fmt.Errorf("%w: thing: has %d records in %d MiB, and the limits here are %d and %d MiB; stream its observations instead",
				rpc.ErrRefused, records, size>>20, req.Most, mostRowBytes>>20)
		}
		return receipts, err
	},
}
