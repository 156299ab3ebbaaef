package store_test

import (
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestARehearsalReachesNeitherTheRealNetworkNorItsPartner(t *testing.T) {
	for name, ownGateway := range map[string]bool{"with the real gateway in its map": false, "with its own gateway": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				room, partner := w.pair(3)
				actual := room.site()
				defer func() {
					for _, m := range actual.stores {
						m.stop()
					}
				}()
				move := func(m *machine, role string) *machine {
					to := &machine{name: "room-" + m.name, targets: m.targets}
					w.must(room.operator.Move(admin.Spec{Name: m.name, Role: role, Address: to.name + ":1"}))
					room.operator.Nodes[to.name] = room.operator.Nodes[m.name]
					return to
				}
				for i, m := range actual.stores {
					room.stores[i] = move(m, trust.RoleStore)
					room.stores[i].disk = emptyDisk(i)
				}
				if room.rehearse(); ownGateway {
					room.gateway.stop()
					room.gateway = move(room.gateway, trust.RoleGateway)
					room.launch(room.gateway, room.operator.State.Documents())
				}
				for _, m := range room.stores {
					room.launch(m, room.operator.State.Documents())
				}
				time.Sleep(10 * time.Second)
				w.must(room.api().AcceptLoss(w.Context()))
				room.populate(5)
				if actual.stores[0].Board.Publish(w.Context(), room.operator.State.Documents()...) == nil {
					w.Error("a real store takes the rehearsal's documents")
				}
				time.Sleep(30 * time.Second)
				w.must(errors.Join(actual.stores[0].Store.Process.Moved(), partner.holds(counts{})()))
			})
		})
	}
}
