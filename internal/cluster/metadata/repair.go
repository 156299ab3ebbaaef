package metadata

import (
	"cmp"
	"errors"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// A repair's documents stay at home, so they spend no budget of a partner's, and a partner need not understand them.
// Partners go on by the root's roster, and gateways pass their calls to placement.Map.StandIns.

// A repair is a store's proposal. It has no effect until a repairStep names it.
type repair struct {
	placement.Repair
	id placement.ID
}

func (r *repair) check() error {
	r.id = r.ID()
	return r.Check()
}

// A repairStep is a store's word that a repair has begun, or has settled.
type repairStep struct {
	Map     placement.ID `json:"map"`
	Settled bool         `json:"settled,omitempty"`
	// Moves is State.Moves at the store that found it settled.
	Moves int `json:"moves,omitempty"`
}

func (r *repairStep) check() error {
	if r.Map.Repair() == 0 {
		return errors.New("it names no repair")
	}
	return nil
}

// NewRepair returns a store's proposal of a repair. NewBegun puts it in force.
func NewRepair(id *trust.Identity, r *placement.Repair) Document {
	return id.Document(kindRepair, repair{Repair: *r})
}

// LastRepair returns the highest number that a repair of the root's map in force has been given, or 0.
func (s *State) LastRepair() (number int) {
	now := s.Map(s.Home())
	for _, e := range s.byKind[kindRepair] {
		if id := e.body.(*repair).id; now != nil && id.Root() == now.ID.Root() {
			number = max(number, id.Repair())
		}
	}
	return number
}

// withRepairs adds to the root's maps, which are sorted by ID, the repairs that have begun. One
// that breaks the rules of placement.Map.Apply, or whose parent is not held, is passed over.
func (s *builder) withRepairs(maps []*placement.Map, done *progress) []*placement.Map {
	for _, e := range s.byKind[kindRepairStep] {
		step := e.body.(*repairStep)
		done.note(step.Map, step.Settled && step.Moves >= s.Moves())
	}
	byID := map[placement.ID]*placement.Map{}
	for _, m := range maps {
		byID[m.ID] = m
	}
	parentsFirst := func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.body.(*repair).id, b.body.(*repair).id), compareEntries(a, b))
	}
	for _, e := range slices.SortedFunc(slices.Values(s.byKind[kindRepair]), parentsFirst) {
		r := e.body.(*repair)
		if !done.begun[r.id] || byID[r.id] != nil || byID[r.Parent] == nil {
			continue
		}
		if m, err := byID[r.Parent].Apply(&r.Repair); err == nil {
			byID[r.id], maps = m, append(maps, m)
		}
	}
	slices.SortStableFunc(maps, compareMaps)
	return maps
}
