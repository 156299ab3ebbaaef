package gossip

import (
	"context"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// Machines that stores have left may run again, find their disks empty or behind, and declare a loss. That is no loss
// of the network's. So once there has been a move, only stores at their present addresses pass on word of a loss.

// HasLeftIf gives the board a way to tell whether its store has left this machine. Call it before Register and Run.
func (b *Board) HasLeftIf(left func() bool) { b.left = left }

func (b *Board) hasLeft() bool { return b.left != nil && b.left() }

// omitsLosses reports whether losses, and their ends, are left out of exchanges with a home peer.
func (b *Board) omitsLosses(with peer) bool {
	return b.State().Moves() > 0 && (with.gateway || b.c.Identity.Role == trust.RoleGateway || b.hasLeft())
}

// admitFromGateway allows for a gateway that has yet to hear of the move.
func admitFromGateway(state *metadata.State, docs ...metadata.Document) (*metadata.State, error) {
	if state.Moves() > 0 {
		docs = metadata.WithoutLosses(docs)
	}
	return state.Admit(docs...)
}

// askOfMoves takes a home store's documents before an exchange that could give it an open loss.
func (b *Board) askOfMoves(ctx context.Context, to rpc.Endpoint, with peer, how manner) error {
	if with != (peer{}) || how.onlyTake || len(b.State().OpenLosses()) == 0 {
		return nil
	}
	return b.TakeFrom(ctx, to)
}
