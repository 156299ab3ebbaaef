package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

// strike does the harm that was asked for at the height of the merge, to the first network.
func (m *merge) strike(ctx context.Context) {
	store, gateway := m.lab.Select(m.lab.Order[0], lab.Store)[0], m.lab.Select(m.lab.Order[0], lab.Gateway)[0]
	if m.KillGateway {
		m.takeOut(ctx, machine.Kill, gateway.Name, gateway)
	}
	switch {
	case m.KillStore:
		m.takeOut(ctx, machine.Kill, store.Name, store)
	case m.PauseStore:
		m.takeOut(ctx, machine.Pause, store.Name, store)
	case m.KillZone:
		zone := m.doomedZone()
		m.takeOut(ctx, machine.Kill, fmt.Sprintf("the %d nodes of %s in %s", len(zone), store.Network, store.Zone), zone...)
	}
}

func (m *merge) takeOut(ctx context.Context, verb machine.Verb, whom string, victims ...lab.Node) {
	if !m.troubled {
		m.trouble.Lock()
		m.troubled = true
	}
	what := fmt.Sprintf("%s %s at %.1f s", verb, whom, time.Since(m.linkUp).Seconds())
	if err := m.lab.On(ctx, machine.Task{Verb: verb}, victims...); err != nil {
		what = "could not " + err.Error()
	}
	m.say("%s", what)
	m.mu.Lock()
	m.down, m.Trouble = append(m.down, victims...), append(m.Trouble, what)
	waiting := slices.Clone(m.onStrike)
	m.mu.Unlock()
	for _, tell := range waiting {
		tell()
	}
}

// doomedZone returns the nodes that KillZone kills. They stay dead until the check has ended.
func (d *drill) doomedZone() []lab.Node {
	nodes := d.lab.Select(d.lab.Order[0], "")
	zone := nodes[0].Zone
	return slices.DeleteFunc(nodes, func(n lab.Node) bool { return !d.KillZone || n.Zone != zone })
}

// surviving returns those of some nodes that are not in the doomedZone.
func (d *drill) surviving(nodes []lab.Node) []lab.Node {
	doomed := d.doomedZone()
	return slices.DeleteFunc(slices.Clone(nodes), func(n lab.Node) bool { return slices.Contains(doomed, n) })
}
