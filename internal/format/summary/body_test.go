package summary_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/storm"
)

const origin = "norvale"

var rewrite = flag.Bool("rewrite", false, "write the golden body of a new format")

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// inPartition0 returns the first name of that partition to follow a pattern, from a number on.
func inPartition0(pattern string, n int) string {
	for record.PartitionOf(fmt.Sprintf(pattern, n)) != 0 {
		n++
	}
	return fmt.Sprintf(pattern, n)
}

func oddText(rng *rand.Rand) string {
	return pick(rng, "", "open", "closed", "0", "007", "urn:b:12-"+fmt.Sprint(rng.IntN(300)), "1a2b3c4d5e6f", "\x00\xfe山川",
		strings.Repeat("9", rng.IntN(90)), strings.Repeat("long ", rng.IntN(70)), fmt.Sprint(rng.Uint64()))
}

func oddTeller(rng *rand.Rand) *record.Teller {
	return record.Intern(origin, pick(rng, "crew-1", "crew-2", oddText(rng)), record.JoinBoot("", pick(rng, "", "", oddText(rng))),
		pick(rng, "roads", oddText(rng)), pick(rng, "public", "officer", "commander", oddText(rng)))
}

func oddEntry(rng *rand.Rand) (e verdict.Entry) {
	bound := func() int32 {
		return pick(rng, 0, 256*rng.Int32N(2000), 256*rng.Int32N(20), rng.Int32(), -rng.Int32(), math.MinInt32, math.MinInt32+1, math.MaxInt32, math.MaxInt32-1)
	}
	id := func() record.ID { return record.ID{0: byte(rng.IntN(4)), 15: byte(rng.IntN(2))} }
	const listed = 32 // the pinned body was drawn with no such report; the verdict's tests take one through the codec
	for !e.Sound() || !e.Marks.IsClaim() || e.Stamp.Earliest > e.Stamp.Latest || e.Lineage == verdict.FirstHand && e.Marks&listed != 0 {
		e = verdict.Entry{ID: id(), Claim: verdict.Claim{
			Teller: oddTeller(rng), Reading: record.NoReading, Marks: verdict.IsEntry | pick(rng, 0, verdict.Marks(rng.IntN(64))),
			Lineage: pick(rng, 0, verdict.Lineage(rng.IntN(5))), Confidence: pick(rng, 0, uint8(rng.IntN(256))),
			Stamp: record.Stamp{Era: pick(rng, 1, 1, 2, record.Era(rng.Uint64())), Earliest: bound(), Latest: bound()},
			Ref:   pick(rng, "", oddText(rng), record.NewRuling([]record.ID{id(), id()}), record.NewTimedRuling([]record.ID{id()}, 1e12)),
			Value: pick(rng, record.TextValue(oddText(rng)), record.BoolValue(rng.IntN(2) == 0), record.Value{Kind: record.Withdrawn},
				record.Value{Kind: record.Kind(4 + rng.IntN(252)), Text: oddText(rng)}, record.NumberValue(rng.Int64N(2000)-200, -1),
				record.NumberValue(pick[int64](rng, 1, -1)*rng.Int64N(1e18)>>rng.IntN(60), pick[int16](rng, 0, -3, -16, -19, 17, record.MaxExp, -record.MaxExp))),
		}}
	}
	return e
}

func oddPlace(rng *rand.Rand) geometry.Place {
	return geometry.PlaceOf(pick(rng, "", `{"type":"Point","coordinates":[-180,90]}`, `{"type":"Point","coordinates":[-0.0,1e-300]}`,
		fmt.Sprintf(`{"type":"Point","coordinates":[%.*f,%v]}`, rng.IntN(12), 360*rng.Float64()-180, pick(rng, -7.25, 90*rng.Float64())),
		`{"type":"LineString","coordinates":[[179,1],[-179.5,2]]}`, `{"type":"MultiPoint","coordinates":[[1,1],[2,2]]}`,
		`{"type":"Polygon","coordinates":[[[170,0],[-170,0],[-170,5],[170,5],[170,0]]]}`,
		`{"type":"GeometryCollection","geometries":[{"type":"Point","coordinates":[3,3]},{"type":"Polygon","coordinates":[[[0,0],[0,5],[5,5],[0,0]]]}]}`))
}

