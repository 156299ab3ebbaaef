package gossip

import (
	"context"
	"slices"

	"example.org/entente/internal/cluster/metadata"
)

// HearOfSite takes a charter.State.SiteProof of home from anyone, and nothing else that comes with it. It tells the stores in reach.
func (b *Board) HearOfSite(docs []metadata.Document) {
	state := b.State()
	if shown, _ := state.AddShared(docs...); shown.Site(state.Home()) > state.Site(state.Home()) {
		ctx, cancel := context.WithTimeout(context.Background(), homeTimeout)
		defer cancel()
		news := slices.DeleteFunc(shown.SiteProof(state.Home()), func(doc metadata.Document) bool { return state.Has(doc.ID()) })
		_ = b.Publish(ctx, news...) // they count here even if no majority is in reach, and gossip does the rest
	}
}
