package store_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

// crewAt returns a client of one store, with the token of a new source.
func (n *network) crewAt(at *machine) *client.Device {
	token, err := n.api().Enrol(n.Context(), client.Enrolment{Name: "crew", Authority: "crew", Level: treaty.ExampleLevel(n.name, 2)})
	n.must(err)
	d, err := client.NewDevice(n.client(token, at), client.DeviceConfig{Boot: "b1"})
	n.must(err)
	return d
}

func (n *network) takesReportFrom(d *client.Device) (saved bool) {
	n.must(d.Observe(client.Observation{Thing: "bridge/1", Attribute: "status", Value: client.Text("open")}))
	_ = d.Flush(n.Context(), func(_ *client.Entry, r client.Result) { saved = saved || r.Saved() })
	return saved
}

func TestARetiredTokenSavesNothingAtAStoreThatWasNotTold(t *testing.T) {
	for name, harm := range map[string]func(n *network, m *machine, harmed bool){
		"hung disk": func(_ *network, m *machine, harmed bool) { m.disk.Pause(harmed) },
		"cut off": func(n *network, m *machine, harmed bool) {
			n.isolate(m, map[bool]memnet.Cut{true: memnet.Reset}[harmed])
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				ill := n.stores[2]
				crew := n.crewAt(ill)
				if !n.takesReportFrom(crew) {
					w.Fatal("the source cannot report")
				}
				harm(n, ill, true)
				defer harm(n, ill, false)
				_, err := n.client(n.operator.OperatorToken(), n.stores[0]).Retire(w.Context(), "crew")
				if w.must(err); name == "cut off" {
					harm(n, ill, false)
				}
				if n.takesReportFrom(crew) {
					w.Error("a retired token saved a report")
				}
			})
		})
	}
}

func TestAMinorityOfTheStoresGivesNoDefaultReadOfItsPartitions(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		n.populate(100)
		token, err := n.api().Enrol(w.Context(), client.Enrolment{Name: "press", Role: trust.RoleReader})
		w.must(err)
		for _, few := range n.stores[:2] {
			for _, most := range append(n.stores[2:5:5], n.gateway) {
				w.net.Cut(few.name, most.name, memnet.Reset)
				w.net.Cut(most.name, few.name, memnet.Reset)
			}
		}
		w.must(n.stores[4].Board.Publish(w.Context(), metadata.NewTokenRevocation(n.identity(), "press")))
		for i := 0; i < 100; i += 2 {
			ctx, cancel := context.WithTimeout(w.Context(), time.Second)
			_, err := n.client(token, n.stores[0]).Fact(ctx, fmt.Sprint("road/", i), "status")
			if cancel(); err == nil {
				w.Fatalf("a revoked reader got a default read of road/%d", i)
			}
		}
	})
}

func TestTheLossOfTheLargestZoneStopsNeitherReadsNorRevocations(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.foundIn("norvale", "north", "east", "south", "south")
		w.boot()
		n.populate(20)
		n.stores[2].stop()
		n.stores[3].stop()
		time.Sleep(time.Minute)
		crew := n.crewAt(n.stores[0])
		if !n.takesReportFrom(crew) {
			w.Error("no report is saved")
		}
		n.backup()
		w.must(n.api().Revoke(w.Context(), "crew"))
		n.isWhole(21)
	})
}

func TestARevocationInAMoveNeedsTheStoresOfBothMaps(t *testing.T) {
	for _, told := range []bool{true, false} {
		t.Run(fmt.Sprint("the store knows of the move: ", told), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				n.populate(100)
				first := n.stores[0]
				added := n.add(1, first.name)[0]
				if !told {
					n.isolate(first, memnet.Reset)
				}
				// It begins as a store would have it, and cannot settle while the new store is away.
				begun := metadata.NewBegun(n.identity(), n.operator.State.LatestMap().ID)
				_ = n.stores[1].Board.Publish(w.Context(), begun)
				n.stores[2].stop()
				n.isolate(first, memnet.Whole)
				revocation := metadata.NewRevocation(n.identity(), "press")
				if err := first.Board.Publish(w.Context(), revocation); err == nil {
					w.Error("stores that the new map can do without confirmed a revocation")
				}
				n.install(added)
				w.await(time.Minute, func() error { return n.stores[1].Board.Publish(w.Context(), revocation) })
			})
		})
	}
}
