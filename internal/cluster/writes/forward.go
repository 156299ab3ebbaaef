package writes

import (
	"context"
	"errors"
	"slices"
	"sync"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// Among hundreds of stores, an upload has a row or two for each writer, and a call costs as much as a hundred rows.
// So it goes in two hops. The stores form a square, and a store sends all that it has for one row of the square to that row's
// forwarder in its own column. Each store then calls twice the square's side, and not every other.

// A grid names this store's forwarder for each partition of a map.
type grid struct {
	of         *placement.Map
	forwarders [record.Partitions]string
}

func newGrid(m *placement.Map, self string, side int) *grid {
	g, places := &grid{of: m}, make(map[string]int, len(m.Stores))
	for i, node := range m.Stores {
		places[node.Name] = i
	}
	for p, replicas := range m.Partitions {
		row := m.Stores[places[replicas[0]]/side*side:]
		g.forwarders[p] = row[places[self]%side%len(row)].Name
	}
	return g
}

// route sends rows through forwarders if that saves calls. Whatever a forwarder fails, unless
// for overload, goes straight to its writers, so none is needed.
func (r *Router) route(ctx context.Context, rows []*Row) (left []record.Partition, err error) {
	m, groups := r.Peers.Layout().Now, ByPartition(rows)
	side := peers.GridSide(len(m.Stores))
	if side == 0 || len(groups) <= side {
		return r.send(ctx, groups, len(rows))
	}
	g := r.grid.Load()
	if g == nil || g.of != m {
		g = newGrid(m, r.Peers.Self, side)
		r.grid.Store(g)
	}
	shares := map[string][][]*Row{}
	for _, group := range groups {
		name := g.forwarders[group[0].Partition]
		shares[name] = append(shares[name], group)
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	for name, share := range shares {
		all.Go(func() {
			if failed, why := r.forward(ctx, r.Peers.Get(name), share, len(rows)); len(failed) > 0 {
				mu.Lock()
				defer mu.Unlock()
				left, err = append(left, failed...), why
			}
		})
	}
	all.Wait()
	return left, err
}

// forward sends one forwarder's share of a save of so many rows.
func (r *Router) forward(ctx context.Context, through *peers.Peer, groups [][]*Row, whole int) ([]record.Partition, error) {
	if !through.Self() && !through.Out() {
		failed, why := r.outboxesOf(through).forwards.deliver(ctx, slices.Concat(groups...), (*peers.Peer).Dead)
		if len(failed) == 0 || ctx.Err() != nil || errors.Is(why, rpc.ErrOverloaded) {
			return failed, why
		}
		groups = slices.DeleteFunc(groups, func(group []*Row) bool { return !slices.Contains(failed, group[0].Partition) })
	}
	return r.send(ctx, groups, whole)
}

// sendOn is the second hop.
func (r *Router) sendOn(ctx context.Context, rows []*Row) ([]record.Partition, error) {
	groups := ByPartition(rows)
	if r.Peers.PassedOver() {
		return Partitions(groups), errPassedOver
	}
	return r.send(ctx, groups, hurriedSave+1)
}
