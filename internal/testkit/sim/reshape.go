package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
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
	change, replaced := admin.Change{Copies: c.copies}, func() {}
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
		w.mu.Lock()
		n.dead = append(n.dead, c.drain.name)
		w.mu.Unlock()
	}
	w.must(n.operator.Add(n.settledDocuments...))
	n.change(change)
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
			if err := w.await(promised, func() error { return n.handedOver(c.drain) }); err != nil {
				w.history.broke("convergence", "%v", err)
			}
			n.destroy(c.drain)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		n.reshaping = false
	})
}

// change signs the next map and starts its new stores, which know of it from their folders.
func (n *network) change(c admin.Change) {
	n.w.must(n.operator.Change(c))
	n.launch(c.Add...)
}

func (n *network) launch(added ...admin.Spec) {
	for _, spec := range added {
		m := n.install(spec.Name)
		m.documents = n.operator.State.Documents()
		m.start()
	}
}

// rivalMaps has two copies of the operator's folder each replace a store under the same
// version. The second does so at any time from the start of the first move until it has
// settled, and its store reaches only some of the others for a while.
func (n *network) rivalMaps() {
	w, old, first := n.w, n.allStores(), n.operator.State
	defer n.trouble(old...)()
	// The side that the first map does not reach.
	apart := oneOf(w.random, old...)
	cut := func(how memnet.Cut) {
		for _, m := range n.machines() {
			w.cutBoth(apart.name, m.name, oneOf(w.random, how, how, how, memnet.Whole))
		}
	}
	var signed []metadata.Document
	for range 2 {
		cut(memnet.Reset)
		n.operator.State = first
		n.change(admin.Change{Add: []admin.Spec{n.nextStore()}, Drain: []string{oneOf(w.random, old...).name}})
		defer n.trouble(n.allStores()...)()
		w.note("rival map", "id", n.operator.State.LatestMap().ID)
		signed = append(signed, n.operator.State.Documents()...)
		w.sleep(between(w.random, 0, oneOf(w.random, 100*time.Millisecond, time.Second, 5*time.Second)))
	}
	cut(memnet.Whole)
	w.must(n.operator.Add(signed...))
	last := n.operator.State.LatestMap()
	for _, m := range n.allStores() {
		if _, stays := last.Store(m.name); !stays {
			w.must(w.await(promised, func() error { return errors.Join(n.inForce(last.ID), n.handedOver(m)) }))
			defer n.destroy(m)
		}
	}
	w.sleep(recovery)
	for _, d := range n.devices {
		_, err := d.client.Discover(w.ctx)
		w.must(err)
	}
}

// inForce says which store has another map, or does not know it to be settled.
func (n *network) inForce(id placement.ID) error {
	for _, m := range n.allStores() {
		running := m.running()
		if running == nil {
			return fmt.Errorf("%s is not running", m.name)
		}
		if maps := running.Board.State().MapsInUse(); maps[0].ID != id {
			return fmt.Errorf("%s is still moving from map %s to %s", m.name, maps[0].ID, maps[len(maps)-1].ID)
		}
	}
	return nil
}

// handedOver says why a drained store may not yet be retired.
func (n *network) handedOver(m *machine) error {
	if running := m.running(); running == nil || !running.Board.State().HasHandedOver(m.name) {
		return fmt.Errorf("%s has not handed over", m.name)
	}
	return nil
}

// replicas returns the stores that hold a thing, its writer first.
func (n *network) replicas(thing string) (stores []*machine) {
	for _, name := range n.operator.State.LatestMap().Replicas(record.PartitionOf(thing)) {
		for _, m := range n.allStores() {
			if m.name == name {
				stores = append(stores, m)
			}
		}
	}
	return stores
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
