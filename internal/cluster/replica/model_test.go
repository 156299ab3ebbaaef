package replica

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
)

// A world is one partition on five stores, each with a real Set. Every step is between one machine and a few others, so any pattern
// of cuts is some order of steps. Stores begin repairs at will, with no poll and no proposal, and so are each other's rivals.
// In half of the worlds stores are also moved, onto empty disks or copies, and the machines that they leave run on.
type world struct {
	*rand.Rand
	names    []string
	machines []*machine
	sites    []map[string]*machine // the stores, after each number of moves
	moves    []placement.Relocation
	made     int
	saved    uint64 // a bit for each record that a majority has acknowledged
	reads    [2]int // that were answered under a repair, before a move and after one

	movesLeft int
	// A disk that is lost after a move stops the copies for long, which hides other faults. So only a split world has both.
	losesDisksAfterMoves, takesAllForDead bool

	silent string // a store that nobody reaches, until the cuts next heal

	without safeguard
}

type safeguard string

const (
	copyingFromRivals safeguard = "copying from rivals"
	datingCopies      safeguard = "dating a copy by the moves known"
	fencingMoved      safeguard = "hearing each store that has moved"
	doubtingEmptied   safeguard = "waiting beside a moved store that has lost its disk"
)

type machine struct {
	Set
	name    string
	records uint64
	apart   bool // from all that know of more moves
	knowledge
}

type knowledge struct {
	moves   int
	begun   []*placement.Map // by ID, at the addresses after those moves
	settled placement.ID     // the highest that is so since the last of them
}

func newWorld(seed uint64, without safeguard) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), names: []string{"a", "b", "c", "d", "e"}, sites: []map[string]*machine{{}}, without: without}
	w.movesLeft, w.takesAllForDead = w.IntN(2)*(1+w.IntN(3)), w.IntN(2) == 0
	w.losesDisksAfterMoves = !w.takesAllForDead
	first := &placement.Map{Version: 1, Copies: 3, ID: placement.IDFromWord(1 << 40)}
	first.Partitions[0] = w.names[:3]
	for _, name := range w.names {
		first.Stores = append(first.Stores, placement.Node{Name: name})
		w.start(&machine{name: name, knowledge: knowledge{begun: []*placement.Map{first}, settled: first.ID}})
	}
	return w
}

func (w *world) start(m *machine) {
	m.Start(true, true)
	w.machines, w.sites[len(w.moves)][m.name] = append(w.machines, m), m
}

func (w *world) layout(m *machine) peers.Layout {
	l := peers.LayoutOf(m.begun[slices.IndexFunc(m.begun, func(begun *placement.Map) bool { return begun.ID == m.settled }):])
	if w.without == copyingFromRivals {
		l.Before = l.Before[:min(1, len(l.Before))]
	}
	return l
}

func (w *world) teach(m *machine, news knowledge) {
	if news.moves > m.moves {
		m.moves, m.settled = news.moves, news.settled
	} else if news.moves == m.moves {
		m.settled = max(m.settled, news.settled)
	}
	all := slices.Concat(m.begun, news.begun)
	slices.SortStableFunc(all, func(a, b *placement.Map) int { return cmp.Compare(a.ID, b.ID) })
	m.begun = slices.CompactFunc(all, func(a, b *placement.Map) bool { return a.ID == b.ID })
	for i, begun := range m.begun {
		if len(begun.Relocations) != m.moves {
			m.begun[i] = new(*begun)
			m.begun[i].Relocations = w.moves[:m.moves]
		}
	}
}

// call returns the machine that answers to a name, if each takes the other for the store that it says it is. Otherwise they exchange documents.
func (w *world) call(from *machine, name string) *machine {
	to := w.sites[from.moves][name]
	if from == to || from.name == w.silent || name == w.silent || from.moves != to.moves && (from.apart || to.apart) {
		return nil
	} else if site := w.sites[to.moves]; site[name] == to && site[from.name] == from {
		return to
	}
	w.teach(from, to.knowledge)
	w.teach(to, from.knowledge)
	return nil
}

