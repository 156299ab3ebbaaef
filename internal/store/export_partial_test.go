package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/service/query"
)

// An export's header is all that some readers see of its labels, so no row may be clearer than that says.
func TestAnExportThatBeganPartialEndsSo(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(1)
		for i := range 20 {
			n.save(n.report("crew", 3, fmt.Sprint("road/", i), "open"), n.report("crew", 3, fmt.Sprint("bridge/", i), "open"))
		}
		partial := func(want bool) {
			n.await(time.Minute, func() error {
				if page, err := n.api().Facts(w.Context()); err != nil || (len(page.Imports[partner.name].Partial) > 0) != want {
					return fmt.Errorf("the list is %+v, %w", page, err)
				}
				return nil
			})
		}
		partner.share("road", "nobody")
		partial(true)
		rows := 0
		w.must(n.stores[0].API.Reader.Export(w.Context(), query.ExportRequest{HomeOnly: true}, func(answer.Freshness, []string) {
			n.share("road", partner.name)
			partner.share("road", n.name)
			partial(false)
		}, func(page answer.Page) error {
			for _, f := range page.Facts {
				isRoad := f.Thing[0] == 'r'
				if rows++; f.Partial != isRoad || f.Clear == isRoad || !slices.Contains(page.Imports[partner.name].Partial, "road") {
					w.Errorf("a page with %+v has %+v", page.Imports, f)
				}
			}
			return nil
		}))
		if rows != 40 {
			w.Errorf("the export has %d rows", rows)
		}
	})
}