// oddThings are sound, and in every other way unlike what the codec expects.
func oddThings(seed uint64) (things []summary.Thing) {
	rng, names := rand.New(rand.NewPCG(seed, 0)), []string{}
	for range rng.IntN(20) {
		names = append(names, inPartition0(pick(rng, "road/%d", "bridge/%09d", "%d", "a/1-2-3-4-%x", fmt.Sprint("kind", rng.IntN(12), "/%d")), rng.IntN(1e6)))
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		t := summary.Thing{Name: name, Placed: rng.IntN(3) == 0}
		for t.Placed && rng.IntN(3) > 0 {
			s := summary.Sighting{Attribute: oddText(rng), Teller: oddTeller(rng), Lineage: verdict.Lineage(rng.IntN(4)), At: pick(rng, 0, rng.Int64N(1<<43)), Place: oddPlace(rng)}
			if s.Lineage == verdict.Bulletin {
				s.Bulletin = oddText(rng)
			}
			t.Sightings = append(t.Sightings, s)
		}
		for attribute := rng.IntN(4); attribute < 40; attribute += 1 + rng.IntN(30) {
			r := summary.Row{Attribute: fmt.Sprintf("attribute-%02d", attribute)}
			for range 1 + rng.IntN(pick(rng, 3, 30)) {
				r.Entries = append(r.Entries, oddEntry(rng))
			}
			if rng.IntN(5) == 0 {
				r.Patch = &summary.Patch{Base: rng.Uint32(), Dropped: pick(rng, nil, []int{0, 1, 5000})}
				for at := range r.Entries {
					r.Patch.Added = append(r.Patch.Added, 3*at)
				}
			}
			t.Rows = append(t.Rows, r)
		}
		things = append(things, t)
	}
	return things
}

func encode(tb testing.TB, policy *verdict.Policy, things []summary.Thing) []byte {
	tb.Helper()
	w := summary.NewWriter(policy)
	for i := range things {
		w.Add(&things[i])
	}
	body, err := w.Close()
	if err != nil {
		tb.Fatal(err)
	}
	return body
}

func decode(body []byte) (things []summary.Thing, _ error) {
	rows, err := summary.Open(origin, 0, body)
	if err != nil {
		return nil, err
	}
	reader := rows.Read()
	for t := reader.Next(); t != nil; t = reader.Next() {
		own := summary.Thing{Name: t.Name, Placed: t.Placed, Sightings: append([]summary.Sighting(nil), t.Sightings...)}
		for _, r := range t.Rows {
			own.Rows = append(own.Rows, summary.Row{Attribute: r.Attribute, Entries: append([]verdict.Entry(nil), r.Entries...), Patch: r.Patch})
		}
		things = append(things, own)
	}
	return things, reader.Err()
}

func TestAnySoundThingsComeBackTheSame(t *testing.T) {
	t.Parallel()
	policies := []*verdict.Policy{examplePolicy(t, storm.Workload{}), verdict.NewPolicy(verdict.Basis{})}
	for seed := range uint64(400) {
		want := oddThings(seed)
		got, err := decode(encode(t, policies[seed%2], want))
		if err != nil || len(got) != len(want) {
			t.Fatalf("seed %d: %d of %d things, and %v", seed, len(got), len(want), err)
		}
		for i := range want {
			if !reflect.DeepEqual(got[i], want[i]) {
				t.Fatalf("seed %d:\ngot  %+v\nwant %+v", seed, got[i], want[i])
			}
		}
	}
}

