package backup

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/platform/host"
)

// When a network leaves, its stores note which of its reports they hold (package leaving). Each member that
// stayed then fetches what it lacks of those, as an archive like a drive's (lastexport.go, lastimport.go), and the link closes.

// Run keeps one loop going for each open parting.
func (s *Service) Run(ctx context.Context) {
	defer context.AfterFunc(ctx, s.stop)()
	var wg sync.WaitGroup
	defer wg.Wait()
	var running sync.Map
	for {
		changed := s.Board.Changed()
		for _, p := range s.Board.State().Partings() {
			if _, runs := running.LoadOrStore(p, true); !runs {
				wg.Go(func() {
					defer running.Delete(p)
					s.keepParting(p)
				})
			}
		}
		if !host.Pause(s.ctx, time.Hour, changed) {
			return
		}
	}
}

func (s *Service) keepParting(p metadata.Parting) {
	const lookEvery, longestWait = time.Second, 30 * time.Second
	for wait := lookEvery; slices.Contains(s.Board.State().Partings(), p); {
		rerouted := s.Routes.Changed()
		if err := s.part(p); err != nil {
			s.Log.Warn("the last reports of a member that has left have yet to cross", "partner", p.With, "error", err)
			wait = min(2*wait, longestWait)
		} else {
			wait = lookEvery
		}
		if !host.Pause(s.ctx, wait, rerouted) {
			return
		}
	}
}

// part takes a parting as far as it can go now, if this is the store to do so.
func (s *Service) part(p metadata.Parting) error {
	if p.Leaving {
		if err := s.Leaving.Publish(s.ctx, p.Treaty); err != nil {
			return err
		}
	}
	gateways := s.Routes.Gateways(p.With)
	if s.Catalog.Envoy(s.Identity.Network) != s.Identity.Node || len(gateways) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, peers.CallTimeout)
	defer cancel()
	// Whoever signed last is the only one to know. One that knows already refuses to be told.
	_ = s.Board.Tell(ctx, p.With, s.Board.State().TreatyDocuments(p.Treaty))
	if p.Leaving {
		return nil
	}
	return s.takeLeave(p, s.Routes.Endpoint(gateways[rand.N(len(gateways))], p.With, ""))
}
