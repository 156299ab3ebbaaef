package handover

import (
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
)

// leftMemo is the kind of the memo by which a machine that its store has left says that it has handed over. Its body is its address.
const leftMemo = "left"

// runAddress takes up a new address that leads to this very process, as another name for its machine does.
// If it leads elsewhere, this one stands down.
func (g *Giver) runAddress() {
	for handed := false; ; {
		changed, wait := g.Board.Changed(), time.Hour
		if to := g.Peers.Layout().Address(g.Peers.Self); g.Process.CheckAddress() != nil {
			there, err := g.whoRuns(g.Peers.Self, to)
			if err == nil && there.Life != g.Life {
				g.Standing.ForgetPeers()
			}
			if wait = time.Second; err == nil && there.Life == g.Life {
				g.Process.TakeUp(to)
			} else if !handed {
				err = g.standDown()
				g.noteWithheld(err)
				if handed = err == nil; handed {
					g.Board.Hold(metadata.NewStatement(g.Identity, leftMemo, []byte(g.Process.Address()), false))
					g.Log.Info("handed everything over; this machine may be switched off")
				} else {
					g.Log.Debug("hand over what this machine holds", "error", err)
				}
			}
		}
		if !host.Pause(g.Peers.Context, wait, changed) {
			return
		}
	}
}
