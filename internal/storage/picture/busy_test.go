package picture

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"entente/internal/record"
	"entente/internal/verdict"
)

var busySeeds = flag.Uint64("busy-seeds", 30, "random facts on which to compare judging the live claims with judging all")

// history returns one fact's reports, mostly in order of time, so that most of them go cold.
func history(rng *rand.Rand) []record.Record {
	records := tangle(rng, 50+rng.IntN(250), 3+rng.IntN(60))
	minutes, homeOnly := pick[int32](rng, 2, 20, 200), rng.IntN(3) == 0
	for i := range records {
		r := &records[i]
		r.Thing, r.Attribute, r.HomeOnly = bridge.Thing, bridge.Attribute, r.HomeOnly && homeOnly
		if rng.IntN(20) > 0 {
			tick := int32(i) * minutes * 240
			r.Seq, r.Stamp.Earliest, r.Stamp.Latest = uint64(i), tick, tick+rng.Int32N(2000)
		}
		switch rng.IntN(30) {
		case 0:
			r.Stamp.Earliest = record.NoEarliest
		case 1:
			of := pick(rng, records...)
			r.Extra = &record.Extra{Repeats: fmt.Sprintf(`{"network":%q,"source":%q,"boot":%q,"seq":%d}`, of.Teller.Network, of.Teller.Source, of.Teller.Boot, of.Seq)}
		case 2:
			r.Extra = &record.Extra{Ruling: record.NewRuling([]record.ID{new(pick(rng, records...)).ID()})}
		case 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20:
			r.Extra = nil
		}
	}
	for range rng.IntN(len(records)) / pick(rng, 1, 10) {
		reflect.Swapper(records)(rng.IntN(len(records)), rng.IntN(len(records)))
	}
	return records
}

func TestJudgingTheLiveClaimsEqualsJudgingAll(t *testing.T) {
	all, frozen := policies(t), 0
	first := policyWith(t, "1", inStep())
	stricter := new(*first.Treaty)
	stricter.Version, stricter.CredibleConfidence, stricter.CredibleClass = 2, 90, stricter.CredibleClass+1
	all = append(all, first.WithTreaty(stricter, "stricter"))
	for seed := range *busySeeds {
		rng := rand.New(rand.NewPCG(seed, 1))
		policy := pick(rng, all...)
		live, whole := Open(Config{Limits: Limits{BusyClaims: 1, RecentBytes: 1 << 10}}, policy), Open(Config{Limits: Limits{BusyClaims: 1 << 30}}, policy)
		for i, r := range history(rng) {
			if rng.IntN(200) == 0 {
				policy = pick(rng, all...)
			}
			page := Span{Offset: rng.IntN(i + 1), Limit: 1 + rng.IntN(8)}
			var got [2]any
			for k, pic := range []*Picture{live, whole} {
				if pic.Policy() != policy {
					pic.SetPolicy(policy)
				}
				p := pic.Partition(0)
				p.Apply([]record.Record{r})
				v, _ := p.Fact(policy, bridge, page)
				p.Read(func(view View) {
					for row := range view.Facts(Filter{Authority: r.Teller.Authority}) {
						got[k] = []any{v, view.Totals(), view.Now().State, row.Summary(), row.marks, len(row.authorities)}
					}
				})
			}
			if !reflect.DeepEqual(got[0], got[1]) {
				t.Fatalf("seed %d, after %d reports:\ngot  %+v\nwant %+v", seed, i+1, got[0], got[1])
			}
			f := live.crowd.facts[keyOf(bridge)]
			f.freezeAt, frozen = f.freezeAt*rng.IntN(2), frozen+f.cold.claims
		}
	}
	if frozen == 0 {
		t.Error("no claim was frozen")
	}
}

func TestAWriteToABusyFactCostsOnlyItsLiveClaims(t *testing.T) {
	const sources = 5000
	p := New(policyWith(t, "1", inStep(), verdict.Source{Network: networks[0], Name: "source-7"})).Partition(0)
	for i := range 2 * sources {
		if p.Apply([]record.Record{report(tellerOf(i%2, i%sources, i%5), uint64(i), int32(10*i), "open")}); i >= sources && i%100 == 0 {
			v, _ := p.Fact(p.Policy(), bridge, Span{Limit: 10})
			if warm := len(p.picture.crowd.facts[keyOf(bridge)].warm); warm > sources/10 || v.InputCount != sources {
				t.Fatalf("%d claims were judged, for %d inputs", warm, v.InputCount)
			}
		}
	}
}
