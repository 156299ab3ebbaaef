package store_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

var rehearsalSeeds = flag.Uint64("rehearsal-seeds", 9, "how many rehearsals to try")

// testRoom returns a network with a copy of this one's folder, and no machine yet.
func (n *network) testRoom() *network {
	folder := *n.operator
	folder.Nodes = maps.Clone(folder.Nodes)
	return &network{world: n.world, name: n.name, operator: &folder, clients: n.clients, seq: 1 << 20, gateway: new(machine)}
}

// copyOf gives a node a machine in the test room.
func (n *network) copyOf(m *machine, role string) *machine {
	to := &machine{name: "room-" + m.name, targets: m.targets, disk: emptyDisk(0)}
	spec := admin.Spec{Name: m.name, Role: role, Address: to.name + ":1"}
	if role == trust.RoleStore {
		spec.URL = "https://" + to.name + ":2"
	}
	n.must(n.operator.Move(spec))
	n.operator.Nodes[to.name] = n.operator.Nodes[m.name]
	return to
}

// The model: whichever machines a rehearsal has, the real network and its partner hold what they would without it. The copy works if it has most of the stores.
func TestARehearsalLeavesTheRealNetworkAndItsPartnerAlone(t *testing.T) {
	for seed := range *rehearsalSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 4))
				heads := func() bool { return random.IntN(2) == 0 }
				n, partner := w.pair(3)
				n.populate(5)
				w.await(time.Minute, partner.holds(counts{n.name: 5}))
				n.sync()

				room, stores, ownGateway, withDisks := n.testRoom(), 3, heads(), heads()
				toldLate := seed%3 == 0
				if toldLate { // only a site that has moved all its stores to empty disks waits to be told
					ownGateway, withDisks = false, false
				} else {
					stores -= random.IntN(3)
				}
				w.Log("stores", stores, "gateway", ownGateway, "disks", withDisks, "told late", toldLate)
				for _, m := range n.stores[:stores] {
					to := room.copyOf(m, trust.RoleStore)
					if room.stores = append(room.stores, to); withDisks {
						to.disk.Restore(m.disk.Copy())
					}
				}
				if ownGateway {
					room.gateway = room.copyOf(n.gateway, trust.RoleGateway)
				}
				if !toldLate {
					room.rehearse()
				}
				defer room.halt()
				for _, m := range room.stores {
					room.launch(m, room.operator.State.Documents())
				}
				if ownGateway {
					room.launch(room.gateway, room.operator.State.Documents())
				}
				if heads() {
					n.gateway.stop()
					n.launch(n.gateway, n.operator.State.Documents())
				}
				time.Sleep(20 * time.Second)
				if toldLate {
					room.rehearse()
					w.must(admin.Publish(w.Context(), room.api(), room.operator.State.Documents()))
				}
				if stores == 3 || stores == 2 && withDisks {
					if !withDisks {
						w.must(room.api().AcceptLoss(w.Context()))
					}
					room.populate(7)
					if room.api().CarryOut(w.Context(), new(bytes.Buffer), partner.name, true) == nil {
						w.Error("the rehearsal writes a file for the partner")
					}
					if room.api().Evidence(w.Context(), new(bytes.Buffer), "road/0") == nil {
						w.Error("the rehearsal signs evidence")
					}
					if room.api().Backup(w.Context(), new(bytes.Buffer)) == nil {
						w.Error("the rehearsal writes a backup")
					}
				}
				if admin.Publish(w.Context(), n.api(), room.operator.State.Documents()) == nil {
					w.Error("a real store takes the rehearsal's documents")
				}
				time.Sleep(30 * time.Second)
				for _, m := range append(n.site().stores[:3:3], n.gateway) {
					if m.Board.State().Moves() > 0 {
						w.Fatalf("%s has heard of the rehearsal's moves", m.name)
					}
				}
				n.populate(1)
				w.await(time.Minute, partner.holds(counts{n.name: 6}))
				w.must(errors.Join(n.holds(counts{n.name: 6})(), n.raised("data_lost", false)(), partner.raised("network_copied", false)()))
			})
		})
	}
}

func TestARehearsalThatTakesOverIsTheNetwork(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(3)
		n.halt()
		room := n.testRoom()
		for _, m := range n.stores {
			room.stores = append(room.stores, room.copyOf(m, trust.RoleStore))
		}
		room.gateway = room.copyOf(n.gateway, trust.RoleGateway)
		room.rehearse()
		defer room.halt()
		room.startOn(emptyDisk)
		w.must(room.api().AcceptLoss(w.Context()))
		room.populate(5)
		time.Sleep(30 * time.Second)
		w.must(partner.holds(counts{})())
		room.takeOver()
		w.await(time.Minute, partner.holds(counts{n.name: 5}))
	})
}
