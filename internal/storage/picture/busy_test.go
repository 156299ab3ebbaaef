package picture

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

var (
	busySeeds     = flag.Uint64("busy-seeds", 30, "random facts on which to compare judging the live claims with judging all")
	firstBusySeed = flag.Uint64("first-busy-seed", 0, "the seed of the first of those")
)

// history returns one fact's reports, mostly in order of time, so that most of them go cold.
func history(rng *rand.Rand) []record.Record {
	records := tangle(rng, 50+rng.IntN(250), 3+rng.IntN(60))
	minutes, homeOnly, ruled := pick[int32](rng, 2, 20, 200), rng.IntN(3) == 0, rng.IntN(2) == 0
	// How many in forty are of each sort.
	repeats, tellings, located, withdrawals := pick(rng, 1, 12), pick(rng, 1, 12), pick(rng, 1, 30), pick(rng, 0, 1, 8)
	for i := range records {
		r := &records[i]
		r.Thing, r.Attribute, r.HomeOnly = bridge.Thing, bridge.Attribute, r.HomeOnly && homeOnly
		if rng.IntN(20) > 0 {
			tick := int32(i) * minutes * 240
			r.Seq, r.Stamp.Earliest, r.Stamp.Latest = uint64(i), tick, tick+rng.Int32N(2000)
		}
		if t := r.Teller; rng.IntN(10) == 0 {
			r.Teller = record.Intern(t.Network, t.Source, record.JoinBoot(t.Boot, pick(rng, "a", "b")), t.Authority, t.Level)
		}
		if rng.IntN(30) == 0 {
			r.Stamp.Earliest = record.NoEarliest
		}
		if rng.IntN(40) < withdrawals {
			r.Value = record.Value{Kind: record.Withdrawn}
		}
		switch of, n := records[max(i-rng.IntN(pick(rng, 4, 100)), 0)], rng.IntN(40); {
		case n < repeats:
			r.Extra = &record.Extra{Repeats: fmt.Sprintf(`{"network":%q,"source":%q,"boot":%q,"seq":%d}`, of.Teller.Network, of.Teller.Source, of.Teller.Boot, of.Seq+rng.Uint64N(5)/4)}
		case n < repeats+tellings:
			r.Extra = &record.Extra{Bulletin: fmt.Sprint("urn:bulletin:", i/60+rng.IntN(2))}
		case n == 39:
			r.Extra = &record.Extra{Ruling: record.NewRuling([]record.ID{of.ID()})}
		case n > 36: // a retry or a twin
			r.Teller, r.Seq, r.ObservedAt, r.Confidence, r.Extra, r.Value = of.Teller, of.Seq, of.ObservedAt, of.Confidence, of.Extra, pick(rng, of.Value, of.Value, r.Value)
			r.Stamp = record.Stamp{Era: of.Stamp.Era, Earliest: of.Stamp.Earliest, Latest: of.Stamp.Latest + rng.Int32N(1000)}
			continue
		case n < 32:
			r.Extra = nil
		}
		if !ruled && r.Extra != nil && r.Extra.Ruling != "" {
			r.Extra = nil
		}
		if r.Extra == nil && i%5 == 0 {
			r.Confidence |= record.Backdated
		}
		if rng.IntN(40) < located {
			r.Extra = new(*cmp.Or(r.Extra, new(record.Extra)))
			if r.Extra.Location = fmt.Sprintf(`{"type":"Point","coordinates":[%d,50]}`, rng.IntN(100)); rng.IntN(50) == 0 {
				r.Extra.Location = fmt.Sprintf(`{"type":"LineString","coordinates":[[0,50],[%d.5,50]]}`, rng.IntN(100))
			}
		}
	}
	for range rng.IntN(len(records)) / pick(rng, 1, 10) {
		reflect.Swapper(records)(rng.IntN(len(records)), rng.IntN(len(records)))
	}
	return records
}

// withLiveClaims shows a workspace that has what a read of a fact would judge.
func withLiveClaims(tb testing.TB, p *Partition, key answer.Key, use func(*workspace, *snapshot)) {
	tb.Helper()
	b := takeWorkspace()
	defer workspaces.GiveBack(b)
	s, err := p.at(keyOf(key))
	if err == nil {
		defer s.close()
		err = p.seat(b, s, summons{key: keyOf(key), policy: p.Policy()}, func() { use(b, s) })
	}
	if err != nil {
		tb.Fatal(err)
	}
}

