package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/lease"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
)

// relays returns the stores that pass on leases, as the episode's store knows them.
func (e episode) relays() []*machine {
	var names []string
	if running := e.store.running(); running != nil {
		if m := running.Board.State().Map(e.network.name); m != nil {
			names = lease.Relays(m)
		}
	}
	return slices.DeleteFunc(slices.Clone(e.network.allStores()), func(m *machine) bool { return !slices.Contains(names, m.name) })
}

// revokeBehindACut publishes a revocation that reaches neither a store nor the relay from which that has its lease.
func revokeBehindACut(e episode) {
	relays := e.relays()
	apart := append(relays[:min(1, len(relays))], e.store)
	without := func(machines []*machine) []*machine {
		return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(apart, m) })
	}
	var revoking sync.WaitGroup
	defer revoking.Wait()
	name, after := fmt.Sprint("revoked-", e.random.Uint64()), between(e.random, 0, time.Second)
	revoking.Go(func() {
		e.sleep(after)
		e.network.revoke(name, without(e.network.allStores()))
	})
	e.lasts += 3 * time.Second // longer than a lease
	e.cut(apart, without(e.network.machines()))
}

// killRelays stops every store that passes on leases, and publishes a revocation meanwhile.
func killRelays(e episode) {
	var revoking sync.WaitGroup
	defer revoking.Wait()
	name := fmt.Sprint("revoked-", e.random.Uint64())
	revoking.Go(func() { e.network.revoke(name, e.network.allStores()) })
	if relays := e.relays(); len(relays) > 0 {
		e.restart(e.random.IntN(2) == 0, relays...)
	}
}

// revoke ends a token through some stores. Once that is confirmed, no store may have a lease and lack
// the revocation, unless it knows that it is out of the map, and so takes no token at all.
func (n *network) revoke(name string, through []*machine) {
	w, revocation := n.w, metadata.NewTokenRevocation(n.minter, name)
	if n.client(trust.Claims{Role: trust.RoleOperator, Name: "operator"}, through...).Publish(w.ctx, revocation) != nil {
		return
	}
	var all sync.WaitGroup
	defer all.Wait()
	for _, m := range n.allStores() {
		all.Go(func() {
			if running := m.running(); running != nil && running.Store.Current(w.ctx) == nil && !running.Board.Drained() && !running.Board.State().Has(revocation.ID()) {
				w.history.broke("revocation", "%s has a lease, and lacks a revocation that was confirmed", m.name)
			}
		})
	}
}
