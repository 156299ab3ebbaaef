package picture

import (
	"bytes"
	"errors"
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

const partner = "tessaly"

// neighbours are things of the bridge's partition, in order.
var neighbours = func() (names []string) {
	for i := 0; len(names) < 3; i++ {
		if name := fmt.Sprint("road/", i); record.PartitionOf(name) == record.PartitionOf(bridge.Thing) {
			names = append(names, name)
		}
	}
	return slices.Sorted(slices.Values(append(names, bridge.Thing)))
}()

// storyOf is a tangle on those things, with shapes, and with rulings that name earlier records.
func storyOf(rng *rand.Rand) []record.Record {
	records := tangle(rng, 1+rng.IntN(200), 1+rng.IntN(12))
	for i := range records {
		r := &records[i]
		r.Thing, r.HomeOnly = pick(rng, neighbours...), r.HomeOnly && r.Teller.Network == partner
		switch rng.IntN(30) {
		case 0:
			r.Extra = &record.Extra{Ruling: record.NewTimedRuling([]record.ID{records[rng.IntN(i+1)].ID(), records[i/2].ID(), records[max(i-1, 0)].ID()}, 0)}
		case 1:
			r.Extra = &record.Extra{Location: fmt.Sprintf(`{"type":"LineString","coordinates":[[0,50],[%d.5,50]]}`, rng.IntN(100))}
		case 2:
			r.Extra = &record.Extra{Location: `{"type":"Point","coordinates":[7.25,50.000001]}`, Bulletin: "urn:bulletin:1"}
		case 3, 4, 5, 6:
			*r = until(*r, i)
		}
	}
	return records
}

func of(network string, records []record.Record) []record.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.Teller.Network != network })
}

func shareable(records []record.Record) []record.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.HomeOnly })
}

func bodyOf(t testing.TB, policy *verdict.Policy, tier summary.Tiers, before, after []record.Record, asks []summary.Ask) []byte {
	t.Helper()
	earlier, added := runsWith(of(partner, before)), runsWith(of(partner, after[len(before):]))
	bodies, err := MakeBodies(policy, CutRuns{Earlier: earlier, New: added, Before: earlier, Added: added, Asks: asks}, tier)
	if err != nil {
		t.Fatal(err)
	}
	return bodies[tier]
}

// runsWith divides some records between two runs.
func runsWith(records []record.Record) (runs []*run.Run) {
	for _, half := range [][]record.Record{records[:len(records)/2], records[len(records)/2:]} {
		var t run.Table
		var b run.Builder
		addThings(&t, half, 0)
		b.PutTable(&t)
		runs = append(runs, b.Finish(run.NewDir(nil, 0)))
	}
	return runs
}

