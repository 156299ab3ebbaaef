package logstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// checkNewest compares a page with the thing's whole history.
func (f *fixture) checkNewest(limit int) {
	f.t.Helper()
	history, err := f.History(things[0])
	var all []*dated
	var ids []record.ID
	notes := map[record.ID]string{}
	for i, r := range history {
		if all = append(all, &dated{labelMS(r.Stamp.Era, r.Stamp.Latest), r}); i%50 > 0 {
			continue
		}
		if ids = append(ids, r.ID()); r.Extra != nil {
			notes[r.ID()] = r.Extra.Note
		}
	}
	slices.SortFunc(all, newestFirst)
	got, why := f.Newest(f.t.Context(), things[0], "status", limit, ids, 1<<30)
	f.must(errors.Join(err, why))
	same := slices.EqualFunc(got.Records, all[:min(limit, len(all))], func(r record.Record, d *dated) bool { return r.Sum() == d.Sum() })
	if !same || got.Total != int64(len(all)) || !maps.Equal(got.Notes, notes) {
		f.t.Fatalf("a page of %d has a total of %d and %d notes, want %d and %d; its rows are right: %v", limit, got.Total, len(got.Notes), len(all), len(notes), same)
	}
}

func TestAFactsHistoryIsTheSameHoweverLong(t *testing.T) {
	f, w := newFixture(t, "a", 1), newWorld(1)
	for i, records := range []int{100, 3000, 2 * longHistory * len(things), 10, 1000, 10} {
		f.must(f.Append(w.batch(records)))
		f.checkNewest([]int{1, 100, 2000}[i%3])
		f.must(f.Flush())
		f.checkNewest(100)
	}

	// Retries of old reports are the newest by their stamps, and come before their first copies.
	log := frontier.Log{Origin: "a", Life: 1}
	retries := slices.Clone(w.written[:5000*len(things)])
	for i := range retries {
		retries[i].Stamp.Latest += 1 << 20
	}
	f.must(errors.Join(f.Append(NewBatch([]frontier.Span{{Log: log, Range: frontier.Range{To: uint64(len(retries))}}}, retries)), f.Flush()))
	f.checkNewest(100)
	clear(f.chronicles.kept)
	f.checkNewest(100)

	c := f.chronicles.kept[factKey{things[0], "status"}]
	c.notes, c.noteBytes = map[record.ID]string{}, mostNoteBytes+1
	f.checkNewest(1)

	f.Drop(0)
	f.must(f.Append(newWorld(2).batch(100)))
	f.checkNewest(100)
}

func TestALongHistoryIsReadOnce(t *testing.T) {
	f, w := newFixture(t, "a", 1), newWorld(1)
	f.must(errors.Join(f.Append(w.batch(2*longHistory*len(things))), f.Flush()))
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := f.Newest(gone, things[0], "status", 1, nil, 1<<30); !errors.Is(err, context.Canceled) {
		t.Errorf("with its reader gone, it returned %v", err)
	}
	for _, keep := range []int64{1 << 30, 1000} {
		t.Run(fmt.Sprint(keep), func(t *testing.T) {
			_, err := f.Newest(t.Context(), things[0], "status", 1, nil, keep)
			f.must(errors.Join(err, f.Append(w.batch(20))))
			key, read := factKey{things[0], "status"}, 0
			c := f.chronicles.kept[key]
			if c != nil {
				f.must(f.eachOf(t.Context(), key, maps.Clone(c.read), func(*record.Record) { read++ }))
			}
			if (c != nil) != (keep > 1000) || read > 20 {
				t.Errorf("it is kept: %v; the next page reads %d records", c != nil, read)
			}
		})
	}
}
