package standing

import (
	"maps"
	"slices"

	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/storage/logstore"
)

// A Memory is the marks that one store remembers of another, since the last doubt that it knows of.
type Memory struct {
	_      struct{} `cbor:",toarray"`
	Doubts uint64
	Marks  []logstore.Mark
}

// Mark says nothing while a restart would forget a doubt, so that peers keep the marks which caused it.
func (st *Standing) Mark() quorum.Mark {
	st.mu.Lock()
	doubts, saved := st.Doubts, st.savedDoubts
	st.mu.Unlock()
	if doubts != saved {
		return quorum.Mark{}
	}
	return quorum.Mark{Doubts: doubts, At: st.ledger.Mark()}
}

// Remember notes how far a peer has got.
func (st *Standing) Remember(name string, m quorum.Mark) {
	const livesKept = 8
	st.mu.Lock()
	defer st.mu.Unlock()
	if known := st.PeerDoubts[name]; m.At == (logstore.Mark{}) || m.Doubts < known {
		return
	} else if m.Doubts > known {
		st.PeerDoubts[name], st.Peers[name] = m.Doubts, nil
	}
	marks := st.Peers[name]
	if i := slices.IndexFunc(marks, func(known logstore.Mark) bool { return known.Life == m.At.Life }); i < 0 {
		st.Peers[name], st.dirty = append(marks[:min(len(marks), livesKept)], m.At), true
	} else if m.At.End > marks[i].End {
		marks[i].End, st.dirty = m.At.End, true
	}
}

// ForgetPeers is for a disk whose store runs on another. Its last peers may have been
// old machines too, and their marks would put the real ones in doubt if the store came back.
func (st *Standing) ForgetPeers() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.dirty = st.dirty || len(st.Peers) > 0
	clear(st.Peers)
	clear(st.PeerDoubts)
}

// MemoryOf returns what this store remembers of a peer.
func (st *Standing) MemoryOf(name string) Memory {
	st.mu.Lock()
	defer st.mu.Unlock()
	return Memory{Doubts: st.PeerDoubts[name], Marks: slices.Clone(st.Peers[name])}
}

// Confronted drops the marks of earlier lives that a peer has now been shown.
func (st *Standing) Confronted(name string, shown Memory, present quorum.Mark) {
	st.Remember(name, present)
	st.mu.Lock()
	defer st.mu.Unlock()
	if present.At != (logstore.Mark{}) && present.Doubts == shown.Doubts {
		st.Peers[name] = slices.DeleteFunc(st.Peers[name], func(m logstore.Mark) bool {
			return m.Life != present.At.Life && slices.Contains(shown.Marks, m)
		})
	}
}

// NotePeersWhole notes that this store has caught up with all its peers, and that none was refilling. Their doubts so far are then over.
func (st *Standing) NotePeersWhole() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if !maps.Equal(st.EndedDoubts, st.PeerDoubts) {
		st.EndedDoubts, st.dirty = maps.Clone(st.PeerDoubts), true
	}
}

// MemoryOfWhole is MemoryOf, with the doubts that a peer had when it was last seen whole.
func (st *Standing) MemoryOfWhole(name string) Memory {
	m := st.MemoryOf(name)
	st.mu.Lock()
	defer st.mu.Unlock()
	m.Doubts = st.EndedDoubts[name]
	return m
}

// OldSince reports whether this disk lacks what a peer's MemoryOfWhole has, or has been put in doubt since.
// The first alone would miss a rollback, since a peer forgets its marks when it hears of a doubt.
func (st *Standing) OldSince(of Memory) bool {
	lacks := st.lacks(of)
	st.mu.Lock()
	defer st.mu.Unlock()
	return lacks || st.Doubts != of.Doubts
}

func (st *Standing) lacks(of Memory) bool {
	return slices.ContainsFunc(of.Marks, func(m logstore.Mark) bool {
		return !st.ledger.Reached(m) && !st.OfFormerMachine(m.Life, st.Identity.Node)
	})
}

// OfFormerMachine reports whether a life of one of some stores began on a machine that it had already left. No disk of the network ever had what that wrote.
func (st *Standing) OfFormerMachine(life frontier.Life, stores ...string) bool {
	return st.Board.State().BeganAtLeftMachine(life, stores, st.Identity.Node) && st.ledger.BeganSinceArrival(life)
}

// Confront makes this store old if its disk lacks what a peer remembers of it. A
// memory from before its last doubt is no news: the refill covers all of that.
func (st *Standing) Confront(peer string, of Memory) {
	lacks := st.lacks(of)
	st.mu.Lock()
	news := of.Doubts > st.Doubts || of.Doubts == st.Doubts && lacks
	if news {
		st.Doubts = of.Doubts
		st.doubtDisk(st.Life)
	}
	st.mu.Unlock()
	if news {
		st.noteDamage("the disk lacks writes that " + peer + " saw acknowledged")
	}
}
