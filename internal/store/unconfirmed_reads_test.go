package store_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// unconfirm leaves the last of three stores away, and the first restarted. Two always run, so the era lasts and nothing becomes overdue.
func (n *network) unconfirm() {
	n.sever(n.stores[0], n.stores[2], memnet.Reset)
	n.restart(n.stores[0], asItIs)
	time.Sleep(10 * time.Second)
	n.stores[2].stop()
	n.sever(n.stores[0], n.stores[2], memnet.Whole)
	n.await(10*time.Second, n.confirms(false, n.stores[:2]...))
}

func (n *network) reconfirm() {
	n.restart(n.stores[2], asItIs)
	n.await(10*time.Second, n.confirms(true, n.stores...))
}

func TestAFollowerLearnsThatAnswersAreUnconfirmedAndThatTheyAreNoLonger(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.save(n.report("crew", 4, thing, "open"))
		const facts = 6
		for i, saved := 0, 1; saved < facts; i++ {
			if other := fmt.Sprint("bridge/x", i); record.PartitionOf(other) == record.PartitionOf(thing) {
				n.save(n.report("crew", 4, other, "open"))
				saved++
			}
		}
		held, cursor := map[string]bool{}, ""
		poll := func() *client.Changes {
			page, err := n.at(n.stores[1]).Changes(w.Context(), client.Cursor(cursor), client.Limit(2))
			w.must(err)
			for _, f := range page.Facts {
				held[f.Thing] = f.Clear
			}
			cursor = page.Cursor
			return page
		}
		holds := func(when string, want bool) {
			for more := true; more; {
				more = poll().More
			}
			if len(held) != facts || slices.Contains(slices.Collect(maps.Values(held)), !want) {
				w.Errorf("%s, the follower holds as clear: %v", when, held)
			}
			if again := poll().Facts; len(again) > 0 {
				w.Errorf("%s, it is sent again %+v", when, again)
			}
		}
		holds("at first", true)
		n.unconfirm()
		holds("while unconfirmed", false)
		n.reconfirm()
		holds("afterwards", true)
		n.unconfirm()
		poll()
		n.reconfirm()
		holds("after one unconfirmed page", true)
	})
}

func TestNeitherThePastNorALineageIsClearWhileUnconfirmed(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.save(n.report("crew", 4, thing, "open"))
		time.Sleep(5 * time.Minute)
		then, api := client.KnownAt(time.Now().Add(-time.Minute)), n.at(n.stores[1])
		check := func(want bool) {
			w.Helper()
			fact, err := api.Fact(w.Context(), thing, "status", then)
			if w.must(err); fact.Clear != want || fact.Unconfirmed == want {
				w.Errorf("the past is %+v with %+v", fact.Summary, fact.Freshness)
			}
			var export, prov, pastProv bytes.Buffer
			_, err = api.Export(w.Context(), &export, "geojson", then)
			w.must(err)
			w.must(api.Prov(w.Context(), &prov, thing))
			w.must(api.Prov(w.Context(), &pastProv, thing, then))
			for _, file := range []string{export.String(), prov.String(), pastProv.String()} {
				if (strings.Contains(file, `"clear":true`) || strings.Contains(file, `:clear":true`)) != want || strings.Contains(file, "unconfirmed") == want {
					w.Errorf("clear should be %v in %s", want, file)
				}
			}
		}
		check(true)
		n.unconfirm()
		check(false)
	})
}

func TestAReadAsksAStoreThatHasJustReturnedBeforeItIsCalledUnconfirmed(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.save(n.report("crew", 4, thing, "open"))
		for range 5 {
			n.sever(n.stores[0], n.stores[2], memnet.Reset)
			n.restart(n.stores[0], asItIs)
			n.await(10*time.Second, n.confirms(false, n.stores[0]))
			n.sever(n.stores[0], n.stores[2], memnet.Whole)
			fact, err := n.at(n.stores[0]).Fact(w.Context(), thing, "status")
			if w.must(err); fact.Unconfirmed {
				w.Fatal("the read is unconfirmed, though every replica answers")
			}
		}
	})
}
