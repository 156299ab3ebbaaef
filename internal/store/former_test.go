package store_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestADrainedStoreThatCannotHandOverIsAmongTheAlarms(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 4)
		w.boot()
		n.populate(5)
		drained := n.stores[3]
		drained.stop()
		n.stores = n.stores[:3]
		n.add(0, drained.name)
		n.settle(2)
		expect := func(when string, want bool) {
			listed, err := n.api().Alarms(w.Context())
			w.must(err)
			if slices.ContainsFunc(listed.Alarms, func(a alarm.Alarm) bool { return a.Kind == "not_handed_over" && a.Subject == drained.name }) != want {
				w.Errorf("%s, the alarms are %v", when, listed.Alarms)
			}
		}
		time.Sleep(6 * time.Minute)
		expect("while it is off", false)
		away := n.stores[1:]
		for _, m := range away {
			m.stop()
		}
		n.stores = n.stores[:1]
		n.launch(drained, n.stores[0].Board.State().Documents())
		defer drained.stop()
		time.Sleep(4 * time.Minute)
		expect("soon after its start", false)
		time.Sleep(2 * time.Minute)
		expect("while it is stuck", true)
		for _, m := range away {
			n.launch(m, n.stores[0].Board.State().Documents())
			defer m.stop()
		}
		time.Sleep(time.Minute)
		expect("once it has handed over", false)
	})
}

// site returns the network as its present stores would run it on their own.
func (n *network) site() *network {
	return &network{world: n.world, name: n.name, operator: n.operator, stores: n.stores, clients: n.clients, seq: 1 << 20}
}

// replaceSite signs a map of three stores that are all new. It halts the old ones, and returns them with the documents that they have.
func (n *network) replaceSite() (old *network, known []trust.Document) {
	old, known = n.site(), n.operator.State.Documents()
	n.halt()
	n.stores = nil
	var add, drain admin.Change
	for _, m := range old.stores {
		name := "new-" + m.name
		add.Add, drain.Drain = append(add.Add, admin.Spec{Name: name, Role: trust.RoleStore, Address: name + ":1"}), append(drain.Drain, m.name)
		n.stores = append(n.stores, &machine{name: name})
	}
	n.must(n.operator.Change(add))
	n.must(n.operator.Change(drain))
	return old, known
}

// comeBack starts the stores of a site that was given up.
func (n *network) comeBack(known []trust.Document) (stop func()) {
	for _, m := range n.stores {
		n.launch(m, known)
	}
	time.Sleep(10 * time.Second)
	return func() {
		for _, m := range n.stores {
			m.stop()
		}
	}
}

// loseSite has a network of three stores go on with three new ones. The old gateway stays off.
func (n *network) loseSite() (old *network, known []trust.Document) {
	old, known = n.replaceSite()
	known = n.supersedeNeither(known)
	n.startOn(emptyDisk)
	n.gateway.stop()
	n.must(n.api().AcceptLoss(n.Context()))
	return old, known
}

// supersedeNeither lets a replaced site and its successor both confirm reports, as they do after an earlier release's rebuilding. It returns the former's documents.
func (n *network) supersedeNeither(known []trust.Document) []trust.Document {
	site := n.operator.State.NewSite(n.operator.Root)
	n.must(n.operator.Add(site...))
	return append(known, site...)
}

func TestAFormerSiteIsPagedAndNothingIsTakenFromIt(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(5)
		old, known := n.loseSite()
		stop := old.comeBack(known)
		defer stop()
		old.populate(50)
		w.await(time.Minute, n.raised("former_store_serves", true))
		time.Sleep(time.Minute)
		w.must(n.holds(counts{})()) // they may be an exercise, or the word of a token that has since been revoked
		// It might have been the real network, and the new site a copy.
		if err := old.holds(counts{n.name: 55})(); err != nil || old.state().LatestMap().Version != 1 {
			w.Errorf("the former site was changed: %v", err)
		}
		stop()
		w.await(time.Minute, n.raised("former_store_serves", false))
	})
}

func TestASiteThatWasLeftByAMoveIsPagedAfterADrainToo(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.gateway.stop()
		old := n.site()
		known := n.moveWhileOff(old.stores...)
		between := n.stores
		n.sync()
		for _, m := range n.add(3, old.stores[0].name, old.stores[1].name, old.stores[2].name) {
			n.install(m)
		}
		n.awaitMap(2)
		time.Sleep(10 * time.Second)
		for _, m := range between {
			m.stop()
		}
		n.stores = n.stores[3:]
		defer old.comeBack(known)()
		old.populate(5)
		w.await(time.Minute, n.raised("former_store_serves", true))
		n.tell(old)
		w.await(time.Minute, n.holds(counts{n.name: 5}))
		w.await(time.Minute, n.raised("former_store_serves", false))
	})
}

func TestAMachineThatAStoreHasLeftDoesNotSayThatItIsDrained(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 4)
		w.boot()
		left := n.stores[3]
		n.move(left, "elsewhere")
		n.add(0, left.name)
		n.settle(2)
		time.Sleep(time.Minute)
		if n.state().HasHandedOver(left.name) {
			w.Error("the store is said to have handed over, though its last machine has not been heard")
		}
	})
}

func TestAFormerSiteThatIsToldHandsOverWhatItConfirmed(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(5)
		old, known := n.loseSite()
		defer old.comeBack(known)()
		old.populate(50)
		w.await(time.Minute, n.raised("former_store_serves", true))
		w.must(admin.Publish(w.Context(), old.api(), n.operator.Unconfirmed(old.state().Has)))
		w.await(time.Minute, n.holds(counts{n.name: 55}))
		w.await(time.Minute, n.raised("former_store_serves", false))
	})
}

func TestNoImportPointPassesAReportWhileANetworkHasTwoSites(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		oldGateway := a.gateway
		old, known := a.replaceSite()
		old.gateway, a.gateway = oldGateway, &machine{name: "new-gateway", targets: oldGateway.targets}
		w.must(a.operator.Change(admin.Change{Add: []admin.Spec{{Name: a.gateway.name, Role: trust.RoleGateway, Address: a.gateway.name + ":1"}}, Drain: []string{oldGateway.name}}))
		known = a.supersedeNeither(known)
		a.startOn(emptyDisk)
		w.must(a.api().AcceptLoss(w.Context()))
		a.populate(1)
		w.await(time.Minute, b.holds(counts{a.name: 1}))
		stop := old.comeBack(known)
		defer stop()
		old.launch(oldGateway, known)
		defer oldGateway.stop()
		var saved []time.Time // by the network's clock, at the latest
		for range 60 {
			a.populate(1)
			now, err := a.api().Time(w.Context())
			w.must(err)
			saved = append(saved, now.Latest)
			time.Sleep(2 * time.Second)
			s := b.status()
			if held, asOf := int(s.Observations[a.name])-1, s.Imports[a.name].AsOf; held < len(saved) && asOf != nil && asOf.After(saved[held].Add(time.Second)) {
				w.Fatalf("the import point %v has passed a report of %v", asOf, saved[held])
			}
		}
		w.await(5*time.Minute, b.raised("network_copied", true))
		stop()
		oldGateway.stop()
		w.await(5*time.Minute, b.imported(a, saved[len(saved)-1]))
	})
}
