package loss

import (
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/model/record"
)

// A store that has the reports of a time may answer for its tokens. Otherwise a token would show
// a rollback once the stores that ran then had been refilled or replaced, one after another.

// A bequest is what a peer had Lived when it showed a frontier that this store has wholly caught up with.
type bequest struct {
	under peers.Layout
	lived timekeeper.Lived
}

// CaughtUpWith notes the bequest of a peer that was not refilling.
func (t *Tracker) CaughtUpWith(peer string, under peers.Layout, lived timekeeper.Lived) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bequests[peer] = bequest{under, lived}
}

// inherit waits for a bequest from every peer. It then takes the moments that, in each of this store's partitions, some other replica recalls.
func (t *Tracker) inherit() {
	t.mu.Lock()
	bequests := maps.Clone(t.bequests)
	t.mu.Unlock()
	var vouched timekeeper.Lived
	l, seen := t.Peers.Layout(), map[string]bool{}
	for _, p := range record.AllPartitions() {
		if !l.Holds(t.Peers.Self, p) {
			continue
		}
		holders := slices.Sorted(slices.Values(l.Holders(p)))
		key, some := strings.Join(holders, " "), timekeeper.Lived{}
		if seen[key] {
			continue
		}
		for _, name := range holders {
			if b, heard := bequests[name]; heard && b.under.Same(l) {
				some.Add(b.lived)
			} else if name != t.Peers.Self {
				return
			}
		}
		if seen[key] = true; vouched == nil {
			vouched = some
		} else {
			vouched.Keep(some)
		}
	}
	if vouched != nil {
		t.Keeper.Inherit(vouched)
		t.Standing.NotePeersWhole()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.bequests)
}
