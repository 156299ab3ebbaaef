package picture

import (
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

func TestOneSourcesClaimsAreThoseThatTheWholeFactHas(t *testing.T) {
	t.Parallel()
	policy := policyWith(t, "1", inStep())
	for seed := range uint64(20) {
		records := history(rand.New(rand.NewPCG(seed, 3)))
		p := filled(policy, records[:len(records)/2]...)
		var whole run.Entry
		_, err := p.entry(&whole, keyOf(bridge))
		must(t, err)
		want := func(teller *record.Teller) (seq uint64, reported, witnessed bool) {
			for _, c := range whole.Claims {
				if witnessed = witnessed || c.Teller.Witness == teller.Witness; c.Teller.Session == teller.Session {
					seq, reported = max(seq, c.Seq), true
				}
			}
			return seq, reported, witnessed
		}
		for _, r := range records {
			seq, reported, witnessed := want(r.Teller)
			if got, has := p.HighestSeq(bridge, r.Teller); got != seq || has != reported || p.HasWitness(bridge, r.Teller) != witnessed {
				t.Fatalf("seed %d: %s has number %d, want %d", seed, r.Teller.Source, got, seq)
			}
		}
	}
}
