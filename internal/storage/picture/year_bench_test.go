package picture

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/storm"
)

// BenchmarkYear takes 100 things through some storms. It gives the processor time of judging a merge, as the mean of the
// last two weeks', and then that of a new treaty. It also gives the bytes of the picture's layers, and of all else that it keeps.
func BenchmarkYear(b *testing.B) {
	const lastStorms = 9
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	for _, v := range []storm.Variant{storm.Reference, storm.Field} {
		for _, storms := range []int{20, 61, 243} {
			var runs [2][][]byte
			b.Run(fmt.Sprint(v, "/", storms), func(b *testing.B) {
				for n := range runs {
					if c := (storm.Config{Seed: 1, Network: n, Sources: 4000, Things: 100, Observations: 3000, MoreStorms: storms - 1}); runs[n] == nil {
						runs[n] = dealtRuns(c.With(v), storms, func(o *storm.Observation, _ *record.Record) int { return int(o.TrueMS / storm.Span) })
					}
				}
				for b.Loop() {
					first, before := policyWith(b, "1", inStep()), live()
					pic := New(first)
					settle := func() float64 {
						start := processorTime()
						pic.Partition(0).Settle()
						return (processorTime() - start).Seconds() * 1000
					}
					var merging float64
					for i := range 2 * storms {
						log := frontier.Log{Origin: networks[i%2], Life: 1}
						pic.AddRun([]frontier.Span{{Log: log, Range: frontier.Range{From: uint64(i / 2), To: uint64(i/2 + 1)}}}, runs[i%2][i/2])
						if ms := settle(); i%2 == 1 && i/2 >= storms-lastStorms {
							merging += ms / lastStorms
						}
						_ = pic.Partition(0).Tend(true)
					}
					var layers int
					for _, l := range pic.partition(0).layers {
						layers += l.Size()
					}
					b.ReportMetric(merging, "core-ms/merge")
					b.ReportMetric(float64(layers)/1000, "kB-of-layers")
					b.ReportMetric(float64(live()-before)/1000, "kB-of-heap")
					text := treaty.Example([]treaty.Member{{Name: networks[0], RootKey: "a"}, {Name: networks[1], RootKey: "b"}})
					next, err := treaty.Parse([]byte(strings.Replace(string(text), `window = "10m"`, `window = "20m"`, 1)))
					if err != nil {
						b.Fatal(err)
					}
					pic.SetPolicy(verdict.NewPolicy(verdict.Basis{Treaty: next, Earlier: []*treaty.Treaty{first.Treaty}, Order: first.Order, Version: "2"}))
					b.ReportMetric(settle(), "core-ms/treaty")
				}
			})
		}
	}
}
