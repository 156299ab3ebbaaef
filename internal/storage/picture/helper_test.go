package picture

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

var (
	networks = []string{"norvale", "tessaly"}
	epoch    = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	allOf    = Span{Limit: 1 << 30}
)

func eraOf(network, n int) record.Era { return record.NewEra(epoch, uint32(10*network+n)) }

func eraKey(network, n int) timeline.EraKey {
	return timeline.EraKey{Network: networks[network], Era: eraOf(network, n)}
}

// inStep says that every era's zero was at about the same instant.
func inStep() timeline.Evidence {
	var e timeline.Evidence
	for _, other := range []timeline.EraKey{eraKey(0, 1), eraKey(1, 0)} {
		e.Crossings = append(e.Crossings, timeline.Crossing{A: eraKey(0, 0), B: other, Sent: 0, Earliest: 50, Latest: 50, Back: 100})
	}
	return e
}

func policyWith(tb testing.TB, version string, e timeline.Evidence, revoked ...verdict.Source) *verdict.Policy {
	tb.Helper()
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: networks[0], RootKey: "a"}, {Name: networks[1], RootKey: "b"}}))
	if err != nil {
		tb.Fatal(err)
	}
	return verdict.NewPolicy(verdict.Basis{Treaty: terms, Revoked: revoked, Order: timeline.NewOrder(e), Version: version})
}

func tellerOf(network, source, grade int) *record.Teller {
	return record.Intern(networks[network], fmt.Sprint("source-", source), "b1", "roads", treaty.ExampleLevel(networks[network], grade))
}

// report returns a status report on one bridge, made in the given minute.
func report(t *record.Teller, seq uint64, minute int32, value string) record.Record {
	return record.Record{
		Thing: "bridge/1", Attribute: "status", Teller: t, Seq: seq, Value: record.TextValue(value), ObservedAt: record.NoReading,
		Stamp: record.Stamp{Era: eraOf(slices.Index(networks, t.Network), 0), Earliest: minute * 240, Latest: minute*240 + 4},
	}
}

var bridge = answer.Key{Thing: "bridge/1", Attribute: "status"}

func pick[T any](rng *rand.Rand, items ...T) T { return items[rng.IntN(len(items))] }

// tangle returns records that collide in every way that Apply tells apart.
func tangle(rng *rand.Rand, n, sources int) []record.Record {
	var records []record.Record
	for range n {
		if len(records) > 0 && rng.IntN(8) == 0 { // a retry, stamped again
			r := pick(rng, records...)
			r.Stamp.Latest += rng.Int32N(3) * 500
			r.Stamp.Earliest -= rng.Int32N(2)
			if rng.IntN(4) == 0 {
				r.Teller = record.Intern(r.Teller.Network, r.Teller.Source, r.Teller.Boot, "moved", r.Teller.Level)
			}
			records = append(records, r)
			continue
		}
		network, source, seq := rng.IntN(2), rng.IntN(sources), rng.Uint64N(12)
		t := tellerOf(network, source, source%5)
		if rng.IntN(10) == 0 {
			t = record.Intern(t.Network, t.Source, "b2", fmt.Sprint("authority-", source), pick(rng, t.Level, "unmapped"))
		}
		r := report(t, seq, int32(seq)*5, pick(rng, "open", "closed", fmt.Sprint("word-", rng.IntN(50))))
		r.Thing, r.ObservedAt, r.HomeOnly = pick(rng, "bridge/1", "road/2"), rng.Int64N(2), rng.IntN(12) == 0
		r.Confidence = pick[uint8](rng, 0, 0, 60)
		switch rng.IntN(12) {
		case 0: // a restarted count
			r.Stamp.Earliest, r.Stamp.Latest = r.Stamp.Earliest+20_000, r.Stamp.Latest+20_000
		case 1:
			r.Stamp.Era = eraOf(network, 1)
		case 2:
			r.Seq += 1 << 40
		case 3:
			r.Value = pick(rng, record.Value{Kind: record.Withdrawn}, record.Value{Kind: 9, Text: "later"}, record.BoolValue(true))
		case 7:
			r.Attribute = fmt.Sprint("gauge-", rng.IntN(8))
		case 4, 5, 6:
			r.Attribute, r.Value = "depth", record.NumberValue(pick[int64](rng, 101, 102, 1e15+1), -1)
		}
		if rng.IntN(3) == 0 {
			r.Extra = pick(rng,
				&record.Extra{Note: fmt.Sprint("note ", rng.IntN(2)), Cites: `"x"`},
				&record.Extra{Bulletin: fmt.Sprint("urn:bulletin:", rng.IntN(2))},
				&record.Extra{Repeats: `{"seq":1}`},
				&record.Extra{Ruling: record.NewRuling(nil)},
				&record.Extra{Unknown: "?"},
				&record.Extra{Location: fmt.Sprintf(`{"type":"Point","coordinates":[%d,50]}`, rng.IntN(100))})
		}
		if (source+int(seq))%5 == 0 {
			r.Confidence |= record.Backdated
		}
		records = append(records, r)
	}
	return records
}

