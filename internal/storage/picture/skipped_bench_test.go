package picture

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

// BenchmarkBusiestLinked times a read of the storm's busiest thing under two linked ids, at a hundredth of its size, a tenth and all.
func BenchmarkBusiestLinked(b *testing.B) {
	const reports = 1_470_000 // in each network
	for _, v := range []storm.Variant{storm.Reference, storm.Field} {
		for _, size := range []int{reports / 100, reports / 10, reports} {
			b.Run(fmt.Sprint(v, "/", size), func(b *testing.B) {
				p, page := linkedPicture(Limits{}, policyWith(b, "1", inStep())), Span{Limit: 100}
				c := storm.Config{Seed: 4, Sources: 4000, Things: 1, Observations: size}
				for c.Network = range 2 {
					runs := dealtRuns(c.With(v), 1, func(_ *storm.Observation, r *record.Record) int { r.Thing = linkedBridges[c.Network]; return 0 })
					p.picture.AddRun([]frontier.Span{{Log: frontier.Log{Origin: networks[c.Network]}, Range: frontier.Range{To: 1}}}, runs[0])
				}
				for name, live := range map[string]*Live{"whole": nil, "live": LiveFor(page)} {
					b.Run(name, func(b *testing.B) {
						_, members, rounds := readLinked(b, p, live, page, false)
						for b.ReportAllocs(); b.Loop(); {
							readLinked(b, p, live, page, false)
						}
						b.ReportMetric(float64(len(members[0].Facts.on(bridge.Attribute))+len(members[1].Facts.on(bridge.Attribute))), "claims")
						b.ReportMetric(float64(rounds), "rounds")
					})
				}
			})
		}
	}
}
