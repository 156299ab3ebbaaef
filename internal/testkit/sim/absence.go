package sim

import (
	"slices"
	"time"

	"example.org/entente/internal/platform/trust"
)

// An absence is a stretch of time, not counting leaps, in which some stores may have been out of their peers' reach. It is guarded by w.mu.
type absence struct {
	stores   []*machine
	from, to time.Duration
	started  bool // it ended with the start of its one store
}

// absent begins an absence. The caller holds w.mu.
func (n *network) absent(stores ...*machine) *absence {
	a := &absence{stores: stores, from: time.Since(n.w.began), to: never}
	n.absences = append(n.absences, a)
	return a
}

// noteStop begins a store's absence, unless it is down already. The caller holds w.mu.
func (m *machine) noteStop() {
	if m.away == nil && m.identity.Role == trust.RoleStore {
		m.away = m.network.absent(m)
	}
}

// noteStart ends that absence. A first start counts as one too. The caller holds w.mu.
func (m *machine) noteStart() {
	if m.noteStop(); m.away != nil {
		m.away.to, m.away.started, m.away = time.Since(m.w.began), true, nil
	}
}

// mayBeUnconfirmed reports whether an answer may say so. Some store must have started, and ever since some other
// must have been away, or not back for long. So a rolling restart excuses no such answer, and nor does a store that is only down.
func (n *network) mayBeUnconfirmed(began time.Duration) bool {
	began -= time.Duration(n.w.advanced.Load())
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	return slices.ContainsFunc(n.absences, func(start *absence) bool {
		if !start.started {
			return false
		}
		met, kept := start.to, false // by when it has met its peers, and whether another's absence put that off
		for _, a := range n.absences {
			if a.from-recovery <= met && a.to >= start.to-recovery {
				met = max(met, a.to)
				kept = kept || slices.ContainsFunc(a.stores, func(m *machine) bool { return m != start.stores[0] })
			}
		}
		return kept && met >= began-recovery
	})
}
