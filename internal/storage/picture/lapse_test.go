package picture

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

// longHistory is a history of some months, in which a bulletin's serial rises.
func longHistory(rng *rand.Rand) []record.Record {
	records := history(rng)
	last := slices.MaxFunc(records, func(a, b record.Record) int { return int(a.Seq) - int(b.Seq) }).Seq
	step := pick[int32](rng, 45, 100, 300) * 24 * 60 * 240 / int32(last+1)
	for i := range records {
		r := &records[i]
		if r.Stamp.Latest == record.NoLatest {
			continue
		}
		shift := int32(r.Seq) * step
		if r.Stamp.Latest += shift; r.Stamp.Bounded() {
			r.Stamp.Earliest += shift
		}
		if r.Extra != nil && r.Extra.Bulletin != "" && rng.IntN(10) > 0 {
			r.Extra = new(*r.Extra)
			r.Extra.Bulletin = fmt.Sprint("urn:bulletin:", r.Seq/30)
			r.Value = record.TextValue([]string{"open", "closed"}[r.Seq/30%2])
		}
	}
	return records
}

func TestJudgingTheLiveClaimsEqualsJudgingAllWhileTheyLapse(t *testing.T) {
	t.Parallel()
	compareLiveWithAll(t, longHistory)
}

// Stores take a long history in any order and lots, and tidy as they go.
func TestStoresThatDropLapsedClaimsHaveThePictureOfOneThatIsRebuilt(t *testing.T) {
	t.Parallel()
	all, told, kept := policies(t), 0, 0
	seeds := []uint64{904076} // in which a repeat is an echo only while a report is a marker
	for n := range *busySeeds {
		seeds = append(seeds, *firstBusySeed+n)
	}
	for _, seed := range seeds {
		rng := rand.New(rand.NewPCG(seed, 4))
		policy, records := pick(rng, all[1:]...), longHistory(rng)
		want := look(filled(policy, canonical(records)...))
		for range 3 {
			p := Open(Config{Limits: Limits{BusyClaims: pick(rng, 1, 1<<30), RecentBytes: 1 << 10}}, policy).Partition(0)
			for _, run := range scrambled(rng, records) {
				if p.Apply(run); rng.IntN(10) == 0 {
					must(t, p.Tend(true))
				}
			}
			if same(t, look(p), want); t.Failed() {
				t.Fatalf("seed %d", seed)
			}
		}
		told, kept = told+len(records), kept+want.Verdicts[bridge].InputCount
	}
	t.Logf("%d of %d records are inputs", kept, told)
}
