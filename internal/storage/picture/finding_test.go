package picture

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

func TestEchoesOfHearsayDieOutAndLeaveNoFollowerBehind(t *testing.T) {
	t.Parallel()
	policy := policyWith(t, "1", inStep())
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 1))
		p, relays, reboots := filled(policy), 1+rng.IntN(3), rng.IntN(2)
		held := answer.Summary{Network: networks[0], Source: "crew", Boot: "b1", Seq: 1}
		var mark Mark
		for round, woken := 0, true; woken; round++ {
			if round > 2*countedEchoes {
				t.Fatalf("seed %d: the echoes go on", seed)
			}
			for relay := range relays {
				own := tellerOf((relay+int(seed))%2, relay, 2)
				r := report(record.Intern(own.Network, own.Source, fmt.Sprint("b", round*reboots), own.Authority, own.Level), uint64(round), int32(round), "closed")
				// A relay that names no original is taken to name its own report.
				of := pick(rng, held, answer.Summary{Network: own.Network, Source: own.Source, Boot: r.Teller.Boot, Seq: r.Seq})
				r.Extra = &record.Extra{Repeats: fmt.Sprintf(`{"network":%q,"source":%q,"boot":%q,"seq":%d}`, of.Network, of.Source, of.Boot, of.Seq)}
				p.Apply([]record.Record{r})
			}
			p.Read(func(v View) {
				var told []answer.Summary
				told, mark, _ = v.Changes(mark, 1)
				if woken = len(told) > 0; woken {
					held = told[0]
				}
			})
			if listed := look(p).Stored[bridge]; held.Status != "hearsay" || !reflect.DeepEqual(held, listed) {
				t.Fatalf("seed %d: a follower holds %+v, and a list %+v", seed, held, listed)
			}
		}
	}
}
