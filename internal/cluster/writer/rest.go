package writer

import (
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
)

// A rest is the pause in uploads for which replicas have asked, so that their judging can catch up.
type rest struct {
	mu    sync.Mutex
	until time.Time
}

// hear takes a replica's wish. One that is far slower than the others must not set the whole network's pace.
func (r *rest) hear(from *peers.Peer, wish time.Duration) {
	if wish <= 0 || from.Lagging() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if until := time.Now().Add(wish); until.After(r.until) {
		r.until = until
	}
}

// Rest returns how long this store should now let no further upload in, which may be less than nothing.
func (w *Writer) Rest() time.Duration {
	w.rest.mu.Lock()
	defer w.rest.mu.Unlock()
	return time.Until(w.rest.until)
}
