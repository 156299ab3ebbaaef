package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// A mutable is the transport of a machine, which while that is mute makes no call to a store.
type mutable struct {
	http.RoundTripper
	machine, gateway *machine
}

func (t mutable) RoundTrip(r *http.Request) (*http.Response, error) {
	if t.machine.mute.Load() && r.URL.Hostname() != t.gateway.name {
		return nil, syscall.EHOSTUNREACH
	}
	if gate := t.machine.gate.Load(); gate != nil {
		if err := (*gate)(r); err != nil {
			return nil, err
		}
	}
	return t.RoundTripper.RoundTrip(r)
}

// withEachSickStore tells a story for the first store of a map and for that which lists merges, and each fault that leaves it answering calls.
// The story's sicken gives a network's store the fault, and takes it from those that the test calls.
func withEachSickStore(t *testing.T, story func(w *world, sicken func(*network) *machine)) {
	for fault, inflict := range map[string]func(*machine){
		"mute": func(m *machine) { m.mute.Store(true) },
		"full": func(m *machine) { m.disk.SetRoom(0) },
	} {
		for _, i := range []int{0, 2} {
			t.Run(fmt.Sprint(fault, i), func(t *testing.T) {
				inWorld(t, func(w *world) {
					stop := func() {}
					defer func() { stop() }()
					story(w, func(n *network) *machine {
						sick := n.stores[i]
						n.stores, stop = slices.Delete(slices.Clone(n.stores), i, i+1), sick.stop
						inflict(sick)
						time.Sleep(5 * time.Second)
						return sick
					})
				})
			})
		}
	}
}

func TestASickStoreStopsNothingThatGoesThroughARelay(t *testing.T) {
	for where, name := range []string{"origin", "relay"} {
		t.Run(name, func(t *testing.T) {
			withEachSickStore(t, func(w *world, sicken func(*network) *machine) {
				var row []*network
				for i, name := range []string{"norvale", "tessaly", "ostia"} {
					if row = append(row, w.found(name, 3)); i > 0 {
						w.link(row[i-1], row[i])
					}
				}
				w.boot()
				origin, reader := row[0], row[2]
				w.await(time.Minute, reader.imported(origin, origin.now()))
				sicken(row[where])
				origin.populate(100)
				w.await(90*time.Second, reader.imported(origin, origin.now()))
				w.must(reader.holds(counts{origin.name: 100})())
			})
		})
	}
}

// Such a store may still pass its barriers, if home writes nothing or its log has room.
func TestARelaysStoreLeavesItsWatchersAsSoonAsItsDiskIsFull(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, reader := w.found("norvale", 1), w.found("tessaly", 3), w.found("ostia", 3)
		w.link(origin, relay)
		w.link(relay, reader)
		w.boot()
		w.await(time.Minute, reader.imported(origin, origin.now()))
		relay.stores[0].disk.SetRoom(0)
		time.Sleep(5 * time.Second)
		origin.populate(100)
		w.await(3500*time.Millisecond, reader.holds(counts{origin.name: 100}))
	})
}

func TestASickStoreLeavesTheCopiesOfAFirstRuleToOthers(t *testing.T) {
	withEachSickStore(t, func(w *world, sicken func(*network) *machine) {
		a, b := w.pair(3)
		w.cut(a, b, memnet.Reset)
		a.populate(40)
		a.share("substation", "nobody")
		sicken(a)
		w.cut(a, b, memnet.Whole)
		w.await(90*time.Second, b.imported(a, a.now()))
		w.must(b.holds(counts{a.name: 40})())
	})
}

func TestASickStoreLeavesTheListOfMergesToOthers(t *testing.T) {
	withEachSickStore(t, func(w *world, sicken func(*network) *machine) {
		n, partner := w.pair(3)
		w.await(time.Minute, n.imported(partner, partner.now()))
		sicken(n)
		n.populate(40)
		time.Sleep(15 * time.Second)
		w.cut(n, partner, memnet.Reset)
		time.Sleep(12 * time.Second)
		partner.save(partner.report("engineer", 3, "road/cut", "closed"))
		time.Sleep(6 * time.Second)
		mended := n.now()
		w.cut(n, partner, memnet.Whole)
		if _, changes := n.lastMerge(mended); changes["road/cut"] == "" {
			w.Errorf("the merge lists %v", changes)
		}
	})
}

func TestASickStoreHoldsUpNoDrain(t *testing.T) {
	for _, whose := range []string{"its own", "another's"} {
		t.Run(whose, func(t *testing.T) {
			withEachSickStore(t, func(w *world, sicken func(*network) *machine) {
				n := w.found("norvale", 4)
				w.boot()
				n.populate(40)
				drained := sicken(n)
				if n.populate(40); whose != "its own" {
					drained = n.stores[2]
				}
				w.must(n.operator.Change(admin.Change{Drain: []string{drained.name}}))
				n.publish(n.operator.State.Documents()...)
				n.settle(2)
				w.await(10*time.Second, func() error {
					if got := n.status().Observations[n.name]; got != 80 {
						return fmt.Errorf("it counts %d reports", got)
					}
					return nil
				})
			})
		})
	}
}
