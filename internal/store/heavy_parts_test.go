package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/linking"
	"example.org/entente/internal/service/query"
)

func TestARoadIsJudgedWithoutItsSegmentsLongTexts(t *testing.T) {
	const segments, each, size = 20, 15, 60_000
	inWorld(t, func(w *world) {
		a := w.small(4)
		var pairs [][]string
		for s := range segments {
			segment, remarks := fmt.Sprint("road/km", s), []record.Record{}
			for k := range each {
				r := a.report("crew", 2, segment, fmt.Sprint(s, k, strings.Repeat("x", size)))
				r.Attribute = fmt.Sprint("note_", k)
				remarks = append(remarks, r)
			}
			a.save(append(remarks, a.report("crew", 2, segment, []string{"closed", "open"}[min(s, 1)]))...)
			pairs = append(pairs, []string{segment, "road/e6"})
		}
		_, err := a.officer().Same(w.Context(), client.Statement{Say: "part", Pairs: pairs})
		w.must(err)
		time.Sleep(5 * time.Second)

		links := query.New(a.stores[0].Store).Links
		g := linking.Gathering{Members: links.NewMembers(a.stores[0].Store.Policy(), 0)}
		w.must(links.Gather(w.Context(), &g, "road/e6"))
		for _, pair := range pairs {
			if held := g.Member(pair[0]).Size(); held > size {
				w.Fatalf("the road is judged with %d bytes of %s", held, pair[0])
			}
		}
		for thing, closed := range map[string]bool{"road/e6": true, "road/km0": true, "road/km1": false} {
			page, err := a.api().Facts(w.Context(), client.Param("thing", thing), client.Param("attribute", "status"))
			if w.must(err); len(page.Facts) != 1 || page.Facts[0].Hazard != closed || a.fact(thing).Hazard != closed || a.fact(thing).Rank != page.Facts[0].Rank {
				w.Errorf("%s lists %+v, and reads %+v", thing, page.Facts, a.fact(thing).Summary)
			}
		}
		read, err := a.api().Fact(w.Context(), "road/km1", "note_0")
		w.must(err)
		page, err := a.api().Facts(w.Context(), client.Param("thing", "road/km1"), client.Param("attribute", "note_0"))
		if w.must(err); len(read.Value.Text) < size || page.Facts[0].Value != read.Value {
			w.Errorf("a segment's own note reads %d bytes, and lists %d", len(read.Value.Text), len(page.Facts[0].Value.Text))
		}
	})
}
