package logstore

import (
	"errors"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestAWindowOnABusyThingNeverHoldsAWholeBlock(t *testing.T) {
	const count, limit = 100_000, 4096
	f, teller := newFixture(t, "a", 1), record.Intern("a", "gauge", "b", "x", "l")
	records := make([]record.Record, count)
	for i := range records {
		records[i] = record.Record{Thing: things[0], Attribute: "status", Seq: uint64(i + 1), Teller: teller, Value: record.TextValue("open")}
	}
	span := frontier.Span{Log: frontier.Log{Origin: "a", Life: 100}, Range: frontier.Range{To: count}}
	f.must(errors.Join(f.Append(NewBatch([]frontier.Span{span}, records)), f.Flush()))
	w := window{passed: func(*record.Record) bool { return false }, limit: limit, stride: 2}
	if f.must(f.fill(&w, 0, things[0])); cap(w.taken) > count/4 {
		t.Errorf("a window of %d records took %d at once", limit, cap(w.taken))
	}
	var last uint64
	for more := true; more; {
		from := last
		var err error
		more, err = f.Window(0, things[0], func(r *record.Record) bool { return r.Seq <= from }, limit, func(run []record.Record) bool {
			for _, r := range run {
				if last++; r.Seq != last {
					t.Fatalf("report %d comes in place of %d", r.Seq, last)
				}
			}
			return true
		})
		f.must(err)
	}
	if last != count {
		t.Errorf("the windows have %d of %d records", last, count)
	}
}
