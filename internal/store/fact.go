package store

import (
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// chronicleBytes is what a store keeps of long histories, so that it need not read one again for each page.
const chronicleBytes = 128 << 20

// Newest returns the end of a fact's history, and the notes of some of its observations.
func (s Shard) Newest(ctx context.Context, key answer.Key, limit int, notesOf []record.ID) (logstore.Newest, error) {
	return s.ledger.Newest(ctx, key.Thing, key.Attribute, limit, notesOf, s.budget.Scale(chronicleBytes))
}

// Numbered is History for a thing whose records are numbered as one series: those from a number on, up to about so many bytes.
// It leaves out no record of a number that it has, or of an earlier one.
func (s Shard) Numbered(thing string, from uint64, bytes int) ([]record.Record, error) {
	return logstore.Numbered(s.ledger, thing, from, bytes)
}
