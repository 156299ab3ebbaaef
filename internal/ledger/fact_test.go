package ledger

import (
	"context"
	"errors"
	"maps"
	"testing"

	"entente/internal/record"
)

func TestAFactsHistoryIsTheSameHoweverLong(t *testing.T) {
	f, w := newFixture(t, "a", 1), newWorld(1)
	for _, records := range []int{100, 10 * SmallBlock * len(things)} {
		for range 4 {
			f.must(errors.Join(f.Flush(), f.Append(w.batch(records/4))))
		}
		history, err := f.History(things[0])
		got, want := map[record.Sum]int{}, map[record.Sum]int{}
		for i := range history {
			want[history[i].Sum()]++
		}
		f.must(errors.Join(err, f.EachOf(t.Context(), things[0], "status", func(r *record.Record) { got[r.Sum()]++ })))
		if !maps.Equal(got, want) {
			t.Errorf("got %d observations that differ from the %d of the thing's history", len(got), len(want))
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := f.EachOf(ctx, things[0], "status", nil); !errors.Is(err, context.Canceled) {
		t.Errorf("with its reader gone, it returned %v", err)
	}
}
