package store_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func TestATokenThatAnotherSiteIssuesReadsNothing(t *testing.T) {
	// Each returns the network and the other site, which both run.
	for way, part := range map[string]func(n *network) (actual, other *network){
		"moved with its disks": func(n *network) (_, _ *network) {
			old, known := n.leaveSite()
			n.reachOf(old, memnet.Reset)
			old.comeBack(known)
			return n, old
		},
		"rebuilt": func(n *network) (_, _ *network) {
			old, known := n.loseSite()
			n.takeOver()
			n.reachOf(old, memnet.Reset)
			old.comeBack(known)
			return n, old
		},
		"rehearsed": func(n *network) (_, _ *network) {
			room := n.testRoom()
			for i, m := range n.stores {
				room.stores = append(room.stores, room.copyOf(m, trust.RoleStore))
				room.stores[i].disk.Restore(m.disk.Copy())
			}
			room.rehearse()
			room.comeBack(room.operator.State.Documents())
			return n, room
		},
	} {
		t.Run(way, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				reader := func(at *network, name string) string {
					return at.enrol(client.Enrolment{Name: name, Role: trust.RoleReader})
				}
				works := []string{reader(n, "clerk")}
				n, other := part(n)
				defer func() {
					for _, m := range other.stores {
						m.stop()
					}
				}()
				officer := other.enrol(client.Enrolment{Name: "chief", Role: trust.RoleOfficer, Authority: "Roads", Level: treaty.ExampleLevel(n.name, 2)})
				refused := []string{reader(other, "stranger"), reader(other, "clerk"), officer}
				works = append(works, reader(n, "auditor"))
				n.restart(n.stores[0], asItIs)
				time.Sleep(10 * time.Second)
				for i, token := range slices.Concat(works, refused) {
					if _, err := n.client(token, n.stores...).Status(w.Context()); i < len(works) && err != nil || i >= len(works) && !hasStatus(err, http.StatusUnauthorized) {
						w.Errorf("token %d gets %v", i, err)
					}
				}
				_, err := n.client(officer, n.stores...).Time(w.Context())
				knownissue.Shows(w.T, "former-sites-tokens-report", err == nil, "a call that any source may make gives %v", err)

				for _, m := range n.stores[1:] {
					m.stop()
				}
				n.restart(n.stores[0], asItIs) // so that it remembers no token
				time.Sleep(time.Minute)
				for i, token := range slices.Concat(works, refused) {
					if _, err := n.client(token, n.stores[0]).Status(w.Context(), client.Stale()); (err == nil) != (i < len(works)) {
						w.Errorf("with no lease, token %d gets %v", i, err)
					}
				}
			})
		})
	}
}
