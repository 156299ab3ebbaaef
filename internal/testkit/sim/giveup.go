package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

// giveUpDestroyed does what an operator must once a loss is suspected for want of a store that was destroyed before it was drained.
// It leaves alone a suspicion that a store has yet to end, or should have ended by handing over.
func (n *network) giveUpDestroyed() error {
	running := n.allStores()[0].running()
	if running == nil {
		return nil
	}
	suspected := running.Board.State().Suspicions()
	if slices.ContainsFunc(suspected, func(l metadata.Loss) bool { return l.Suspicion.Emptied }) {
		return errors.New("the disks have yet to be vouched for")
	} else if len(suspected) == 0 || slices.ContainsFunc(suspected, func(l metadata.Loss) bool { return !n.awaitsDestroyed(l) }) {
		return nil
	}
	n.w.note("accept the loss", "network", n.name, "store", suspected[0].Suspicion.Absent)
	return n.operatorClient().AcceptLoss(n.w.ctx)
}

func (n *network) awaitsDestroyed(l metadata.Loss) bool {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	return l.OfAbsentStore() && slices.Contains(n.dead, l.Suspicion.Absent)
}

// vouchForDisks ends each suspicion that an emptied store has raised beside a restarted one, and those for want of a destroyed store that
// keep a write waiting. An operator would accept a loss. This leaves none on record, so that every later check is that of a network which has lost nothing.
func (w *world) vouchForDisks() {
	for w.sleep(time.Second) {
		w.mu.Lock()
		networks := slices.Clone(w.networks)
		w.mu.Unlock()
		for _, n := range networks {
			for _, m := range n.allStores() {
				n.vouchAt(m)
			}
		}
	}
}

func (n *network) vouchAt(m *machine) {
	running := m.running()
	if running == nil {
		return
	}
	for _, l := range running.Board.State().Suspicions() {
		if l.Suspicion.Emptied || n.keptWaiting.Load() && n.awaitsDestroyed(l) {
			n.w.note("vouch for the disks", "network", n.name, "store", l.Suspicion.Absent)
			ctx, cancel := context.WithTimeout(n.w.ctx, time.Second)
			_ = running.Board.Publish(ctx, l.Allay(m.identity)) // it is tried again
			cancel()
		}
	}
}
