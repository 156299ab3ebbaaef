package store

import (
	"context"

	"entente/internal/answer"
	"entente/internal/record"
)

// EachOf yields each observation of a fact once, in no order. It reuses the record.
func (s Shard) EachOf(ctx context.Context, key answer.Key, yield func(*record.Record)) error {
	return s.ledger.EachOf(ctx, key.Thing, key.Attribute, yield)
}
