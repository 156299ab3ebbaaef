package timeline

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

// Stores tell of each gap from eras and times of their own. Once all are truly bounded, every era is related to the last, and none falsely.
func TestBoundedGapsRelateErasTruly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 5))
		var e Evidence
		var eras []Instant // each with its last reading; labels are the true time
		for wall := time.Unix(1_800_000_000, 0); len(eras) < 2+int(seed%4); {
			era := Instant{EraKey{Network: "norvale", Era: record.NewEra(wall, rng.Uint32())}, 20_000 + rng.Int64N(1e7)}
			for i, before := range eras {
				if i == len(eras)-1 {
					e.Crossings = append(e.Crossings, Crossing{A: before.EraKey, B: era.EraKey, Sent: before.MS, Latest: 100, OneWay: true})
				}
				for range rng.IntN(3) {
					e.Crossings = append(e.Crossings, Crossing{A: before.EraKey, B: era.EraKey, Sent: rng.Int64N(before.MS), Latest: rng.Int64N(era.MS), OneWay: true})
				}
			}
			eras, wall = append(eras, era), era.Label().Add(time.Duration(1+rng.IntN(1e5))*time.Second)
		}
		last := eras[len(eras)-1]
		for left := len(eras) - 1; left > 0; left-- {
			gaps := slices.DeleteFunc(NewOrder(e).Gaps("norvale"), func(g Gap) bool { return g.Measured })
			if _, related := NewOrder(e).Floor(eras[0].EraKey, 0, last.EraKey); related || len(gaps) != left {
				t.Fatalf("seed %d: with %d gaps left, those listed are %+v, and the first era's relation to the last is %t", seed, left, gaps, related)
			}
			g := gaps[rng.IntN(left)]
			most := g.To.Label().Sub(g.From.Label()) + time.Duration(rng.IntN(2))*time.Hour
			e.Crossings = append(e.Crossings, Crossing{A: g.From.EraKey, B: g.To.EraKey, Sent: g.From.MS, Back: g.From.MS + most.Milliseconds(), Earliest: g.To.MS, Latest: g.To.MS})
		}
		for _, era := range eras {
			due := Instant{era.EraKey, rng.Int64N(1e9)}
			if ms, related := NewOrder(e).Floor(due.EraKey, due.MS, last.EraKey); !related || (Instant{last.EraKey, ms}).Label().After(due.Label()) {
				t.Fatalf("seed %d: %s is taken to come no earlier than %s, %t", seed, due.Label(), Instant{last.EraKey, ms}.Label(), related)
			}
		}
	}
}
