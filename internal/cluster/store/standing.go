package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/logstore"
)

// notes is the part of a store's standing that survives a restart, besides the state of its replicas.
type notes struct {
	// Peers and PeerDoubts hold the memory of each peer.
	Peers      map[string][]logstore.Mark
	PeerDoubts map[string]uint64
	// Imports holds each partition's import point for each other network.
	Imports map[string]*[record.Partitions]point
	// Left holds the last of those in the era before.
	Left map[string]*[record.Partitions]point `cbor:",omitempty"`
	// Sites holds a note on each other network, and on each sighting.
	Sites map[string]siteNote `cbor:",omitempty"`
	// Doubts rises whenever the whole disk is put in doubt, and then past any number that a peer remembers.
	Doubts      uint64
	Incarnation incarnation
	// Founding is the network's first root key.
	Founding string
	// Owner is the store whose directory this is.
	Owner string
}

// standing joins the state of a store's replicas, which package replica decides, to what is lost with
// a replica and saved with it: import points, incarnations, and the high-water marks of its peers.
type standing struct {
	mu       sync.Mutex
	replicas replica.Set
	notes
	dirty bool // there is something to save
	// mends counts the partitions that have become whole, and savedMends those of which a restart would know.
	mends, savedMends int
	savedDoubts       uint64
	doubtedInLife     bool

	// losses counts the times that a partition's holdings were put in doubt.
	// Whatever was concluded under an earlier count is void.
	losses  [record.Partitions]int
	changed host.Signal

	caughtAt time.Time // when a clue showed the disk to be old, until a peer too has noticed

	handed [record.Partitions]placement.ID // the map under which each unowned replica was handed over

	seen       incarnations
	undeclared [record.Partitions]*metadata.Loss // all that keeps a replica recovering
}

// savedNotes is what is on disk. The fields of both parts lie side by side there.
type savedNotes struct {
	notes
	replica.Durable
}

func (st *standing) load(found logstore.Found) error {
	var saved savedNotes
	if found.Notes != nil {
		if err := wire.Unmarshal(found.Notes, &saved); err != nil {
			return err
		}
	}
	st.notes, st.replicas = saved.notes, replica.Restart(saved.Durable)
	if st.Peers == nil {
		st.Peers = map[string][]logstore.Mark{}
	}
	if st.PeerDoubts == nil {
		st.PeerDoubts = map[string]uint64{}
	}
	if st.Imports == nil {
		st.Imports = map[string]*[record.Partitions]point{}
	}
	if st.Left == nil {
		st.Left = map[string]*[record.Partitions]point{}
	}
	st.savedDoubts = st.Doubts
	st.refilled() // before any partition can be found damaged
	return nil
}

// refilled reports whether the disk has been whole at some time since it was last put in doubt.
func (st *standing) refilled() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.dirty = st.replicas.NoteRefill() || st.dirty
	return st.replicas.Durable().Refilled
}

// doubtDisk makes every replica recover, and begins an incarnation unless one has only just begun. It is named
// for the present life if it can be: the disk was already in place for all of that.
func (st *standing) doubtDisk(life frontier.Life) {
	if !st.doubtedInLife {
		st.Incarnation = incarnation{Disk: life}
	} else if slices.Contains(st.replicas.Durable().Recovering[:], false) {
		st.Incarnation = freshIncarnation()
	}
	st.Doubts++
	st.caughtAt, st.doubtedInLife = time.Time{}, true
	st.replicas.SuspectDisk()
	for _, p := range record.AllPartitions() {
		st.forget(p)
	}
}

// forget voids what rested on a replica's holdings.
func (st *standing) forget(p record.Partition) {
	st.undeclared[p], st.dirty = nil, true
	st.losses[p]++
	for _, points := range st.Imports {
		points[p] = point{}
	}
	for _, points := range st.Left {
		points[p] = point{}
	}
	st.changed.Raise()
}

// lose is called by the ledger when part of a partition is unreadable.
func (s *Store) lose(p record.Partition, err error) {
	st := &s.standing
	st.mu.Lock()
	st.Incarnation.Losses++
	st.replicas.Suspect(p)
	st.forget(p)
	st.mu.Unlock()
	s.noteDamage(fmt.Errorf("partition %d: %w", p, err))
}

func (st *standing) lossCounts() [record.Partitions]int {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.losses
}

// uncounted returns the partitions for which this store is part of no majority.
func (st *standing) uncounted(parts []record.Partition) (out []record.Partition) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, p := range parts {
		if !st.replicas.Counts(p) {
			out = append(out, p)
		}
	}
	return out
}

