package metadata

import (
	"bytes"
	"errors"
	"reflect"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

const (
	// HandedOver is the kind of the memo by which a drained store says that it has the only copy of nothing. It has no body.
	HandedOver = "handed over"
	// leftOut is the kind of the memo whose body is the ID of a document that a restore did not bring.
	leftOut = "left out"
)

// Restore is Admit for the documents of home's backup. The network stays on the machines that it has
// now. What a key that has since been replaced had forbidden is signed again, as in Reinstate.
// A memo stands for each document that is left out, so that the next backup is not taken to have lost it.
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
	offered := entries
	entries = withoutHandOvers(s, withoutOtherMachines(s, slices.Clone(offered)))
	kept := map[*entry]bool{}
	for _, e := range entries {
		kept[e] = true
	}
	var memos []Document
	for _, e := range offered {
		if kept[e] {
			wanted = append(wanted, e.Document)
		} else if !slices.ContainsFunc(s.Statements(leftOut), func(m Statement) bool { return !m.Shared && bytes.Equal(m.Body, e.ID[:]) }) {
			memos = append(memos, by.Document(kindMemo, statement{Kind: leftOut, Body: e.ID[:]}))
		}
	}
	next, refused := s.Admit(append(wanted, keepRestored(s, by, docs, entries)...)...)
	var void []Document
	for _, e := range entries {
		if next.parties[s.home].disowns(e) {
			void = append(void, e.Document)
		}
	}
	next, err := next.Add(append(memos, next.Reinstate(by, void)...)...)
	return next, errors.Join(refused, err)
}

// withoutOtherMachines drops repairs, new addresses and their sites, each map that does not follow on from those held or
// that moves a partition, a store or a gateway, and the word of a move that has not been made here.
func withoutOtherMachines(s *State, entries []*entry) []*entry {
	var offered []*placement.Map
	for _, e := range entries {
		if e.Kind == kindMap {
			offered = append(offered, e.body.(*layout).m)
		}
	}
	slices.SortFunc(offered, func(a, b *placement.Map) int { return a.Version - b.Version })
	// Addresses that are held apply to every map.
	s.readdress(offered)
	kept, now := slices.Clone(s.signed), s.LatestMap()
	for _, m := range offered {
		if now != nil && m.Version == kept[len(kept)-1].Version+1 && reflect.DeepEqual(m.Partitions, now.Partitions) &&
			includes(now.Stores, m.Stores) && includes(m.Gateways, now.Gateways) {
			kept = append(kept, m)
		}
	}
	return slices.DeleteFunc(entries, func(e *entry) bool {
		switch b := e.body.(type) {
		case *addresses, *repair, *repairStep:
			return true
		case *site:
			return !s.Has(b.needs())
		case *layout:
			return !slices.ContainsFunc(kept, func(m *placement.Map) bool { return m.ID == b.m.ID })
		case *settled:
			return !s.bearsOut(b, kept)
		}
		return false
	})
}

// withoutHandOvers drops the word that a store has handed everything over, if it is still to be drained here.
func withoutHandOvers(s *State, entries []*entry) []*entry {
	var docs []Document
	for _, e := range entries {
		docs = append(docs, e.Document)
	}
	all, _ := s.Add(docs...) // only to learn who signed what
	early := map[trust.DocumentID]bool{}
	for _, word := range all.Statements(HandedOver) {
		early[word.Document.ID()] = slices.ContainsFunc(s.MapsAhead(), func(m *placement.Map) bool { _, named := m.Store(word.Node); return named })
	}
	return slices.DeleteFunc(entries, func(e *entry) bool { return early[e.ID] })
}

// includes reports whether each of some nodes is among all, at the same address.
func includes(all, some []placement.Node) bool {
	return !slices.ContainsFunc(some, func(n placement.Node) bool {
		return !slices.ContainsFunc(all, func(o placement.Node) bool { return o.Name == n.Name && o.Address == n.Address })
	})
}
