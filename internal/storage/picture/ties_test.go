package picture

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

func TestARepeatIsRevivedWhenItsUnreadableOriginalIsSuperseded(t *testing.T) {
	policy, source := policyWith(t, "1", inStep()), tellerOf(0, 1, 3)
	first, later := report(source, 1, 0, "closed"), report(source, 2, 30, "closed")
	first.Extra, later.Extra = &record.Extra{Unknown: "?"}, &record.Extra{Unknown: "?"}
	repeat := report(tellerOf(0, 2, 3), 1, 10, "closed")
	repeat.Extra = &record.Extra{Repeats: fmt.Sprintf(`{"network":%q,"source":%q,"boot":%q,"seq":1}`, source.Network, source.Source, source.Boot)}
	p := Open(Config{Limits: Limits{BusyClaims: 1}}, policy).Partition(0)
	p.Apply([]record.Record{first, repeat, report(tellerOf(0, 3, 3), 1, 20, "open")})
	p.Fact(policy, bridge, Span{Limit: 1})
	p.Apply([]record.Record{later})
	if v, _ := p.Fact(policy, bridge, Span{Limit: 1}); !slices.Contains(v.Reasons, "repeated-hazard") {
		t.Errorf("the reasons are %v", v.Reasons)
	}
}

func TestASieveLacksNoTieThatATableFinds(t *testing.T) {
	t.Parallel()
	var sifted, found int
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		places := 1 + rng.IntN(1<<rng.IntN(24))
		table, ties := tieTableOf(nil, places), []verdict.Tie{1, math.MaxUint32}
		var links []uint64
		for i := range min(places, 300) {
			ties, links = append(ties, verdict.Tie(rng.Uint32()|1)), append(links, table.link(ties[i], rng.IntN(places)))
		}
		table.bytes = table.with(links, nil)
		sieve := newTieSieve(len(links) << rng.IntN(12))
		sieve.add(&table)
		for _, near := range ties {
			for bit := range 33 {
				tie := near ^ 1<<bit
				has, lacks := table.find(tie, func(int) {}) > 0, sieve.lacks(tie)
				if sifted, found = sifted+int(mark(lacks, 1)), found+int(mark(has, 1)); has && lacks {
					t.Fatalf("seed %d: the sieve lacks %x", seed, tie)
				}
			}
		}
	}
	if sifted == 0 || found == 0 {
		t.Errorf("%d ties were sifted out, and %d found", sifted, found)
	}
}
