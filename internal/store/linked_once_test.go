package store_test

import (
	"maps"
	"testing"
	"time"

	"example.org/entente/client"
)

// Whichever of a thing's ids and names a search has words of, the thing is found, and is listed once.
func TestASearchFindsALinkedThingOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		ids := []string{"road/ald-12", "road/nv-12", "road/tg-mill"}
		for _, n := range []*network{a, b} {
			officer := n.officer()
			for i, id := range ids {
				n.sayOf(officer, "same", id, ids[(i+1)%3])
			}
		}
		a.sayOfEach(ids[1:2], "name", "Mill Lane")
		b.sayOfEach(ids[2:], "name", "Old Ford")
		a.save(a.report("crew", 2, ids[1], "open"), a.report("crew", 2, "road/mill-alone", "closed"))
		b.save(b.report("crew", 2, ids[2], "closed"))
		w.await(time.Minute, a.holds(counts{a.name: 9, b.name: 8}))
		api := a.api()
		for _, text := range []string{"", "road", "12", "nv", "tg", "mill", "lane", "ford", "ford tg", "ford 12", "mill ford", "nothing"} {
			filter := []client.ReadOption{client.Param("text", text), client.Param("attribute", "status")}
			found := func(page *client.Page, err error) (things map[string]int, queued int) {
				w.must(err)
				things = map[string]int{}
				for _, f := range page.Facts {
					if things[f.FirstID()]++; things[f.FirstID()] == 1 && f.Rank > 0 {
						queued++
					}
				}
				return things, queued
			}
			each, queued := found(api.Facts(w.Context(), filter...))
			once, _ := found(api.Facts(w.Context(), append(filter, client.Param("once", "true"))...))
			if !maps.EqualFunc(each, once, func(_, rows int) bool { return rows == 1 }) || (len(each) == 0) != (text == "nothing") {
				w.Errorf("%q finds %v, and once %v", text, each, once)
			}
			if queue, err := api.Contested(w.Context(), filter...); err != nil || len(queue.Facts) != queued {
				w.Errorf("%q finds %d things that are queued, and in the queue %+v, %v", text, queued, queue, err)
			}
		}
	})
}
