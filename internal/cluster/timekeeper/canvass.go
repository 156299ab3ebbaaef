package timekeeper

import (
	"context"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/coalesce"
)

// Stores that were frozen together agree with each other, and their own clocks and leases show them nothing. They may be a store's
// witnesses, most of the committee, or most of a partition's replicas. Only a quorum of all the stores is sure to have one that ran on.

// mostCanvassed is the size of the largest network in which each store asks a quorum. The calls grow with the square of that.
const mostCanvassed = 16

// A canvass is what a quorum of the stores has said of an era.
type canvass struct {
	quorate bool          // stores that have not left the era are a quorum
	left    bool          // some store has
	reached time.Duration // the latest that any store takes the era to have reached, if heard
	heard   bool
}

// A canvasser holds one canvass at a time, for the callers that came before it.
type canvasser struct {
	calls coalesce.Group[record.Era, canvass]

	// Keeper.mu guards these.
	of     *placement.Map
	quorum []string // the stores that last made one
}

// canvasses reports whether some stores are too few to speak for the network, in which a quorum can be asked.
func (k *Keeper) canvasses(few int) bool {
	stores := len(k.homeMap().InService())
	return few < stores && stores <= mostCanvassed
}

// canvass asks the last quorum, and every store if that fails it.
func (k *Keeper) canvass(ctx context.Context, id record.Era) canvass {
	found, _ := k.canvasser.calls.Do(ctx, id, func(ctx context.Context) (found canvass, _ error) {
		m, c := k.homeMap(), &k.canvasser
		k.mu.Lock()
		quorum, known := c.quorum, c.of == m
		k.mu.Unlock()
		if known {
			if found, _ = k.canvassAmong(ctx, id, m, quorum, straggle, nil); found.quorate {
				return found, nil
			}
		}
		if found, quorum = k.canvassAmong(ctx, id, m, candidates(m), callTimeout, nil); found.quorate {
			k.mu.Lock()
			c.of, c.quorum = m, quorum
			k.mu.Unlock()
		}
		return found, nil
	})
	return found
}

// isAhead reports whether some store had got further than a round that was held after the canvass.
func (c canvass) isAhead(r *round) bool { return c.left || c.heard && c.reached > r.agreed().Hi+margin }

// bearsOut reports whether a quorum agrees with a round, so that those who are ahead of it have racing clocks.
func (k *Keeper) bearsOut(ctx context.Context, id record.Era, r *round) bool {
	m := k.homeMap()
	found, _ := k.canvassAmong(ctx, id, m, candidates(m), callTimeout, r)
	return found.quorate
}

// canvassAmong also returns the stores that it has counted. It counts none that is well ahead of a round, if one is given.
func (k *Keeper) canvassAmong(ctx context.Context, id record.Era, m *placement.Map, stores []string, patience time.Duration, r *round) (found canvass, counted []string) {
	stop, poll := make(chan struct{}), m.Poll()
	defer close(stop)
	gather(ctx, ask(ctx, k, stop, stores, readCall, k.serveRead, readRequest{Era: id, Tracked: true}), patience, func(a reply[readAnswer]) (enough, done bool) {
		t := a.resp.Time
		if t != nil && (!found.heard || t.Lo > found.reached) {
			found.reached, found.heard = t.Lo, true
		}
		if k.hearOf(a.resp.Later); a.resp.Later != nil {
			found.left = true
		} else if a.err == nil && (r == nil || t == nil || t.Lo <= r.agreed().Hi+a.got-r.sent+maxDiscord) {
			counted, found.quorate = append(counted, a.store), poll.Count(a.store)
		}
		return true, found.quorate
	})
	return found, counted
}

// Refresh returns once this store's estimate is sure not to be that of a frozen minority. It is for a
// read, whose barrier meets only a majority of some replicas. Where those are most of the stores, it makes no call.
func (k *Keeper) Refresh(ctx context.Context) error {
	const replicas = 3
	own, known := k.ExactEstimate()
	if !known || !k.canvasses(replicas) {
		return nil
	}
	switch found := k.canvass(ctx, own.Era); {
	case found.left || !found.quorate:
		_, err := k.Now(ctx)
		return err
	case found.heard:
		return k.Heed(ctx, Moment{own.Era, found.reached.Milliseconds()})
	}
	return nil
}
