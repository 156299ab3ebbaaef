package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/service/linking"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/testkit/knownissue"
)

func TestARoadIsJudgedWithoutTheLongTextsOfItsSegmentsOtherIDs(t *testing.T) {
	const segments, each, size = 4, 15, 60_000
	inWorld(t, func(w *world) {
		a := w.small(1)
		var pairs [][]string
		for s := range segments {
			for k := range each {
				r := a.report("crew", 2, fmt.Sprint("road/other", s), fmt.Sprint(s, k, strings.Repeat("x", size)))
				r.Attribute = fmt.Sprint("note_", k)
				a.save(r)
			}
			a.saveLinks([2]string{fmt.Sprint("road/km", s), fmt.Sprint("road/other", s)})
			pairs = append(pairs, []string{fmt.Sprint("road/km", s), "road/e6"})
		}
		_, err := a.officer().Same(w.Context(), client.Statement{Say: "part", Pairs: pairs})
		w.must(err)
		links, held := query.New(a.stores[0].Store).Links, 0
		g := linking.Gathering{Members: links.NewMembers(a.stores[0].Store.Policy(), 0)}
		w.must(links.Gather(w.Context(), &g, "road/e6"))
		for s := range segments {
			held += g.Member(fmt.Sprint("road/other", s)).Size()
		}
		knownissue.Shows(w, "heavy-ids-beside-many-parts", held >= segments*each*size, "the road is judged with %d KiB of their texts", held>>10)
	})
}

func TestAPartnersClosureComesToAStoreThatIsShortOfMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(a, b)
		var err error
		w.budget, err = budget.New(256 << 20)
		w.must(err)
		w.boot()
		w.budget.NoteUsed(160 << 20)
		time.Sleep(time.Minute)
		b.save(b.report("crew", 2, "bridge/1", "closed"))
		time.Sleep(time.Minute)
		held := a.status().Observations[b.name]
		knownissue.Shows(w, "some-warnings-wait-for-memory", held == 0, "a minute later it holds %d of the partner's reports", held)
	})
}
