package store

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store/barrier"
)

// Nothing of home's leaves the network before it is saved, so a report that comes back and that no store has is a loss. A partner fetches,
// and asks for summaries of, only what a watch or an inventory has offered. Inventories and archives are default reads, which show nothing unsaved.

// Offerable returns what a watch may offer of each of some partitions. It also returns those of which it left something out,
// for which the watch can give no import point: what a majority does not confirm now may have been saved all the same.
func (r *exportRound) Offerable(ctx context.Context, parts []record.Partition) (offers map[record.Partition]frontier.Frontier, unsaved []record.Partition) {
	const patience = time.Second // for which one partition may hold up the others
	s, l := r.store, r.layout
	offers, own := map[record.Partition]frontier.Frontier{}, barrier.Shown{}
	for _, p := range parts {
		offers[p] = r.apartFromRestored(s.ledger.Visible(p, isShared))
		own[p] = s.frontier(p, func(log frontier.Log) bool { return isShared(log) && s.isHome(log) }) // second, so it has all that is offered
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if s.barrier.EnsureSaved(ctx, l, own, true) == nil {
		return offers, nil
	}
	for _, p := range parts {
		if left := own[p].Minus(s.barrier.Saved(p)); len(left) > 0 {
			offers[p], unsaved = frontier.Of(offers[p].Minus(frontier.Of(left))), append(unsaved, p)
		}
	}
	return offers, unsaved
}

// apartFromRestored leaves out home's logs from before an open loss that left no replica. A restore may not yet have brought the marks that recall some of their records.
func (r *exportRound) apartFromRestored(held frontier.Frontier) frontier.Frontier {
	for _, loss := range r.open {
		if loss.Documents && !loss.RolledBack && len(held) > 0 && slices.Contains(loss.Partitions, held[0].Log.Partition) {
			held = held.Only(func(log frontier.Log) bool { return !r.store.isHome(log) || log.Life.Began().After(loss.Date()) })
		}
	}
	return held
}
