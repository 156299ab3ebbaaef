package picture

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

var linkedBridges = []string{"bridge/1", "bridge/t1"}

func linkedPicture(limits Limits, policy *verdict.Policy) *Partition {
	p := Open(Config{Limits: limits}, policy).Partition(0)
	for _, r := range saying(linkedBridges[0], linkedBridges[1], "same", 1) {
		p.Apply([]record.Record{r})
	}
	return p
}

// readLinked reads the first bridge as a store does. It also returns the members that counted, and how often it asked for them.
func readLinked(tb testing.TB, p *Partition, live *Live, inputs Span, sent bool) (verdicts []answer.Verdict, members []*Member, rounds int) {
	tb.Helper()
	for counts := false; !counts; rounds++ {
		all := NewMembers(p.Policy(), timeline.Instant{}, 0)
		if members = p.Members(linkedBridges, Wanted{Attribute: bridge.Attribute, Live: live}, 1<<30); sent {
			spelt := wire.MustMarshal(members)
			if members = nil; wire.Unmarshal(spelt, &members) != nil {
				tb.Fatal("the members cannot be read")
			}
		}
		for _, m := range members {
			all.Add(m)
		}
		g := all.Group(bridge.Thing, false)
		live, counts = g.Within(live, func() {
			verdicts = g.Verdicts([]string{bridge.Attribute}, inputs)
			for i := range verdicts {
				g.Heed(&verdicts[i])
			}
		})
	}
	return verdicts, members, rounds
}

func TestLinkedIDsAreJudgedAlikeWithoutTheirSkippableClaims(t *testing.T) {
	t.Parallel()
	all, seen := policies(t), map[string]int{}
	for seed := range *busySeeds >> mark(testing.Short(), 2) {
		seed += *firstBusySeed
		rng := rand.New(rand.NewPCG(seed, 3))
		p := linkedPicture(Limits{BusyClaims: 1, RecentBytes: 1 << 10}, pick(rng, all...))
		strays, homeOnly := pick(rng, 0, 1, 10), rng.IntN(8) == 0 // how many in forty are under the other network's id
		for i, r := range history(rng) {
			if rng.IntN(100) == 0 {
				p.picture.SetPolicy(pick(rng, all...))
				p = p.picture.Partition(0)
			}
			r.Thing = linkedBridges[mark(r.Teller.Network == networks[1], 1)^mark(rng.IntN(40) < strays, 1)]
			if r.HomeOnly = r.HomeOnly && homeOnly; rng.IntN(20) == 0 {
				r.Attribute = "access"
			}
			p.Apply([]record.Record{r})
			page := Span{Offset: rng.IntN(i + 1), Limit: 1 + rng.IntN(8)}
			got, members, rounds := readLinked(t, p, LiveFor(page), page, i%4 == 0)
			want, whole, _ := readLinked(t, p, nil, page, false)
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, after %d reports:\ngot  %+v\nwant %+v", seed, i+1, got, want)
			}
			skipping := 0
			for k, m := range members {
				if !reflect.DeepEqual([]any{m.Reporters, m.SharedReporters, m.Place, m.HomeOnly}, []any{whole[k].Reporters, whole[k].SharedReporters, whole[k].Place, whole[k].HomeOnly}) {
					t.Fatalf("seed %d, after %d reports:\ngot  %+v\nwant %+v", seed, i+1, m, whole[k])
				}
				if s := m.skippedOn(bridge.Attribute); s != nil && s.Inputs > 0 {
					skipping++
					seen["skipped a repeat"] += int(s.Echoes)
				}
			}
			seen["skipped under both ids"] += skipping / 2
			seen["skipped after asking for ties"] += skipping * (rounds - 1)
			if rng.IntN(8) == 0 {
				must(t, p.Tend(true))
			}
		}
	}
	for _, sort := range []string{"skipped a repeat", "skipped under both ids", "skipped after asking for ties"} {
		if seen[sort] == 0 && !testing.Short() {
			t.Errorf("no read %s", sort)
		}
	}
}

func TestAReadOfBusyLinkedIDsCostsOnlyTheirLiveClaims(t *testing.T) {
	const sources = 8000
	p, page := linkedPicture(Limits{}, policyWith(t, "1", inStep())), Span{Limit: 10}
	for i := range 2 * sources {
		r := report(tellerOf(i%2, i%sources, i%5), uint64(i), int32(2*i), "open")
		r.Thing = linkedBridges[i%2]
		if p.Apply([]record.Record{r}); i >= sources && i%100 == 0 {
			verdicts, members, rounds := readLinked(t, p, LiveFor(page), page, false)
			judged := len(members[0].Facts.on(bridge.Attribute)) + len(members[1].Facts.on(bridge.Attribute))
			if i > sources && judged > sources/5 || rounds > 1 || verdicts[0].InputCount != sources {
				t.Fatalf("%d claims were judged in %d rounds, for %d inputs", judged, rounds, verdicts[0].InputCount)
			}
		}
	}
}

func TestABusyFactListsItsSkippableInputsAgainOnlyWhenTheyChange(t *testing.T) {
	const sources = 2000
	p, page := linkedPicture(Limits{BusyClaims: 16}, policyWith(t, "1", inStep())), Span{Limit: 200}
	for i := range sources {
		p.Apply([]record.Record{report(tellerOf(0, i, 3), 1, int32(100*i), "open")})
	}
	must(t, p.Tend(true))
	listed := func() *verdict.Input {
		t.Helper()
		got, members, _ := readLinked(t, p, LiveFor(page), page, false)
		if want, _, _ := readLinked(t, p, nil, page, false); !reflect.DeepEqual(got, want) {
			t.Fatalf("got  %+v\nwant %+v", got, want)
		}
		return &members[0].Skipped[0].Parts[0]
	}
	first := listed()
	if p.Apply([]record.Record{report(tellerOf(0, sources, 3), 1, 100*sources, "open")}); listed() != first {
		t.Error("a new source's report had them listed again")
	}
	if p.Apply([]record.Record{report(tellerOf(0, sources-page.Limit+10, 3), 2, 100*sources, "open")}); listed() == first {
		t.Error("a claim that has been superseded is still among them")
	}
}

// The twin is live among the other network's reports, and skippable among its own's.
func TestATwinUnderAnotherIDRevivesAnEcho(t *testing.T) {
	for network := range networks {
		original, echo := report(tellerOf(0, 1, 3), 1, 0, "restricted"), report(tellerOf(0, 2, 3), 1, 6000, "restricted")
		echo.Extra = &record.Extra{Repeats: `{"network":"norvale","source":"source-1","boot":"b1","seq":1}`}
		others := []record.Record{report(original.Teller, 1, 0, "closed")}
		for i := range 8 {
			others = append(others, report(tellerOf(network, 10+i, 3), 1, 5000, "open"))
		}
		p := linkedPicture(Limits{BusyClaims: 1}, policyWith(t, "1", inStep()))
		p.Apply([]record.Record{original, echo, report(tellerOf(0, 3, 3), 1, 5000, "open")})
		for _, r := range others {
			r.Thing = linkedBridges[1]
			p.Apply([]record.Record{r})
		}
		must(t, p.Tend(true))
		want, _, _ := readLinked(t, p, nil, allOf, false)
		for range 2 {
			if got, _, _ := readLinked(t, p, LiveFor(allOf), allOf, false); !reflect.DeepEqual(got, want) {
				t.Errorf("beside reports of %s:\ngot  %+v\nwant %+v", networks[network], got, want)
			}
		}
	}
}
