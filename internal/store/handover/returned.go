package handover

import (
	"fmt"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
)

// allay ends the suspicions that were raised because this store was away while its partitions were copied.
// It first sees that a majority of each partition's replicas have all that it has.
func (g *Giver) allay(l peers.Layout) error {
	var ends []metadata.Document
	for _, loss := range g.Board.State().Suspicions() {
		if g.Standing.CanAllay(loss.Suspicion) {
			ends = append(ends, loss.Allay(g.Identity))
		}
	}
	// A machine that the store has left cannot speak for its present one.
	if left := g.Process.Moved() != nil || g.Process.AtFormerAddress(); left || len(ends) == 0 {
		return nil
	}
	if err := g.swapDocuments(l); err != nil {
		return err
	}
	if !g.Standing.HasSaved(l) { // after a restart it could take writes under the earlier map
		return peers.NotReady(g.Peers.Self)
	}
	for _, p := range record.PartitionsWhere(func(p record.Partition) bool { return len(g.Ledger.Frontier(p)) > 0 }) {
		if err := g.handOver(l, p); err != nil {
			return fmt.Errorf("partition %d: %w", p, err)
		}
	}
	return g.Board.Publish(g.Peers.Context, ends...)
}
