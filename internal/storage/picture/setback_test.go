package picture

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
)

const hereAndThere = `{"type":"MultiPoint","coordinates":[[1,2],[10.5,-20.25]]}`

// A sensor dates its reports, and now and then reboots, withdraws, sends an old report late, or has its clock set back.
// A crew of each network places the thing too. It must be shown where it was last seen, and only there while dates are in order.
func TestAThingIsShownWhereASensorLastSawItWhateverItsClock(t *testing.T) {
	t.Parallel()
	policy := policyWith(t, "1", inStep())
	for seed := range uint64(600) {
		rng := rand.New(rand.NewPCG(seed, 3))
		sensor, crew, neighbour := tellerOf(1, 1, 2), tellerOf(1, 2, 2), tellerOf(0, 2, 2)
		reboot := func(name string, n int) {
			sensor = record.Intern(sensor.Network, sensor.Source, fmt.Sprint(name, n), sensor.Authority, sensor.Level)
		}
		var records, own []record.Record // of the sensor's network, and of the other
		var slow int32
		var want string
		late, inOrder := seed%3 == 0, true
		for n := range 2 + rng.IntN(8) {
			now, place := int32(1000+100*n), fmt.Sprintf(`{"type":"Point","coordinates":[%d,50]}`, 1+n)
			if n > 0 && rng.IntN(4) == 0 {
				records, want = append(records, said(crew, uint64(n), now, place)), place
				continue
			} else if n > 0 && rng.IntN(4) == 0 {
				own, want = append(own, said(neighbour, uint64(n), now, place)), place
				continue
			} else if rng.IntN(4) == 0 {
				reboot("boot", n)
			}
			odd := n > 0 && rng.IntN(3) == 0
			if inOrder = inOrder && !odd; odd && late {
				records = append(records, dated(said(sensor, uint64(2*n+1), now, place), 900))
				continue
			} else if odd {
				slow += pick[int32](rng, 1000, 600_000, 14_000_000)
			}
			switch rng.IntN(6) {
			case 0:
				records = append(records, dated(withdrawn(report(sensor, uint64(2*n), now-10, "")), now-10-slow/2))
			case 1:
				records = append(records, withdrawn(report(sensor, uint64(2*n), now-10, "")))
				reboot("after a withdrawal", n)
			}
			records, want = append(records, dated(said(sensor, uint64(2*n+1), now, place), now-slow)), place
		}
		rng.Shuffle(len(records), reflect.Swapper(records))
		early := filled(policy, own...)
		summarize(t, early, summary.All, nil, slices.Clone(records), nil)
		whole, at := look(filled(policy, slices.Concat(records, own)...)).Verdicts[bridge], geometry.PlaceOf(want)
		if got := whole.Place(); !got.Known() || !liesOn(at, got) || inOrder && got != at {
			t.Fatalf("seed %d: it is drawn at %v, and was last seen at %s", seed, whole.Position, want)
		} else if fromSummary := look(early).Verdicts[bridge]; fromSummary.Place() != got {
			t.Fatalf("seed %d: from its summary it is drawn at %v, and from its records at %v", seed, fromSummary.Position, whole.Position)
		}
	}
}
