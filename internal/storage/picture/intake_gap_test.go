package picture

import (
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestWhatIsLeftToPullOfAHomeLogIsOneSpan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r, teller := newReplica(seed, policyWith(t, "1", inStep())), record.Intern(networks[0], "crew", "boot", "authority", "level")
		r.Home = networks[0]
		r.read().Pull()
		for at := range uint64(40) {
			span := frontier.Span{Log: frontier.Log{Origin: r.Home}, Range: frontier.Range{From: at, To: at + 1}}
			k := piece{span, []record.Record{{Thing: "road/1", Attribute: "depth", Teller: teller, Seq: at + 1, Value: record.Value{Kind: record.Number, Mant: 1 + rng.Int64N(9)}}}}
			if rng.IntN(5) > 0 {
				r.Note(k.span, k.records)
			}
			r.hold(k)
		}
		if lacking, _ := r.partition(0).behind(r.Frontier(0)); len(lacking) > 1 {
			t.Fatalf("seed %d: it lacks %v", seed, lacking)
		}
		r.check(t)
	}
}
