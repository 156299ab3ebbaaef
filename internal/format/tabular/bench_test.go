package tabular_test

import (
	"bytes"
	"fmt"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

type counter struct{ lines, bytes int }

func (c *counter) Write(p []byte) (int, error) {
	c.lines, c.bytes = c.lines+bytes.Count(p, []byte("\n")), c.bytes+len(p)
	return len(p), nil
}

// BenchmarkMillionFacts exports from three real stores, over HTTP.
func BenchmarkMillionFacts(b *testing.B) {
	const facts = 1_000_000
	l := labtest.Start(b, 3, 1, "norvale", "tessaly")
	l.Do("cut")
	all := make([]client.Observation, facts)
	for i := range all {
		all[i] = client.Observation{
			Thing: fmt.Sprint("road/", i), Value: client.Text("open"),
			Location: fmt.Appendf(nil, `{"type":"Point","coordinates":[%.5f,%.5f]}`, 8+float64(i%1000)/251, 58+float64(i/1000)/331),
		}
	}
	l.Reporter("norvale", "crew-7", "County Roads").Say(all...)
	operator := l.Operator("norvale")
	for _, format := range []string{"csv", "geojson"} {
		b.Run(format, func(b *testing.B) {
			for b.Loop() {
				var c counter
				if _, err := operator.Export(b.Context(), &c, format); err != nil || c.lines < facts {
					b.Fatal(c.lines, err)
				}
				b.ReportMetric(float64(c.bytes)/1e6, "MB")
			}
		})
	}
}
