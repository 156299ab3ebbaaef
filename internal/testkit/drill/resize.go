package drill

import (
	"context"
	"fmt"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

// A Move is one change of a network's size, from publishing the map until it is settled.
type Move struct {
	From    int     `json:"from"`
	To      int     `json:"to"`
	Killed  string  `json:"killed"`
	Seconds float64 `json:"seconds"`
}

// resize takes the first network through each size that was asked for.
func (m *merge) resize(ctx context.Context) error {
	network := m.lab.Order[0]
	var guests []lab.Node
	for i, size := range m.Resize {
		move, start := Move{From: m.Stores + len(guests), To: size}, time.Now()
		if move.From == move.To {
			continue
		}
		m.say("going from %d stores to %d", move.From, move.To)
		victim := m.lab.Select(network, lab.Store)[i%m.Stores]
		if err := within(ctx, func(ctx context.Context) (err error) {
			guests, err = m.move(ctx, guests, size-m.Stores, victim)
			return err
		}); err != nil {
			return fmt.Errorf("go from %d stores to %d: %w", move.From, move.To, err)
		}
		move.Killed, move.Seconds = victim.Name, time.Since(start).Seconds()
		m.Moves = append(m.Moves, move)
	}
	return nil
}

// move adds or drains guests until there are as many as wanted, and returns them.
// The victim dies while partitions are on their way.
func (m *merge) move(ctx context.Context, guests []lab.Node, wanted int, victim lab.Node) ([]lab.Node, error) {
	m.trouble.Lock()
	defer m.trouble.Unlock()
	var added, drained []lab.Node
	var err error
	if wanted > len(guests) {
		added, err = m.lab.AddStores(ctx, victim.Network, wanted-len(guests))
	} else {
		guests, drained = guests[:wanted], guests[wanted:]
		err = m.lab.Drain(ctx, victim.Network, drained...)
	}
	if err != nil {
		return nil, err
	}
	host.Sleep(ctx, 300*time.Millisecond)
	if err := m.lab.On(ctx, machine.Task{Verb: machine.Kill}, victim); err != nil {
		return nil, err
	}
	host.Sleep(ctx, 2*time.Second)
	if err := m.lab.Start(ctx, victim); err != nil {
		return nil, err
	}
	if err := m.lab.AwaitMap(ctx, victim.Network); err != nil {
		return nil, err
	}
	return append(guests, added...), m.lab.On(ctx, machine.Task{Verb: machine.Kill}, drained...)
}

// rebalance has each network place its partitions by what it holds of each. Nothing of a partner's storm goes into that.
func (d *drill) rebalance(ctx context.Context) error {
	if !d.Rebalance {
		return nil
	}
	d.say("rebalancing")
	start := time.Now()
	defer func() { d.report.Storm.RebalanceSeconds = time.Since(start).Seconds() }()
	return each(d.lab.Order, func(_ int, network string) error {
		return within(ctx, func(ctx context.Context) error { return d.lab.Rebalance(ctx, network) })
	})
}
