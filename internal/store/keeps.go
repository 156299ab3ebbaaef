package store

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// leavesToOthers reports whether this store should pass on reads of a partition. With
// a disk that takes no writes it falls behind on imports, and its barriers would fail.
func (s *Store) leavesToOthers(l layout, p record.Partition) bool {
	return s.failing() && s.othersKeep(l, p)
}

func (s *Store) othersKeep(l layout, p record.Partition) bool {
	return slices.ContainsFunc(l.Now.Replicas(p), func(name string) bool { return name != s.name && s.keeps(l, name, p) })
}

// keeps reports whether a replica is live, has caught up with a partition, and can write.
func (s *Store) keeps(l layout, name string, p record.Partition) bool {
	peer := s.peer(name)
	if peer.Self() {
		return s.standing.Ready(l, p) && !s.failing()
	}
	peer.mu.Lock()
	unready := peer.unready[p]
	peer.mu.Unlock()
	return !unready && !peer.StoresNothing()
}

func (s *Store) spreadNews() {
	s.activity.news.Add(1)
	s.replicas.Range(func(_, p any) bool { p.(*peer).poked.Raise(); return true })
}

// ReachesMajority reports whether most of a partition's replicas are answering this store.
func (s *Store) ReachesMajority(p record.Partition) bool {
	replicas := s.layout().Now.Replicas(p)
	return 2*len(slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return s.peers.Get(name).Stalled() })) > len(replicas)
}
