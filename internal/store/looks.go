package store

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// Looks is what a replica remembers of the reports that it has checked, and that are still on their way to the logs.
// It must outlast all that a saved record does. So a replica takes it from each peer, with the logs, until it is ready and confirmed.
type Looks interface {
	// Pending returns it for some partitions. What it leaves out was in this store's logs before the call returned.
	Pending(parts []record.Partition) []byte
	// Adopt adds what a peer's Pending returned, and syncs it.
	Adopt(pending []byte) error
}

// lacksLooks returns those of some partitions for which a peer may remember looks that this store must.
func (s *Store) lacksLooks(l layout, parts []record.Partition) []record.Partition {
	if s.Looks == nil {
		return nil
	}
	lacks := setOf(append(s.standing.Unready(l), s.standing.Unconfirmed(parts)...))
	return slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return !lacks[p] })
}

// Holds reports whether a partition is a store's under any map that is in use. Another may still have to copy it from there.
func Holds(s *Store, p record.Partition) bool { return s.layout().Holds(s.name, p) }
