package sim

import (
	"fmt"
	"slices"
	"time"

	"entente/internal/found"
)

// A reshaping is a change of map.
type reshaping struct {
	add    int
	drain  *machine
	dead   bool // the drained store is destroyed first, with its disk
	copies int  // 0 for no change
}

// anyReshaping draws a change that leaves enough stores for the replicas.
func (n *network) anyReshaping() reshaping {
	r, m := n.w.random, n.operator.State.LatestMap()
	c := reshaping{drain: oneOf(r, nil, n.victim, oneOf(r, n.allStores()...)), copies: oneOf(r, m.Copies, m.Copies, 8-m.Copies)}
	left := len(m.Stores)
	if c.drain != nil && slices.Contains(n.allStores(), c.drain) {
		left, c.dead = left-1, c.drain == n.victim && r.IntN(2) == 0
	} else {
		c.drain = nil
	}
	c.add = max(c.copies-left, r.IntN(2))
	return c
}

// reshape signs and publishes the next map, unless the last has yet to settle.
// Once the partitions have moved, it destroys the store that left.
func (n *network) reshape(c reshaping) {
	w := n.w
	w.mu.Lock()
	// A store's death for good must not overlap its own silent loss, which would never be noticed.
	barred := n.reshaping || c.dead && n.reserved
	n.reshaping = n.reshaping || !barred
	w.mu.Unlock()
	if barred {
		return
	}
	change, replaced := found.Change{Copies: c.copies}, func() {}
	for range c.add {
		change.Add = append(change.Add, n.nextStore())
	}
	if c.drain != nil {
		change.Drain = []string{c.drain.name}
	}
	w.note("reshape", "network", n.name, "add", c.add, "drain", change.Drain, "copies", c.copies)
	if c.dead {
		replaced = n.trouble(c.drain)
		n.destroy(c.drain)
	}
	w.must(n.operator.Add(n.settledDocuments...))
	w.must(n.operator.Change(change))
	for _, spec := range change.Add {
		m := n.install(spec.Name)
		m.documents = n.operator.State.Documents()
		m.start()
	}
	n.publish()
	version, devices := n.operator.State.LatestMap().Version, n.devices
	w.faults.Go(func() {
		defer replaced()
		if err := w.await(promised, func() error { return n.settled(version) }); err != nil {
			w.history.broke("convergence", "%v", err)
			return
		}
		for _, d := range devices {
			_ = w.await(time.Minute, func() error { // a device that knows too few stores fails a check
				_, err := d.client.Discover(w.ctx)
				return err
			})
		}
		if c.drain != nil && !c.dead {
			n.destroy(c.drain)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		n.reshaping = false
	})
}

func (n *network) settled(version int) error {
	for _, m := range n.allStores() {
		if running := m.running(); running != nil {
			if s := running.Board.State(); s.Map(n.name).Version == version && s.PreviousMap() == nil {
				n.settledDocuments = s.Documents()
				return nil
			}
		}
	}
	return fmt.Errorf("version %d of the map of %s is not settled", version, n.name)
}

func (n *network) destroy(m *machine) {
	n.w.note("destroy", "node", m.name)
	n.trouble(m)()
	m.stop(false)
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	n.stores = slices.DeleteFunc(slices.Clone(n.stores), func(s *machine) bool { return s == m })
}