func rowsOf(t testing.TB, body []byte) *summary.Rows {
	t.Helper()
	rows, err := summary.Open(partner, record.PartitionOf(bridge.Thing), body)
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func summarize(t *testing.T, p *Partition, tier summary.Tiers, before, after []record.Record, asks []summary.Ask) {
	t.Helper()
	if err := p.StandIn(partner, rowsOf(t, bodyOf(t, p.Policy(), tier, before, after, asks)), nil, true); err != nil {
		t.Fatal(err)
	}
}

func wanting(t *testing.T, p *Partition) []summary.Ask {
	t.Helper()
	asks, err := p.Wanting(partner)
	if err != nil {
		t.Fatal(err)
	}
	return asks
}

// gists are what the early picture has in common with the whole merge.
func gists(t *testing.T, p *Partition) map[answer.Key]string {
	t.Helper()
	all, s := map[answer.Key]string{}, look(p)
	for key, v := range s.Verdicts {
		if stored := s.Stored[key]; stored.Rule != v.Rule || stored.Rank != v.Rank || stored.FromSummary != v.FromSummary || !reflect.DeepEqual(stored.Position, v.Position) {
			t.Fatalf("%v is stored as %+v, and judged as %+v", key, stored, v.Summary)
		}
		all[key] = fmt.Sprint(v.Rule, v.Value, v.Rank, v.Reasons, v.Support, v.Opposition, v.Position, string(v.Geometry), v.Due)
		if len(v.Inputs) > 0 && v.Inputs[0].Weight > 0 && v.Inputs[0].Role == "supports" {
			all[key] += fmt.Sprint(" by ", v.Network, " ", v.Source)
		}
	}
	return all
}

func sameGists(t *testing.T, when string, p *Partition, records []record.Record) {
	t.Helper()
	got, want := gists(t, p), gists(t, filled(p.Policy(), shareable(records)...))
	for key := range want {
		if got[key] != want[key] {
			t.Fatalf("%s, %v is %s, want %s", when, key, got[key], want[key])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%s, there are %d facts, want %d", when, len(got), len(want))
	}
}

func TestSummaryStandsInUntilItIsRetired(t *testing.T) {
	t.Parallel()
	policy := policyWith(t, "v1", inStep(), verdict.Source{Network: partner, Name: "source-3"})
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 1))
		records := storyOf(rng)
		known, cut := rng.IntN(len(records))/2, len(records)/2+rng.IntN(len(records)/2+1)
		p := filled(policy, slices.Concat(shareable(of(partner, records[:known])), of(networks[0], records[:cut]))...)
		look(p)
		asks := wanting(t, p)
		for _, tier := range []summary.Tiers{summary.Urgent, summary.Hazards, summary.Rest} {
			summarize(t, p, tier, nil, records[:cut], asks)
		}
		for was := cut; ; was, cut = cut, min(cut+1+rng.IntN(40), len(records)) {
			for _, run := range runs(of(networks[0], records[:cut])) {
				p.Apply(run)
			}
			summarize(t, p, summary.All, records[:was], records[:cut], nil)
			summarize(t, p, summary.All, records[:cut], records[:cut], wanting(t, p))
			sameGists(t, fmt.Sprintf("seed %d, at %d", seed, cut), p, records[:cut])
			if cut == len(records) {
				break
			}
		}
		for _, run := range runs(shareable(of(partner, records))) {
			p.Apply(run)
		}
		sameGists(t, fmt.Sprint("seed ", seed, ", with the history"), p, records)
		p.Retire(partner)
		got, want := look(p), look(filled(policy, shareable(records)...))
		if same(t, got, want); t.Failed() || len(p.overlays) > 0 {
			t.Fatalf("seed %d, with %d overlays left", seed, len(p.overlays))
		}
	}
}

func TestSummaryFollowsFromTheSetOfShareableRecords(t *testing.T) {
	policy := policyWith(t, "v1", inStep())
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 2))
		records := storyOf(rng)
		asks := wanting(t, filled(policy, of(networks[0], records)...))
		body := bodyOf(t, policy, summary.All, nil, records, asks)
		again := slices.Concat(shareable(records), shareable(records[len(records)/2:]))
		rng.Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
		if made := bodyOf(t, policy, summary.All, nil, again, asks); !bytes.Equal(made, body) {
			t.Fatalf("seed %d: %+v", seed, slices.Collect(summary.Differences(rowsOf(t, body), rowsOf(t, made))))
		}
	}
}

func TestTheOddNamesOfASummaryAreFound(t *testing.T) {
	closed := report(tellerOf(1, 7, 3), 4, 10, "closed")
	for i := 0; closed.Thing == bridge.Thing || record.PartitionOf(closed.Thing) != record.PartitionOf(bridge.Thing); i++ {
		closed.Thing = fmt.Sprint("bridge/A", i)
	}
	p := filled(policyWith(t, "v1", inStep()))
	summarize(t, p, summary.Urgent, nil, []record.Record{closed}, nil)
	if keys, _ := p.OddNames(Bookmark{}, nil); len(keys) != 1 || keys[0].Thing != closed.Thing {
		t.Errorf("its odd names are %v", keys)
	}
}