// step takes one at random, and fails if a read lacks a saved record. Only a store that knows of every move speaks for the network.
func (w *world) step() error {
	s, name := w.machines[w.IntN(len(w.machines))], w.names[w.IntN(5)]
	peer := w.call(s, name)
	l, current := w.layout(s), s.moves == len(w.moves)
	ready := w.sites[s.moves][s.name] == s && l.Holds(s.name, 0) && s.State(l, 0) == Ready
	// The two are a majority under one map.
	agreed := ready && peer != nil && l.Now.Holds(s.name, 0) && l.Now.Holds(name, 0) && w.layout(peer).ID() == l.ID() && peer.Counts(0)
	switch choice := w.IntN(400); {
	case choice < 120 && peer != nil:
		w.repair(s, peer)
	case choice < 200 && agreed && current && w.made < 64*(1+len(w.moves))/(1+len(w.moves)+w.movesLeft):
		bit := uint64(1) << w.made
		w.made, w.saved, s.records, peer.records = w.made+1, w.saved|bit, s.records|bit, peer.records|bit
	case choice < 320 && agreed && current:
		if w.reads[min(s.moves, 1)] += min(l.ID().Repair(), 1); w.saved&^(s.records|peer.records) != 0 {
			return fmt.Errorf("%s and %s answer under map %s, after %d moves, without a saved record", s.name, name, l.ID(), s.moves)
		}
	case choice < 360 && agreed && peer.moves >= s.moves && peer.State(w.layout(peer), 0) == Ready:
		s.settled = l.ID()
	case choice >= 360 && choice < 387 && l.Settled(), choice == 387:
		w.beginRepair(s, name)
	case choice == 388 && w.movesLeft > 0:
		w.move()
	case choice == 389:
		for _, m := range w.machines {
			m.apart = false
		}
		w.silent = ""
	case choice >= 390 && w.mayLoseADisk():
		s.records = 0
		s.Suspect(0)
	}
	return nil
}

func (w *world) mayLoseADisk() bool {
	return (w.losesDisksAfterMoves || len(w.moves) == 0) && !slices.ContainsFunc(w.names, func(name string) bool { return !w.sites[len(w.moves)][name].Counts(0) })
}

// move gives some stores new machines. The folder that signs it has all that one store knows, or has missed every repair.
func (w *world) move() {
	site, empty := w.sites[len(w.moves)], w.mayLoseADisk() && w.IntN(2) == 0
	folder := site[w.names[w.IntN(5)]].knowledge
	if folder.moves < len(w.moves) || w.IntN(2) == 0 {
		folder.begun, folder.settled = folder.begun[:1], folder.begun[0].ID
	}
	w.moveBy(folder, slices.DeleteFunc(slices.Clone(w.names), func(string) bool { return w.IntN(2) == 0 }), empty)
}

// moveBy has a folder sign a move. Each new machine has a copy of the old one's disk, unless the first is to be empty.
func (w *world) moveBy(folder knowledge, moved []string, empty bool) {
	site := w.sites[len(w.moves)]
	folder.moves = len(w.moves) + 1
	relocation := placement.Relocation{Nodes: moved, After: placement.Addressing(folder.moves)}
	switch w.without {
	case datingCopies:
		relocation.After = 0
	case fencingMoved:
		relocation.Nodes = nil
	}
	w.movesLeft, w.moves, w.sites = w.movesLeft-1, append(w.moves, relocation), append(w.sites, maps.Clone(site))
	for _, m := range w.machines {
		m.apart = w.IntN(4) > 0
	}
	for i, name := range moved {
		old := site[name]
		next := &machine{Set: Restart(*old.Durable()), name: name, records: old.records, knowledge: old.knowledge}
		if empty && i == 0 {
			next.records, next.knowledge = 0, knowledge{}
			next.Suspect(0)
		}
		w.teach(next, folder)
		w.start(next)
	}
}

