package storm

import (
	"testing"

	"example.org/entente/internal/model/record"
)

func TestOwnIDsAreDistinctAndSortUnlike(t *testing.T) {
	for _, variant := range []Variant{Reference, UUID, Field} {
		w := Config{Seed: 1, Things: 5000, Sources: 20, Observations: 100, Linked: 1}.With(variant)
		seen := map[string]bool{}
		for network := range 3 {
			alike, compared, last := 0, 0, map[string]string{}
			for i := range w.Things {
				name := w.ThingName(i)
				id, kind := w.IDIn(network, name), record.KindOf(name)
				if seen[record.Fold(id)] || record.KindOf(id) != kind {
					t.Fatalf("%s: network %d calls %s %s", variant, network, name, id)
				}
				if other, has := last[kind]; has {
					if compared++; name < other == (id < w.IDIn(network, other)) {
						alike++
					}
				}
				seen[record.Fold(id)], last[kind] = true, name
			}
			if network > 0 && alike > compared*3/4 {
				t.Errorf("%s: network %d sorts %d of %d neighbours as the first does", variant, network, alike, compared)
			}
		}
	}
}
