package store

import (
	"maps"
	"math/rand/v2"
	"time"

	"example.org/entente/internal/model/frontier"
)

func freshIncarnation() incarnation {
	return incarnation{Disk: frontier.NewLife(time.Now(), rand.Uint32())}
}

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
