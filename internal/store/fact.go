package store

import (
	"context"

	"entente/internal/answer"
	"entente/internal/ledger"
	"entente/internal/record"
)

// chronicleBytes is what a store keeps of long histories, so that it need not read one again for each page.
const chronicleBytes = 128 << 20

// Newest returns the end of a fact's history, and the notes of some of its observations.
func (s Shard) Newest(ctx context.Context, key answer.Key, limit int, notesOf []record.ID) (ledger.Newest, error) {
	return s.ledger.Newest(ctx, key.Thing, key.Attribute, limit, notesOf, s.budget.Scale(chronicleBytes))
}