// Informed reports whether this store has taken the documents of the peers in reach since it started.
func (s *Store) Informed() bool {
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	informed, _ := s.standing.replicas.Started()
	return informed
}

// ready reports whether this store may write and answer for a partition.
func (s *Store) ready(l layout, p record.Partition) bool {
	return s.standing.state(l, p) == replica.Ready && l.Holds(s.name, p)
}

func (st *standing) state(l layout, p record.Partition) replica.State {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.replicas.State(l, p)
}

// wasReady reports whether this store may give stale answers for a partition. A move that
// cannot finish, for want of a majority, must not take those away too.
func (s *Store) wasReady(l layout, p record.Partition) bool {
	st := &s.standing
	st.mu.Lock()
	defer st.mu.Unlock()
	_, caughtUp := st.replicas.Started()
	return caughtUp && (!st.replicas.Durable().Recovering[p] || st.stranded(l)) && slices.ContainsFunc(l.Maps(), func(m *placement.Map) bool {
		return m.Holds(s.name, p) && st.replicas.HasCopied(m, p)
	})
}

// Ready reports whether this store answers for all of its partitions, and would not have to refill after a restart.
func (s *Store) Ready() bool {
	if s.layout().ID() == "" || s.Process.Moved() != nil || len(s.unready(s.layout())) > 0 {
		return false
	}
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	return s.standing.savedMends == s.standing.mends
}

func (s *Store) unready(l layout) []record.Partition {
	st := &s.standing
	st.mu.Lock()
	unready := record.PartitionsWhere(func(p record.Partition) bool { return st.replicas.State(l, p) != replica.Ready })
	st.mu.Unlock()
	return slices.DeleteFunc(unready, func(p record.Partition) bool { return !l.Holds(s.name, p) })
}

// hear notes a source for a partition, if one is named, and takes the replica as far toward ready as its sources allow.
func (s *Store) hear(l layout, p record.Partition, losses int, name string, source replica.Source) {
	broken := s.ledger.Broken(p)
	st, replicas := &s.standing, &s.standing.replicas
	st.mu.Lock()
	defer st.mu.Unlock()
	// A source may have brought word of a rival map, under which more was saved.
	if replicas.Whole(l, p) || st.losses[p] != losses || broken || replicas.Durable().Dropping[p] || !l.Same(s.layout()) {
		return
	}
	if name != "" {
		replicas.AddSource(p, name, source)
	}
	if st.undeclared[p] = nil; replicas.Durable().Recovering[p] {
		// A loss is declared first, so that whoever takes this store's word learns of it.
		// And the documents that it has been given must outlast a restart, as its word will.
		switch coverage, state := replicas.Coverage(l, s.name, p), s.Board.State(); {
		case coverage == replica.Pending:
		case coverage == replica.Lost && !declared(state, diskName(s.name, st.Incarnation), p):
			st.undeclared[p] = st.lossOf(s.name, p)
		case state == s.Board.Saved():
			replicas.Recover(p)
			st.dirty = true
		}
	}
	if replicas.FinishCopy(l, s.name, p, s.hasSaved(l), func(store string) bool { return s.peers.Get(store).Dead() }) {
		st.dirty = true
	}
	if replicas.Whole(l, p) {
		st.mends++
		st.changed.Raise()
	}
}

func (s *Store) saveNotes() {
	st := &s.standing
	var mends int
	var doubts uint64
	err := s.ledger.Save(func() []byte {
		st.mu.Lock()
		defer st.mu.Unlock()
		st.dirty, mends, doubts = false, st.mends, st.Doubts
		return wire.MustMarshal(&savedNotes{st.notes, *st.replicas.Durable()})
	})
	if err != nil {
		s.noteRefusal(err)
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if err != nil {
		st.dirty = true
	} else {
		st.savedMends, st.savedDoubts = max(st.savedMends, mends), max(st.savedDoubts, doubts)
	}
}

// runNotes saves changes of standing at once, and marks and import points soon.
func (s *Store) runNotes() {
	for host.Pause(s.ctx, time.Second, s.standing.changed.Wait()) && host.Sleep(s.ctx, 20*time.Millisecond) {
		s.standing.mu.Lock()
		// Packing saves the notes too, but does not count the mends and doubts that it saves.
		dirty := s.standing.dirty || s.standing.savedMends != s.standing.mends || s.standing.savedDoubts != s.standing.Doubts
		s.standing.mu.Unlock()
		if dirty {
			s.saveNotes()
		}
	}
}
