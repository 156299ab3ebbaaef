package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// notes is the part of a store's standing that survives a restart.
type notes struct {
	// Old marks the partitions of which this store may lack something that it
	// acknowledged. It then serves repair, but counts toward no majority.
	Old partitionSet
	// Copied is, for each partition, the newest map for which this store has
	// everything that was saved under earlier ones. That is trivial for the first.
	Copied [record.Partitions]placement.ID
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
	Doubts uint64
	// Refilled means that there has been a time with no old partition since then. One that is old now has lost no documents.
	Refilled bool
	// Blank means that the disk has lost its documents, and has met no peer since. The map in its folder may be long past.
	Blank bool
	// Dropping marks the partitions that are old only while they are dropped; see beginDrop.
	Dropping    partitionSet
	Incarnation incarnation
	// Founding is the network's first root key.
	Founding string
	// Owner is the store whose directory this is.
	Owner string
}

// standing is what decides whether this store may be believed about a partition.
type standing struct {
	mu sync.Mutex
	notes
	dirty bool
	// mends counts the partitions that have become whole, and savedMends those of which a restart would know.
	mends, savedMends int
	savedDoubts       uint64
	doubtedInLife     bool

	checked  bool // every peer in reach has said what it remembers of this store
	caughtUp bool // and has been caught up with

	// losses counts the times that a partition's holdings were put in doubt.
	// Whatever was concluded under an earlier count is void.
	losses  [record.Partitions]int
	heard   [record.Partitions]map[string]witness
	changed host.Signal

	caughtAt time.Time // when a clue showed the disk to be old, until a peer too has noticed

	handed [record.Partitions]placement.ID // the map under which each unowned replica was handed over

	seen       incarnations
	undeclared [record.Partitions]*metadata.Loss // all that keeps a partition old
}

// A witness is a peer whose frontier this store has wholly caught up with.
type witness struct {
	under       placement.ID // its map, when it took that frontier
	old         bool
	copied      placement.ID
	incarnation incarnation
	mapUnsaved  bool // it may yet take writes under an earlier map
}

func (st *standing) load(found logstore.Found) error {
	if found.Notes != nil {
		if err := wire.Unmarshal(found.Notes, &st.notes); err != nil {
			return err
		}
	}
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
	st.endDrop(partitionsWhere(func(p record.Partition) bool { return st.Dropping[p] }))
	st.savedDoubts = st.Doubts
	st.refilled() // before any partition can be found damaged
	return nil
}

// refilled brings Refilled up to date, and returns it.
func (st *standing) refilled() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.Refilled && !slices.Contains(st.Old[:], true) {
		st.Refilled, st.dirty = true, true
	}
	return st.Refilled
}

// upgrade gives the IDs of maps to notes that release 0.1.0 wrote, which has their versions.
func (st *standing) upgrade(l layout) {
	for p, copied := range st.Copied {
		for _, m := range l.Maps() {
			if copied == placement.IDFromWord(uint64(m.Version)) {
				st.Copied[p] = m.ID
			}
		}
	}
}

// doubtDisk makes every partition old, and begins an incarnation unless one has only just begun. It is named
// for the present life if it can be: the disk was already in place for all of that.
func (st *standing) doubtDisk(life frontier.Life) {
	if !st.doubtedInLife {
		st.Incarnation = incarnation{Disk: life}
	} else if slices.Contains(st.Old[:], false) {
		st.Incarnation = freshIncarnation()
	}
	st.Doubts++
	st.caughtAt, st.Refilled, st.doubtedInLife = time.Time{}, false, true
	st.makeOld(allPartitions())
}

func (st *standing) makeOld(parts []record.Partition) {
	for _, p := range parts {
		st.Old[p] = true
		st.forget(p)
	}
}

func (st *standing) forget(p record.Partition) {
	st.Copied[p], st.heard[p], st.undeclared[p], st.dirty = "", nil, nil, true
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
	st.makeOld([]record.Partition{p})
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
		if !st.checked || st.Old[p] {
			out = append(out, p)
		}
	}
	return out
}

// Informed reports whether this store has taken the documents of the peers in reach since it started.
func (s *Store) Informed() bool {
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	return s.standing.checked
}

// ready reports whether this store may write and answer for a partition.
func (s *Store) ready(l layout, p record.Partition) bool {
	return s.standing.state(l, p) == condition.Ready && l.Holds(s.name, p)
}

func (st *standing) state(l layout, p record.Partition) condition.State {
	st.mu.Lock()
	defer st.mu.Unlock()
	switch {
	case st.Old[p]:
		return condition.Recovering
	case !st.caughtUp:
		return condition.Starting
	case !hasCopied(st.Copied[p], l.Now):
		return condition.Copying
	}
	return condition.Ready
}

// wasReady reports whether this store may give stale answers for a partition. A move that
// cannot finish, for want of a majority, must not take those away too.
func (s *Store) wasReady(l layout, p record.Partition) bool {
	st := &s.standing
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.caughtUp && (!st.Old[p] || st.stranded(l)) && slices.ContainsFunc(l.Maps(), func(m *placement.Map) bool {
		return m.Holds(s.name, p) && hasCopied(st.Copied[p], m)
	})
}

