// Package remap takes a network from one map to the next. The first fit store does so for all.
//
//  1. It begins a map that is due, once every partition has a majority that can write, under that map and under the last.
//     Each store that it adds must answer too.
//  2. The new replicas copy their partitions, as package replica requires.
//  3. It declares the map settled, once every partition is whole on a majority and on every replica that answers.
//     It waits for a store that the map adds, until the root or self-repair is to replace that one.
//
// Nothing rests on there being one such store. Two maps that begin at once are rivals, and the higher copies from the other.
// A store's answer counts only under the same map, and only if it knows of every move that the asker does.
package remap

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A Conductor is one store's part in changes of map.
type Conductor struct {
	Identity *trust.Identity
	Board    *gossip.Board
	Peers    *peers.Table
	Process  *peers.Process
	Standing *standing.Standing
	Log      *slog.Logger
	// RepairAfter is how long a store may be dead before self-repair replaces it, which needs a settled map.
	RepairAfter time.Duration

	missed time.Time // since when a store that the map in force adds has not answered; only Run uses it
}

// Register lets other stores ask how far this one has got.
func (c *Conductor) Register(home *http.ServeMux) {
	callMoved.Handle(home, peers.FromStore(c.serveMoved))
	callStalled.Handle(home, peers.FromStore(c.serveStalled))
}

// callStalled asks which partitions a store cannot refill until a map is settled, since it shared them with a store that is dead.
const callStalled rpc.Method[replica.Copy, []record.Partition] = "store/stalled"

func (c *Conductor) serveStalled(_ context.Context, wanted replica.Copy) ([]record.Partition, error) {
	l := c.Peers.Layout()
	if l.ID() != wanted.Map || !l.Now.Knows(wanted.Under) {
		return nil, nil
	}
	dead := func(name string) bool { return c.Peers.Get(name).Dead() }
	return record.PartitionsWhere(func(p record.Partition) bool {
		return c.Standing.State(l, p) == replica.Recovering && slices.ContainsFunc(l.Before, func(m *placement.Map) bool {
			return m.Holds(c.Peers.Self, p) && slices.ContainsFunc(m.Replicas(p), dead)
		})
	}), nil
}

// callMoved asks which partitions a store has all of under a map, at its present addresses.
const callMoved rpc.Method[replica.Copy, []record.Partition] = "store/moved"

func (c *Conductor) serveMoved(_ context.Context, wanted replica.Copy) ([]record.Partition, error) {
	// Such a store may never finish copying, so it holds up a map no more than a dead one.
	if c.Peers.Get(c.Peers.Self).Unfit() {
		return nil, fmt.Errorf("%w: the disk of %s takes no writes, or it reaches no majority", rpc.ErrUnavailable, c.Peers.Self)
	}
	l := c.Peers.Layout()
	if l.ID() == wanted.Map && l.Now.Knows(wanted.Under) {
		return record.PartitionsWhere(func(p record.Partition) bool { return c.Standing.Ready(l, p) }), nil
	}
	// Once a map names it, its empty disk would pass for a lost one. Until then package handover can clear it.
	// And its replicas would pass for restarted ones, unless it has seen that they are new.
	if !l.Names(c.Peers.Self) && (!c.Standing.Refilled() || !c.Standing.IsCurrent()) {
		return nil, peers.NotReady(c.Peers.Self)
	}
	return nil, c.Process.Moved()
}

// Run has the first fit store begin each new map once its stores can serve it, and declare it settled once
// they have copied their partitions. Only then are old copies handed over and deleted, and only then may another map follow.
func (c *Conductor) Run() {
	var inForce placement.ID
	var since time.Time
	for wait := time.Duration(0); ; {
		changed := c.Board.Changed()
		state := c.Board.State()
		l, due := peers.LayoutOf(state.MapsInUse()), state.MapsDue()
		if wait = time.Minute; !l.Settled() || len(due) > 0 {
			if wait = 250 * time.Millisecond; l.ID() != inForce {
				inForce, since, c.missed = l.ID(), time.Now(), time.Time{}
			} else if l.Now.Repaired() { // it stays unsettled for as long as some partition has no majority
				wait = min(max(wait, time.Since(since)/20), 5*time.Second)
			}
			if first := c.Peers.FirstStore(); first != "" && first != c.Peers.Self {
				c.Peers.Get(first).Probe()
			} else if step := c.nextStep(state, l, due); step != nil {
				if err := c.Board.Publish(c.Peers.Context, step); err != nil {
					c.Log.Warn("declare a map begun or settled", "error", err)
				}
			}
		}
		if !host.Pause(c.Peers.Context, wait, changed) {
			return
		}
	}
}

