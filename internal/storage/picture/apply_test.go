package picture

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// eachTangle runs a property on many small cases, and on a few whose facts are crowded.
func eachTangle(t *testing.T, property func(t *testing.T, rng *rand.Rand, records []record.Record)) {
	t.Parallel()
	for seed := range uint64(120) {
		rng := rand.New(rand.NewPCG(seed, 0))
		n, sources := 1+rng.IntN(150), 1+rng.IntN(5)
		if seed%40 == 0 {
			n, sources = 1500, 25
		}
		if property(t, rng, tangle(rng, n, sources)); t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

// scrambled returns the records in runs of any length and order, some of them twice.
func scrambled(rng *rand.Rand, records []record.Record) [][]record.Record {
	all := slices.Clone(records)
	for range len(records) / 3 {
		all = append(all, pick(rng, records...))
	}
	rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	var out [][]record.Record
	for block := range slices.Chunk(all, 1+rng.IntN(len(all))) {
		if rng.IntN(3) > 0 {
			block = canonical(block)
		}
		out = append(out, runs(block)...)
	}
	return out
}

func TestNoOrderBatchingOrDuplicationChangesThePicture(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	eachTangle(t, func(t *testing.T, rng *rand.Rand, records []record.Record) {
		want := look(filled(policy, canonical(records)...))
		for range 3 {
			p := filled(policy)
			for _, run := range scrambled(rng, records) {
				if p.Apply(run); rng.IntN(20) == 0 {
					p.Settle()
				}
			}
			same(t, look(p), want)
		}
	})
}

func TestVerdictsAreThoseOfEveryRecordUnpruned(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	eachTangle(t, func(t *testing.T, _ *rand.Rand, records []record.Record) {
		got := look(filled(policy, records...))
		byFact := map[answer.Key][]record.Record{}
		for _, r := range records {
			key := answer.Key{Thing: r.Thing, Attribute: r.Attribute}
			byFact[key] = append(byFact[key], r)
		}
		for key, records := range byFact {
			var claims []verdict.Claim
			for i := range records {
				claims = append(claims, verdict.ClaimOf(&records[i]))
			}
			v := new(verdict.Judge).Decide(policy, key.Thing, key.Attribute, claims, func(i int) record.ID { return records[i].ID() })
			want, have := map[record.ID]string{}, map[record.ID]string{}
			for i, in := range v.Inputs {
				if in.Role.IsInput() {
					earliest, latest := records[i].Stamp.Labels()
					want[records[i].ID()] = fmt.Sprint(in.Role, " ", in.Weight, earliest, latest, records[i].Teller.Authority)
				}
			}
			fact := got.Verdicts[key]
			for _, in := range fact.Inputs {
				have[in.ID] = fmt.Sprint(in.Role, " ", in.Weight, in.Earliest, in.Latest, in.Authority)
			}
			if fact.Status != v.Status.String() || fact.Value != v.Value || len(fact.Inputs) != len(want) || !maps.Equal(have, want) {
				t.Errorf("%v is %s %v from %v\nwant %s %v from %v", key, fact.Status, fact.Value, have, v.Status, v.Value, want)
			}
			repeats := 0
			for i, in := range v.Inputs {
				repeats += int(mark(in.Role.IsInput() && claims[i].Lineage == verdict.Repeat, 1))
			}
			if fact.InputCount != len(want) {
				t.Errorf("%v counts %d inputs of %d", key, fact.InputCount, len(want))
			}
			fact.InputCount -= max(0, repeats-countedEchoes) // as a list counts them
			fact.Geometry = ""                               // and a list gives only a position
			if !reflect.DeepEqual(got.Stored[key], fact.Summary) || got.Escalated[key] != (v.Rank > 0 || isWithheld(fact.Summary)) {
				t.Errorf("stored %+v, but judged afresh %+v", got.Stored[key], fact.Summary)
			}
		}
	})
}

// held returns how many claims a partition keeps on the bridge, once it has tidied.
func held(t *testing.T, p *Partition) int {
	t.Helper()
	var e run.Entry
	err := p.Tend(true)
	if err == nil {
		_, err = p.entry(&e, keyOf(bridge))
	}
	if err != nil {
		t.Fatal(err)
	}
	return len(e.Claims)
}

func TestRecordsInTheirSourcesOrderLeakNothing(t *testing.T) {
	p := filled(policyWith(t, "1", inStep()))
	for seq := range uint64(2000) {
		r := report(tellerOf(0, 1, 2), seq<<33, int32(seq), fmt.Sprint("word-", seq))
		if r.Extra = (&record.Extra{Note: "seen"}); seq%2 == 0 {
			r.Value, r.Extra = record.TextValue("closed"), &record.Extra{Bulletin: "urn:bulletin:1"}
		}
		p.Apply([]record.Record{r})
		p.Settle()
	}
	// Lapsing remembers 16 values, and one for the rest. The last report is that one.
	if claims, verdictRuns := held(t, p), len(p.verdictSet.verdictRuns); claims != 3+16 || verdictRuns != 1 {
		t.Errorf("holding %d claims and %d verdict runs", claims, verdictRuns)
	}
}

func TestHomeOnlyReportsCountAtHomeButNotInTheDigest(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	eachTangle(t, func(t *testing.T, _ *rand.Rand, records []record.Record) {
		shared := slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.HomeOnly })
		if home, partner := look(filled(policy, records...)), look(filled(policy, shared...)); home.Totals != partner.Totals {
			t.Errorf("totals are %+v at home and %+v at the partner", home.Totals, partner.Totals)
		}
	})
	secret := report(tellerOf(0, 1, 4), 2, 60, "closed")
	secret.HomeOnly = true
	if v := look(filled(policy, report(tellerOf(0, 1, 4), 1, 0, "open"), secret)).Stored[bridge]; v.Value.Text != "closed" {
		t.Errorf("at home the bridge is %v", v.Value)
	}
}

