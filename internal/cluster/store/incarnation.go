package store

import (
	"maps"
	"math/rand/v2"
	"time"

	"example.org/entente/internal/model/frontier"
)

// An incarnation is a stretch of time in which a store's disk keeps all that it has
// acknowledged. A restart does not end one. The zero incarnation is a provisioned disk's.
type incarnation struct {
	_      struct{}      `cbor:",toarray"`
	Disk   frontier.Life // when the whole disk was last put in doubt
	Losses uint64        // rises whenever a part of it has been since. An earlier release raised it to the time
}

// endedBy reports whether the disk that was at i has lost something by the time of later.
func (i incarnation) endedBy(later incarnation) bool {
	return later != incarnation{} && (later.Disk != i.Disk || later.Losses > i.Losses)
}

func freshIncarnation() incarnation {
	return incarnation{Disk: frontier.NewLife(time.Now(), rand.Uint32())}
}

// incarnations is those that peers last gave, by name. It is replaced, never changed.
type incarnations map[string]incarnation

// met notes a peer's incarnation. A refilling store gives it with each comparison, before
// it is shown the frontier. What a peer answers may be older, and only fills a gap.
func (st *standing) met(name string, i incarnation, answered bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if known, ok := st.seen[name]; known != i && (!ok || !answered) {
		next := incarnations{}
		maps.Copy(next, st.seen)
		next[name], st.seen = i, next
	}
}

func (st *standing) incarnations() (own incarnation, peers incarnations) {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.Incarnation, st.seen
}
