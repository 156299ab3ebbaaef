package verdict_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"entente/internal/record"
	"entente/internal/storm"
	"entente/internal/timeline"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

var (
	stormScale    = flag.Float64("storm.scale", 0.002, "share of the full storm to judge")
	stormSeeds    = flag.Int("storm.seeds", 3, "number of storms to judge")
	stormVariants = flag.Bool("storm.variants", false, "also judge under each variant of the example treaty")
)

// A stormFact is a fact of the storm, as a store would hold it after the merge.
type stormFact struct {
	thing, attribute string
	claims           []verdict.Claim
	truth            string // the true status at the thing's last status report
	lastMS           int64
	naive            string // the value with the newest device timestamp
	naiveMS          int64
}

// stormFacts returns the facts of a storm between two networks. Stamps are ten
// seconds wide, plus 2% of any wait for coverage.
func stormFacts(seed uint64, scale float64, gauges bool) (facts []*stormFact) {
	things := int(2e6 * scale)
	all := make([]*stormFact, 2*things)
	latest := map[[2]uint32]int{} // where each fact has each source's first-hand claim
	for n, network := range networks[:2] {
		c := storm.Config{Seed: seed, Network: n, Sources: 4000, Things: things, Observations: int(60e6 * scale)}
		tellers := make([]*record.Teller, c.Sources)
		for s := range tellers {
			tellers[s] = record.Intern(network, c.SourceName(s), "1", "storm", treaty.ExampleLevel(network, c.Level(s)))
		}
		for o := range c.Each {
			at, claim := 2*o.Thing, verdict.Claim{
				Teller: tellers[o.Source], Seq: o.Seq, Value: record.TextValue(o.Word), Confidence: uint8(o.Confidence),
				Stamp: record.Stamp{Era: 1, Earliest: int32(o.TrueMS/250 - 20), Latest: int32((o.TrueMS+(o.UploadMS-o.TrueMS)/50)/250 + 20)},
			}
			if o.Numeric && !gauges {
				continue
			} else if o.Numeric {
				at, claim.Value = at+1, record.NumberValue(o.Tenths, -1)
			}
			if all[at] == nil {
				all[at] = &stormFact{thing: c.ThingName(o.Thing), attribute: o.Attribute, lastMS: -1, naiveMS: math.MinInt64}
				facts = append(facts, all[at])
			}
			f, key := all[at], [2]uint32{uint32(at), claim.Teller.Index}
			if o.TrueMS > f.lastMS {
				f.lastMS, f.truth = o.TrueMS, c.TrueStatus(o.Thing, o.TrueMS)
			}
			if o.DeviceMS > f.naiveMS {
				f.naiveMS, f.naive = o.DeviceMS, o.Word
			}
			if o.Bulletin != "" {
				claim.Lineage, claim.Ref = verdict.Bulletin, o.Bulletin
			} else if i, ok := latest[key]; ok {
				f.claims[i] = claim
				continue
			} else {
				latest[key] = len(f.claims)
			}
			f.claims = append(f.claims, claim)
		}
	}
	return facts
}

// stormOrder has one crossing before the cut and one after it.
func stormOrder() *timeline.Order {
	a, b := timeline.EraKey{Network: networks[0], Era: 1}, timeline.EraKey{Network: networks[1], Era: 1}
	return timeline.NewOrder(timeline.Evidence{Crossings: []timeline.Crossing{crossing(a, b, 0), crossing(a, b, storm.Span)}})
}

type score struct{ facts, contested, wrong, naiveWrong float64 }

func (s *score) add(p *verdict.Policy, facts []*stormFact) {
	var judge verdict.Judge
	for _, f := range facts {
		v := judge.Decide(p, f.thing, f.attribute, f.claims, nil)
		s.facts++
		if v.Status == verdict.Contested {
			s.contested++
		} else if v.Value.Text != f.truth {
			s.wrong++
		}
		if f.naive != f.truth {
			s.naiveWrong++
		}
	}
}

func (s score) String() string {
	return fmt.Sprintf("%.2f%% contested, %.2f%% settled but wrong; newest timestamp %.2f%% wrong",
		100*s.contested/s.facts, 100*s.wrong/s.facts, 100*s.naiveWrong/s.facts)
}

