package replica

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
)

// A world is one partition on five stores, each with a real Set. Every step is between one store and a few others, so any pattern
// of cuts is some order of steps. Stores begin repairs at will, with no poll and no proposal, and so are each other's rivals.
type world struct {
	*rand.Rand
	stores map[string]*store
	names  []string
	made   int
	saved  uint64 // a bit for each record that a majority has acknowledged
	reads  int    // that were answered under a repair

	forgetsRivals bool // takes a safeguard out
}

type store struct {
	Set
	name    string
	records uint64
	begun   []*placement.Map // the maps that it knows of, by ID
	settled placement.ID     // the highest that it knows to be so
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), stores: map[string]*store{}, names: []string{"a", "b", "c", "d", "e"}}
	first := &placement.Map{Version: 1, Copies: 3, ID: placement.IDFromWord(1 << 40)}
	first.Partitions[0] = w.names[:3]
	for _, name := range w.names {
		first.Stores = append(first.Stores, placement.Node{Name: name})
		w.stores[name] = &store{name: name, begun: []*placement.Map{first}, settled: first.ID}
		w.stores[name].Start(true, true)
	}
	return w
}

func (w *world) layout(s *store) peers.Layout {
	l := peers.LayoutOf(s.begun[slices.IndexFunc(s.begun, func(m *placement.Map) bool { return m.ID == s.settled }):])
	if w.forgetsRivals {
		l.Before = l.Before[:min(1, len(l.Before))]
	}
	return l
}

func (s *store) learn(settled placement.ID, maps ...*placement.Map) {
	all := slices.SortedFunc(slices.Values(slices.Concat(s.begun, maps)), func(a, b *placement.Map) int { return cmp.Compare(a.ID, b.ID) })
	s.begun, s.settled = slices.CompactFunc(all, func(a, b *placement.Map) bool { return a.ID == b.ID }), max(s.settled, settled)
}

// step takes one at random, and fails if a read lacks a saved record.
func (w *world) step() error {
	s, peer := w.stores[w.names[w.IntN(5)]], w.stores[w.names[w.IntN(5)]]
	l := w.layout(s)
	ready := l.Holds(s.name, 0) && s.State(l.Now, 0) == Ready
	// The two are a majority under one map.
	agreed := ready && s != peer && l.Now.Holds(s.name, 0) && l.Now.Holds(peer.name, 0) && w.layout(peer).ID() == l.ID() && peer.Counts(0)
	switch choice := w.IntN(40); {
	case choice < 12 && s != peer:
		w.repair(s, peer)
	case choice < 20 && agreed && w.made < 64:
		bit := uint64(1) << w.made
		w.made, w.saved, s.records, peer.records = w.made+1, w.saved|bit, s.records|bit, peer.records|bit
	case choice < 32 && agreed:
		if w.reads += min(l.ID().Repair(), 1); w.saved&^(s.records|peer.records) != 0 {
			return fmt.Errorf("%s and %s answer under map %s without a saved record", s.name, peer.name, l.ID())
		}
	case choice < 36 && agreed && peer.State(l.Now, 0) == Ready:
		s.settled = l.ID()
	case choice >= 36 && choice < 39 && l.Settled():
		move := placement.Move{From: l.Now.Replicas(0)[w.IntN(3)], To: peer.name}
		if next, err := l.Now.Apply(&placement.Repair{Parent: l.ID(), Number: l.ID().Repair() + 1 + w.IntN(3), Moves: []placement.Move{move}}); err == nil {
			s.learn("", next)
		}
	case choice == 39 && !slices.ContainsFunc(w.names, func(name string) bool { return !w.stores[name].Counts(0) }):
		s.records = 0
		s.Suspect(0)
	}
	return nil
}

// repair is one round with a peer: its documents, then its records, then its word.
func (w *world) repair(s, peer *store) {
	s.learn(peer.settled, peer.begun...)
	l := w.layout(s)
	if !l.Holds(s.name, 0) || !l.Holds(peer.name, 0) {
		return
	}
	if s.records |= peer.records; s.Whole(l.Now, 0) {
		return
	}
	s.AddSource(0, peer.name, Source{Map: w.layout(peer).ID(), Recovering: !peer.Counts(0), Copied: peer.Durable().Copied[0]})
	if s.Coverage(l, s.name, 0) == Covered {
		s.Recover(0)
	}
	s.FinishCopy(l, s.name, 0, true)
}

var modelSeeds = flag.Uint64("seeds", 2000, "how many histories to explore")

func explore(seeds uint64, forgetsRivals bool) (reads int, _ error) {
	for seed := range seeds {
		w := newWorld(seed)
		w.forgetsRivals = forgetsRivals
		for range 2000 {
			if err := w.step(); err != nil {
				return reads, fmt.Errorf("seed %d: %w", seed, err)
			}
		}
		reads += w.reads
	}
	return reads, nil
}

func TestNoReadLacksASavedRecordAmongRivalRepairs(t *testing.T) {
	if testing.Short() {
		t.Skip("explores millions of steps")
	}
	t.Parallel()
	seeds := *modelSeeds
	if reads, err := explore(seeds, false); err != nil || reads < int(seeds) {
		t.Errorf("after %d reads under a repair: %v", reads, err)
	}
	_, err := explore(10*seeds, true)
	if err == nil {
		t.Error("the model does not notice stores that copy from no rival")
	}
	t.Log("without copying from rivals: ", err)
}
