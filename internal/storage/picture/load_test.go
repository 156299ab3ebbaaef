package picture

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/record"
)

func TestReadsOfBulkyThingsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := Open(Config{Limits: Limits{CacheBytes: 1 << 20}}, policyWith(t, "1", inStep())).Partition(0)
		p.Apply([]record.Record{report(tellerOf(0, 1, 0), 1, 1, strings.Repeat("x", 600_000))})
		enter := func(thing string) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return p.RoomFor(ctx, []string{"a", thing})
		}
		release, first := enter(bridge.Thing)
		_, second := enter(bridge.Thing)
		_, slight := enter(bridge.Thing + "0")
		if first != nil || second == nil || slight != nil {
			t.Fatalf("the first gets %v, the second %v, and one of another thing %v", first, second, slight)
		}
		release()
		if _, err := enter(bridge.Thing); err != nil {
			t.Fatal(err)
		}
	})
}

func TestABatchOfManyWitnessesReadsItsFactOnce(t *testing.T) {
	p, source := New(policyWith(t, "1", inStep())).Partition(0), tellerOf(0, 1, 0)
	var records []record.Record
	for i := range 2000 {
		witness := record.Intern(source.Network, source.Source, record.JoinBoot(source.Boot, fmt.Sprint(i)), source.Authority, source.Level)
		records = append(records, report(witness, uint64(i), 1, "closed"))
	}
	p.Apply(records)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, r := range records {
		if seq, reported := p.HighestSeq(bridge, r.Teller); seq != r.Seq || !reported || !p.HasWitness(bridge, r.Teller) {
			t.Fatalf("number %d is held as %d, %t", r.Seq, seq, reported)
		}
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 100<<20 {
		t.Errorf("it takes %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

func TestManySourcesTogetherCannotOverloadAThing(t *testing.T) {
	p, like := New(policyWith(t, "1", inStep())).Partition(0), tellerOf(0, 1, 0)
	long, load := strings.Repeat("x", 1<<20), 0
	heavy := func(network string, source, witness int, text string) []record.Record {
		return []record.Record{report(record.Intern(network, fmt.Sprint("source-", source), fmt.Sprint(witness), like.Authority, like.Level), 1, 1, text)}
	}
	for source := range 5 {
		for witness := 0; !p.Overloads(heavy(like.Network, source, witness, long)); witness++ {
			p.Apply(heavy(like.Network, source, witness, long))
			load += len(long)
		}
	}
	if load <= MostLoad || load > 2*MostLoad {
		t.Errorf("five sources have %d MiB standing", load>>20)
	}
	if p.Overloads(heavy(like.Network, 5, 0, long[:60_000])) || p.Overloads(heavy(networks[1], 0, 0, long)) {
		t.Error("they leave no room for another source, or another network")
	}
}
