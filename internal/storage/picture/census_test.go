package picture

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// checkShortcuts compares the census and the queue's index with a scan of every row.
func checkShortcuts(v View) error {
	shown := func(r Row) []any {
		return []any{r.Summary(), r.place, r.Secondary(), r.FirstID(), r.HomeOnly(), r.InputsDigest()}
	}
	var indexed, scanned []string
	for r := range v.Escalated(Filter{}) {
		indexed = append(indexed, spelt(shown(r)))
	}
	for r := range v.Facts(Filter{}) {
		if r.Rank() > 0 {
			scanned = append(scanned, spelt(shown(r)))
		}
	}
	if !reflect.DeepEqual(indexed, scanned) {
		return fmt.Errorf("the queue's index has\n%s\nand the rows\n%s", indexed, scanned)
	}
	for _, f := range []Filter{
		{}, {Hazard: true}, {Kind: "Bridge"}, {Kind: "road,bridge-2", Attribute: "status"},
		{Statuses: []verdict.Status{verdict.Contested, verdict.Unknown}}, {Attribute: "depth", Statuses: []verdict.Status{verdict.Settled}},
	} {
		for _, once := range []bool{false, true} {
			got, known := v.Count(f, once)
			var want int64
			for r := range v.Facts(f) {
				if !once || !r.Secondary() {
					if want++; r.key.Thing < got.From {
						return fmt.Errorf("%s passes %+v, and is before %q", r.key.Thing, f, got.From)
					}
				}
			}
			if known && got.Facts != want || !known && (!v.verdictSet.Census.Nameless || f.Kind+f.Attribute == "") {
				return fmt.Errorf("the census has %+v (%v) for %+v, once: %v; the rows have %d", got, known, f, once, want)
			}
		}
	}
	return nil
}

func spelt(parts []any) string {
	b, _ := json.Marshal(parts)
	return fmt.Sprint(string(b), parts[1])
}

func TestTheCensusAndTheQueuesIndexAgreeWithTheRows(t *testing.T) {
	t.Parallel()
	seeds := uint64(24)
	if testing.Short() {
		seeds = 3
	}
	policies := []*verdict.Policy{
		policyWith(t, "1", inStep()), policyWith(t, "2", timeline.Evidence{}), policyWith(t, "3", inStep(), verdict.Source{Network: networks[0], Name: "source-2"}),
	}
	for seed := range seeds {
		rng, l := rand.New(rand.NewPCG(seed, 5)), newLodging(t, seed, policies[0])
		var bridges, ids []string
		for n := 0; len(ids) < 12; n++ { // in two partitions, so that each has several things
			if id := fmt.Sprint(pick(rng, "bridge/a", "bridge/A", "bridge/b", "road/", "bridge-2/", "ferry"), n/8); record.PartitionOf(id) < 2 && !slices.Contains(ids, id) {
				if ids = append(ids, id); record.KindOf(id) == "bridge" {
					bridges = append(bridges, id)
				}
			}
		}
		for round := range uint32(16) {
			records := tangle(rng, rng.IntN(16), 4)
			for i := range records {
				records[i].Thing = pick(rng, ids...)
			}
			if pair := rng.Perm(len(bridges)); len(pair) > 1 && rng.IntN(3) == 0 {
				records = append(records, saying(bridges[pair[0]], bridges[pair[1]], pick(rng, "same", "same", "same", "undo", "apart"), 2*round+2)...)
			}
			l.save(records...)
			switch rng.IntN(8) {
			case 0:
				l.Close()
				l.start(l.Policy())
			case 1:
				l.SetPolicy(pick(rng, policies...))
			}
			if rng.IntN(4) > 0 {
				l.judge()
			}
			for _, n := range l.parts {
				p := l.Partition(n)
				p.Read(func(v View) {
					if err := cmp.Or(checkShortcuts(v), p.Err()); err != nil {
						t.Fatalf("seed %d, round %d: %v", seed, round, err)
					}
				})
				if rng.IntN(3) == 0 {
					must(t, p.Tend(true))
				}
			}
		}
	}
}

func TestACensusOfVeryManyKindsStillHasTheTotal(t *testing.T) {
	t.Parallel()
	p := filled(policyWith(t, "1", inStep()))
	for round, value := range []string{"open", "closed"} {
		for n := range 2 * mostCensusGroups {
			r := report(tellerOf(0, round, 2), 1, 1, value)
			r.Thing = fmt.Sprint("kind-", n*(round+1), "/1")
			p.Apply([]record.Record{r})
		}
		p.Read(func(v View) {
			if must(t, checkShortcuts(v)); len(v.verdictSet.Census.Groups) != 1 {
				t.Errorf("the census has %d groups", len(v.verdictSet.Census.Groups))
			}
		})
	}
}
