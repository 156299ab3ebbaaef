package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

// Each story is one of the ways in which a far network asks for inventories: as any member or as an entrusted one, and
// with every member upgraded or with one whose upgrade nobody has heard of, as a relay can bring about.
func TestARelayCannotPassOnAPointWithoutWhatItsOriginHasDisowned(t *testing.T) {
	for seed := range uint64(8) {
		entrusted, allUpgraded, theft := seed&1 > 0, seed&2 > 0, seed&4 > 0
		t.Run(fmt.Sprintf("entrusted %t, all upgraded %t, theft %t", entrusted, allUpgraded, theft), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				origin, far, lying := w.beforeASilentRelay()
				relay := w.networks[1]
				if !allUpgraded {
					w.found("aldmoor", 1) // which has no link
				}
				w.bootUnderAnOldTreaty()
				if entrusted {
					origin.share("substation", relay.name, far.name)
					relay.share("substation", origin.name, far.name)
					far.share("substation", origin.name, relay.name)
				}
				for range random.IntN(3) {
					origin.retiresAThief()
				}
				origin.opensABridge()
				time.Sleep(time.Duration(20+random.IntN(20)) * time.Second)
				w.await(time.Minute, far.imported(origin, origin.now()))
				if behind := origin.state().PartnersBefore(metadata.Protocol3); allUpgraded != (len(behind) == 0) || entrusted != far.state().Sharing().Entrusts(origin.name, far.name) {
					w.Fatalf("the story is not set up: the origin has not heard from %v", behind)
				}

				lying.Store(true)
				time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
				disown := origin.revokesCrew
				if theft {
					disown = origin.retiresAThief
				}
				disowned := disown()
				origin.populate(1 + random.IntN(20))
				if time.Sleep(time.Minute); far.imported(origin, disowned)() == nil {
					w.Fatal("the point has passed a document that was withheld")
				}
				lying.Store(false)
				w.await(time.Minute, far.imported(origin, origin.now()))
				if got, want := far.state().StolenKeys(origin.name), origin.state().StolenKeys(origin.name); len(got) != len(want) {
					w.Errorf("%d of %d stolen keys are known", len(got), len(want))
				}
			})
		})
	}
}