// newSplitWorld begins with a history that chance is too slow to find. One replica moves, and saves a record with a second.
// Its old machine and the third begin a repair, and copy for it. Then the moved one loses its disk, and the second falls silent.
func newSplitWorld(seed uint64, without safeguard) *world {
	w := newWorld(seed, without)
	w.losesDisksAfterMoves, w.takesAllForDead = true, true
	order := w.Perm(3)
	left, second, third := w.machines[order[0]], w.machines[order[1]], w.machines[order[2]]
	w.moveBy(left.knowledge, []string{left.name}, false)
	moved := w.sites[1][left.name]
	w.teach(second, moved.knowledge)
	w.made, w.saved, moved.records, second.records = 1, 1, 1, 1
	w.beginRepair(third, w.names[3+w.IntN(2)])
	w.repair(left, third)
	w.repair(third, left)
	moved.records, w.silent = 0, second.name
	moved.Suspect(0)
	return w
}

// beginRepair has a machine give some replica to a store, if that can take it.
func (w *world) beginRepair(s *machine, to string) {
	l := w.layout(s)
	move := placement.Move{From: l.Now.Replicas(0)[w.IntN(3)], To: to}
	if next, err := l.Now.Apply(&placement.Repair{Parent: l.ID(), Number: l.ID().Repair() + 1 + w.IntN(3), Moves: []placement.Move{move}}); err == nil {
		w.teach(s, knowledge{begun: []*placement.Map{next}})
	}
}

// repair is one round with a peer: its documents, then its records, then its word.
func (w *world) repair(s, peer *machine) {
	calledUnder := w.layout(s).Now.Addressing()
	w.teach(s, peer.knowledge)
	l := w.layout(s)
	if !l.Holds(s.name, 0) || !l.Holds(peer.name, 0) {
		return
	}
	if s.records |= peer.records; s.Whole(l, 0) {
		return
	}
	s.AddSource(0, peer.name, Source{Map: w.layout(peer).ID(), CalledUnder: calledUnder, Recovering: !peer.Counts(0), Copied: peer.Durable().Copy(0)})
	if s.Coverage(l, s.name, 0) == Covered {
		s.Recover(0)
	}
	s.FinishCopy(l, Own{Name: s.name}, 0, Gone{
		Dead:     func(string) bool { return w.takesAllForDead },
		Declared: func(string) bool { return w.without == doubtingEmptied },
	})
}

var modelSeeds = flag.Uint64("seeds", 4000, "how many histories to explore")

func explore(begin func(uint64, safeguard) *world, seeds uint64, without safeguard) (reads [2]int, _ error) {
	for seed := range seeds {
		w := begin(seed, without)
		for range 2000 {
			if err := w.step(); err != nil {
				return reads, fmt.Errorf("seed %d: %w", seed, err)
			}
		}
		reads[0], reads[1] = reads[0]+w.reads[0], reads[1]+w.reads[1]
	}
	return reads, nil
}

func TestNoReadLacksASavedRecordAmongRivalRepairsAndMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("explores millions of steps")
	}
	t.Parallel()
	if reads, err := explore(newWorld, *modelSeeds, ""); err != nil || min(reads[0], reads[1]) < int(*modelSeeds) {
		t.Errorf("after %v reads under a repair: %v", reads, err)
	}
}

func TestNoReadLacksWhatAMovedStoreSavedBeforeItLostItsDisk(t *testing.T) {
	t.Parallel()
	seeds := *modelSeeds / 20
	if reads, err := explore(newSplitWorld, seeds, ""); err != nil || reads[1] < int(seeds) {
		t.Errorf("after %v reads under a repair: %v", reads, err)
	}
	_, err := explore(newSplitWorld, seeds, doubtingEmptied)
	if t.Logf("without %s: %v", doubtingEmptied, err); err == nil {
		t.Error("the model does not notice")
	}
}

func TestTheModelNeedsEachSafeguard(t *testing.T) {
	if testing.Short() {
		t.Skip("explores millions of steps")
	}
	t.Parallel()
	for _, without := range []safeguard{copyingFromRivals, datingCopies, fencingMoved} {
		_, err := explore(newWorld, 20000, without)
		if t.Logf("without %s: %v", without, err); err == nil {
			t.Error("the model does not notice")
		}
	}
}
