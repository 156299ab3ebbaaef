package gossip

import (
	"context"
	"slices"
	"sync"

	"example.org/entente/internal/cluster/metadata"
)

// Unconfirmed asks each store, at its own address, whether it has saved some documents. It returns those that do not say so.
func (b *Board) Unconfirmed(ctx context.Context, docs []metadata.Document) []string {
	stores := b.State().Map(b.c.Identity.Network).Stores
	names := make([]string, len(stores))
	var wg sync.WaitGroup
	for i, store := range stores {
		wg.Go(func() {
			if store.Name != b.c.Identity.Node && b.push(ctx, b.endpoint(store), docs) != nil {
				names[i] = store.Name
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
