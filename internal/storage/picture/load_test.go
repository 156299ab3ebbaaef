package picture

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"entente/internal/record"
	"entente/internal/testkit/knownissue"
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

func TestOneShapeThatIsSentInManyBootsOverloadsNoThing(t *testing.T) {
	p, source := New(policyWith(t, "1", inStep())).Partition(0), tellerOf(0, 1, 0)
	line := `{"type":"LineString","coordinates":[` + strings.Repeat("[10,50],[11,51],", 21_000) + `[10,50]]}`
	boots, refused := int32(0), false
	for ; boots < 40 && !refused; boots++ {
		teller := record.Intern(source.Network, source.Source, fmt.Sprint("boot-", boots), source.Authority, source.Level)
		records := []record.Record{said(teller, 1, boots, line)}
		if refused = p.Overloads(records); !refused {
			p.Apply(records)
		}
	}
	knownissue.Shows(t, "one-shape-counts-for-each-boot", refused, "the last closure tried is that of boot %d", boots)
}
