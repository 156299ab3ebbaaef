package logstore

import (
	"slices"
	"testing"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

// BenchmarkImport times the steps of importing one partition of the full storm.
func BenchmarkImport(b *testing.B) {
	c := storm.Config{Seed: 1, Sources: 4000, Things: 2_000_000, Observations: 60_000_000}
	records := storm.Stamper{Workload: c.With(storm.Reference), Name: "a", UploadEveryMS: 300_000}.Partition(7)
	records = records[:column.Fit(records)]
	pack := func(life frontier.Life, records []record.Record) (block.Set, block.Block) {
		log := frontier.Log{Origin: "a", Life: life, Partition: 7, Lane: frontier.Bulk}
		set := block.Sort(frontier.Span{Log: log, Range: frontier.Range{To: uint64(len(records))}}, records)
		packed := set.Pack()
		packed.Positions, packed.Seal = nil, set.SignPacked(signer{}, packed.Body)
		return set, packed
	}
	set, packed := pack(1, records)
	byTree := packed
	byTree.Seal = set.Sign(signer{})
	var retried []record.Record
	for chunk := range slices.Chunk(records, 5) {
		retried = append(retried, chunk[0])
		retried[len(retried)-1].Stamp.Latest++
	}
	_, retries := pack(2, retried)
	var thirds []block.Block
	for n := range uint64(3) {
		_, third := pack(frontier.Life(3+n), slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.Teller.Hash%3 != n }))
		thirds = append(thirds, third)
	}
	empty, holding := newFixture(b, "b", 1), newFixture(b, "b", 2)
	holding.importOnce([]block.Block{retries})
	reduce := func(f *fixture, blocks ...block.Block) func() error {
		return func() error {
			var checks []*block.Check
			for i := range blocks {
				checks = append(checks, blocks[i].Check())
			}
			_, err := f.Reduce(checks)
			return err
		}
	}
	verify := func(b block.Block) func() error {
		return func() error { _, err := b.Verify(signer{}); return err }
	}
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"unpack", func() error { return packed.Each(func([]record.Record) bool { return true }) }},
		{"verify packed", verify(packed)},
		{"verify tree", verify(byTree)},
		{"survey", func() error { _, err := outlineOf(packed.Feed()); return err }},
		{"count", func() error {
			_, err := empty.extend(Tally{}, nil, nil, []*column.Feed{packed.Feed()}, func(*column.Part, kinds, record.Sum) {})
			return err
		}},
		{"pass", reduce(empty, packed)},
		{"pass of three logs", reduce(empty, thirds...)},
		{"pass by tree", reduce(empty, byTree)},
		{"pass with retries", reduce(empty, packed, retries)},
		{"pass after retries", reduce(holding, packed)},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				empty.must(step.run())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/record")
		})
	}
}
