package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
)

// recovery is how long after its fault heals a store may still be of no use.
const recovery = 10 * time.Second

// A trouble is the faults of one store.
type trouble struct {
	active int
	ended  time.Time
}

// trouble notes a fault at home that affects these stores, until the function returned is called.
func (n *network) trouble(stores ...*machine) (over func()) {
	stores = slices.Clone(stores) // the caller may change its own
	mark := func(by int) {
		n.w.mu.Lock()
		defer n.w.mu.Unlock()
		n.disturbances += by
		for _, m := range stores {
			if n.troubled[m] == nil {
				n.troubled[m] = &trouble{}
			}
			n.troubled[m].active += by
			n.troubled[m].ended = time.Now()
		}
	}
	mark(1)
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	away := n.absent(stores...)
	return func() {
		mark(-1)
		n.w.mu.Lock()
		defer n.w.mu.Unlock()
		away.to = time.Since(n.w.began)
	}
}

// refused judges a call that failed on every store (P5). Only trouble with more
// than one store excuses that; no state of any link does.
func (n *network) refused(began time.Time, what string, err error) {
	n.w.mu.Lock()
	var ill []string
	for m, t := range n.troubled {
		if t.active > 0 || began.Sub(t.ended) < recovery {
			ill = append(ill, m.name)
		}
	}
	n.w.mu.Unlock()
	n.w.history.count(func(t *tally) { t.Refusals++ })
	// A report that may speak of a home-only one waits for as long as answers may be unconfirmed.
	if strings.Contains(fmt.Sprint(err), answer.UnconfirmedNote) && n.mayBeUnconfirmed(n.w.now()) {
		n.keptWaiting.Store(true)
	} else if len(ill) <= 1 {
		n.w.history.broke("P5", "%s refused %s after %s, with trouble only at %v: %v", n.name, what, time.Since(began), ill, err)
	}
}
