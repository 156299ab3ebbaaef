package handover

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// Former machines that are wiped, and started from old folders, take themselves for a network that has lost every disk. Nothing that they
// hold can tell them otherwise. So the network keeps calling their addresses, and they wait for such a call before they declare that loss.

// Dismiss is the one method that is also called at a retired key.
const Dismiss = "store/dismiss"

// callDismiss shows a former machine the documents by which it has left. Only one that had no disk takes them, so no copy can depose the network.
const callDismiss rpc.Method[[]metadata.Document, looked] = Dismiss

func (g *Giver) serveDismiss(ctx context.Context, docs []metadata.Document) (looked, error) {
	// One that was also provisioned again takes itself for a new network. It does not say that it is emptied, so it is shown only retirements.
	if founded := g.founded.Load(); g.emptied() || founded != nil && time.Since(*founded) < time.Minute {
		g.Board.Hold(docs...)
	}
	return g.serveLook(ctx, nil)
}

// emptied reports whether this process is of stores that have all lost their disks and have not been told to go on.
func (g *Giver) emptied() bool {
	return g.Process.Bereft.Load() ||
		slices.ContainsFunc(g.Board.State().OpenLosses(), func(l metadata.Loss) bool { return l.Documents && !l.RolledBack })
}

// noteFounding is called before the store has met any other.
func (g *Giver) noteFounding() {
	if state := g.Board.State(); g.Standing.Refilled() && g.holdsNoReport() && !state.HasRun() && state.LatestMap().Version == 1 {
		g.founded.Store(new(time.Now()))
	}
}

func (g *Giver) holdsNoReport() bool {
	return !slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool { return len(g.reportsIn(p)) > 0 })
}

// reportsIn returns what this machine holds of home's reports.
func (g *Giver) reportsIn(p record.Partition) frontier.Frontier {
	return g.Ledger.View(p, func(log frontier.Log) bool { return g.isHome(log) && log.Lane != frontier.Private })
}

// dismiss gives a former machine some documents, unless this site may itself be a copy.
func (g *Giver) dismiss(name, address string, docs []metadata.Document) (looked, error) {
	if state := g.Board.State(); !g.Standing.Refilled() || len(state.OpenLosses()) > 0 || state.AwaitsTakeover() || state.Rehearses() || state.Superseded() {
		docs = nil
	}
	ctx, cancel := context.WithTimeout(g.Peers.Context, lookTimeout)
	defer cancel()
	return callDismiss.Call(ctx, rpc.At(g.Transport, name, address), docs)
}

// runArrival signs that this store has run whole at its address. A later loss there is then no rebuilding, and the store is not provisioned again.
func (g *Giver) runArrival() {
	for {
		changed, wait := g.Board.Changed(), time.Hour
		whole := g.Standing.Refilled() // before the documents, which have any loss that made it so
		state, address := g.Board.State(), g.Peers.Layout().Address(g.Peers.Self)
		switch {
		case g.isFormer() || state.AwaitsTakeover() || state.RanAt(g.Peers.Self, address):
		case whole:
			g.Board.Hold(state.NewRanAt(g.Identity, address))
		default:
			wait = time.Second
		}
		if !host.Pause(g.Peers.Context, wait, changed) {
			return
		}
	}
}
