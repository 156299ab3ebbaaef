package metadata

import (
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// A former site has the stores' names and keys, and can finish a change of map or repair itself. What it has settled says nothing of the
// network's own disks. So a map is settled only by a store that knew of every move, or by the root as it signed one. Until then it has only begun.

// NewSettled returns a store's word that every partition has moved to where a map puts it. It must have asked the machines at the addresses in s.
func (s *State) NewSettled(id *trust.Identity, m placement.ID) Document {
	if m.Repair() == 0 {
		return id.Document(kindSettled, settled{Map: m.Version(), Digest: m.Digest(), Moves: s.Moves()})
	}
	return id.Document(kindRepairStep, repairStep{Map: m, Settled: true, Moves: s.Moves()})
}

// NewSettled is State.NewSettled for a store that knows of no move.
func NewSettled(id *trust.Identity, m placement.ID) Document { return new(State).NewSettled(id, m) }

// sinceTheLastMove returns what still counts of all the progress of the root's maps, which are this State's own copies.
// A map that is no longer settled gets the one that was settled before it as its Parent.
func (s *builder) sinceTheLastMove(maps []*placement.Map, words []settled, ever *progress) *progress {
	var vouched []placement.ID
	for _, e := range s.byKind[kindAddresses] {
		if id := e.body.(*addresses).Settled; id != "" {
			vouched = append(vouched, id)
		}
	}
	if len(vouched) == 0 {
		return ever
	}
	now := progressOf(maps, slices.DeleteFunc(words, func(word settled) bool { return word.Moves < s.Moves() }))
	now.begun = ever.begun
	for _, id := range vouched {
		now.note(id, true)
	}
	var last placement.ID
	for _, m := range maps {
		if ever.settled[m.ID] && !now.settled[m.ID] {
			m.Parent = max(last, highestBelow(vouched, m.ID))
		}
		if ever.settled[m.ID] {
			last = m.ID
		}
	}
	return now
}

func highestBelow(ids []placement.ID, bound placement.ID) (highest placement.ID) {
	for _, id := range ids {
		if id < bound {
			highest = max(highest, id)
		}
	}
	return highest
}
