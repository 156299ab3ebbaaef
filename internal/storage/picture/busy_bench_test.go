package picture

import (
	"fmt"
	"runtime"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/testkit/storm"
)

// BenchmarkBusiest times a write and a read of the storm's busiest thing, which has a place, at a hundredth of its size, a tenth and all.
func BenchmarkBusiest(b *testing.B) {
	const reports = 1_470_000 // in each network
	for _, v := range []storm.Variant{storm.Reference, storm.Field} {
		for _, size := range []int{reports / 100, reports / 10, reports} {
			b.Run(fmt.Sprint(v, "/", size), func(b *testing.B) {
				pic := New(policyWith(b, "1", inStep()))
				c := storm.Config{Seed: 4, Sources: 4000, Things: 1, Observations: size}
				for c.Network = range 2 {
					log := frontier.Log{Origin: networks[c.Network]}
					pic.AddRun([]frontier.Span{{Log: log, Range: frontier.Range{To: 1}}}, stormRuns(c.With(v), 1, 1)[0])
				}
				p, key := pic.Partition(0), answer.Key{Thing: c.With(v).ThingName(0), Attribute: "status"}
				// The storm goes on, with the same devices.
				c.MoreStorms = 1
				s, later := storyteller{c.With(v), map[run.Key][]record.Record{}}, []record.Record(nil)
				for o := range s.Each {
					if r := s.record(o); o.TrueMS > storm.Span && r.Attribute == key.Attribute {
						if later = append(later, r); len(later) == 2000 {
							break
						}
					}
				}
				got, _ := p.Fact(p.Policy(), key, Span{Limit: 100})
				runtime.GC()
				for n := 0; b.Loop(); n++ {
					p.Apply(later[n%len(later):][:1])
					p.Fact(p.Policy(), key, Span{Limit: 100})
				}
				b.ReportMetric(float64(got.InputCount), "inputs")
				b.ReportMetric(float64(liveClaims(b, p, key)), "live")
			})
		}
	}
}
