package store

import (
	"slices"
	"time"

	"example.org/entente/internal/cluster/judging"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// runCrossChecks takes each peer in turn, for its records and its pictures, and each store of each partner that could show up a third.
func (s *Store) runCrossChecks() {
	const every, mostOnALink = 2 * time.Minute, 32
	for turn := 0; host.Pause(s.ctx, every, nil); turn++ {
		state, l := s.Board.State(), s.layout()
		held := record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(s.name, p) })
		peers := slices.DeleteFunc(l.Now.ReplicasOfAny(held), func(name string) bool { return name == s.name })
		if len(peers) > 0 {
			peer := s.peer(peers[turn%len(peers)])
			both := slices.DeleteFunc(held, func(p record.Partition) bool { return !l.Holds(peer.Name, p) })
			if s.comparer.Compare(s.ctx, judging.Peer{Name: peer.Name, Endpoint: peer.Endpoint()}, both); len(state.Others()) > 0 {
				s.crossCheck(s.home, peer.Endpoint(), both)
			}
		}
		for _, partner := range state.Partners() {
			gateways, theirs, led := s.Routes.Gateways(partner), state.Map(partner), record.PartitionsWhere(s.Puller.Leads)
			if len(state.Others()) < 2 || len(gateways) == 0 || theirs == nil || len(led) == 0 {
				continue
			}
			at := turn * mostOnALink % len(led)
			led = slices.Concat(led[at:], led[:at])
			if replicas := theirs.Replicas(led[0]); len(replicas) > 0 {
				store := replicas[turn%len(replicas)]
				led = slices.DeleteFunc(led, func(p record.Partition) bool { return !theirs.Holds(store, p) })
				s.crossCheck(partner, s.Routes.Endpoint(gateways[turn%len(gateways)], partner, store), led[:min(len(led), mostOnALink)])
			}
		}
	}
}

func (s *Store) crossCheck(network string, with rpc.Endpoint, parts []record.Partition) {
	if err := s.checker.Check(s.ctx, network, with, parts); err != nil {
		s.Log.Warn("fetch logs that differ", "network", network, "error", err)
	}
}
