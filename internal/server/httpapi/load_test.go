package httpapi_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// BenchmarkWrites has devices that all dial at once and never run out of reports.
// b.N counts observations, so run it with a -benchtime such as 10000000x.
func BenchmarkWrites(b *testing.B) {
	for _, c := range []struct{ devices, batch int }{{32, 2000}, {500, 35}, {4000, 35}, {4000, 2000}} {
		b.Run(fmt.Sprintf("%d devices, %d a batch", c.devices, c.batch), func(b *testing.B) {
			if b.N == 1 {
				return // the trial run
			}
			l := labtest.Start(b, 3, 1, "norvale", "tessaly")
			l.Do("cut")
			operator, enrolments := l.Operator("norvale"), make([]client.Enrolment, c.devices)
			for i := range enrolments {
				enrolments[i] = client.Enrolment{Name: strconv.Itoa(i), Authority: "a", Level: l.Networks["norvale"].Levels[0]}
			}
			tokens, err := operator.EnrolAll(b.Context(), enrolments)
			must(b, err)
			var taken, saved atomic.Int64
			var devices sync.WaitGroup
			waits := make([][]time.Duration, c.devices)
			b.ResetTimer()
			for i, token := range tokens {
				devices.Go(func() {
					source := operator.As(token)
					defer source.Close()
					batch := client.Batch{Header: client.Header{Boot: "b"}, Observations: make([]client.Observation, c.batch)}
					for seq := uint64(0); taken.Add(int64(c.batch)) <= int64(b.N); {
						for j := range batch.Observations {
							seq++
							batch.Observations[j] = client.Observation{Seq: seq, Thing: "road/" + strconv.Itoa(rand.N(200_000)), Attribute: "status", Value: client.Text("open")}
						}
						start := time.Now()
						receipt, err := source.Report(b.Context(), &batch)
						if err != nil {
							continue // it counts as not saved
						}
						waits[i] = append(waits[i], time.Since(start))
						saved.Add(int64(len(slices.DeleteFunc(receipt.Results, func(r client.Result) bool { return !r.Saved() }))))
					}
				})
			}
			devices.Wait()
			b.StopTimer()
			all := slices.Sorted(slices.Values(slices.Concat(waits...)))
			b.ReportMetric(float64(saved.Load())/b.Elapsed().Seconds(), "saved/s")
			b.ReportMetric(100*float64(saved.Load())/float64(b.N), "%saved")
			b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
