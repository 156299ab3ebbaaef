package store

import (
	"time"

	"example.org/entente/internal/platform/host"
)

// runAddress takes up a new address that leads to this very process, as another name for its machine does.
// If it leads elsewhere, this one stands down.
func (s *Store) runAddress() {
	for handed := false; ; {
		changed, wait := s.Board.Changed(), time.Hour
		if to := s.layout().Address(s.name); s.Process.CheckAddress() != nil {
			there, err := s.whoRuns(s.name, to)
			if err == nil && there.Life != s.life {
				s.standing.forgetPeers()
			}
			if wait = time.Second; err == nil && there.Life == s.life {
				s.Process.TakeUp(to)
			} else if !handed {
				err = s.standDown()
				s.noteWithheld(err)
				if handed = err == nil; handed {
					s.Log.Info("handed everything over; this machine may be switched off")
				} else {
					s.Log.Debug("hand over what this machine holds", "error", err)
				}
			}
		}
		if !host.Pause(s.ctx, wait, changed) {
			return
		}
	}
}