func TestAVerdictSaysWhenItHasAHomeOnlyInput(t *testing.T) {
	crew := tellerOf(0, 1, 4)
	secret := report(crew, 2, 60, "closed")
	secret.HomeOnly = true
	p := filled(policyWith(t, "1", inStep()))
	for _, r := range []record.Record{report(crew, 1, 0, "open"), secret, report(crew, 3, 120, "open")} {
		p.Apply([]record.Record{r})
		if seen := look(p); seen.Stored[bridge].HomeOnly != r.HomeOnly || seen.Verdicts[bridge].HomeOnly != r.HomeOnly {
			t.Errorf("after report %d the list has %+v, and the fact is %+v", r.Seq, seen.Stored[bridge], seen.Verdicts[bridge])
		}
	}
}

func TestTheLeadingInputReportsTheVeryNumberShown(t *testing.T) {
	for _, depths := range [][2]int64{{40, 44}, {44, 40}} {
		p, said := filled(policyWith(t, "1", inStep())), map[string]record.Value{}
		for source, depth := range depths {
			r := report(tellerOf(0, source, 3), 1, 0, "")
			r.Attribute, r.Value = "water_depth_cm", record.NumberValue(depth, 0)
			said[r.Teller.Source] = r.Value
			p.Apply([]record.Record{r})
		}
		if s := look(p).Stored[answer.Key{Thing: bridge.Thing, Attribute: "water_depth_cm"}]; s.Value != said[s.Source] {
			t.Errorf("%v is credited to %s, which reported %v", s.Value, s.Source, said[s.Source])
		}
	}
}

func TestARestartedCountIsHeard(t *testing.T) {
	crew := tellerOf(0, 1, 3)
	v := look(filled(policyWith(t, "1", inStep()), report(crew, 900, 0, "open"), report(crew, 1, 60, "closed"))).Verdicts[bridge]
	if v.Value.Text != "closed" || len(v.Inputs) != 2 || !slices.Contains(v.Inputs[0].Flags, "renumbered") {
		t.Errorf("got %+v", v)
	}
}

// With no time token only the device's clock can tell of a restart, or of a new report under an old number.
func TestARestartedCountWithoutATokenIsEscalated(t *testing.T) {
	untimed := func(seq uint64, reading int64, value string) record.Record {
		r := report(tellerOf(0, 1, 3), seq, 0, value)
		r.Stamp.Earliest, r.ObservedAt = record.NoEarliest, reading
		return r
	}
	records := []record.Record{untimed(1, 10, "open"), untimed(900, 20, "open"), untimed(1, 30, "closed")}
	for seed := range uint64(20) {
		p := filled(policyWith(t, "1", inStep()))
		for _, run := range scrambled(rand.New(rand.NewPCG(seed, 0)), records) {
			p.Apply(run)
		}
		v := look(p).Verdicts[bridge]
		if v.Value.Text != "closed" || v.Rank == 0 || v.Seq != 1 || len(v.Inputs) != 2 || v.Inputs[1].Weight != 0 || !slices.Contains(v.Inputs[1].Flags, "reads-later") {
			t.Fatalf("seed %d: got %+v", seed, v)
		}
	}
}

func TestTheDigestCoversEveryPartOfAnInput(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	digests := map[record.Sum]string{}
	for name, change := range map[string]func(*record.Record){
		"nothing":    func(*record.Record) {},
		"thing":      func(r *record.Record) { r.Thing = "bridge/2" },
		"attribute":  func(r *record.Record) { r.Attribute = "state" },
		"teller":     func(r *record.Record) { r.Teller = tellerOf(0, 2, 3) },
		"seq":        func(r *record.Record) { r.Seq++ },
		"value":      func(r *record.Record) { r.Value.Text = "shut" },
		"reading":    func(r *record.Record) { r.ObservedAt = 1 },
		"era":        func(r *record.Record) { r.Stamp.Era++ },
		"earliest":   func(r *record.Record) { r.Stamp.Earliest-- },
		"latest":     func(r *record.Record) { r.Stamp.Latest++ },
		"confidence": func(r *record.Record) { r.Confidence = 100 },
		"note":       func(r *record.Record) { r.Extra = &record.Extra{Note: "!"} },
	} {
		r := report(tellerOf(0, 1, 3), 1, 0, "open")
		change(&r)
		digest := look(filled(policy, r)).Totals.Digest
		if other, ok := digests[digest]; ok {
			t.Errorf("changing %s and changing %s give one digest", name, other)
		}
		digests[digest] = name
	}
}

func TestConcurrentWritesReadsAndPoliciesEndInTheSamePicture(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	records := tangle(rng, 1500, 25)
	last := policyWith(t, "last", inStep())
	p := filled(verdict.NewPolicy(verdict.Basis{Version: "first"}))
	var group sync.WaitGroup
	for range 3 {
		mine := scrambled(rng, records)
		group.Go(func() {
			for i, run := range mine {
				if p.Apply(run); i%100 == 0 {
					look(p)
				}
			}
		})
	}
	group.Go(func() {
		for range 20 {
			p.Settle()
		}
		p.picture.SetPolicy(last)
	})
	group.Wait()
	same(t, look(p), look(filled(last, records...)))
}
