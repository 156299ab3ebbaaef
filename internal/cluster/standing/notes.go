package standing

import (
	"context"
	"maps"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/logstore"
)

// notes is the part of a store's standing that survives a restart, besides the state of its replicas.
type notes struct {
	// Peers and PeerDoubts hold the memory of each peer.
	Peers      map[string][]logstore.Mark
	PeerDoubts map[string]uint64
	// EndedDoubts is PeerDoubts as of NotePeersWhole.
	EndedDoubts map[string]uint64 `cbor:",omitempty"`
	// Imports holds each partition's import point for each other network.
	Imports map[string]*[record.Partitions]watermark.Point
	// Left holds the last of those in the era before.
	Left map[string]*[record.Partitions]watermark.Point `cbor:",omitempty"`
	// Sites holds a note on each other network, and on each sighting.
	Sites map[string]SiteNote `cbor:",omitempty"`
	// Doubts rises whenever the whole disk is put in doubt, and then past any number that a peer remembers.
	Doubts      uint64
	Incarnation quorum.Incarnation
	// Founding is the network's first root key.
	Founding string
	// Owner is the store whose directory this is.
	Owner string
}

// savedNotes is what is on disk. The fields of both parts lie side by side there.
type savedNotes struct {
	notes
	replica.Durable
}

// A SiteNote is what a restart must not forget of another network's sites.
type SiteNote struct {
	Map  placement.ID // under which it last said that it runs
	Held bool         // its points wait, and after a restart they wait afresh
}

// Provisioned returns the notes of a new store's disk, which is complete though it is empty.
func Provisioned() []byte { return wire.MustMarshal(savedNotes{}) }

func (st *Standing) read(found logstore.Found) error {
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
		st.Imports = map[string]*[record.Partitions]watermark.Point{}
	}
	if st.Left == nil {
		st.Left = map[string]*[record.Partitions]watermark.Point{}
	}
	if st.Sites == nil {
		st.Sites = map[string]SiteNote{}
	}
	st.savedDoubts = st.Doubts
	st.Refilled() // before any partition can be found damaged
	return nil
}

// Save puts the notes on disk. After a failure, Run tries again.
func (st *Standing) Save() {
	var mends int
	var doubts uint64
	mark := st.ledger.Mark()
	err := st.ledger.Save(func() []byte {
		st.mu.Lock()
		defer st.mu.Unlock()
		st.dirty, mends, doubts = false, st.mends, st.Doubts
		return wire.MustMarshal(&savedNotes{st.notes, *st.replicas.Durable()})
	})
	if err != nil {
		st.NoteRefusal(err)
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if err != nil {
		st.dirty = true
	} else {
		st.savedMends, st.savedDoubts = max(st.savedMends, mends), max(st.savedDoubts, doubts)
		st.savedMark = mark
	}
}

// Run saves changes of standing at once, and marks, import points and the sizes of the ledger's files soon.
func (st *Standing) Run(ctx context.Context) {
	for host.Pause(ctx, time.Second, st.changed.Wait()) && host.Sleep(ctx, 20*time.Millisecond) {
		mark := st.ledger.Mark()
		st.mu.Lock()
		// Packing saves the notes too, but does not count the mends and doubts that it saves.
		dirty := st.dirty || st.savedMends != st.mends || st.savedDoubts != st.Doubts || st.savedMark != mark
		st.mu.Unlock()
		if dirty {
			st.Save()
		}
	}
}

// MendsSaved reports whether a restart would know of every replica that has become whole.
func (st *Standing) MendsSaved() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.savedMends == st.mends
}

// SiteNotes returns all that NoteSite has been given.
func (st *Standing) SiteNotes() map[string]SiteNote {
	st.mu.Lock()
	defer st.mu.Unlock()
	return maps.Clone(st.Sites)
}

// NoteSite keeps a note under a key.
func (st *Standing) NoteSite(key string, note SiteNote) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.Sites[key] != note {
		st.Sites[key], st.dirty = note, true
	}
}
