package picture

import (
	"math/rand/v2"
	"slices"
	"testing"

	"entente/internal/gist"
	"entente/internal/record"
)

func TestGistsGiveThePictureOfTheirRecords(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	eachTangle(t, func(t *testing.T, rng *rand.Rand, records []record.Record) {
		p := filled(policy)
		for block := range slices.Chunk(records, 1+rng.IntN(len(records))) {
			for _, network := range networks {
				w := gist.NewWriter(nil)
				for _, run := range runs(canonical(slices.DeleteFunc(slices.Clone(block), func(r record.Record) bool { return r.Teller.Network != network }))) {
					w.Add(run)
				}
				if err := w.Close().Each(network, func(run gist.Run) { p.ApplyEnds(run.Ends, run.Firsts, nil) }); err != nil {
					t.Fatal(err)
				}
			}
		}
		same(t, look(p), look(filled(policy, records...)))
	})
}
