package recode

import (
	"testing"

	"example.org/entente/internal/testkit/storm"
)

func BenchmarkRecoding(b *testing.B) {
	for _, v := range []storm.Variant{storm.Reference, storm.Notes} {
		blocks := stormBlocks(v, 400_000, unharmed)
		table, _ := build(blocks, plenty)
		records := blocks[1]
		body := table.Encode(records)
		for name, work := range map[string]func(){
			"encode": func() { table.Encode(records) },
			"decode": func() { _, _ = table.Decode(body, len(records)) },
		} {
			b.Run(string(v)+"/"+name, func(b *testing.B) {
				for b.Loop() {
					work()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/record")
				b.ReportMetric(float64(len(body))/float64(len(records)), "bytes/record")
			})
		}
	}
}
