package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/flood"
)

// damageDocuments has a bare majority take a revocation, and then harms the victim's copy
// while the other holders are away. No store may act as if the revocation had never been.
func damageDocuments(e episode) {
	n := e.network
	others := slices.DeleteFunc(slices.Clone(n.allStores()), func(m *machine) bool { return m == e.store })
	defer n.trouble(others...)()
	missers, holders := others[:len(others)/2], others[len(others)/2:]
	each := func(machines []*machine, do func(*machine)) {
		for _, m := range machines {
			do(m)
		}
	}
	stop := func(m *machine) { m.stop(false) }
	revoked := trust.Claims{Role: trust.RoleReader, Name: fmt.Sprint("revoked-", e.random.Uint64())}
	revocation := metadata.NewTokenRevocation(n.minter, revoked.Name)

	each(missers, stop)
	saved := n.operatorClient().Publish(e.ctx, revocation) == nil
	each(append(holders, e.store), stop)
	each(n.gateways, stop)
	files := e.store.disk.Copy()
	if at := bytes.Index(files[gossip.FileName], revocation); at >= 0 {
		switch e.random.IntN(3) {
		case 0:
			files[gossip.FileName][at+e.random.IntN(len(revocation))] ^= 1 << e.random.IntN(8)
		case 1:
			files[gossip.FileName] = files[gossip.FileName][:at]
		default:
			delete(files, gossip.FileName)
		}
	}
	e.store.disk.Restore(files)
	each(slices.Concat(missers, n.gateways, []*machine{e.store}), (*machine).start)
	e.wait()
	if _, err := n.client(revoked, n.allStores()...).Status(e.ctx); saved && err == nil {
		e.history.broke("revocation", "%s gave a default read to a revoked token", n.name)
	}
	each(holders, (*machine).start)
	_ = e.await(2*time.Minute, n.ready) // the check for convergence says why not
}

// fillBudgets has a network send a partner more than its budget of each kind of
// document, over the link, and then retire the key that signed those of a store.
func (n *network) fillBudgets(partner *network) {
	w := n.w
	tell := func(docs ...metadata.Document) {
		w.must(w.await(promised, func() error { return oneOf(w.random, n.allStores()...).running().Board.Tell(w.ctx, partner.name, docs) }))
	}
	for _, kind := range flood.Kinds() {
		w.note("fill budget", "network", n.name, "kind", kind)
		flooder, err := flood.New(n.operator)
		w.must(err)
		for _, batch := range flooder.Fill(kind, true) {
			tell(batch...)
		}
		// However full, the partner's stores still agree with each other.
		w.must(w.await(time.Minute, func() error {
			_, err := partner.status(w.ctx, oneOf(w.random, partner.allStores()...))
			return err
		}))
		tell(flooder.Retirement())
	}
}
