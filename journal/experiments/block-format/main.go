// Command block-format measures the candidates for a block's body on each workload.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"slices"

	"github.com/klauspost/compress/zstd"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
	"example.org/entente/journal/experiments/trial"
)

type candidate struct {
	name   string
	sorted bool
	encode func([]record.Record) []byte
	decode func(network string, body []byte, n int, yield func([]record.Record))
}

var (
	squeeze = trial.Must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderCRC(false)))
	expand  = trial.Must(zstd.NewReader(nil))
)

func main() {
	variant := storm.Reference
	flag.Func("workload", "a variant of the storm", func(s string) error { return variant.UnmarshalText([]byte(s)) })
	network := flag.Int("network", 0, "whose records")
	partitions := flag.Int("partitions", 4, "how many of the 256")
	flag.Parse()

	logs := trial.Logs(variant, *network, *partitions)
	all := trial.Sorted(slices.Concat(logs...))
	sorted := make([][]record.Record, len(logs))
	fmt.Printf("%s, network %d: %d records in %d blocks; sorting takes %.0f ns\n", variant, *network, len(all), len(logs),
		trial.Best(len(all), func() {
			for i := range logs {
				sorted[i] = trial.Sorted(logs[i])
			}
		}))

	p := tuneParquet(all)
	fmt.Printf("%-26s %6.2f B\n", "Parquet, one sorted file", float64(len(p.encode(all)))/float64(len(all)))
	for _, c := range []candidate{
		{"columns, sorted by thing", true, column.Encode, func(network string, body []byte, n int, yield func([]record.Record)) {
			trial.Check(column.Decode(network, body, n, func(run []record.Record) bool { yield(run); return true }))
		}},
		{"columns, arrival order", false, encodeArrival, decodeArrival},
		{"Parquet, sorted blocks", true, p.encode, p.decode},
		{"sorted rows under zstd", true,
			func(r []record.Record) []byte { return squeeze.EncodeAll(record.AppendRows(nil, r), nil) },
			func(network string, body []byte, n int, yield func([]record.Record)) {
				yield(trial.Must(record.ReadRows(network, trial.Must(expand.DecodeAll(body, nil)), n)))
			}},
	} {
		if c.sorted {
			c.measure(sorted, len(all))
		} else {
			c.measure(logs, len(all))
		}
	}
}

func (c candidate) measure(blocks [][]record.Record, n int) {
	network, bodies := blocks[0][0].Teller.Network, make([][]byte, len(blocks))
	encode := trial.Best(n, func() {
		for i, block := range blocks {
			bodies[i] = c.encode(block)
		}
	})
	decode := trial.Best(n, func() {
		for i, block := range blocks {
			c.decode(network, bodies[i], len(block), func([]record.Record) {})
		}
	})
	for i, block := range blocks {
		var got []record.Record
		c.decode(network, bodies[i], len(block), func(r []record.Record) { got = append(got, r...) })
		if !bytes.Equal(record.AppendRows(nil, got), record.AppendRows(nil, block)) {
			log.Fatalf("%s changed block %d", c.name, i)
		}
	}
	fmt.Printf("%-26s %6.2f B  encode %5.0f ns  decode %4.0f ns\n", c.name, float64(len(slices.Concat(bodies...)))/float64(n), encode, decode)
}
