package divide

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/sharing"
)

// formerGrants returns what home should now state as caught up, of the kinds that former members gave to all.
// Such an origin can date no grant. So a member that has caught up vouches for what it holds, and one that holds the same has caught up too.
func (c *Worker) formerGrants(ctx context.Context, state *metadata.State) (caughtUp []sharing.Grant, _ error) {
	const lookEvery = 10 * time.Second
	rules, home := state.Sharing(), state.Home()
	var open []sharing.Grant
	for _, origin := range state.Others() {
		for _, reader := range append(slices.Clone(state.Partners()), home) {
			if state.HasLeft(origin) && rules.Aware(reader) && !state.Withholds(origin, reader) {
				open = append(open, rules.Lifted(origin, reader)...)
			}
		}
	}
	if len(open) == 0 || time.Since(c.lookedAtFormer) < lookEvery {
		return nil, nil
	}
	c.lookedAtFormer = time.Now()
	held, _, err := c.Catalog.Taker.Take(ctx, inventory.Shared)
	if err != nil {
		return nil, err
	}
	for _, g := range open {
		holders := slices.DeleteFunc(slices.Clone(state.Partners()), func(partner string) bool {
			return state.Withholds(g.Origin, partner) || state.Withholds(partner, g.Origin)
		})
		if word, isNew := rules.Vouch(g, home, holders, held.Spans); isNew && !slices.Contains(caughtUp, word) {
			caughtUp = append(caughtUp, word)
		}
	}
	return caughtUp, nil
}
