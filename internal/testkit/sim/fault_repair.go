package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/selfrepair"
	"example.org/entente/internal/model/placement"
)

// repairFaults bring self-repair about, or meet it while it runs.
var repairFaults = []fault{
	{"long outage", oneStore, func(e episode) { e.outlastingRepair().restart(e.random.IntN(2) == 0, e.store) }},
	{"long pause", oneStore, func(e episode) { e.outlastingRepair().pause(e.store) }},
	{"long isolation", oneStore, func(e episode) { isolate(e.outlastingRepair()) }},
	{"long split", allStores, func(e episode) { split(e.outlastingRepair()) }},
	{"long outage and a wipe", victim, func(e episode) {
		e.store.stop(false)
		e.outlastingRepair().wait()
		e.store.disk.Restore(nil)
		e.revive()
	}},
	{"long outage and a rollback", alone, func(e episode) {
		backup := e.store.disk.Copy()
		e.wait()
		e.store.stop(false)
		e.outlastingRepair().wait()
		e.store.disk.Restore(backup)
		e.revive()
	}},
	{"rival repairs", allStores, rivalRepairs},
}

// outlastingRepair lengthens an episode, so that it ends before, during or after the repair that it causes.
func (e episode) outlastingRepair() episode {
	e.lasts += e.repairAfter + between(e.random, time.Second, 10*time.Second)
	return e
}

// rivalRepairs has two stores each take another for dead, and begin a repair without a word to any quorum, during a split.
func rivalRepairs(e episode) {
	stores := e.network.allStores()
	for range 2 {
		author, dead, delay := oneOf(e.random, stores...), oneOf(e.random, stores...), between(e.random, 0, e.lasts)
		e.faults.Go(func() {
			e.sleep(delay)
			author.beginRepair(dead)
		})
	}
	split(e)
}

// beginRepair has a store give away another's replicas at once, if it runs and knows of no move. It returns the new map's ID.
func (m *machine) beginRepair(dead *machine) placement.ID {
	running := m.running()
	if running == nil {
		return ""
	}
	state, room := running.Board.State(), map[string]int{}
	for _, store := range m.network.allStores() {
		room[store.name] = math.MaxInt
	}
	delete(room, dead.name)
	now := state.Map(state.Home())
	moves, _ := selfrepair.Plan(now, []string{dead.name}, room)
	if len(moves) == 0 || state.PreviousMap() != nil {
		return ""
	}
	r := &placement.Repair{Parent: now.ID, Number: now.ID.Repair() + 1, Moves: moves}
	m.w.note("begin a repair", "store", m.name, "of", dead.name, "map", r.ID().String())
	running.Board.Hold(metadata.NewRepair(m.identity, r), metadata.NewBegun(m.identity, r.ID()))
	return r.ID()
}

// repaired says which partition still has a replica on a store that is not running, or which store has yet to finish the move.
func (n *network) repaired() error {
	var up []string
	for _, m := range n.allStores() {
		if m.running() != nil {
			up = append(up, m.name)
		}
	}
	for _, m := range n.allStores() {
		running := m.running()
		if running == nil {
			continue
		}
		maps := running.Board.State().MapsInUse()
		if len(maps) > 1 || !running.Store.Ready() {
			return fmt.Errorf("%s is still moving to map %s", m.name, maps[len(maps)-1].ID)
		}
		for p, replicas := range maps[0].Partitions {
			if slices.ContainsFunc(replicas, func(name string) bool { return !slices.Contains(up, name) }) {
				return fmt.Errorf("by the map of %s, partition %d is on %v, which do not all run", m.name, p, replicas)
			}
		}
	}
	return nil
}

// loseForGood destroys a store with its disk, and waits until the network has made up for it.
func (n *network) loseForGood(m *machine) {
	defer n.trouble(m)()
	n.destroy(m)
	if err := n.w.await(promised, n.repaired); err != nil {
		n.w.history.broke("repair", "%s after the death of %s, %v", promised, m.name, err)
	}
}

// canLose reports whether enough stores would be left, in its zone if it has one, to take a store's place.
func (n *network) canLose(lost *machine) bool {
	m, left := n.operator.State.LatestMap(), 0
	zones := m.Zones()
	for _, store := range n.allStores() {
		if store != lost && zones[store.name] == zones[lost.name] {
			left++
		}
	}
	return left >= m.Copies || left > 0 && n.w.zones >= m.Copies
}

// repairStory is anyStory for a network that takes a store for dead within seconds, so that
// repairs meet every other fault, each other, and maps from a folder that has not heard of them.
func repairStory(w *world) {
	r := w.random
	w.repairAfter = between(r, time.Second, 4*time.Second)
	first := oneOf(r, shape{4, 3, 1}, shape{5, 3, 2}, shape{6, 3, 1}, shape{7, 3, 1}, shape{7, 5, 1})
	if first.stores >= 6 && first.copies == 3 {
		w.zones = oneOf(r, 0, 3, 4)
	}
	w.build(oneOf(r, pair, pair, pair, ring, chain), first)
	kinds := slices.Clone(faults)
	r.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:oneOf(r, 2, 4, 8)]

	n, reshapes := w.networks[0], w.zones == 0 && r.IntN(3) == 0
	stop := w.load()
	for range 10 {
		w.sleep(between(r, 0, 5*time.Second))
		w.inflict(oneOf(r, oneOf(r, kinds...), oneOf(r, repairFaults...)), n, between(r, 0, oneOf(r, time.Second, 5*time.Second, 12*time.Second)))
		if reshapes && r.IntN(4) == 0 {
			n.reshape(n.anyReshaping())
		}
	}
	w.faults.Wait()
	// A death takes a disk with it, so only cuts may meet it.
	for range r.IntN(4) {
		if lost := oneOf(r, n.allStores()...); !w.t.Failed() && n.canLose(lost) && w.await(time.Minute, n.calm) == nil && w.await(time.Minute, n.repaired) == nil {
			w.inflict(fault{"split", allStores, split}, n, between(r, 0, 8*time.Second))
			n.loseForGood(lost)
		}
	}
	stop()
	w.converge()
	n.countRepairs()
}

func (n *network) countRepairs() {
	if running := n.allStores()[0].running(); running != nil {
		for _, held := range running.Board.State().Held() {
			if held.Kind == "repair" {
				n.w.history.count(func(t *tally) { t.Repairs++ })
			}
		}
	}
}