func liveClaims(tb testing.TB, p *Partition, key answer.Key) (n int) {
	withLiveClaims(tb, p, key, func(b *workspace, _ *snapshot) { n = len(b.entry.Claims) })
	return n
}

func TestJudgingTheLiveClaimsEqualsJudgingAll(t *testing.T) {
	t.Parallel()
	compareLiveWithAll(t, history)
}

func TestASummarysDoubtEndsAlikeWhetherOrNotItsOriginalIsSkipped(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	t.Parallel()
	compareLiveWithAll(t, func(rng *rand.Rand) []record.Record {
		records := history(rng)
		for n := range 12 {
			of := pick(rng, records...)
			claim, home := verdict.ClaimOf(&of), tellerOf(0, 0, 4)
			doubt := report(record.Intern(home.Network, verdict.ProxySource+of.Teller.Network, record.JoinBoot("1", verdict.ProxyWitness(&claim)), home.Authority, home.Level), uint64(n), 0, "")
			doubt.Thing, doubt.Value, doubt.Confidence, doubt.Stamp.Earliest = of.Thing, of.Value, record.Doubt, record.NoEarliest
			records = slices.Insert(records, rng.IntN(len(records)), doubt)
		}
		return records
	})
}

func compareLiveWithAll(t *testing.T, history func(*rand.Rand) []record.Record) {
	all, skippable := policies(t), map[string]int{}
	first := policyWith(t, "1", inStep())
	stricter := new(*first.Treaty)
	stricter.Version, stricter.CredibleConfidence, stricter.CredibleClass = 2, 90, stricter.CredibleClass+1
	all = append(all, first.WithTreaty(stricter, "stricter"))
	for seed := range *busySeeds {
		seed += *firstBusySeed
		rng := rand.New(rand.NewPCG(seed, 1))
		policy := pick(rng, all...)
		live, whole := Open(Config{Limits: Limits{BusyClaims: 1, RecentBytes: 1 << 10}}, policy), Open(Config{Limits: Limits{BusyClaims: 1 << 30, RecentBytes: 1 << 10}}, policy)
		// In half of the histories a summary stands in for a while, and some records come before their patches.
		records, patched := history(rng), 0
		from, until := rng.IntN(len(records))+len(records)*int(seed%2), rng.IntN(2*len(records))
		for i, r := range records {
			if rng.IntN(200) == 0 && i < from {
				policy = pick(rng, all...)
			}
			stands, patch := from <= i && i < until, i == from || rng.IntN(3) == 0
			page := Span{Offset: rng.IntN(i + 1), Limit: 1 + rng.IntN(8)}
			var got [2]any
			for k, pic := range []*Picture{live, whole} {
				if pic.Policy() != policy {
					pic.SetPolicy(policy)
				}
				p := pic.Partition(0)
				switch p.Apply([]record.Record{r}); {
				case stands && patch:
					summarize(t, p, summary.All, records[:patched], records[:i+1], nil)
				case stands && r.Teller.Network == partner:
					if err := p.StandIn(partner, nil, []record.Record{r}, true); err != nil {
						t.Fatal(err)
					}
				case i == until:
					p.Retire(partner)
				}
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
			if stands && patch {
				patched = i + 1
			}
			if rng.IntN(4) == 0 {
				must(t, live.Partition(0).Tend(true))
			}
			if rng.IntN(10) == 0 { // so that the index is used
				live.crowd.facts[keyOf(bridge)].maps.Store(nil)
			}
			withLiveClaims(t, live.Partition(0), bridge, func(b *workspace, s *snapshot) {
				for _, part := range b.cold.parts {
					for g, group := range part.groups {
						for n, kind := range group.kinds {
							if kind > 0 && part.taken[g].read>>n&1 == 0 {
								skippable[part.cold.kinds[kind-1].lineage.String()]++
								skippable["beside a summary"] += len(s.replaced)
							}
						}
					}
				}
			})
			if at := live.crowd.facts[run.Key{Thing: bridge.Thing}]; at != nil {
				at.place.shrinkAt *= rng.IntN(2)
				skippable["sighting"] += int(mark(at.place.best.Sighting != nil, 1))
			}
		}
	}
	for _, sort := range []string{"first-hand", "repeat", "bulletin", "sighting", "beside a summary"} {
		if skippable[sort] == 0 {
			t.Errorf("nothing was skippable of the sort %q", sort)
		}
	}
}

func TestAWriteToABusyFactCostsOnlyItsLiveClaims(t *testing.T) {
	const sources = 5000
	p := New(policyWith(t, "1", inStep(), verdict.Source{Network: networks[0], Name: "source-7"})).Partition(0)
	for i := range 2 * sources {
		if p.Apply([]record.Record{report(tellerOf(i%2, i%sources, i%5), uint64(i), int32(4*i), "open")}); i >= sources && i%100 == 0 {
			v, _ := p.Fact(p.Policy(), bridge, Span{Limit: 10})
			if warm := liveClaims(t, p, bridge); warm > sources/10 || v.InputCount != sources {
				t.Fatalf("%d claims were judged, for %d inputs", warm, v.InputCount)
			}
		}
	}
}

func TestASupersededHomeOnlyTellingStaysSoInABusyFact(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	var records []record.Record
	for i, source := range []int{1, 2, 2, 2} {
		r := report(tellerOf(0, source, 3), uint64(i), int32(10*i), "closed")
		r.Extra, r.HomeOnly = &record.Extra{Bulletin: "urn:bulletin:1"}, i == 2
		records = append(records, r)
	}
	p := Open(Config{Limits: Limits{BusyClaims: 1}}, policy).Partition(0)
	p.Apply(records)
	if v, _ := p.Fact(policy, bridge, Span{Limit: 10}); v.InputCount != 3 || v.HomeOnly {
		t.Errorf("the inputs are %+v", v.Inputs)
	}
}

func TestAHazardOfABusyFactReturnsOnceNoListedValueAnswersIt(t *testing.T) {
	policy, pump := policyWith(t, "1", inStep()), answer.Key{Thing: "pump/1", Attribute: "status"}
	pic := Open(Config{Limits: Limits{BusyClaims: 1}}, policy)
	for i, value := range []string{"down", "safe", "dwon"} {
		r := report(tellerOf(0, min(i, 1), 3), uint64(i), int32(i)*10_000, value)
		r.Thing = pump.Thing
		pic.Partition(0).Apply([]record.Record{r})
		if i == 0 {
			continue
		}
		if v, _ := pic.Partition(0).Fact(policy, pump, Span{Limit: 10}); v.Hazard != (i == 2) {
			t.Errorf("after %s it is %+v", value, v)
		}
	}
}

// Reads keep their policies, and refresh passs their snapshots, while later ones make maps of their own.
func TestAReaderThatIsOvertakenJudgesAsIfItJudgedAll(t *testing.T) {
	t.Parallel()
	all, spared := policies(t), 0
	for seed := range *busySeeds {
		rng := rand.New(rand.NewPCG(seed+*firstBusySeed, 2))
		past := []*verdict.Policy{pick(rng, all...)}
		pic := Open(Config{Limits: Limits{BusyClaims: 1, RecentBytes: 1 << 10}}, past[0])
		p, b := pic.Partition(0), takeWorkspace()
		var snapshots []*snapshot
		for i, r := range history(rng) {
			if rng.IntN(20) == 0 {
				past = append(past, pick(rng, all...))
				pic.SetPolicy(past[len(past)-1])
			}
			p.Apply([]record.Record{r})
			p.flushIfCrowded(keyOf(bridge))
			s, err := p.at(keyOf(bridge))
			must(t, err)
			defer s.close()
			snapshots = append(snapshots[max(0, len(snapshots)-4):], s)
			s, policy := pick(rng, snapshots...), pick(rng, past...)
			var got [2]answer.Verdict
			for k := range got {
				must(t, p.seat(b, s, summons{key: keyOf(bridge), policy: policy, admit: true, whole: k == 1}, func() {
					got[k] = b.explain(policy, Span{Limit: 20})
					spared += int(mark(policy != pic.Policy() && b.cold.inputs > 0, 1))
				}))
			}
			if !reflect.DeepEqual(got[0], got[1]) {
				t.Fatalf("seed %d, after %d reports:\ngot  %+v\nwant %+v", seed, i+1, got[0], got[1])
			}
			if rng.IntN(8) == 0 {
				must(t, p.Tend(true))
			}
		}
	}
	if spared == 0 {
		t.Error("no read under an earlier policy left any claim skippable")
	}
}
