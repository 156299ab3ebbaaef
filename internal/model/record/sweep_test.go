package record_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"weak"

	"example.org/entente/internal/model/record"
)

func sweepTwice() {
	record.Sweep()
	record.Sweep()
}

func TestATellerThatNothingNamesIsFreed(t *testing.T) {
	record.Sweep()
	teller := weak.Make(record.Intern("freed", "crew", "a boot that is over", "test", "officer"))
	if record.Sweep(); teller.Value() == nil {
		t.Fatal("it was freed before it had been silent from one sweep to the next")
	}
	if record.Sweep(); teller.Value() != nil || record.Footprint("freed", "crew") != 0 {
		t.Errorf("it has outlived two sweeps, and takes %d bytes", record.Footprint("freed", "crew"))
	}
}

func TestAGenerationKeepsItsIndexes(t *testing.T) {
	g := record.Current()
	first := record.Intern("held", "crew", "first", "test", "officer").Index
	sweepTwice()
	second := record.Intern("held", "crew", "second", "test", "officer").Index
	sweepTwice()
	if a, b := g.Teller(first).Boot, g.Teller(second).Boot; a != "first" || b != "second" {
		t.Errorf("the boots are %q and %q", a, b)
	}
}

func TestAScanOfNamesStaysUnderTheCeiling(t *testing.T) {
	const ceiling = 2 << 20
	sweepTwice()
	record.SweepPast(ceiling, ceiling/8)
	defer record.SweepPast(0, 0)
	for i := range 50_000 {
		teller := record.Intern("scanned", fmt.Sprint(i), "b", "test", "officer")
		if held := record.Footprint("scanned", ""); held > ceiling*5/4 || max(teller.Index, teller.Session, teller.Witness) > 20_000 {
			t.Fatalf("%d names take %d bytes, and the last is %+v", i, held, *teller)
		}
	}
}

// The model is the names themselves. Each goroutine holds a few tellers, and lets many go.
func TestHeldTellersShareNumbersJustIfTheyShareNamesAcrossSweeps(t *testing.T) {
	var all sync.WaitGroup
	for seed := range uint64(4) {
		all.Go(func() {
			random := rand.New(rand.NewPCG(seed, 3))
			name := func(n int) string { return fmt.Sprint(random.IntN(n)) }
			var held [12]*record.Teller
			for step := range 40_000 {
				if random.IntN(500) == 0 {
					record.Sweep()
				}
				a := record.Intern("swept"+name(2), name(20), record.JoinBoot(name(100), []string{"", "x", "y"}[random.IntN(3)]), "test", name(2))
				for _, b := range held[:min(step, len(held))] {
					source := a.Network == b.Network && a.Source == b.Source
					session := source && a.JoinedBoot == b.JoinedBoot
					if source != (a.SourceIndex == b.SourceIndex) || (source && a.WitnessName == b.WitnessName) != (a.Witness == b.Witness) ||
						session != (a.Session == b.Session) || (session && a.Level == b.Level) != (a == b) || (a == b) != (a.Index == b.Index) {
						t.Errorf("seed %d, step %d: %+v and %+v", seed, step, *a, *b)
						return
					}
				}
				if step < len(held) || random.IntN(100) == 0 {
					held[step%len(held)] = a
				}
			}
		})
	}
	all.Wait()
}
