package evidence_test

import (
	"bytes"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/testkit/lab/labtest"
)

// BenchmarkBusyThing has as many reports on one thing as the full storm's busiest, from one source.
func BenchmarkBusyThing(b *testing.B) {
	l := labtest.Start(b, 3, 1, "norvale", "tessaly")
	all := make([]client.Observation, 1_800_000)
	for i := range all {
		all[i] = client.Observation{Thing: "gauge/1", Attribute: "depth", Value: client.Number(int64(i%997), 0)}
	}
	l.Reporter("norvale", "gauge", "Rivers").Say(all...)
	var bundle bytes.Buffer
	b.Run("export", func(b *testing.B) {
		for b.Loop() {
			bundle.Reset()
			must(b, l.Operator("norvale").Evidence(b.Context(), &bundle, "gauge/1"))
		}
		b.ReportMetric(float64(bundle.Len())/1e6, "MB")
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			_, err := evidence.Verify(bundle.Bytes())
			must(b, err)
		}
	})
}
