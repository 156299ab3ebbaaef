package replica

import (
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// A Source is a peer's replica, as it was when it showed a frontier that this store has since wholly caught up with.
type Source struct {
	Map         placement.ID         // in force there. It counts only while that is in force here
	CalledUnder placement.Addressing // likewise: under another, the name may mean another machine
	MapUnsaved  bool                 // so after a restart it could take writes under an earlier one
	Recovering  bool
	Emptied     bool // it is Recovering, and has lost its notes of its peers too
	Unconfirmed bool // it has restarted, and a replica that could show its disk to be old is yet to be heard
	Copied      Copy
	Disk        string // how a declared loss names its disk
}

// Gone says what a copy of one partition need not wait for.
type Gone struct {
	Dead     func(store string) bool // it has stopped answering
	Declared func(disk string) bool  // a loss of the partition names it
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
	e, outcome := s.evidence(l, p), Covered
	for _, m := range e.toRefill() {
		replicas := m.Replicas(p)
		if heard, sound, _ := e.count(replicas); m.Holds(self, p) && sound <= len(replicas)-m.Majority(p) {
			if outcome = Lost; heard < len(replicas)-1 {
				return Pending
			}
		}
	}
	return outcome
}

// Unsure reports whether a Recovering replica's Coverage needs a source that is Unconfirmed, and if so which replicas have yet to be heard.
func (s *Set) Unsure(l peers.Layout, self string, p record.Partition) (unsure bool, unheard []string) {
	e := s.evidence(l, p)
	for _, m := range e.toRefill() {
		var silent []string
		replicas, sure := m.Replicas(p), 0
		for _, name := range replicas {
			if source, heard := e.sources[name]; !heard && name != self {
				silent = append(silent, name)
			} else if heard && !source.Recovering && !source.Unconfirmed {
				sure++
			}
		}
		if m.Holds(self, p) && sure <= len(replicas)-m.Majority(p) {
			unsure, unheard = true, append(unheard, silent...)
		}
	}
	return unsure, unheard
}

// toRefill returns the maps under which a Recovering replica may have acknowledged something that no source has copied.
func (e evidence) toRefill() []*placement.Map {
	maps, _ := e.uncovered()
	if maps[0].Parent == "" { // a new map of the root's may have other stores, and the replica must get back its documents too
		return e.Maps()
	}
	return maps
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

// evidence is those sources of one replica that count under one layout.
type evidence struct {
	peers.Layout
	partition record.Partition
	sources   map[string]Source
}

func (s *Set) evidence(l peers.Layout, p record.Partition) evidence {
	e := evidence{l, p, map[string]Source{}}
	for name, source := range s.sources[p] {
		if source.Map == l.ID() && source.CalledUnder == l.Now.Addressing() {
			e.sources[name] = source
		}
	}
	return e
}

// count returns how many of some stores have been heard, how many of those were not
// Recovering, and how many of those can take no more writes under an earlier map.
func (e evidence) count(names []string) (heard, sound, fenced int) {
	for _, name := range names {
		source, ok := e.sources[name]
		if !ok {
			continue
		}
		if heard++; !source.Recovering {
			if sound++; !source.MapUnsaved {
				fenced++
			}
		}
	}
	return heard, sound, fenced
}

// anyCopy reports whether the Copy of some source that is not Recovering passes a test.
func (e evidence) anyCopy(test func(Copy) bool) bool {
	for _, source := range e.sources {
		if !source.Recovering && test(source.Copied) {
			return true
		}
	}
	return false
}

// uncovered returns the maps from the last for which a source has copied, which has all that was saved under the others. If none has, it returns them all.
func (e evidence) uncovered() (maps []*placement.Map, copied bool) {
	maps = e.Maps()
	for i, m := range slices.Backward(maps) {
		if e.anyCopy(func(c Copy) bool { return c.covers(e.Layout, m) }) {
			return maps[i:], true
		}
	}
	return maps, false
}

// coversEarlierMaps reports whether the sources have all that was saved under earlier maps, and no more can be.
// One must have copied for some map. Of that and each later one, a majority must be fenced.
func (e evidence) coversEarlierMaps(gone Gone) bool {
	maps, copied := e.uncovered()
	holders := e.Holders(e.partition)
	if _, sound, _ := e.count(holders); !copied && sound < len(holders) {
		return false
	}
	for i, m := range maps[:len(maps)-1] {
		if _, _, fenced := e.count(m.Replicas(e.partition)); fenced < m.Majority(e.partition) && !e.fencedAgain(maps[i:], gone) {
			return false
		}
	}
	return true
}

// fencedAgain is for the first of some maps, whose majority may have died since it was repaired. A copy from before a move
// has fenced a majority of the machines of its day. That holds again once the stores that have moved since are fenced
// too. One that has lost its disk cannot say what it saved meanwhile with a store that is now silent, so it counts only once that loss is declared.
// One that moved onto an empty disk saved nothing before it had refilled, and that took a fenced store, which told it of the later map.
func (e evidence) fencedAgain(maps []*placement.Map, gone Gone) bool {
	return e.anyCopy(func(c Copy) bool {
		return c.descendsFrom(maps) && !slices.ContainsFunc(maps[0].Replicas(e.partition), func(name string) bool {
			source, heard := e.sources[name]
			if e.Now.MovedSince(c.Under, name) {
				return !heard || source.MapUnsaved || source.Recovering && !e.Now.MovedEmptySince(c.Under, name) && !gone.Declared(source.Disk)
			}
			return !heard && !gone.Dead(name)
		})
	})
}
