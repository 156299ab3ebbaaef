package replica

import (
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// A Source is a peer's replica, as it was when it showed a frontier that this store has since wholly caught up with.
type Source struct {
	Map        placement.ID // in force there. It counts only while that is in force here
	MapUnsaved bool         // so after a restart it could take writes under an earlier one
	Recovering bool
	Copied     placement.ID
	Disk       string // how a declared loss names its disk
}

// Coverage is what its sources show of a Recovering replica.
type Coverage int

// The kinds of Coverage.
const (
	// Pending means that some replica has yet to be heard, and is needed.
	Pending Coverage = iota
	// Covered means that every majority which the replica was part of has a sound member among the sources.
	Covered
	// Lost means that all have been heard, and too few have kept their disks.
	Lost
)

// Coverage says whether a Recovering replica has got back all that it acknowledged.
func (s *Set) Coverage(l peers.Layout, self string, p record.Partition) Coverage {
	e, outcome := s.evidence(l, self, p), Covered
	for _, m := range l.Maps() {
		replicas := m.Replicas(p)
		if heard, sound, others := e.count(replicas); m.Holds(self, p) && sound <= len(replicas)-m.Majority(p) {
			if outcome = Lost; heard < others {
				return Pending
			}
		}
	}
	return outcome
}

// LostDisks returns the disks of a replica's sources that are Recovering too, and whether all of them are.
func (s *Set) LostDisks(p record.Partition) (disks []string, all bool) {
	for _, source := range s.sources[p] {
		if source.Recovering {
			disks = append(disks, source.Disk)
		}
	}
	return disks, len(disks) == len(s.sources[p])
}

// evidence is the sources of one replica, under one layout.
type evidence struct {
	peers.Layout
	self      string
	partition record.Partition
	sources   map[string]Source
}

func (s *Set) evidence(l peers.Layout, self string, p record.Partition) evidence {
	return evidence{l, self, p, s.sources[p]}
}

// count returns how many of the others among names have been heard, how many of
// those were not Recovering, and how many others there are.
func (e evidence) count(names []string) (heard, sound, others int) {
	for _, name := range names {
		if name == e.self {
			continue
		}
		others++
		if source, ok := e.sources[name]; ok && source.Map == e.ID() {
			if heard++; !source.Recovering {
				sound++
			}
		}
	}
	return heard, sound, others
}

// coversEarlierMaps reports whether the sources, with this store, have all that was saved under earlier maps, and no more
// can be. One that has copied for the map in force is enough. Otherwise a majority of each earlier map must have that map
// on disk, which fences their writes, and one of those must have all that came before.
func (e evidence) coversEarlierMaps(own Source) bool {
	for _, source := range e.sources {
		if source.Map == e.ID() && !source.Recovering && hasCopied(source.Copied, e.Now) {
			return true
		}
	}
	_, sound, others := e.count(e.Holders(e.partition))
	complete := sound == others && !own.Recovering
	for _, m := range e.Before {
		fenced := 0
		for _, name := range m.Replicas(e.partition) {
			source := e.sources[name]
			if name == e.self {
				source = own
			}
			if source.Map == e.ID() && !source.Recovering && !source.MapUnsaved {
				fenced, complete = fenced+1, complete || hasCopied(source.Copied, e.Before[0])
			}
		}
		if fenced < m.Majority(e.partition) {
			return false
		}
	}
	return complete
}
