package standing

import (
	"maps"
	"math/rand/v2"
	"time"

	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/model/frontier"
)

func freshIncarnation() quorum.Incarnation {
	return quorum.Incarnation{Disk: frontier.NewLife(time.Now(), rand.Uint32())}
}

// Met notes a peer's incarnation. A refilling store gives it with each comparison, before
// it is shown the frontier. What a peer answers may be older, and only fills a gap.
func (st *Standing) Met(name string, i quorum.Incarnation, answered bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if known, ok := st.seen[name]; known != i && (!ok || !answered) {
		next := quorum.Incarnations{}
		maps.Copy(next, st.seen)
		next[name], st.seen = i, next
	}
}

// Incarnations returns this store's, and those that its peers last gave.
func (st *Standing) Incarnations() (own quorum.Incarnation, peers quorum.Incarnations) {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.Incarnation, st.seen
}
