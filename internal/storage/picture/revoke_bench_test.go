package picture

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/storm"
)

// BenchmarkIdleRevocation times one partition's part in revoking a source that never reported.
func BenchmarkIdleRevocation(b *testing.B) {
	for _, records := range []int{23_000, 230_000} {
		c := storm.Config{Seed: 1, Sources: 4000, Things: records / 30, Observations: records}
		pic := New(policyWith(b, "0", inStep()))
		span := frontier.Span{Log: frontier.Log{Origin: networks[0]}, Range: frontier.Range{To: 1}}
		pic.AddRun([]frontier.Span{span}, stormRuns(c.With(storm.Reference), 1, 1)[0])
		pic.Partition(0).Settle()
		policies := make([]*verdict.Policy, 500)
		for i := range policies {
			policies[i] = policyWith(b, fmt.Sprint(i), inStep(), verdict.Source{Network: networks[0], Name: fmt.Sprint("silent-", i)})
		}
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				b.StopTimer()
				pic.SetPolicy(policies[i%len(policies)])
				b.StartTimer()
				pic.Partition(0).Settle()
			}
		})
	}
}
