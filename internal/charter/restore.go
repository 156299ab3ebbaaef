package charter

import (
	"errors"
	"slices"

	"entente/internal/placement"
	"entente/internal/trust"
)

// Restore is Admit for the documents of home's backup. The network stays on the machines that it has
// now. What a key that has since been replaced had forbidden is signed again, as in Reinstate.
func (s *State) Restore(by trust.Signer, docs ...Document) (*State, error) {
	var entries []*entry
	var wanted []Document
	for _, doc := range docs {
		if e, err := open(doc); err == nil && e.Anchor == s.home && !s.Has(e.ID) {
			entries = append(entries, e)
		} else {
			wanted = append(wanted, doc)
		}
	}
	entries = s.withoutOtherMachines(entries)
	for _, e := range entries {
		wanted = append(wanted, e.Document)
	}
	next, refused := s.Admit(wanted...)
	var void []Document
	for _, e := range entries {
		if next.parties[s.home].disowns(e) {
			void = append(void, e.Document)
		}
	}
	next, err := next.Add(next.Reinstate(by, void)...)
	return next, errors.Join(refused, err)
}

// withoutOtherMachines drops new addresses, each map that does not follow on from those held
// with stores that are in use, and the word that such a map is settled.
func (s *State) withoutOtherMachines(entries []*entry) []*entry {
	var offered []*placement.Map
	for _, e := range entries {
		if e.Kind == kindMap {
			offered = append(offered, e.body.(*layout).m)
		}
	}
	slices.SortFunc(offered, func(a, b *placement.Map) int { return a.Version - b.Version })
	elsewhere := func(store placement.Node) bool {
		return !slices.ContainsFunc(s.MapsAhead(), func(m *placement.Map) bool { _, ok := m.Store(store.Name); return ok })
	}
	kept := slices.Clone(s.signed)
	for _, m := range offered {
		if len(kept) > 0 && m.Version == kept[len(kept)-1].Version+1 && !slices.ContainsFunc(m.Stores, elsewhere) {
			kept = append(kept, m)
		}
	}
	return slices.DeleteFunc(entries, func(e *entry) bool {
		switch b := e.body.(type) {
		case *addresses:
			return true
		case *layout:
			return !slices.ContainsFunc(kept, func(m *placement.Map) bool { return m.ID == b.m.ID })
		case *settled:
			return !slices.ContainsFunc(kept, func(m *placement.Map) bool {
				return m.Version == b.Map && (b.Digest == "" || b.Digest == m.ID.Digest())
			})
		}
		return false
	})
}