func TestInputsOfASummarySayWhoSaidSo(t *testing.T) {
	closed := report(tellerOf(1, 7, 3), 4, 10, "closed")
	p := filled(policyWith(t, "v1", inStep()), report(tellerOf(0, 1, 1), 1, 9, "open"))
	summarize(t, p, summary.Urgent, nil, []record.Record{closed}, nil)
	v, _ := p.Fact(p.Policy(), bridge, allOf)
	theirs, ours := v.Inputs[0], v.Inputs[1]
	if id, _ := theirs.ID.MarshalJSON(); !v.FromSummary || !v.Hazard || !theirs.FromSummary || ours.FromSummary || string(id) != "null" ||
		theirs.Network != partner || theirs.Source != "source-7" || theirs.Authority != "roads" || theirs.Level != closed.Teller.Level {
		t.Errorf("got %+v", v)
	}
	ruling := report(tellerOf(0, 2, 4), 1, 11, "open")
	ruling.Extra = &record.Extra{Ruling: record.NewTimedRuling([]record.ID{closed.ID()}, 0)}
	p.Apply([]record.Record{ruling})
	if v, _ = p.Fact(p.Policy(), bridge, allOf); !slices.Contains(v.Reasons, "incomplete-summary") {
		t.Errorf("with a ruling that may name an entry: %+v", v.Summary)
	}
	summarize(t, p, summary.All, []record.Record{closed}, []record.Record{closed}, wanting(t, p))
	if v, _ = p.Fact(p.Policy(), bridge, allOf); slices.Contains(v.Reasons, "incomplete-summary") ||
		!slices.ContainsFunc(v.Inputs, func(in answer.Input) bool { return in.FromSummary && in.ID == closed.ID() }) {
		t.Errorf("with the answer: %+v", v)
	}
}

func TestRecordBesideARowQueuesWhatItMayFree(t *testing.T) {
	crew := tellerOf(1, 2, 3)
	records := []record.Record{report(tellerOf(1, 1, 3), 1, 0, "closed"), report(crew, 1, 60, "open")}
	withdrawal := report(crew, 2, 70, "")
	withdrawal.Value = record.Value{Kind: record.Withdrawn}
	p := filled(policyWith(t, "v1", inStep()))
	summarize(t, p, summary.All, nil, records, nil)
	for _, step := range []struct {
		beside record.Record
		want   string
	}{{report(crew, 2, 70, "open"), "open [] true"}, {withdrawal, "open [incomplete-summary] false"}} {
		if err := p.StandIn(partner, nil, []record.Record{step.beside}, true); err != nil {
			t.Fatal(err)
		}
		if s := look(p).Stored[bridge]; fmt.Sprint(s.Value, s.Reasons, s.Clear) != step.want {
			t.Errorf("got %+v, want %s", s, step.want)
		}
	}
	summarize(t, p, summary.All, records, append(records, withdrawal), nil)
	if s := look(p).Stored[bridge]; !s.Hazard || s.Rank != 0 {
		t.Errorf("after the patch: %+v", s)
	}
}

func TestALieIsFoundAndLeavesNoTrace(t *testing.T) {
	policy := policyWith(t, "v1", inStep())
	truth := []record.Record{report(tellerOf(1, 1, 3), 1, 0, "closed")}
	lie := []record.Record{report(tellerOf(1, 1, 3), 1, 0, "open"), report(tellerOf(1, 1, 3), 2, 0, "open")}
	lie[1].Thing, lie[1].Extra = neighbours[1], &record.Extra{Location: `{"type":"Point","coordinates":[7,50]}`}
	said, made := rowsOf(t, bodyOf(t, policy, summary.All, nil, lie, nil)), rowsOf(t, bodyOf(t, policy, summary.All, nil, truth, nil))
	var found []string
	for d := range summary.Differences(said, made) {
		found = append(found, fmt.Sprintf("%s %s %.55s|%.55s", d.Thing, d.Attribute, d.Said, d.Recorded))
	}
	if len(found) != 3 || !bytes.Contains([]byte(found[0]), []byte(`says "open"`)) || !bytes.Contains([]byte(found[0]), []byte(`says "closed"`)) {
		t.Errorf("found %q", found)
	}
	p := filled(policy, truth...)
	if err := p.StandIn(partner, said, nil, false); err != nil || len(look(p).Stored) != 2 {
		t.Fatal("the lie does not stand: ", err)
	}
	p.Retire(partner)
	same(t, look(p), look(filled(policy, truth...)))
}

