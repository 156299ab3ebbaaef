package gist

import (
	"fmt"
	"slices"
	"testing"

	"entente/internal/record"
)

func report(source string, seq uint64) record.Record {
	return record.Record{
		Thing: "bridge/1", Attribute: "status", Teller: record.Intern("a", source, "b1", "roads", "crew"), Seq: seq,
		Value: record.TextValue("open"), Stamp: record.Stamp{Era: 1, Earliest: int32(seq), Latest: int32(seq + 1)},
	}
}

func with(r record.Record, change func(*record.Record)) record.Record {
	change(&r)
	return r
}

func gistOf(rivals Rivals, records ...record.Record) *Gist {
	w := NewWriter(rivals)
	w.Add(records)
	return w.Close()
}

func TestChains(t *testing.T) {
	rivals := Rivals{}
	rivals.Add([]record.Record{report("x", 4), report("x", 7), report("y", 2)})
	located := with(report("x", 2), func(r *record.Record) { r.Extra = &record.Extra{Location: "{}"} })
	restamped := with(report("x", 2), func(r *record.Record) { r.Stamp.Latest++ })
	earlier := with(report("x", 3), func(r *record.Record) { r.Stamp.Earliest = 0 })
	for _, c := range []struct {
		name    string
		rivals  Rivals
		records []record.Record
		chains  string
		count   int64
	}{
		{"one for each source", nil, []record.Record{report("x", 1), report("x", 5), report("y", 2)}, "[x1-5 y2-2]", 3},
		{"a location ends one", nil, []record.Record{report("x", 1), located, report("x", 3)}, "[x1-2 x3-3]", 3},
		{"so does a report that may be earlier", nil, []record.Record{report("x", 1), earlier}, "[x1-1 x3-3]", 2},
		{"a retry counts once", nil, []record.Record{report("x", 1), report("x", 2), restamped, report("x", 3)}, "[x1-2 x2-3]", 3},
		{"none passes a rival", rivals, []record.Record{report("x", 1), report("x", 4), report("x", 5), report("x", 9)}, "[x1-4 x5-5 x9-9]", 4},
	} {
		var chains []string
		g := gistOf(c.rivals, c.records...)
		err := g.Each("a", func(run Run) {
			for i, end := range run.Ends {
				chains = append(chains, fmt.Sprint(end.Teller.Source, run.Firsts[i], "-", end.Seq))
				if !slices.ContainsFunc(c.records, func(r record.Record) bool { return r.Sum() == end.Sum() }) {
					t.Errorf("%s: %+v was not among the records", c.name, end)
				}
			}
		})
		if err != nil || fmt.Sprint(chains) != c.chains || g.Tally.Count != c.count {
			t.Errorf("%s: chains %v of %d observations, error %v; want %s of %d", c.name, chains, g.Tally.Count, err, c.chains, c.count)
		}
	}
}

func TestAGistOfAnotherVersionIsNotUsed(t *testing.T) {
	g := gistOf(nil, report("x", 1))
	if !g.Usable() {
		t.Error("a fresh gist is not usable")
	}
	if g.Version++; g.Usable() || (*Gist)(nil).Usable() {
		t.Error("a later gist, or none, is usable")
	}
}

func FuzzEach(f *testing.F) {
	g := gistOf(nil, report("x", 1), report("x", 5), report("y", 2))
	f.Add(g.Tellers, g.Runs)
	f.Fuzz(func(t *testing.T, tellers, runs []byte) {
		_ = (&Gist{Tellers: tellers, Runs: runs}).Each("a", func(run Run) {
			for i, end := range run.Ends {
				if end.Teller == nil || run.Firsts[i] > end.Seq || !end.Value.Canonical() {
					t.Errorf("yielded %+v from %d", end, run.Firsts[i])
				}
			}
		})
	})
}