// A body is signed, and an importer makes it again to compare. Any change to its bytes is a new format.
func TestFormatIsPinned(t *testing.T) {
	path, things := fmt.Sprintf("testdata/format-%d.bin", summary.Format), oddThings(3)
	body := encode(t, examplePolicy(t, storm.Workload{}), things)
	if *rewrite {
		if err := os.WriteFile(path, body, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	golden, err := os.ReadFile(path)
	if err != nil || len(things) < 5 || !bytes.Equal(body, golden) {
		t.Errorf("the body of %d things is not that in %s: %v", len(things), path, err)
	}
}

func TestCheckFindsTheNewestStampOfEachEra(t *testing.T) {
	things, want := oddThings(3), map[record.Era]int32{}
	for _, thing := range things {
		for _, row := range thing.Rows {
			for _, e := range row.Entries {
				if known, ok := want[e.Stamp.Era]; !ok || e.Stamp.Earliest > known {
					want[e.Stamp.Era] = e.Stamp.Earliest
				}
			}
		}
	}
	rows, _ := summary.Open(origin, 0, encode(t, examplePolicy(t, storm.Workload{}), things))
	if got, err := rows.Check(); err != nil || got.Things != len(things) || !reflect.DeepEqual(got.Newest, want) {
		t.Errorf("got %+v and %v, want %v", got, err, want)
	}
}

func TestBadBodiesAreRefused(t *testing.T) {
	policy, good := examplePolicy(t, storm.Workload{}), oddEntry(rand.New(rand.NewPCG(1, 1)))
	road := inPartition0("road/%d", 0)
	with := func(change func(e *verdict.Entry)) []byte {
		e := good
		change(&e)
		return encode(t, policy, []summary.Thing{{Name: road, Rows: []summary.Row{{Attribute: "status", Entries: []verdict.Entry{e}}}}})
	}
	whole, row := encode(t, policy, oddThings(3)), summary.Row{Attribute: "status", Entries: []verdict.Entry{good}}
	for name, body := range map[string][]byte{
		"nothing": nil, "a later format": append([]byte{summary.Format + 1}, whole[1:]...),
		"cut short": whole[:len(whole)/2], "bytes after its end": append(slices.Clip(whole), 0, 0, 0, 0, 0, 0, 0, 1),
		"another partition's thing": encode(t, policy, []summary.Thing{{Name: "bridge/1"}}),
		"a private thing":           encode(t, policy, []summary.Thing{{Name: inPartition0(block.PrivatePrefix+"%d", 0)}}),
		"an empty row":              encode(t, policy, []summary.Thing{{Name: road, Rows: []summary.Row{{Attribute: "status"}}}}),
		"a row twice":               encode(t, policy, []summary.Thing{{Name: road, Rows: []summary.Row{row, row}}}),
		"a place off the globe": encode(t, policy, []summary.Thing{{Name: road, Placed: true, Sightings: []summary.Sighting{
			{Teller: good.Teller, Place: geometry.Place{Point: [2]float64{math.NaN(), 0}}},
		}}}),
		"a claim that is no entry": with(func(e *verdict.Entry) { e.Marks = 0 }),
		"a ruling with no list":    with(func(e *verdict.Entry) { e.Marks, e.Lineage, e.Ref = verdict.IsEntry, verdict.Ruling, "" }),
		"a report that is too sure": with(func(e *verdict.Entry) {
			e.Marks, e.Lineage, e.Confidence = verdict.IsEntry, verdict.FirstHand, 200
		}),
	} {
		if _, err := decode(body); !errors.Is(err, summary.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func repetitive(entries int) []summary.Thing {
	e := verdict.Entry{Claim: verdict.Claim{
		Teller: record.Intern(origin, "crew", "", "roads", "officer"), Value: record.TextValue(strings.Repeat("x", 1000)), Marks: verdict.IsEntry, Reading: record.NoReading,
	}}
	return []summary.Thing{{Name: inPartition0("road/%d", 0), Rows: []summary.Row{{Attribute: "status", Entries: slices.Repeat([]verdict.Entry{e}, entries)}}}}
}

func TestASmallBodyCannotUnpackToMuch(t *testing.T) {
	policy, things := examplePolicy(t, storm.Workload{}), repetitive(50_000)
	padded := encode(t, policy, things)
	if got, err := decode(padded); err != nil || !reflect.DeepEqual(got, things) {
		t.Errorf("an honest body of %d bytes: %v", len(padded), err)
	}
	bomb := append(bytes.Clone(bytes.TrimRight(padded, "\x00")), 0, 0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := decode(bomb)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; len(bomb) > 2000 || !errors.Is(err, summary.ErrMalformed) || spent > 2<<20 {
		t.Errorf("a body of %d bytes took %d, and gave %v", len(bomb), spent, err)
	}
	w := summary.NewWriter(policy)
	w.Add(&repetitive(summary.MaxPlain / 1000)[0])
	if _, err := w.Close(); !errors.Is(err, summary.ErrTooLarge) {
		t.Errorf("a body past the limit gave %v", err)
	}
}

// FuzzRead also has the rule judge whatever is accepted, and codes it again.
func FuzzRead(f *testing.F) {
	policy := examplePolicy(f, storm.Workload{})
	for seed := range uint64(8) {
		things := oddThings(seed)
		f.Add(encode(f, policy, things[:min(len(things), 2)]))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		things, _ := decode(body)
		var judge verdict.Judge
		for _, thing := range things {
			for _, row := range thing.Rows {
				entries, _ := row.Apply(nil)
				claims := make([]verdict.Claim, len(entries))
				for i := range entries {
					claims[i] = entries[i].Claim
				}
				if len(claims) > 0 {
					judge.Decide(policy, thing.Name, "status", claims, func(i int) record.ID { return entries[i].ID })
				}
			}
		}
		if again, err := decode(encode(t, policy, things)); err != nil || !reflect.DeepEqual(again, things) {
			t.Errorf("it does not code again: %v", err)
		}
	})
}

func TestBasisFollowsOnlyWhatAnOriginsRowsDependOn(t *testing.T) {
	plain := examplePolicy(t, storm.Workload{})
	key := func(network string, era record.Era) timeline.EraKey {
		return timeline.EraKey{Network: network, Era: era}
	}
	changes := func(network string) map[string]func(*verdict.Basis) {
		return map[string]func(*verdict.Basis){
			"a revocation": func(b *verdict.Basis) { b.Revoked = []verdict.Source{{Network: network, Name: "crew"}} },
			"an overdraft": func(b *verdict.Basis) { b.Overdrawn = []string{network} },
			"a cap": func(b *verdict.Basis) {
				b.Order = timeline.NewOrder(timeline.Evidence{Caps: []timeline.Cap{{Era: key(network, 1), At: 5}}})
			},
			"a crossing": func(b *verdict.Basis) {
				b.Order = timeline.NewOrder(timeline.Evidence{Crossings: []timeline.Crossing{{A: key(origin, 1), B: key(network, 2), Back: 9, Latest: 9}}})
			},
		}
	}
	differs := func(change func(*verdict.Basis)) bool {
		b := plain.Basis
		change(&b)
		return summary.Basis(verdict.NewPolicy(b), origin) != summary.Basis(examplePolicy(t, storm.Workload{}), origin)
	}
	for _, network := range networks {
		for name, change := range changes(network) {
			if differs(change) != (network == origin) {
				t.Errorf("%s of %s: it differs: %t", name, network, network != origin)
			}
		}
	}
	if !differs(func(b *verdict.Basis) { b.Earlier = append(b.Earlier, b.Treaty) }) {
		t.Error("an earlier treaty changes nothing")
	}
}
