package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

func stores(n, zones int) []Node {
	nodes := make([]Node, n)
	for i := range nodes {
		nodes[i] = Node{Name: fmt.Sprintf("s%03d", i), Address: fmt.Sprintf("s%d:1", i)}
		if zones > 0 {
			nodes[i].Zone = fmt.Sprint("z", i%zones)
		}
	}
	return nodes
}

func plan(t testing.TB, previous *Map, want Map) *Map {
	t.Helper()
	m, err := Plan(previous, want)
	if err == nil {
		err = m.Check()
	}
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// loads returns the weight that each store holds, and that it writes.
func loads(m *Map) (held, written []int) {
	held, written = make([]int, len(m.Stores)), make([]int, len(m.Stores))
	for p, names := range m.Partitions {
		weight := 1
		if m.Weights != nil {
			weight = m.Weights[p]
		}
		for i, name := range names {
			s := slices.IndexFunc(m.Stores, func(n Node) bool { return n.Name == name })
			if held[s] += weight; i == 0 {
				written[s] += weight
			}
		}
	}
	return held, written
}

func spread(load []int) int { return slices.Max(load) - slices.Min(load) }

func zonesOf(m *Map, p record.Partition) int {
	zones := map[string]bool{}
	for _, name := range m.Replicas(p) {
		store, _ := m.Store(name)
		zones[store.Zone] = true
	}
	return len(zones)
}

func TestEvenAndAcrossZones(t *testing.T) {
	for _, c := range []struct{ stores, zones, copies int }{
		{1, 0, 3}, {2, 0, 3}, {3, 0, 3}, {4, 0, 3}, {7, 0, 5}, {6, 2, 3}, {6, 3, 3}, {12, 3, 5}, {12, 4, 3}, {30, 5, 5}, {100, 0, 3}, {99, 3, 3}, {300, 10, 3},
	} {
		m := plan(t, nil, Map{Stores: stores(c.stores, c.zones), Copies: c.copies})
		if held, written := loads(m); spread(held) > 1 || spread(written) > 1 {
			t.Errorf("%+v: replicas differ by %d and writers by %d", c, spread(held), spread(written))
		}
		for p := 0; p < record.Partitions && c.zones > 0; p++ {
			if got := zonesOf(m, record.Partition(p)); got != min(c.zones, c.copies) {
				t.Fatalf("%+v: partition %d is in %d zones", c, p, got)
			}
		}
	}
}

func TestOnlyWhatMustMoveDoes(t *testing.T) {
	for _, c := range []struct{ from, to, zones int }{{3, 4, 0}, {6, 12, 3}, {12, 4, 0}, {12, 6, 3}, {100, 101, 0}, {100, 99, 0}, {5, 5, 0}} {
		before := plan(t, nil, Map{Stores: stores(c.from, c.zones), Copies: 3})
		after := plan(t, before, Map{Stores: stores(c.to, c.zones), Copies: 3})
		// What leaves with the drained stores must move, and so must the new stores' share.
		heldBefore, _ := loads(before)
		held, written := loads(after)
		must := 0
		for _, n := range slices.Concat(heldBefore[min(c.from, c.to):], held[min(c.from, c.to):]) {
			must += n
		}
		if got := Moves(before, after); got != must || spread(held) > 1 || spread(written) > 1 {
			t.Errorf("%+v: moved %d, must move %d; spread %d and %d", c, got, must, spread(held), spread(written))
		}
		if again := plan(t, after, *after); !reflect.DeepEqual(again.Partitions, after.Partitions) || again.Version != 3 {
			t.Errorf("%+v: planning the same stores again changed the map", c)
		}
	}
}

func TestReplacementTakesOverExactly(t *testing.T) {
	before := plan(t, nil, Map{Stores: stores(9, 3), Copies: 3})
	nodes := stores(9, 3)
	nodes[4].Name = "new"
	after := plan(t, before, Map{Stores: nodes, Copies: 3})
	if held, _ := loads(before); Moves(before, after) != held[4] {
		t.Errorf("moved %d replicas in place of the %d that the old store held", Moves(before, after), held[4])
	}
}

func TestNewZoneIsUsed(t *testing.T) {
	before := plan(t, nil, Map{Stores: stores(4, 2), Copies: 3})
	after := plan(t, before, Map{Stores: append(stores(4, 2), Node{Name: "far", Zone: "far"}), Copies: 3})
	for p := range record.Partitions {
		if zonesOf(after, record.Partition(p)) != 3 {
			t.Fatalf("partition %d is not in all three zones", p)
		}
	}
}

func TestHotPartitions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	counts := make([]uint64, record.Partitions)
	for p := range counts {
		counts[p] = 800 + random.Uint64N(200)
		if p%37 == 0 {
			counts[p] *= 6
		}
	}
	blind := plan(t, nil, Map{Stores: stores(30, 3), Copies: 3})
	weighed := plan(t, blind, Map{Stores: blind.Stores, Copies: 3, Weights: Weigh(counts)})
	blind.Weights = weighed.Weights
	before, _ := loads(blind)
	after, _ := loads(weighed)
	t.Logf("busiest over idlest: %d/%d before, %d/%d after %d moves", slices.Max(before), slices.Min(before), slices.Max(after), slices.Min(after), Moves(blind, weighed))
	if spread(after)*10 > slices.Max(after) || spread(after) >= spread(before) {
		t.Errorf("loads %v are not within a tenth", after)
	}
}

