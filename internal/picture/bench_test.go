package picture

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"entente/internal/column"
	"entente/internal/record"
	"entente/internal/storm"
	"entente/internal/treaty"
)

// The benchmarks deal a thirty-second of the storm into a thirty-second of the
// partitions, so that each is as full as in the whole storm.
const share = 32

// A block is packed records, as a merge delivers them.
type block struct {
	network   string
	partition record.Partition
	count     int
	body      []byte
}

// stormBlocks packs one part in share of both networks' storms.
func stormBlocks(share int) (blocks []block) {
	c := storm.Config{Seed: 1, Sources: 4000, Things: 2_000_000 / share, Observations: 60_000_000 / share}
	for n, network := range networks {
		c.Network = n
		tellers := make([]*record.Teller, c.Sources)
		for i := range tellers {
			tellers[i] = record.Intern(network, c.SourceName(i), "b1", fmt.Sprint("authority-", i%8), treaty.ExampleLevel(network, c.Level(i)))
		}
		logs := make([][]record.Record, record.Partitions/share)
		pack := func(p int) {
			blocks = append(blocks, block{network, record.Partition(p), len(logs[p]), column.Encode(canonical(logs[p]))})
			logs[p] = logs[p][:0]
		}
		c.Each(func(o *storm.Observation) bool {
			r := record.Record{
				Thing: c.ThingName(o.Thing), Attribute: o.Attribute, Teller: tellers[o.Source], Seq: o.Seq,
				Value: c.With(storm.Reference).Value(o), ObservedAt: o.DeviceMS * 1000, Confidence: uint8(o.Confidence),
				Stamp: record.Stamp{Era: eraOf(n, 0), Earliest: int32(o.TrueMS / 250), Latest: int32(o.UploadMS/250 + 1)},
			}
			if o.Note != "" || o.Bulletin != "" {
				r.Extra = &record.Extra{Note: o.Note, Bulletin: o.Bulletin}
			}
			p := int(record.PartitionOf(r.Thing)) % len(logs)
			if logs[p] = append(logs[p], r); len(logs[p]) == 220_000 {
				pack(p)
			}
			return true
		})
		for p := range logs {
			pack(p)
		}
	}
	return blocks
}

var sample = sync.OnceValue(func() []block { return stormBlocks(share) })

func (k block) decode(tb testing.TB, yield func(run []record.Record) bool) {
	if err := column.Decode(k.network, k.body, k.count, yield); err != nil {
		tb.Fatal(err)
	}
}

func merged(tb testing.TB, blocks []block) *Picture {
	pic := New(policyWith(tb, "1", inStep()))
	for _, k := range blocks {
		p := pic.Partition(k.partition)
		k.decode(tb, func(run []record.Record) bool {
			if doubts := p.Apply(run, nil); len(doubts) > 0 {
				tb.Fatalf("%d records are in doubt", len(doubts))
			}
			return true
		})
	}
	return pic
}

func settleAll(pic *Picture) (claims, facts int) {
	for n := range record.Partitions / share {
		p := pic.Partition(record.Partition(n))
		p.Settle()
		for id := range p.facts.used {
			claims, facts = claims+p.countClaims(p.facts.at(id)), facts+1
		}
	}
	return claims, facts
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkApply reports the time for each record beyond that of decoding it, and
// all the memory that the picture takes for each claim.
func BenchmarkApply(b *testing.B) {
	blocks := sample()
	before, records := heapBytes(), 0
	var pic *Picture
	for b.Loop() {
		pic = merged(b, blocks)
	}
	began := time.Now()
	for range b.N {
		for _, k := range blocks {
			k.decode(b, func([]record.Record) bool { return true })
			records += k.count
		}
	}
	b.ReportMetric(float64(b.Elapsed()-time.Since(began))/float64(records), "ns/record")
	claims, facts := settleAll(pic)
	b.ReportMetric((heapBytes()-before)/float64(claims), "B/claim")
	b.ReportMetric(float64(claims)/float64(facts), "claims/fact")
	runtime.KeepAlive(pic)
}

func BenchmarkNewTreaty(b *testing.B) {
	pic := merged(b, sample())
	claims, _ := settleAll(pic)
	for b.Loop() {
		policy := policyWith(b, "2", inStep())
		policy.Treaty.Version = pic.Policy().Treaty.Version + 1
		pic.SetPolicy(policy)
		settleAll(pic)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*claims), "ns/claim")
}

func BenchmarkCrowdedFact(b *testing.B) {
	for _, inputs := range []int{30_000, 500_000} {
		tellers := make([]*record.Teller, inputs)
		for i := range tellers {
			tellers[i] = tellerOf(i%2, i, i%5)
		}
		p, seq := filled(policyWith(b, "1", inStep())), 0
		write := func() {
			seq++
			r := report(tellers[seq*7919%inputs], uint64(seq), 0, [...]string{"open", "closed", "open"}[seq%3])
			r.Stamp.Earliest, r.Stamp.Latest = int32(seq), int32(seq+4)
			p.Apply([]record.Record{r}, nil)
		}
		for range inputs {
			write()
		}
		for _, c := range []struct {
			name string
			do   func()
		}{
			{"read", func() { p.Fact(p.Policy(), bridge, Span{Limit: 1000}) }},
			{"settle", func() { write(); p.Settle() }},
			{"write", write},
		} {
			b.Run(fmt.Sprint(inputs, "/", c.name), func(b *testing.B) {
				for b.Loop() {
					c.do()
				}
			})
		}
	}
}
