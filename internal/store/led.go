package store

import "example.org/entente/internal/model/record"

// LedShard is LedShards for one partition.
func LedShard(s *Store, p record.Partition) (_ Shard, leads bool) {
	if l := s.layout(); !s.standing.Ready(l, p) || s.peers.First(l.Now.Replicas(p)) != s.name {
		return Shard{}, false
	}
	return s.shard(p), true
}
