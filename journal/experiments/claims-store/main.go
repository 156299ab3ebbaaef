// Command claims-store applies both networks' blocks to package picture and to Pebble.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/testkit/storm"
	"example.org/entente/journal/experiments/trial"
)

const partitions = 8

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// cpu returns the processor nanoseconds, on all threads, for each of n items.
func cpu(n int, run func()) float64 {
	start := trial.CPU()
	run()
	return float64(trial.CPU()-start) / float64(n)
}

func main() {
	var blocks []block.Set
	records := 0
	for network := range trial.Networks {
		for _, log := range trial.Logs(storm.Reference, network, partitions) {
			blocks, records = append(blocks, block.Set{Records: trial.Sorted(log)}), records+len(log)
		}
	}
	probes := make([]*record.Record, 2000)
	for i := range probes {
		b := blocks[rand.IntN(len(blocks))].Records
		for at := rand.IntN(len(b)); probes[i] == nil; at = rand.IntN(len(b)) {
			if at == 0 || b[at-1].Thing != b[at].Thing { // so that every thing is as likely
				probes[i] = &b[at]
			}
		}
	}
	claims := onPebble(blocks, records, probes)

	before := heap()
	policy := verdict.NewPolicy(verdict.Basis{Version: "1"})
	pic := picture.New(policy)
	apply := cpu(records, func() {
		for _, b := range blocks {
			p := pic.Partition(record.PartitionOf(b.Records[0].Thing))
			for run := range b.Each {
				p.Apply(run)
			}
		}
	})
	scan := cpu(claims, func() {
		for p := range record.Partition(partitions) {
			pic.Partition(p).Settle()
		}
	})
	memory := (heap() - before) / float64(claims)
	read := trial.Best(len(probes), func() {
		for _, r := range probes {
			pic.Partition(record.PartitionOf(r.Thing)).Fact(policy, answer.Key{Thing: r.Thing, Attribute: r.Attribute}, picture.Span{Limit: 1})
		}
	})
	fmt.Printf("arrays: apply %.0f ns a record; scan and judge %.0f ns a claim; %.0f B a claim in memory; read and judge a fact %.1f us\n",
		apply, scan, memory, read/1000)
	runtime.KeepAlive(blocks)
}

// latest is a merge operator that keeps the greatest value. Values begin with the sequence number.
type latest []byte

func (l *latest) MergeOlder(v []byte) error { return l.MergeNewer(v) }
func (l *latest) MergeNewer(v []byte) error {
	if bytes.Compare(v, *l) > 0 {
		*l = append((*l)[:0], v...)
	}
	return nil
}
func (l *latest) Finish(bool) ([]byte, io.Closer, error) { return *l, nil, nil }

func factKey(dst []byte, r *record.Record) []byte {
	dst = append(dst, byte(record.PartitionOf(r.Thing)))
	return append(append(append(append(dst, r.Thing...), 0), r.Attribute...), 0)
}

// onPebble gives Pebble its best case: blind merges of only the last record of
// each run, in key order, with no write-ahead log and no search for duplicates.
func onPebble(blocks []block.Set, records int, probes []*record.Record) (claims int) {
	dir := trial.Must(os.MkdirTemp("", "claims"))
	defer func() { trial.Check(os.RemoveAll(dir)) }()
	options := func() *pebble.Options {
		return &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 64 << 20, Merger: &pebble.Merger{
			Name:  "latest",
			Merge: func(_, v []byte) (pebble.ValueMerger, error) { return new(latest(bytes.Clone(v))), nil },
		}}
	}
	db := trial.Must(pebble.Open(dir, options()))
	var key, value []byte
	apply := cpu(records, func() {
		for _, b := range blocks {
			batch := db.NewBatch()
			for i := range b.Records {
				r := &b.Records[i]
				if i+1 < len(b.Records) {
					if next := &b.Records[i+1]; next.Teller == r.Teller && next.Attribute == r.Attribute && next.Thing == r.Thing {
						continue
					}
				}
				key = binary.BigEndian.AppendUint32(factKey(key[:0], r), r.Teller.Session)
				value = binary.BigEndian.AppendUint64(value[:0], r.Seq)
				for _, n := range [...]int64{r.ObservedAt, int64(r.Stamp.Latest), int64(r.Stamp.Latest - r.Stamp.Earliest), r.Value.Mant, int64(r.Value.Exp), int64(r.Confidence)} {
					value = binary.AppendVarint(value, n)
				}
				trial.Check(batch.Merge(key, append(value, r.Value.Text...), nil))
			}
			trial.Check(batch.Commit(pebble.NoSync))
		}
		trial.Check(db.Flush())
	})
	compact := cpu(records, func() { trial.Check(db.Compact(context.Background(), []byte{0}, []byte{255}, false)) })
	count := func(lower, upper []byte) (n int) {
		it := trial.Must(db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}))
		for it.First(); it.Valid(); it.Next() {
			n += min(len(it.Value()), 1)
		}
		trial.Check(it.Close())
		return n
	}
	scan := cpu(1, func() { claims = count(nil, nil) }) / float64(claims)
	read := trial.Best(len(probes), func() {
		for _, r := range probes {
			count(factKey(nil, r), append(factKey(nil, r), 255))
		}
	})
	disk := float64(db.Metrics().Total().TablesSize) / float64(claims)
	trial.Check(db.Close())
	start := time.Now()
	db = trial.Must(pebble.Open(dir, options()))
	fmt.Printf("%d records, %d claims\nPebble: apply %.0f ns a record, and %.0f more to compact; scan %.0f ns a claim; %.0f B a claim on disk; read a fact %.1f us; reopen %v\n",
		records, claims, apply, compact, scan, disk, read/1000, time.Since(start).Round(time.Millisecond))
	trial.Check(db.Close())
	return claims
}
