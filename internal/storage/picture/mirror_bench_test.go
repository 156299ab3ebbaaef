package picture

import (
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/testkit/storm"
)

// linkedStorm returns a full partition of each network's reports, under ids of its own that are all linked, and those ids.
func linkedStorm(tb testing.TB, blocks []block) (pic *Picture, ids [2][]string) {
	pic = New(policyWith(tb, "1", inStep()))
	var b run.Builder
	var life frontier.Life
	add := func(network string, p int) {
		life++
		pic.AddRun([]frontier.Span{{Log: frontier.Log{Origin: network, Life: life, Partition: record.Partition(p)}, Range: frontier.Range{To: 1}}}, b.Close())
	}
	var names []string
	idIn := storm.Workload{Config: storm.Config{Linked: 1}}.IDIn
	for _, k := range blocks {
		n := slices.Index(networks[:], k.network)
		k.decode(tb, func(records []record.Record) bool {
			names = append(names, strings.Clone(records[0].Thing))
			for i, id := 0, idIn(n, records[0].Thing); i < len(records); i++ {
				records[i].Thing = id
			}
			b.Add(records)
			return true
		})
		add(k.network, n)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for p := range ids {
		for _, name := range names {
			ids[p] = append(ids[p], idIn(p, name))
		}
		for n, network := range networks {
			for i, name := range names {
				r := sameas.Record(ids[p][i], idIn(1-p, name), "same", 1)
				r.Teller, r.Stamp.Era = tellerOf(n, 0, 4), eraOf(n, 0)
				b.Add([]record.Record{r})
			}
			add(network, p)
		}
	}
	return pic, ids
}

// BenchmarkMirror times making a mirror, for each pair.
func BenchmarkMirror(b *testing.B) {
	pic, ids := linkedStorm(b, stormBlocks(record.Partitions))
	packed := map[string]*Packed{}
	evaluator := NewGroupEvaluator(pic.Policy(), func(id string) *Packed { return packed[id] })
	defer evaluator.Close()
	for b.Loop() {
		var amendments [2][]*Amendment
		for p := range ids {
			part := pic.Partition(record.Partition(p))
			packedBatch := part.Pack(ids[p], 1<<30, true)
			part.Read(func(v View) {
				for i, stored := range v.Stored(ids[p]) {
					m := &packedBatch.Members[i]
					m.Stored, m.Handle, packed[m.Thing] = stored, uint32(p), m
				}
			})
		}
		for _, id := range ids[0] {
			both, _, _ := evaluator.Judge(packed[id])
			for i := range 2 {
				amendments[both[i].Handle] = append(amendments[both[i].Handle], &both[i])
			}
		}
		for p := range ids {
			part := pic.Partition(record.Partition(p))
			if err := part.Amend(part.Generation(), amendments[p], pic.Policy(), true); err != nil {
				b.Fatal(err)
			}
			release(part.mirror.verdictRuns)
			part.mirror = nil
		}
		evaluator.Reset()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ids[0])), "ns/pair")
}