func TestPatchOfAnotherRowChangesNothing(t *testing.T) {
	records := []record.Record{report(tellerOf(1, 1, 3), 1, 0, "closed"), report(tellerOf(1, 2, 3), 1, 1, "open"), report(tellerOf(1, 3, 3), 1, 2, "open")}
	p := filled(policyWith(t, "v1", inStep()))
	summarize(t, p, summary.All, nil, records[:1], nil)
	before := look(p)
	if err := p.StandIn(partner, rowsOf(t, bodyOf(t, p.Policy(), summary.All, records[:2], records, nil)), records[2:], false); !errors.Is(err, summary.ErrNoBase) {
		t.Errorf("got %v", err)
	}
	same(t, look(p), before)
}

func TestSummaryOutlastsDamageAndNotARestart(t *testing.T) {
	policy := policyWith(t, "v1", inStep())
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 3))
		records, r := storyOf(rng), newReplica(seed, policy)
		r.hold(piecesOf(rng, of(networks[0], records))...)
		summarize(t, r.read(), summary.All, nil, records[:len(records)/2], nil)
		summarize(t, r.read(), summary.All, records[:len(records)/2], records, nil)
		summarize(t, r.read(), summary.All, records, records, wanting(t, r.read()))
		look(r.read())
		must(t, r.read().Tend(true))
		for range 50 {
			r.disk.FlipBit()
		}
		r.Drop(0)
		sameGists(t, fmt.Sprint("seed ", seed), r.read(), records)
		must(t, r.read().Tend(true))
		r.Close()
		r.start(policy)
		r.check(t)
	}
}

func TestAFilterFindsAnAuthorityThatARowLeavesOut(t *testing.T) {
	old := tellerOf(1, 1, 3)
	old = record.Intern(old.Network, old.Source, old.Boot, "ferries", old.Level)
	p := filled(policyWith(t, "v1", inStep()))
	summarize(t, p, summary.All, nil, []record.Record{report(old, 1, 0, "closed"), report(tellerOf(1, 2, 3), 1, 60, "open")}, nil)
	for authority, want := range map[string]int{"ferries": 1, "roads": 1, "rail": 0} {
		p.Read(func(v View) {
			if got := len(slices.Collect(v.Facts(Filter{Authority: authority}))); got != want {
				t.Errorf("%s has spoken on %d facts, want %d", authority, got, want)
			}
		})
	}
	if v := look(p).Verdicts[bridge]; !v.Clear || len(v.Inputs) != 1 {
		t.Errorf("%+v", v)
	}
}

func TestASummaryTakesBackAPlaceThatIsHeld(t *testing.T) {
	crew := tellerOf(1, 1, 3)
	records := []record.Record{report(crew, 1, 0, "closed"), report(crew, 2, 60, "")}
	records[0].Extra, records[1].Value = &record.Extra{Location: `{"type":"Point","coordinates":[7,50]}`}, record.Value{Kind: record.Withdrawn}
	p := filled(policyWith(t, "v1", inStep()), records[0])
	summarize(t, p, summary.All, nil, records, nil)
	sameGists(t, "on the summary", p, records)
}

func TestNoAskComesOfASecretNetwork(t *testing.T) {
	ruling := report(tellerOf(0, 2, 4), 1, 11, "open")
	ruling.Extra = &record.Extra{Ruling: record.NewTimedRuling([]record.ID{{1}}, 0)}
	p := filled(policyWith(t, "v1", inStep()), ruling)
	for range 2 { // before there is a row, and with one
		if asks, err := p.Wanting(partner, ruling.Teller.Network); err != nil || len(asks) > 0 || len(wanting(t, p)) != 1 {
			t.Errorf("it asks %+v: %v", asks, err)
		}
		summarize(t, p, summary.All, nil, []record.Record{report(tellerOf(1, 7, 3), 4, 10, "closed")}, nil)
	}
}
