package sim

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// One replica has a bad path from its gateways, over which its share of a backlog would take two minutes. A second backlog then crosses while a store restarts.
func TestASlowImporterUnderFaults(t *testing.T) {
	transferOver(t, memnet.Path{Delay: 20 * time.Millisecond, BytesPerSecond: 200_000, Fair: true}, func(x *transfer) {
		const reports, patience = 5000, 30 * time.Second
		slow := x.b.stores[x.random.IntN(len(x.b.stores))]
		for _, g := range x.b.gateways {
			x.net.Set(g.name, slow.name, memnet.Path{BytesPerSecond: 3000, Fair: true})
		}
		x.pile(reports, reports)
		began := time.Now()
		if x.finish(); time.Since(began) > patience {
			x.history.broke("P2", "the backlog waited %s for %s, whose peers were idle", time.Since(began), slow.name)
		}
		x.pile(reports/5, reports)
		victim := x.b.stores[x.random.IntN(len(x.b.stores))]
		x.sleep(between(x.random, 0, 2*time.Second))
		victim.stop(false)
		x.sleep(3 * time.Second)
		victim.start()
	})
}
