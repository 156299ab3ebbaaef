package store_test

import (
	"fmt"
	"testing"
	"time"

	"entente/internal/memnet"
)

func TestAPartnersClosureSeenAtOneStoreIsNotMissingAtTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		b.save(b.report("crew", 4, "bridge/1", "open"))
		w.await(time.Minute, a.holds(counts{"tessaly": 1}))

		behind := a.stores[2]
		a.isolate(behind, memnet.Reset)
		b.save(b.report("crew", 4, "bridge/1", "closed"))
		a.net.Cut(a.name+"-clients", behind.name, memnet.Reset)
		reader := a.client(a.operator.OperatorToken(), a.stores[0], behind)
		closed := func() error {
			fact, err := reader.Fact(w.Context(), "bridge/1", "status")
			if err == nil && fact.Value.Text != "closed" {
				err = fmt.Errorf("it shows %s", fact.Value)
			}
			return err
		}
		w.await(time.Minute, closed)

		// The reader's store goes out of its reach just as the other comes back.
		a.isolate(behind, memnet.Whole)
		a.net.Cut(a.name+"-clients", a.stores[0].name, memnet.Reset)
		a.net.Cut(a.name+"-clients", behind.name, memnet.Whole)
		w.must(closed())
	})
}
