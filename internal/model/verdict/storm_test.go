package verdict_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/storm"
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
func stormFacts(seed uint64, scale float64) (facts []*stormFact) {
	things := int(2e6 * scale)
	all := make([]*stormFact, 2*things)
	held := map[[2]uint32][]int{} // where each fact has each source's first-hand claims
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
			if o.Numeric {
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
			} else {
				held[key] = append(slices.DeleteFunc(held[key], func(i int) bool {
					if verdict.Supersedes(&claim, &f.claims[i]) {
						f.claims[i].Teller = nil
					}
					return f.claims[i].Teller == nil
				}), len(f.claims))
			}
			f.claims = append(f.claims, claim)
		}
	}
	for _, f := range facts {
		f.claims = slices.Clone(slices.DeleteFunc(f.claims, func(c verdict.Claim) bool { return c.Teller == nil }))
	}
	return facts
}

// stormOrder has one crossing before the cut and one after it.
func stormOrder() *timeline.Order {
	a, b := timeline.EraKey{Network: networks[0], Era: 1}, timeline.EraKey{Network: networks[1], Era: 1}
	return timeline.NewOrder(timeline.Evidence{Crossings: []timeline.Crossing{crossing(a, b, 0), crossing(a, b, storm.Span)}})
}

// A score counts status facts, and then numeric ones.
type score struct{ facts, queued, wrong, falseClear, naiveWrong, numbers, numbersQueued float64 }

func (s *score) add(p *verdict.Policy, facts []*stormFact) {
	var judge verdict.Judge
	tally := func(n *float64, counts bool) {
		if counts {
			*n++
		}
	}
	for _, f := range facts {
		v := judge.Decide(p, f.thing, f.attribute, f.claims, nil)
		if f.attribute != "status" {
			s.numbers++
			tally(&s.numbersQueued, v.Rank > 0)
			continue
		}
		s.facts++
		tally(&s.queued, v.Rank > 0)
		tally(&s.wrong, v.Status != verdict.Contested && v.Value.Text != f.truth)
		tally(&s.falseClear, p.Rule(f.thing, f.attribute).Sense(record.TextValue(f.truth)) == treaty.Hazard && !v.Hazard && v.Rank == 0)
		tally(&s.naiveWrong, f.naive != f.truth)
	}
}

func (s score) String() string {
	return fmt.Sprintf("%.2f%% queued, %.2f%% settled but wrong, %.3f%% false all-clears, %.2f%% of numbers queued; newest timestamp %.2f%% wrong",
		100*s.queued/s.facts, 100*s.wrong/s.facts, 100*s.falseClear/s.facts, 100*s.numbersQueued/s.numbers, 100*s.naiveWrong/s.facts)
}

// variants are edits of the example treaty: a name, then old and new text in turn.
var variants = [][]string{
	{"example"},
	{"half-life 40m", `half_life = "1h"`, `half_life = "40m"`},
	{"half-life 90m", `half_life = "1h"`, `half_life = "90m"`},
	{"half-life 2h", `half_life = "1h"`, `half_life = "2h"`},
	{"window 2m", `window = "10m"`, `window = "2m"`},
	{"window 30m", `window = "10m"`, `window = "30m"`},
	{"grain 250ms", "credible_confidence = 50", "credible_confidence = 50\ngrain = \"250ms\""},
	{"margin 1.6", "margin = 1.75", "margin = 1.6"},
	{"margin 2", "margin = 1.75", "margin = 2"},
	{"margin 3", "margin = 1.75", "margin = 3"},
	{"no cap", "cap = 1.5", "cap = 100"},
	{"dissent 0.25", "dissent = 1", "dissent = 0.25"},
	{"no class answers another", "any_class_answers = true", ""},
	{"gauges not credible", `credible_class = "routine"`, ""},
	{"a live line is clear", `"down", "energized"]`, `"down"]`, `["de-energized"]`, `["de-energized", "energized"]`},
	{"credible from routine", `credible_class = "trained"`, `credible_class = "routine"`},
	{"weights 1 2 4 8 16", "weight = 8 ", "weight = 16 ", "weight = 5 ", "weight = 8 ", "weight = 3 ", "weight = 4 "},
	{"storm bulletins unlisted", "urn:bulletin:", "urn:other:"},
}

func TestStormAccuracy(t *testing.T) {
	tried := variants[:1]
	if *stormVariants {
		tried = variants
	}
	scores := make([]score, len(tried))
	for seed := range uint64(*stormSeeds) {
		facts := stormFacts(seed+1, *stormScale)
		var wg sync.WaitGroup
		for i, v := range tried {
			p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, v[1:]...), Order: stormOrder()})
			wg.Go(func() { scores[i].add(p, facts) })
		}
		wg.Wait()
	}
	for i, v := range tried {
		t.Logf("%-32s %v", v[0], scores[i])
	}
	if s := scores[0]; s.wrong > s.naiveWrong/2 || s.queued > 0.13*s.facts || s.falseClear > 0.005*s.facts || s.numbersQueued > 0.04*s.numbers {
		t.Error("want at most 13% queued, half as many wrong, 0.5% false all-clears, and 4% of numbers queued")
	}
}

func BenchmarkStorm(b *testing.B) {
	// A store hands over claims that it has just unpacked, not ones strewn over the heap.
	facts := stormFacts(1, 0.002)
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
	facts, p := stormFacts(1, 0.0002), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	var judge verdict.Judge
	if n := testing.AllocsPerRun(3, func() {
		for _, f := range facts {
			judge.Decide(p, f.thing, f.attribute, f.claims, nil)
		}
	}); n != 0 {
		t.Errorf("%v allocations for %d facts", n, len(facts))
	}
}
