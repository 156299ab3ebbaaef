package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// One store acknowledges a write, loses its disk and refills, all while another's sync is under way.
func TestAReceiptDoesNotOutliveItsDisk(t *testing.T) {
	sideBySide(t)
	for _, copies := range []int{3, 5} {
		t.Run(fmt.Sprint(copies, " replicas"), func(t *testing.T) {
			eachSeed(t, "1", func(w *world) {
				w.build(pair, shape{copies, copies, 1})
				a, thing := w.networks[0], w.things[0]
				all := a.replicas(thing)
				writer, wiped, slow, absent, holders := all[0], all[1], all[0], all[2:], all[:1]
				if copies == 5 { // the refill need not even reach the writer
					slow, absent, holders = all[2], all[3:], []*machine{all[0], all[2]}
				}
				d := a.enrol(true)
				d.connect(writer)
				d.report(5)
				// No partner may hand the report back. A home-only one will not do: the read that follows its save would copy it.
				w.cutLinks(memnet.Reset)
				over := a.trouble(all...)
				for _, m := range absent {
					m.stop(false)
				}
				w.sleep(3 * time.Second)

				slow.disk.Pause(true)
				d.observe(status(thing, "closed"))
				flushed := make(chan error, 1)
				go func() { flushed <- d.flush() }()
				w.sleep(500 * time.Millisecond)
				wiped.stop(false)
				wiped.disk.Restore(nil)
				if slow != writer {
					w.cutBoth(writer.name, wiped.name, memnet.Reset)
					for _, m := range absent {
						w.cutBoth(writer.name, m.name, memnet.Reset)
					}
				}
				for _, m := range append([]*machine{wiped}, absent...) {
					m.start()
				}
				w.must(w.await(5*time.Second, a.ready))
				slow.disk.Pause(false)
				w.must(<-flushed)
				w.sleep(time.Millisecond)

				for _, m := range holders {
					m.stop(false)
				}
				w.must(w.await(time.Minute, func() error { return a.readHistory(w.ctx, thing, wiped) }))
				for _, m := range all {
					w.cutBoth(writer.name, m.name, memnet.Whole)
				}
				for _, m := range holders {
					m.start()
				}
				w.cutLinks(memnet.Whole)
				over()
				w.converge()
			})
		})
	}
}

// The map settles on the word of a rolled-back store, while the only one that has a report is away.
func TestAStoreHandsOverWhatItAloneHas(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		rolled, behind, away := a.stores[0], a.stores[1], a.stores[2]
		over := a.trouble(a.stores...)
		behind.stop(false)
		backup := rolled.disk.Copy()
		o := status(w.things[0], "closed")
		o.HomeOnly = true
		a.devices[0].say(o)
		w.sleep(2 * time.Second)
		away.stop(false)
		rolled.stop(false)
		rolled.disk.Restore(backup)
		rolled.start()
		behind.start()

		a.change(admin.Change{Add: []admin.Spec{a.nextStore()}, Drain: []string{away.name}})
		a.publish()
		w.must(w.await(time.Minute, func() error { return a.settled(2) }))

		away.start()
		w.must(w.await(time.Minute, func() error { return a.handedOver(away) }))
		a.destroy(away)
		w.must(a.readHistory(w.ctx, w.things[0], rolled))
		over()
	})
}

// The importer's own sync is the last, and meanwhile the only other replica that has the block is wiped.
func TestAnImportsReceiptDoesNotOutliveItsDisk(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		w.converge()
		thing := w.things[0]
		all := a.replicas(thing)
		importer, wiped, absent := all[0], all[1], all[2]
		defer a.trouble(all...)()
		absent.stop(false)
		w.sleep(10 * time.Second)
		importer.disk.Pause(true)
		b.devices[0].say(status(thing, "closed"))
		w.sleep(2 * time.Second)
		wiped.stop(false)
		wiped.disk.Restore(nil)
		wiped.start()
		absent.start()
		w.cutLinks(memnet.Reset)
		w.must(w.await(5*time.Second, a.ready))
		before := importer.running().Store.Stats().Imported
		importer.disk.Pause(false)
		for start := time.Now(); importer.running().Store.Stats().Imported == before; w.sleep(time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatal("the import never ended")
			}
		}
		importer.stop(false)
		w.sleep(3 * time.Second)
		if held, err := a.observations(w.ctx, thing, wiped, absent); err != nil || !held[w.history.reports[len(w.history.reports)-1].key] {
			w.history.broke("P2", "an import was done while only the importer had it: %v", err)
		}
		importer.start()
		w.cutLinks(memnet.Whole)
	})
}

