package picture

import (
	"context"
	"fmt"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/storage/run"
)

// A pairedStorm is one full partition of the storm, under a network's own ids in each of two partitions, or under shared ids in one.
type pairedStorm struct {
	reports, statements [2][]byte // by network, and by partition
	pairs               int
}

func newPairedStorm(tb testing.TB, linked bool) (s pairedStorm) {
	idIn := func(network int, name string) string {
		return fmt.Sprintf("%s/%c%d", record.KindOf(name), 'A'+network, 1e14+xxh3.HashStringSeed(name, uint64(network))%9e14)
	}
	var things [2]map[string][]record.Record
	var statements [2]run.Table
	for _, k := range stormBlocks(record.Partitions) {
		n := slices.Index(networks[:], k.network)
		if things[n] == nil {
			things[n] = map[string][]record.Record{}
		}
		k.decode(tb, func(records []record.Record) bool {
			name := strings.Clone(records[0].Thing)
			if things[0][name] == nil && things[1][name] == nil {
				for _, r := range saying(idIn(0, name), idIn(1, name), "same", 1) {
					statements[r.Thing[len(record.KindOf(name))+1]-'A'].Add([]record.Record{r}, 0)
				}
				s.pairs++
			}
			for _, r := range records {
				r.Thing = idIn(n*int(mark(linked, 1)), name)
				things[n][name] = append(things[n][name], r)
			}
			return true
		})
	}
	var b run.Builder
	for n := range things {
		var t run.Table
		for _, records := range things[n] {
			t.Add(records, 0)
		}
		b.PutTable(&t)
		s.reports[n] = b.Close()
		b.PutTable(&statements[n])
		s.statements[n] = b.Close()
	}
	return s
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkGuests times each step of a store's judging in a merge, in processor time for each pair. Run it with -cpu 1.
func BenchmarkGuests(b *testing.B) {
	for _, linked := range []bool{false, true} {
		b.Run(map[bool]string{false: "shared", true: "linked"}[linked], func(b *testing.B) {
			s, spent := newPairedStorm(b, linked), map[string]time.Duration{}
			for b.Loop() {
				s.merge(b, linked, spent)
			}
			for step, took := range spent {
				b.ReportMetric(float64(took)/float64(b.N*s.pairs), step+"-ns/pair")
			}
		})
	}
}

func (s *pairedStorm) merge(b *testing.B, linked bool, spent map[string]time.Duration) {
	pic, life := Open(Config{Groups: true}, policyWith(b, "1", timeline.Evidence{})), frontier.Life(0)
	add := func(network, p int, run []byte) {
		life++
		pic.AddRun([]frontier.Span{{Log: frontier.Log{Origin: networks[network], Life: life, Partition: record.Partition(p)}, Range: frontier.Range{To: 1}}}, run)
	}
	parts, counted := [2]*Partition{pic.Partition(0), pic.Partition(1)}, false
	each := func(step string, work func(p *Partition, other int)) {
		began := processorTime()
		work(parts[0], 1)
		if work(parts[1], 0); counted {
			spent[step], spent["all"] = spent[step]+processorTime()-began, spent["all"]+processorTime()-began
		}
	}
	var marks [Cargoes][2]Watermark
	var labels [Cargoes][2]map[string]uint64
	fetch := func(p *Partition, cargo Cargo, other int, ids []string) {
		batch, _ := parts[other].Pack(cargo, ids, 1<<30)
		copies := make([]*Packed, len(ids))
		for i := range copies {
			copies[i], labels[cargo][other][ids[i]] = &batch.Copies[i], batch.Copies[i].Label
		}
		_, _ = p.Receive(0, cargo, copies)
	}
	judge := func() {
		each("refresh", func(p *Partition, _ int) { p.Settle() })
		for cargo := Claims; linked && cargo < Cargoes; cargo++ {
			name := [...]string{"claims", "rows"}[cargo]
			each("move-"+name, func(p *Partition, other int) {
				var stale []string
				changed := parts[other].Labels(cargo, marks[cargo][other])
				for id, label := range changed.Each {
					if had, watched := labels[cargo][other][id]; watched && had != label {
						stale = append(stale, id)
					}
				}
				if marks[cargo][other] = changed.Next; labels[cargo][other] == nil {
					labels[cargo][other] = map[string]uint64{}
				}
				fetch(p, cargo, other, stale)
			})
			each("take-"+name, func(p *Partition, other int) {
				needs, _ := p.JudgeGroups(Order{Cargo: cargo})
				if len(needs.Lacking[cargo]) > 0 {
					fetch(p, cargo, other, slices.Sorted(slices.Values(needs.Lacking[cargo])))
					_, _ = p.JudgeGroups(Order{Cargo: cargo, Again: true})
				}
			})
		}
	}
	for p := 0; linked && p < len(parts); p++ {
		add(0, p, s.statements[p])
	}
	add(0, 0, s.reports[0])
	judge()
	each("", func(p *Partition, _ int) { _ = p.Tend(true) })
	add(1, int(mark(linked, 1)), s.reports[1])
	pic.SetPolicy(policyWith(b, "2", inStep()))
	counted = true
	pprof.Do(b.Context(), pprof.Labels("step", "merge"), func(context.Context) { judge() })
	if parts[0].GroupsDue() || parts[1].GroupsDue() || parts[0].Err() != nil {
		b.Fatal("some groups are still due")
	}
}