// runs splits records wherever the thing or network changes.
func runs(records []record.Record) (out [][]record.Record) {
	for len(records) > 0 {
		n := 1
		for n < len(records) && records[n].Thing == records[0].Thing && records[n].Teller.Network == records[0].Teller.Network {
			n++
		}
		out, records = append(out, records[:n]), records[n:]
	}
	return out
}

func canonical(records []record.Record) []record.Record {
	return slices.SortedFunc(slices.Values(records), func(a, b record.Record) int {
		if a.Teller.Network != b.Teller.Network {
			return record.CompareTellers(a.Teller, b.Teller)
		}
		return record.Compare(&a, &b)
	})
}

// filled returns a partition that holds the records, whatever their things hash to.
func filled(policy *verdict.Policy, records ...record.Record) *Partition {
	p := Open(Config{Limits: Limits{RecentBytes: 8 << 10}}, policy).Partition(0)
	for _, run := range runs(records) {
		p.Apply(run)
	}
	return p
}

// A sight is everything that a reader can learn from a partition.
type sight struct {
	Totals    Totals
	State     uint64
	Stored    map[answer.Key]answer.Summary
	Escalated map[answer.Key]bool
	Verdicts  map[answer.Key]answer.Verdict
}

func look(p *Partition) sight {
	s := sight{Stored: map[answer.Key]answer.Summary{}, Escalated: map[answer.Key]bool{}, Verdicts: map[answer.Key]answer.Verdict{}}
	p.Read(func(v View) {
		s.Totals, s.State = v.Totals(), v.Now().State
		for row := range v.Facts(Filter{}) {
			s.Stored[row.Key()] = row.Summary()
		}
		for row := range v.Escalated(Filter{}) {
			s.Escalated[row.Key()] = true
		}
		if err := checkShortcuts(v); err != nil && p.Err() == nil && v.reopened == 0 {
			panic(err)
		}
	})
	for key := range s.Stored {
		s.Verdicts[key], _ = p.Fact(p.Policy(), key, allOf)
	}
	return s
}

// same shows the first input or verdict in which two sights differ.
func same(t *testing.T, got, want sight) {
	t.Helper()
	differ := func(got, want any) bool {
		if reflect.DeepEqual(got, want) {
			return false
		}
		g, _ := json.Marshal(got)
		w, _ := json.Marshal(want)
		t.Errorf("got  %s\nwant %s", g, w)
		return true
	}
	for key, w := range want.Verdicts {
		g := got.Verdicts[key]
		for i := range min(len(g.Inputs), len(w.Inputs)) {
			if differ(g.Inputs[i], w.Inputs[i]) {
				return
			}
		}
		if differ(g, w) || differ(got.Stored[key], want.Stored[key]) {
			return
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}