// variants are edits of the example treaty: a name, then old and new text in turn.
var variants = [][]string{
	{"example"},
	{"half-life 20m", `half_life = "1h"`, `half_life = "20m"`},
	{"half-life 30m", `half_life = "1h"`, `half_life = "30m"`},
	{"half-life 2h", `half_life = "1h"`, `half_life = "2h"`},
	{"no decay", `half_life = "1h"`, `half_life = "1000h"`},
	{"window 2m", `window = "10m"`, `window = "2m"`},
	{"window 30m", `window = "10m"`, `window = "30m"`},
	{"margin 1.6", "margin = 1.75", "margin = 1.6"},
	{"margin 2", "margin = 1.75", "margin = 2"},
	{"margin 3", "margin = 1.75", "margin = 3"},
	{"cap 1", "cap = 1.5", "cap = 1"},
	{"no cap", "cap = 1.5", "cap = 100"},
	{"dissent 0.25", "dissent = 1", "dissent = 0.25"},
	{"no dissent rule", "dissent = 1", "dissent = 100"},
	{"credible from routine", `credible_class = "trained"`, `credible_class = "routine"`},
	{"credible from professional", `credible_class = "trained"`, `credible_class = "professional"`},
	{"all but the best are hazards", "]\nclear = [\"restricted\", ", ", \"restricted\"]\nclear = [", "]\nclear = [\"de-energized\", ", ", \"de-energized\"]\nclear = ["},
	{"only the worst is a hazard", `"closed", "flooded"]`, `"closed"]`, `"closed", "full"]`, `"closed"]`},
	{"weights 1 2 4 8 16", "weight = 8 ", "weight = 16 ", "weight = 5 ", "weight = 8 ", "weight = 3 ", "weight = 4 "},
	{"weights 1 3 9 27 81", "weight = 8 ", "weight = 81 ", "weight = 5 ", "weight = 27 ", "weight = 3 ", "weight = 9 ", "weight = 2 ", "weight = 3 "},
	{"storm bulletins unlisted", "urn:bulletin:", "urn:other:"},
	{"storm bulletins credible", "urn:bulletin:\"\nclass = \"routine", "urn:bulletin:\"\nclass = \"trained"},
}

func TestStormAccuracy(t *testing.T) {
	tried := variants[:1]
	if *stormVariants {
		tried = variants
	}
	scores := make([][]score, *stormSeeds)
	var policies []*verdict.Policy
	for _, v := range tried {
		policies = append(policies, verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, v[1:]...), Order: stormOrder()}))
	}
	var wg sync.WaitGroup
	for seed := range scores {
		wg.Go(func() {
			facts := stormFacts(uint64(seed+1), *stormScale, false)
			scores[seed] = make([]score, len(tried))
			for i, p := range policies {
				scores[seed][i].add(p, facts)
			}
		})
	}
	wg.Wait()
	for i, v := range tried {
		var sum score
		for seed := range scores {
			s := scores[seed][i]
			sum = score{sum.facts + s.facts, sum.contested + s.contested, sum.wrong + s.wrong, sum.naiveWrong + s.naiveWrong}
			if i == 0 && (s.wrong > s.naiveWrong/2 || s.contested > 0.13*s.facts) {
				t.Errorf("seed %d: %v; want at most 13%% contested and half as many wrong", seed+1, s)
			}
		}
		t.Logf("%-32s %v", v[0], sum)
	}
}

func BenchmarkStorm(b *testing.B) {
	// A store hands over claims that it has just unpacked, not ones strewn over the heap.
	facts := stormFacts(1, 0.002, true)
	packed := make([]verdict.Claim, 0, 240_000)
	for _, f := range facts {
		packed = append(packed, f.claims...)
		f.claims = packed[len(packed)-len(f.claims):]
	}
	for _, name := range []string{"status", "gauges", "all"} {
		b.Run(name, func(b *testing.B) {
			chosen := slices.DeleteFunc(slices.Clone(facts), func(f *stormFact) bool {
				return name != "all" && strings.HasPrefix(f.attribute, "status") != (name == "status")
			})
			p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(b), Order: stormOrder()})
			var judge verdict.Judge
			claims := 0
			b.ReportAllocs()
			for b.Loop() {
				for _, f := range chosen {
					claims += len(judge.Decide(p, f.thing, f.attribute, f.claims, nil).Inputs)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(claims), "ns/claim")
			b.ReportMetric(float64(claims)/float64(b.N*len(chosen)), "claims/fact")
		})
	}
}

func TestDecideAllocatesNothing(t *testing.T) {
	facts, p := stormFacts(1, 0.0002, true), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	var judge verdict.Judge
	if n := testing.AllocsPerRun(3, func() {
		for _, f := range facts {
			judge.Decide(p, f.thing, f.attribute, f.claims, nil)
		}
	}); n != 0 {
		t.Errorf("%v allocations for %d facts", n, len(facts))
	}
}
