package picture

import (
	"fmt"
	"sync"
	"testing"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/testkit/storm"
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

func (k block) run(tb testing.TB, b *run.Builder) []byte {
	k.decode(tb, func(records []record.Record) bool { b.Add(records); return true })
	return b.Close()
}

// merged returns a picture that has each block as a run, and their bytes.
func merged(tb testing.TB, c Config) (pic *Picture, size int) {
	pic = Open(c, policyWith(tb, "1", inStep()))
	var b run.Builder
	for i, k := range sample() {
		built := k.run(tb, &b)
		log := frontier.Log{Origin: k.network, Life: frontier.Life(i), Partition: k.partition}
		pic.AddRun([]frontier.Span{{Log: log, Range: frontier.Range{To: uint64(k.count)}}}, built)
		size += len(built)
	}
	return pic, size
}

func settleAll(pic *Picture) {
	for n := range record.Partitions / share {
		pic.Partition(record.Partition(n)).Settle()
	}
}

func perRecord(b *testing.B, total float64, unit string) {
	records := 0
	for _, k := range sample() {
		records += k.count
	}
	b.ReportMetric(total/float64(records), unit+"/record")
}

// BenchmarkMerge times each step of a merge, for each record that the store then holds.
func BenchmarkMerge(b *testing.B) {
	judged, size := merged(b, Config{})
	settleAll(judged)
	var builder run.Builder
	for _, step := range []struct {
		name string
		from *Config
		do   func(*Picture)
	}{
		{"decode", nil, func(*Picture) {
			for _, k := range sample() {
				k.decode(b, func([]record.Record) bool { return true })
			}
		}},
		{"decode and build", nil, func(*Picture) {
			for _, k := range sample() {
				k.run(b, &builder)
			}
		}},
		{"judge", &Config{}, settleAll},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				var pic *Picture
				if step.from != nil {
					b.StopTimer()
					pic, _ = merged(b, *step.from)
					b.StartTimer()
				}
				step.do(pic)
			}
			perRecord(b, float64(b.Elapsed())/float64(b.N), "ns")
			perRecord(b, float64(size), "claim-B")
			perRecord(b, float64(judged.dir.Unsaved())-float64(size), "verdict-B")
		})
	}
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
			p.Apply([]record.Record{r})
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
