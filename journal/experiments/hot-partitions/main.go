// Command hot-partitions shows what weights gain. A network weighs its partitions by its own
// storm, and is then loaded by its partner's: with the same busy things, or with others.
package main

import (
	"fmt"
	"log"
	"maps"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

const observations = 3_000_000

func records(seed uint64, network int) []uint64 {
	c, counts := storm.Config{Seed: seed, Network: network, Sources: 400, Things: 2_000_000, Observations: observations}, make([]uint64, record.Partitions)
	for o := range c.Each {
		counts[record.PartitionOf(c.ThingName(o.Thing))]++
	}
	return counts
}

// busiest returns the load of the busiest store, as a multiple of the mean.
func busiest(m *placement.Map, counts []uint64) float64 {
	load := map[string]uint64{}
	for p, stores := range m.Partitions {
		for _, store := range stores {
			load[store] += counts[p]
		}
	}
	return float64(slices.Max(slices.Collect(maps.Values(load)))) * float64(len(m.Stores)) / (3 * observations)
}

func main() {
	own, partners, elsewhere := records(71, 0), records(71, 1), records(72, 1)
	fmt.Printf("the busiest partition has %.1f times the mean\n", float64(slices.Max(partners))*record.Partitions/observations)
	for _, stores := range []int{12, 48, 96, 256} {
		want := placement.Map{Copies: 3}
		for i := range stores {
			want.Stores = append(want.Stores, placement.Node{Name: fmt.Sprint("s", i), Zone: fmt.Sprint("z", i%3)})
		}
		for _, want.Weights = range [][]int{nil, placement.Weigh(own)} {
			m, err := placement.Plan(nil, want)
			if err != nil {
				log.Fatal(err)
			}
			fmt.Printf("%d stores, weighed %t: %.2f in the same storm, %.2f in another\n", stores, want.Weights != nil, busiest(m, partners), busiest(m, elsewhere))
		}
	}
}
