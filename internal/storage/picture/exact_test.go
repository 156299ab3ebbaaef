package picture

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// checkReckonings compares each partition's with a picture that knows of no group, and has only the things with no statement.
func (l *lodging) checkReckonings(when string) {
	for _, n := range l.parts {
		var records []record.Record
		linked := map[string]bool{}
		for log, held := range l.logs {
			for i := 0; log.Partition == n && i < len(held); i++ {
				if records = append(records, held[i]); record.IsLink(held[i].Attribute) {
					linked[held[i].Thing] = true
				}
			}
		}
		var want record.Sum
		filled(l.Policy(), slices.DeleteFunc(records, func(r record.Record) bool { return linked[r.Thing] })...).Read(func(v View) { want = v.Totals().Digest })
		p := l.Partition(n)
		got := p.Reckon(func(prepare, look func()) error { prepare(); look(); return nil })
		if must(l.t, p.Err()); got.Alone != want || got.Linked != (len(linked) > 0) {
			l.t.Fatalf("%s: partition %d has %+v, want %v and %d linked ids", when, n, got, want, len(linked))
		}
	}
}

func TestAReckoningDoesNotDependOnWhenGroupsWereJudged(t *testing.T) {
	t.Parallel()
	seeds := uint64(30)
	if testing.Short() {
		seeds = 3
	}
	policies := []*verdict.Policy{
		policyWith(t, "1", inStep()), policyWith(t, "2", timeline.Evidence{}), policyWith(t, "3", inStep(), verdict.Source{Network: networks[0], Name: "source-2"}),
	}
	for seed := range seeds {
		rng, l := rand.New(rand.NewPCG(seed, 4)), newLodging(t, seed, policies[0])
		var ids []string
		for _, letter := range "abcdABC" {
			ids = append(ids, fmt.Sprintf("bridge/%c%d", letter, seed))
		}
		for round := range uint32(12) {
			records := tangle(rng, rng.IntN(12), 4)
			for i := range records {
				records[i].Thing = pick(rng, ids...)
			}
			if pair := rng.Perm(len(ids)); rng.IntN(4) == 0 {
				said := saying(ids[pair[0]], ids[pair[1]], pick(rng, "same", "same", "undo", "apart", "part"), 2*round+2)
				records = append(records, slices.DeleteFunc(said, func(record.Record) bool { return rng.IntN(3) == 0 })...)
			}
			l.save(records...)
			switch rng.IntN(8) {
			case 0:
				l.Close()
				l.start(pick(rng, policies...))
			case 1:
				l.SetPolicy(pick(rng, policies...))
			}
			if when := fmt.Sprintf("seed %d, round %d", seed, round); rng.IntN(3) > 0 {
				l.checkReckonings(when)
			}
			if rng.IntN(2) == 0 {
				l.judge()
				l.checkReckonings(fmt.Sprintf("seed %d, round %d, judged", seed, round))
			}
			for _, n := range l.parts {
				if rng.IntN(3) == 0 {
					must(t, l.Partition(n).Tend(true))
				}
			}
		}
	}
}