// nextStep returns the document that begins or settles a map, if it is time for one.
func (c *Conductor) nextStep(state *metadata.State, l peers.Layout, due []*placement.Map) metadata.Document {
	if c.Process.Moved() != nil {
		return nil // it would count its own disk
	}
	for _, next := range due {
		if c.canBegin(l.Maps()[0], next) {
			return metadata.NewBegun(c.Identity, next.ID)
		}
	}
	if !l.Settled() && c.moved(l, state.LatestMap()) {
		return state.NewSettled(c.Identity, l.ID())
	}
	return nil
}

// askMoved returns the partitions that each of a map's stores has all of under it. Those that do not answer, or cannot write, are left out.
func (c *Conductor) askMoved(m *placement.Map) map[string]*record.PartitionSet {
	return c.ask(m, m.Stores, callMoved, c.serveMoved)
}

func (c *Conductor) ask(m *placement.Map, stores []placement.Node, method rpc.Method[replica.Copy, []record.Partition],
	serve func(context.Context, replica.Copy) ([]record.Partition, error),
) map[string]*record.PartitionSet {
	ctx, cancel := context.WithTimeout(c.Peers.Context, peers.CallTimeout)
	defer cancel()
	answers := map[string]*record.PartitionSet{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, node := range stores {
		wg.Go(func() {
			if parts, err := peers.Ask(ctx, c.Peers.Get(node.Name), (*peers.Peer).Dead, method, serve, replica.Copy{Map: m.ID, Under: m.Addressing()}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[node.Name] = new(record.SetOf(parts))
			}
		})
	}
	wg.Wait()
	return answers
}

// canBegin reports whether both maps can be served, and every store that the next one adds is running.
func (c *Conductor) canBegin(last, next *placement.Map) bool {
	answers := c.askMoved(next)
	return everyMajority(next, answers) && len(silentNewcomers(last, next, answers)) == 0 && everyMajority(last, c.askMoved(last))
}

// silentNewcomers returns the stores that a map adds to the last, and that have not answered.
func silentNewcomers(last, next *placement.Map, answers map[string]*record.PartitionSet) []placement.Node {
	return slices.DeleteFunc(next.InService(), func(n placement.Node) bool {
		if answers[n.Name] != nil {
			return true
		}
		_, old := last.Store(n.Name)
		return old
	})
}

// awaitsNewcomer reports whether a store that the map in force adds is silent, and nothing is due to replace it.
func (c *Conductor) awaitsNewcomer(l peers.Layout, latest *placement.Map, answers map[string]*record.PartitionSet) bool {
	stays := func(n placement.Node) bool { _, ok := latest.Store(n.Name); return ok }
	// A map with a Parent adds no store, or else has been settled once.
	if l.Now.Parent != "" || !slices.ContainsFunc(silentNewcomers(l.Before[0], l.Now, answers), stays) {
		c.missed = time.Time{}
		return false
	}
	if c.missed.IsZero() {
		c.missed = time.Now()
	}
	return len(l.Now.Stores) <= l.Now.Copies || time.Since(c.missed) < c.RepairAfter
}

func everyMajority(m *placement.Map, answers map[string]*record.PartitionSet) bool {
	var out []string
	for _, node := range m.Stores {
		if answers[node.Name] == nil {
			out = append(out, node.Name)
		}
	}
	return m.WithoutMajority(out) == 0
}

// moved reports whether each partition is whole on a majority of its new replicas,
// and on every one of them that answers, but for one whose refill waits for this.
func (c *Conductor) moved(l peers.Layout, latest *placement.Map) bool {
	m, answers := l.Now, c.askMoved(l.Now)
	if c.awaitsNewcomer(l, latest, answers) {
		return false
	}
	behind := map[string][]record.Partition{}
	for _, p := range record.AllPartitions() {
		whole := 0
		for _, name := range m.Replicas(p) {
			if has := answers[name]; has != nil && has[p] {
				whole++
			} else if has != nil {
				behind[name] = append(behind[name], p)
			}
		}
		if whole < m.Majority(p) {
			return false
		}
	}
	laggards := slices.DeleteFunc(slices.Clone(m.Stores), func(n placement.Node) bool { return behind[n.Name] == nil })
	stalled := c.ask(m, laggards, callStalled, c.serveStalled)
	for name, parts := range behind {
		if stalled[name] == nil || slices.ContainsFunc(parts, func(p record.Partition) bool { return !stalled[name][p] }) {
			return false
		}
	}
	return true
}
