package store

import (
	"slices"

	"example.org/entente/internal/storage/logstore"
)

// A memory is the marks that one store remembers of another, since the last doubt that it knows of.
type memory struct {
	_      struct{} `cbor:",toarray"`
	Doubts uint64
	Marks  []logstore.Mark
}

// mark says nothing while a restart would forget a doubt, so that peers keep the marks which caused it.
func (s *Store) mark() mark {
	st := &s.standing
	st.mu.Lock()
	doubts, saved := st.Doubts, st.savedDoubts
	st.mu.Unlock()
	if doubts != saved {
		return mark{}
	}
	return mark{Doubts: doubts, At: s.ledger.Mark()}
}

// remember notes how far a peer has got.
func (st *standing) remember(name string, m mark) {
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

// forgetPeers is for a disk whose store runs on another. Its last peers may have been
// old machines too, and their marks would put the real ones in doubt if the store came back.
func (st *standing) forgetPeers() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.dirty = st.dirty || len(st.Peers) > 0
	clear(st.Peers)
	clear(st.PeerDoubts)
}

func (st *standing) memoryOf(name string) memory {
	st.mu.Lock()
	defer st.mu.Unlock()
	return memory{Doubts: st.PeerDoubts[name], Marks: slices.Clone(st.Peers[name])}
}

// confronted drops the marks of earlier lives that a peer has now been shown.
func (st *standing) confronted(name string, shown memory, present mark) {
	st.remember(name, present)
	st.mu.Lock()
	defer st.mu.Unlock()
	if present.At != (logstore.Mark{}) && present.Doubts == shown.Doubts {
		st.Peers[name] = slices.DeleteFunc(st.Peers[name], func(m logstore.Mark) bool {
			return m.Life != present.At.Life && slices.Contains(shown.Marks, m)
		})
	}
}

// confront makes this store old if its disk lacks what a peer remembers of it. A
// memory from before its last doubt is no news: the refill covers all of that.
func (s *Store) confront(peer string, of memory) {
	lacks := slices.ContainsFunc(of.Marks, func(m logstore.Mark) bool { return !s.ledger.Reached(m) })
	st := &s.standing
	st.mu.Lock()
	news := of.Doubts > st.Doubts || of.Doubts == st.Doubts && lacks
	if news {
		st.Doubts = of.Doubts
		st.doubtDisk(s.life)
	}
	st.mu.Unlock()
	if news {
		s.noteDamage("the disk lacks writes that " + peer + " saw acknowledged")
	}
}