// Of five stores, one acknowledges a revocation and refills from three that have not got it yet.
func TestADocumentsReceiptDoesNotOutliveItsDisk(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.build(pair, shape{5, 5, 1})
		a := w.networks[0]
		publisher, wiped, slow := a.stores[0], a.stores[1], a.stores[2]
		w.sleep(10 * time.Second)
		for _, m := range append(a.stores[3:5:5], a.gateways...) {
			w.cutBoth(publisher.name, m.name, memnet.Reset)
			w.cutBoth(wiped.name, m.name, memnet.Reset)
		}
		w.net.Set(publisher.name, slow.name, memnet.Path{Delay: 1500 * time.Millisecond})
		w.cutBoth(wiped.name, slow.name, memnet.Reset)
		doc := metadata.NewTokenRevocation(publisher.identity, "dismissed")
		published := make(chan error, 1)
		go func() { published <- publisher.running().Board.Publish(w.ctx, doc) }()
		w.sleep(50 * time.Millisecond)
		wiped.stop(false)
		wiped.disk.Restore(nil)
		w.cutBoth(publisher.name, wiped.name, memnet.Reset)
		if err := <-published; err == nil {
			t.Error("a document that two disks of five have was called published")
		}
	})
}

// Two copies of the folder each sign a second map, which reach stores that cannot hear each other.
func TestRivalMapsLoseNothing(t *testing.T) {
	eachSeed(t, "1-4", func(w *world) {
		w.build(pair, shape{oneOf(w.random, 3, 4, 6), 3, 1})
		a := w.networks[0]
		stop := w.load()
		w.sleep(2 * time.Second)
		a.rivalMaps()
		stop()
		w.converge()
	})
}

func TestWipesBeforeAMajorityLoseNothing(t *testing.T) { underLoad(t, "wipe before a majority") }

func TestFailedSyncsLoseNothing(t *testing.T) { underLoad(t, "failed syncs") }

func TestARollbackInAMoveLosesNothing(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		defer w.load()()
		a.rollBackInAMove()
	})
}

// The lower rival takes writes on new stores, while a majority of the first map is given the higher.
func TestAMapCopiesWhatWasSavedUnderItsRival(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		first, stays, leaving := a.operator.State, a.stores[0], a.stores[1:3:3]
		a.change(admin.Change{Add: []admin.Spec{a.nextStore(), a.nextStore()}, Drain: []string{leaving[0].name, leaving[1].name}})
		lower, lowSide := a.operator.State, append([]*machine{stays}, a.stores[3:]...)
		var higher admin.Spec
		for a.operator.State.LatestMap().ID <= lower.LatestMap().ID {
			a.operator.State, higher = first, a.nextStore()
			w.must(a.operator.Change(admin.Change{Add: []admin.Spec{higher}, Drain: []string{stays.name}}))
		}
		cut := func(how memnet.Cut) {
			for _, from := range slices.Concat(lowSide, a.gateways) {
				for _, to := range []string{leaving[0].name, leaving[1].name, higher.Name} {
					w.cutBoth(from.name, to, how)
				}
			}
		}
		fenced := func() bool {
			return stays.running().Store.Stats().MapVersion == 2 && stays.running().Store.Stats().NotReady == 0 &&
				!slices.ContainsFunc(leaving, func(m *machine) bool { return m.running().Store.Stats().MapVersion < 2 })
		}
		for !fenced() && w.sleep(time.Millisecond) {
			continue
		}
		cut(memnet.Reset)
		a.launch(higher)
		// No store begins a map while it is cut off, so this is the word of one that did so just before.
		begun := metadata.NewBegun(a.operator.Nodes[leaving[0].name].Identity, a.operator.State.LatestMap().ID)
		leaving[0].running().Board.Hold(append(a.operator.State.Documents(), begun)...)
		over := a.trouble(a.allStores()...)
		w.sleep(5 * time.Second)
		o := status(w.things[0], "closed")
		o.HomeOnly = true
		d := a.devices[0]
		d.connect(lowSide...)
		d.say(o)
		w.sleep(time.Millisecond)
		if a.readHistory(w.ctx, o.Thing, leaving...) == nil {
			t.Error("the higher map answers before it has copied from the lower")
		}
		for _, m := range leaving { // or that read may have been refused for another reason
			if inForce := m.running().Board.State().Map(a.name).ID; inForce != a.operator.State.LatestMap().ID {
				t.Fatalf("%s is under the map %s, and not the higher", m.name, inForce)
			} else if m.running().Store.Ready() {
				w.history.broke("P1", "%s is ready under the higher map before it has copied from the lower", m.name)
			}
		}

		cut(memnet.Whole)
		for _, m := range lowSide {
			w.must(w.await(time.Minute, func() error { return a.handedOver(m) }))
		}
		for _, m := range lowSide {
			a.destroy(m)
		}
		d.connect(a.allStores()...)
		w.must(a.readHistory(w.ctx, o.Thing, leaving...))
		over()
	})
}

// connect gives the device an empty outbox, and only these stores.
func (d *device) connect(stores ...*machine) {
	var err error
	d.boot, d.client = fmt.Sprint(d.boots.Add(1)), d.network.client(d.claims, stores...)
	d.outbox = new(outbox)
	d.Device, err = client.NewDevice(d.client, client.DeviceConfig{Clock: d.clock.Wall, Steady: true, Boot: d.boot, Outbox: d.outbox})
	d.network.w.must(err)
}
