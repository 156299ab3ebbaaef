package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A store that is moved keeps its key, so the machine that it has left can still run under its name. Only
// the process at the address in force is the store. Any other stands down, and its peers refuse it.

// address returns where this process is known to be, or "" if its folder does not say.
func (s *Store) address() string { return *s.at.Load() }

// Moved fails if the store's address is no longer that of this process, or its site no longer the network's.
func (s *Store) Moved() error {
	if s.Board.State().Superseded() {
		return fmt.Errorf("%w: %w", rpc.ErrOutdated, metadata.ErrSuperseded)
	}
	return s.checkAddress(s.name, s.address())
}

// AtFormerAddress is like Moved, and holds also once the store has been drained.
func (s *Store) AtFormerAddress() bool {
	return slices.Contains(s.Board.State().FormerAddresses(s.name), s.address())
}

func (s *Store) checkAddress(name, address string) error {
	if now := s.layout().Address(name); now != address && now != "" && address != "" {
		return fmt.Errorf("%w: %s has been moved from %s to %s", rpc.ErrOutdated, name, address, now)
	}
	return nil
}

// checkEnds fails if either end of a call, whose caller says where it is, has been moved.
func (s *Store) checkEnds(ctx context.Context, from string) error {
	if err := s.Moved(); err != nil {
		return err
	}
	if from == s.address() { // its own call, perhaps on another's behalf
		return nil
	}
	return s.checkAddress(rpc.Caller(ctx).Node, from)
}

// runAddress takes up a new address that leads to this very process, as another name for its machine does.
// If it leads elsewhere, this one stands down.
func (s *Store) runAddress() {
	for handed := false; ; {
		changed, wait := s.Board.Changed(), time.Hour
		if to := s.layout().Address(s.name); s.checkAddress(s.name, s.address()) != nil {
			there, err := s.whoRuns(s.name, to)
			if err == nil && there.Life != s.life {
				s.standing.forgetPeers()
			}
			if wait = time.Second; err == nil && there.Life == s.life {
				s.at.Store(&to)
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
