package query

import (
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A groupQuestion is all that the answer to a read of a group depends on.
type groupQuestion struct {
	key          answer.Key
	following    int
	inputs       picture.Span
	treaty       string
	alone, stale bool
}

// readCoalesced reads a large group once for all who wait with the same question. That read begins
// after they have all asked, and passes its own barriers. It takes turns wherever it fetches or judges claims.
func (r *Reader) readCoalesced(ctx context.Context, stale bool, ask factAsk) (thingRead, error) {
	ask.Pace = picture.InTurn
	q := groupQuestion{ask.Key, ask.Following, ask.Inputs, string(ask.Treaty), ask.alone, stale}
	read, err := r.coalescer.Do(ctx, q, func(ctx context.Context) (thingRead, error) { return r.readNow(store.ForReaders(ctx), stale, ask) })
	if refused := store.CheckReader(ctx); refused != nil {
		return thingRead{}, refused
	}
	read.verdicts, read.twins, read.links, read.Imports = picture.CloneVerdicts(read.verdicts), slices.Clone(read.twins), slices.Clone(read.links), maps.Clone(read.Imports)
	return read, err
}
