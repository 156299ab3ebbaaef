package webhook_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// BenchmarkMerge times a merge that contests 250,000 facts, with a hook on each side and with none.
func BenchmarkMerge(b *testing.B) {
	const facts = 250_000
	for _, hooked := range []bool{false, true} {
		b.Run(fmt.Sprint("hooks=", hooked), func(b *testing.B) {
			l, desk := labtest.Start(b, 3, 1, "norvale", "tessaly"), newDesk(b, 0)
			l.Do("cut")
			for network, value := range map[string]string{"norvale": "open", "tessaly": "closed"} {
				if hooked {
					must(b, l.Operator(network).SetWebhook(b.Context(), desk.Webhook))
				}
				all := make([]client.Observation, facts)
				for i := range all {
					all[i] = client.Observation{Thing: fmt.Sprint("road/", i), Value: client.Text(value)}
				}
				l.Reporter(network, "crew", "Roads").Say(all...)
			}
			time.Sleep(8 * time.Second) // for packing, as in a real cut
			start := time.Now()
			l.Do("heal")
			l.Settle()
			b.ReportMetric(time.Since(start).Seconds(), "merge-s")
			if hooked {
				desk.await(b, facts)
				b.ReportMetric(time.Since(start).Seconds(), "told-s")
				time.Sleep(5 * time.Second)
				b.ReportMetric(float64(len(desk.await(b, facts))), "messages")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
