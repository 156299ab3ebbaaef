package column

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

func stamper(v storm.Variant, sources, things, observations int) storm.Stamper {
	c := storm.Config{Seed: 1, Sources: sources, Things: things, Observations: observations}
	return storm.Stamper{Workload: c.With(v), Name: network, UploadEveryMS: 300_000}
}

// sample keeps n records at random, in order.
func sample(records []record.Record, n int) []record.Record {
	picks := rand.New(rand.NewPCG(1, 2)).Perm(len(records))[:n]
	slices.Sort(picks)
	kept := make([]record.Record, n)
	for i, pick := range picks {
		kept[i] = records[pick]
	}
	return kept
}

type shape struct {
	name    string
	records []record.Record
}

// shapes are blocks cut from one partition of the full storm.
var shapes = sync.OnceValue(func() []shape {
	all := stamper(storm.Reference, 4000, 2_000_000, 60_000_000).Partition(7)
	var bulk, urgent []record.Record
	for _, r := range all {
		if kind := record.KindOf(r.Thing); kind == "bridge" || kind == "shelter" {
			urgent = append(urgent, r)
		} else {
			bulk = append(bulk, r)
		}
	}
	bulk = bulk[:Fit(bulk)]
	crowd := stamper(storm.Reference, 500_000, 2_000_000, 60_000_000).Partition(7)
	return []shape{
		{"bulk", bulk}, {"urgent", urgent}, {"crowd", crowd[:Fit(crowd)]},
		{"sample", sample(bulk, 5000)}, {"sample", sample(bulk, 1000)}, {"sample", sample(bulk, 100)},
	}
})

func eachShape(b *testing.B, run func(records []record.Record, body []byte) error) {
	for _, s := range shapes() {
		b.Run(fmt.Sprint(s.name, "-", len(s.records)), func(b *testing.B) {
			body := Encode(s.records)
			for b.Loop() {
				if err := run(s.records, body); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(s.records)), "ns/record")
			b.ReportMetric(float64(len(body))/float64(len(s.records)), "B/record")
		})
	}
}

func BenchmarkEncode(b *testing.B) {
	eachShape(b, func(records []record.Record, _ []byte) error {
		Encode(records)
		return nil
	})
}

func BenchmarkDecode(b *testing.B) {
	eachShape(b, func(records []record.Record, body []byte) error {
		return Decode(network, body, len(records), func([]record.Record) bool { return true })
	})
}

func BenchmarkFind(b *testing.B) {
	eachShape(b, func(records []record.Record, body []byte) error {
		_, err := find(network, body, len(records), records[len(records)/2].Thing)
		return err
	})
}
