package storm

import (
	"testing"

	"example.org/entente/internal/model/record"
)

func TestAConfinedStormKeepsItsThingsApartInFewPartitions(t *testing.T) {
	t.Parallel()
	w, seen := Config{Seed: 3, Things: 2000, Linked: 1, Partitions: 8}.With(Field), map[string]bool{}
	for thing := range w.Things {
		for network := range 2 {
			id := w.IDIn(network, w.ThingName(thing))
			if record.PartitionOf(id) >= 8 || seen[id] {
				t.Fatalf("%s is in partition %d, or names two things", id, record.PartitionOf(id))
			}
			seen[id] = true
		}
	}
}
