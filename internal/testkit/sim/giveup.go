package sim

import (
	"slices"

	"example.org/entente/internal/cluster/metadata"
)

// giveUpDestroyed does what an operator must once a loss is suspected for want of a store that was destroyed before it was drained, or has lost its disk.
// It leaves alone a suspicion that a store has yet to end, or should have ended by handing over.
func (n *network) giveUpDestroyed() error {
	running := n.allStores()[0].running()
	if running == nil {
		return nil
	}
	suspected := running.Board.State().Suspicions()
	canEnd := func(l metadata.Loss) bool {
		n.w.mu.Lock()
		defer n.w.mu.Unlock()
		return !l.OfAbsentStore() || !l.Suspicion.Emptied && !slices.Contains(n.dead, l.Suspicion.Absent)
	}
	if len(suspected) == 0 || slices.ContainsFunc(suspected, canEnd) {
		return nil
	}
	n.w.note("accept the loss", "network", n.name, "store", suspected[0].Suspicion.Absent)
	return n.operatorClient().AcceptLoss(n.w.ctx)
}