func TestOrderOfStoresDoesNotMatter(t *testing.T) {
	nodes := stores(10, 3)
	a := plan(t, nil, Map{Stores: nodes, Copies: 3})
	slices.Reverse(nodes)
	if b := plan(t, nil, Map{Stores: nodes, Copies: 3}); !reflect.DeepEqual(a, b) {
		t.Error("maps differ")
	}
}

func TestRefusals(t *testing.T) {
	for cause, want := range map[string]Map{
		"at least one store": {Copies: 3},
		"want 3 or 5":        {Stores: stores(4, 0), Copies: 4},
		"two nodes":          {Stores: stores(3, 0), Gateways: []Node{{Name: "s000"}}, Copies: 3},
		"same address":       {Stores: append(stores(3, 0), Node{Name: "x", Address: "s0:1"}), Copies: 3},
		"want a weight":      {Stores: stores(3, 0), Copies: 3, Weights: []int{1}},
	} {
		if _, err := Plan(nil, want); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func BenchmarkPlan(b *testing.B) {
	before := plan(b, nil, Map{Stores: stores(50, 5), Copies: 3})
	for b.Loop() {
		plan(b, before, Map{Stores: stores(100, 5), Copies: 3})
	}
}

func TestAWriterCopiesToFewStores(t *testing.T) {
	for _, c := range []struct{ stores, zones int }{{12, 0}, {13, 0}, {40, 0}, {41, 0}, {42, 3}, {100, 0}, {256, 0}} {
		m := plan(t, nil, Map{Stores: stores(c.stores, c.zones), Copies: 3})
		pairs, heirs := map[[2]string]bool{}, map[[2]string]int{}
		for _, names := range m.Partitions {
			pairs[[2]string{names[0], names[1]}], pairs[[2]string{names[0], names[2]}] = true, true
			heirs[[2]string{names[0], names[1]}]++
		}
		if len(pairs) > 5*c.stores || c.stores%3 == 0 && len(pairs) > 2*c.stores+6 {
			t.Errorf("%+v: a writer copies to %.1f stores on average", c, float64(len(pairs))/float64(c.stores))
		}
		for pair, n := range heirs {
			if n > record.Partitions/c.stores/2+1 {
				t.Errorf("%+v: %s would take over %d of the partitions that %s writes", c, pair[1], n, pair[0])
				break
			}
		}
	}
}
