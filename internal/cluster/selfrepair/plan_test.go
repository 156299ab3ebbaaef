package selfrepair

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// found returns a first map. With no zones, each store is in its own.
func found(t testing.TB, stores, zones, copies int) *placement.Map {
	want := placement.Map{Copies: copies}
	for i := range stores {
		want.Stores = append(want.Stores, placement.Node{Name: fmt.Sprintf("s%03d", i)})
		if zones > 0 {
			want.Stores[i].Zone = fmt.Sprint("z", i%zones)
		}
	}
	m, err := placement.Plan(nil, want)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func seeds(usual uint64) uint64 {
	if testing.Short() {
		return usual / 10
	}
	return usual
}

func roomForAllBut(m *placement.Map, dead []string) map[string]int {
	room := map[string]int{}
	for _, store := range m.Stores {
		if !slices.Contains(dead, store.Name) {
			room[store.Name] = math.MaxInt
		}
	}
	return room
}

func apply(t testing.TB, m *placement.Map, moves []placement.Move) *placement.Map {
	if len(moves) == 0 {
		return m
	}
	next, err := m.Apply(&placement.Repair{Parent: m.ID, Number: m.ID.Repair() + 1, Moves: moves})
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// unreached plays a partner, which tries each name of the root's roster through a gateway. It counts the partitions that it gets from nobody.
func unreached(m *placement.Map, dead []string) (n int) {
	standIns := m.StandIns()
	for p, names := range m.Root().Partitions {
		if !slices.ContainsFunc(names, func(name string) bool {
			answering := slices.DeleteFunc(append(slices.Clone(standIns[name]), name), func(s string) bool { return slices.Contains(dead, s) })
			return len(answering) > 0 && m.Holds(answering[0], record.Partition(p))
		}) {
			n++
		}
	}
	return n
}

// Stores die, some at once, and come back. The model is the plain rule: a dead replica stays only if no live store is in a free zone.
func TestRepairsRestoreEveryCopyThatZonesAllow(t *testing.T) {
	t.Parallel()
	for seed := range seeds(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		m := found(t, 6+r.IntN(30), []int{0, 3, 4, 6}[r.IntN(4)], []int{3, 3, 5}[r.IntN(3)])
		var dead []string
		for range 20 {
			if len(dead) > 0 && r.IntN(4) == 0 {
				dead = dead[1:]
			}
			for range 1 + r.IntN(2) {
				if name := m.Stores[r.IntN(len(m.Stores))].Name; !slices.Contains(dead, name) && m.WithoutMajority(append(dead, name)) == 0 {
					dead = append(dead, name)
				}
			}
			room := roomForAllBut(m, dead)
			moves, unplaced := Plan(m, dead, room)
			if slices.ContainsFunc(moves, func(move placement.Move) bool { return room[move.From] > 0 || room[move.To] == 0 }) {
				t.Fatalf("seed %d: with %v dead, the moves are %v", seed, dead, moves)
			}
			m = apply(t, m, moves)
			zones := m.Zones()
			for p, replicas := range m.Partitions {
				for i, name := range replicas {
					if room[name] > 0 {
						continue
					}
					unplaced--
					for store := range room {
						if others := slices.Delete(slices.Clone(replicas), i, i+1); m.Copies == 3 && zones.Admit(others, store) {
							t.Fatalf("seed %d: partition %d stays on %v, though %s could take the place of %s", seed, p, replicas, store, name)
						}
					}
				}
			}
			if n := unreached(m, dead); n > 0 || unplaced != 0 {
				t.Fatalf("seed %d: a partner reaches no replica of %d partitions, and the count of those unplaced is out by %d", seed, n, unplaced)
			}
		}
	}
}

func TestAPartnerOutlastsTheNextDeathToo(t *testing.T) {
	t.Parallel()
	for seed := range seeds(10) {
		m := found(t, 48, 3, 3)
		var dead []string
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(48)[:20] {
			dead = append(dead, m.Stores[i].Name)
			if n := unreached(m, dead); n > 0 {
				t.Fatalf("seed %d: until death %d is repaired, a partner reaches no replica of %d partitions", seed, len(dead), n)
			}
			moves, _ := Plan(m, dead, roomForAllBut(m, dead))
			m = apply(t, m, moves)
		}
	}
}

func TestTheFirstDeathIsSpreadWithinTheRoom(t *testing.T) {
	t.Parallel()
	m := found(t, 48, 3, 3)
	dead := []string{"s000"}
	moves, _ := Plan(m, dead, roomForAllBut(m, dead))
	next := apply(t, m, moves)
	for _, store := range m.Stores {
		if held := len(next.Held(store.Name)); held > 18 {
			t.Errorf("%s has gone from 16 replicas to %d", store.Name, held)
		}
	}
	if moves, unplaced := Plan(m, dead, map[string]int{"s003": 5, "s004": 99}); len(moves) != 5 || unplaced != 11 {
		t.Errorf("with room for 5 in the zone, %d are moved and %d unplaced", len(moves), unplaced)
	}
}

func BenchmarkPlanForAZoneOf64(b *testing.B) {
	m := found(b, 256, 4, 3)
	var dead []string
	for i := 0; i < 256; i += 4 {
		dead = append(dead, m.Stores[i].Name)
	}
	for room := roomForAllBut(m, dead); b.Loop(); {
		Plan(m, dead, room)
	}
}
