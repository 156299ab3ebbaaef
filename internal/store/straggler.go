package store

import (
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
)

// canSpare reports whether a replica is a swamped straggler, and some imported spans can get their majorities without any such.
func (s *Store) canSpare(l layout, replica string, spans []frontier.Span) bool {
	swamped := s.Puller.Stragglers.Swamped
	return swamped(replica) && !slices.ContainsFunc(spans, func(span frontier.Span) bool {
		p := span.Log.Partition
		return !s.peers.HasMajority(l, p, func(peer *peers.Peer) bool { return peer.Down() || !s.keeps(l, peer.Name, p) || swamped(peer.Name) })
	})
}
