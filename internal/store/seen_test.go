package store_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

// moveReadersTo takes the first store out of the readers' reach, just as one that was cut off comes back.
func (n *network) moveReadersTo(behind *machine) {
	n.isolate(behind, memnet.Whole)
	n.net.Cut(n.name+"-clients", n.stores[0].name, memnet.Reset)
	n.net.Cut(n.name+"-clients", behind.name, memnet.Whole)
}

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

		a.moveReadersTo(behind)
		w.must(closed())
	})
}

func TestAPartnersTwinSeenAtOneStoreIsNotMissingAtTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.save(a.report("crew", 4, "bridge/a7", "open"))
		w.await(time.Minute, b.holds(counts{"norvale": 1}))

		behind := a.stores[2]
		a.isolate(behind, memnet.Reset)
		b.save(b.report("crew", 4, "bridge/A7", "closed"))
		a.net.Cut(a.name+"-clients", behind.name, memnet.Reset)
		reader := a.client(a.operator.OperatorToken(), a.stores[0], behind)
		queued := func() error {
			fact, err := reader.Fact(w.Context(), "bridge/a7", "status")
			if err == nil && mayBeClearButForAge(fact) {
				err = fmt.Errorf("it is clear, with %+v", fact.Imports)
			}
			return err
		}
		w.await(time.Minute, queued)

		a.moveReadersTo(behind)
		w.must(queued())
	})
}

// closedInABacklog has the origin close a bridge that the importer knows as open. Only a summary will say so, for a minute.
func (w *world) closedInABacklog() (origin, importer *network) {
	w.lingering(time.Minute)
	importer, origin = w.pair(3)
	origin.save(origin.report("engineer", 3, "bridge/a", "open"))
	w.await(time.Minute, importer.holds(counts{origin.name: 1}))
	w.cut(origin, importer, memnet.Reset)
	origin.save(origin.report("engineer", 3, "bridge/a", "closed"))
	time.Sleep(10 * time.Second)
	return origin, importer
}

func (w *world) closedBySummary(reader *client.Client) error {
	fact, err := reader.Fact(w.Context(), "bridge/a", "status")
	if err == nil && (fact.Value.Text != "closed" || !fact.OnSummary()) {
		err = fmt.Errorf("it shows %s, with %+v", fact.Value, fact.Imports)
	}
	return err
}

func TestASummarysClosureSeenAtOneStoreIsNotMissingAtTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.closedInABacklog()
		behind := n.stores[2]
		n.isolate(behind, memnet.Reset)
		n.net.Cut(n.name+"-clients", behind.name, memnet.Reset)
		reader := n.client(n.operator.OperatorToken(), n.stores[0], behind)
		w.cut(origin, n, memnet.Whole)
		time.Sleep(20 * time.Second)
		w.must(w.closedBySummary(reader))

		n.moveReadersTo(behind)
		w.must(w.closedBySummary(reader))
	})
}

func TestAStoreThatComesBackHasTheSummaryBeforeItAnswers(t *testing.T) {
	for _, disk := range []string{"kept", "lost"} {
		t.Run(disk, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.closedInABacklog()
				away := n.stores[2]
				if away.stop(); disk == "lost" {
					away.disk = memdisk.New(2, time.Millisecond)
				}
				w.cut(origin, n, memnet.Whole)
				time.Sleep(20 * time.Second)
				n.launch(away, n.operator.State.Documents())
				for !away.Store.Ready() {
					time.Sleep(10 * time.Millisecond)
				}
				for range 20 {
					w.must(w.closedBySummary(n.client(n.operator.OperatorToken(), away)))
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}
