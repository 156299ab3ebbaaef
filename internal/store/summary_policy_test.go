package store_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
)

func TestNothingIsClearOnASummaryOfAnotherPolicy(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(func(origin, n *network) {
			origin.save(origin.report("crew", 3, "road/theirs", "open"), origin.report("crew", 3, "road/theirs-too", "open"))
			n.save(n.report("crew", 3, "road/ours", "open"))
			for _, by := range []*network{origin, n} {
				_, err := by.officer().Same(w.Context(), client.Statement{Say: "same", Pairs: [][]string{{"road/theirs-too", "road/linked"}}})
				w.must(err)
			}
		})
		var cursor string
		followed := map[string]bool{}
		shows := func(wantClear bool) error {
			want := map[string]bool{"road/ours": true, "road/theirs": wantClear, "road/theirs-too": wantClear, "road/linked": wantClear}
			routes := map[string]map[string]bool{"reads": {}, "facts": {}, "things": {}, "feed": followed}
			for thing := range want {
				f := n.fact(thing)
				if routes["reads"][thing] = f.Clear; f.Rank > 0 {
					return fmt.Errorf("%s is queued: %s", thing, f.Sentence)
				}
			}
			facts, err := n.api().Facts(w.Context())
			w.must(err)
			things, err := n.api().Things(w.Context())
			w.must(err)
			var options []client.ReadOption
			if cursor != "" {
				options = append(options, client.Cursor(cursor))
			}
			changes, err := n.api().Changes(w.Context(), options...)
			w.must(err)
			cursor = changes.Cursor
			for route, rows := range map[string][]answer.Summary{"facts": facts.Facts, "things": things.Facts, "feed": changes.Facts} {
				for _, row := range rows {
					routes[route][row.Thing] = row.Clear
				}
			}
			for route, got := range routes {
				if _, listed := got["road/theirs-too"]; route == "things" && !listed {
					got["road/theirs-too"] = wantClear // agreed ids are listed once
				}
				if !maps.Equal(got, want) {
					return fmt.Errorf("%s: %v are clear, want %v", route, got, want)
				}
			}
			return nil
		}
		w.await(time.Minute, func() error { return shows(true) })

		w.cut(origin, n, memnet.Reset)
		revocation := metadata.NewRevocation(origin.identity(), "thief")
		origin.publish(revocation)
		n.publish(revocation)
		time.Sleep(10 * time.Second)
		w.must(shows(false))

		w.cut(origin, n, memnet.Whole)
		w.await(2*time.Minute, func() error { return shows(true) })
		if !n.status().Imports[origin.name].Summary {
			w.Error("it took the history, and not a new summary, to clear them")
		}
	})
}