func (st *standing) whole(l layout, p record.Partition) bool {
	return !st.Old[p] && hasCopied(st.Copied[p], l.Now)
}

func hasCopied(copied placement.ID, m *placement.Map) bool { return m.First() || copied >= m.ID }

func errNotReady(name string) error {
	return fmt.Errorf("%w: %s is still catching up", rpc.ErrUnavailable, name)
}

// Ready reports whether this store answers for all of its partitions, and would not have to refill after a restart.
func (s *Store) Ready() bool {
	if s.layout().ID() == "" || s.Moved() != nil || len(s.unready(s.layout())) > 0 {
		return false
	}
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	return s.standing.savedMends == s.standing.mends
}

func (s *Store) unready(l layout) []record.Partition {
	return partitionsWhere(func(p record.Partition) bool { return l.Holds(s.name, p) && !s.ready(l, p) })
}

// hear records a witness for a partition, if given, and draws the conclusions.
func (s *Store) hear(l layout, p record.Partition, losses int, name string, w witness) {
	broken := s.ledger.Broken(p)
	st := &s.standing
	st.mu.Lock()
	defer st.mu.Unlock()
	// A witness may have brought word of a rival map, under which more was saved.
	if st.whole(l, p) || st.losses[p] != losses || broken || st.Dropping[p] || !l.Same(s.layout()) {
		return
	}
	if st.heard[p] == nil {
		st.heard[p] = map[string]witness{}
	}
	if name != "" {
		st.heard[p][name], st.Blank = w, false
	}
	st.undeclared[p] = nil
	h := hearing{l, p, s.name, st.heard[p]}
	if covered, exhausted := h.ownMajorities(); st.Old[p] && exhausted {
		// A loss is declared first, so that whoever takes this store's word learns of it.
		// And the documents that it has been given must outlast a restart, as its word will.
		if state := s.Board.State(); covered || declared(state, diskName(s.name, st.Incarnation), p) {
			st.Old[p], st.dirty = state != s.Board.Saved(), true
		} else if !st.Blank {
			st.undeclared[p] = h.lossOf(st.Incarnation)
		}
	}
	if h.coversEarlierMaps(witness{l.ID(), st.Old[p], st.Copied[p], st.Incarnation, !s.hasSaved(l)}) {
		st.Copied[p], st.dirty = l.ID(), true
	}
	if st.whole(l, p) {
		st.heard[p] = nil
		st.mends++
		st.changed.Raise()
	}
}

// A hearing is the witnesses for one partition. Only those who knew the present map count.
type hearing struct {
	layout
	partition record.Partition
	self      string
	heard     map[string]witness
}

// count returns how many of the others among names have been heard, how many of
// those were not old, and how many others there are.
func (h hearing) count(names []string) (heard, sound, others int) {
	for _, name := range names {
		if name == h.self {
			continue
		}
		others++
		if w, ok := h.heard[name]; ok && w.under == h.ID() {
			if heard++; !w.old {
				sound++
			}
		}
	}
	return heard, sound, others
}

// ownMajorities reports whether every majority that this store was part of has a sound
// member among the witnesses; and if not, whether there is anybody left to ask.
func (h hearing) ownMajorities() (covered, exhausted bool) {
	covered, exhausted = true, true
	for _, m := range h.Maps() {
		replicas := m.Replicas(h.partition)
		if heard, sound, others := h.count(replicas); slices.Contains(replicas, h.self) && sound <= len(replicas)-majority(replicas) {
			covered, exhausted = false, exhausted && heard == others
		}
	}
	return covered, exhausted
}

// coversEarlierMaps reports whether the witnesses, with this store, have all
// that was saved under earlier maps, and no more can be.
func (h hearing) coversEarlierMaps(self witness) bool {
	for _, w := range h.heard {
		if w.under == h.ID() && !w.old && hasCopied(w.copied, h.Now) {
			return true
		}
	}
	_, sound, others := h.count(h.Holders(h.partition))
	complete := sound == others && !self.old
	for _, m := range h.Before {
		replicas, fenced := m.Replicas(h.partition), 0
		for _, name := range replicas {
			w := h.heard[name]
			if name == h.self {
				w = self
			}
			if w.under == h.ID() && !w.old && !w.mapUnsaved {
				fenced, complete = fenced+1, complete || hasCopied(w.copied, h.Before[0])
			}
		}
		if fenced < majority(replicas) {
			return false
		}
	}
	return complete
}

func (s *Store) saveNotes() {
	st := &s.standing
	var mends int
	var doubts uint64
	err := s.ledger.Save(func() []byte {
		st.mu.Lock()
		defer st.mu.Unlock()
		st.dirty, mends, doubts = false, st.mends, st.Doubts
		return wire.MustMarshal(&st.notes)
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
	for pause(s.ctx, time.Second, s.standing.changed.Wait()) && host.Sleep(s.ctx, 20*time.Millisecond) {
		s.standing.mu.Lock()
		// Packing saves the notes too, but does not count the mends and doubts that it saves.
		dirty := s.standing.dirty || s.standing.savedMends != s.standing.mends || s.standing.savedDoubts != s.standing.Doubts
		s.standing.mu.Unlock()
		if dirty {
			s.saveNotes()
		}
	}
}
