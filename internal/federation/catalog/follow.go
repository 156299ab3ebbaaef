package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A follower is the receiving end of one relay's pushes. The catalog's mutex guards it.
type follower struct {
	wanted map[inventory.Subject]time.Time // when each was last asked for
	reopen context.CancelCauseFunc         // of the open call, or nil
}

// wantedFor is how long a subject is followed after it was last asked for.
const wantedFor = 2 * pollGap

var errReopen = errors.New("it is to be opened afresh")

// follow has a relay push a subject's inventories. The caller holds c.mu.
func (c *Catalog) follow(relay string, of inventory.Subject) {
	f := c.followers[relay]
	if f == nil {
		f = &follower{wanted: map[inventory.Subject]time.Time{}}
		c.followers[relay] = f
		go c.runFollower(relay, f)
	}
	if _, followed := f.wanted[of]; !followed && f.reopen != nil {
		f.reopen(errReopen)
	}
	f.wanted[of] = time.Now()
}

// runFollower ends when nothing is wanted of the relay.
func (c *Catalog) runFollower(relay string, f *follower) {
	const gather, afterFailure = 20 * time.Millisecond, time.Second
	whole := map[inventory.Subject]bool{} // those whose last update did not fit what is held
	for wait := gather; host.Sleep(c.ctx, wait); {
		ctx, cancel := context.WithCancelCause(c.ctx)
		c.mu.Lock()
		maps.DeleteFunc(f.wanted, func(_ inventory.Subject, at time.Time) bool { return time.Since(at) > wantedFor })
		subjects := slices.Collect(maps.Keys(f.wanted))
		if f.reopen = cancel; len(subjects) == 0 {
			delete(c.followers, relay)
		}
		c.mu.Unlock()
		if len(subjects) == 0 {
			cancel(nil)
			return
		}
		err := c.listen(ctx, relay, f, subjects, whole)
		if wait = gather; !errors.Is(cmp.Or(context.Cause(ctx), err), errReopen) {
			c.Log.Debug("follow inventories", "network", relay, "error", err)
			wait = afterFailure
		}
		cancel(nil)
	}
}

// listen takes pushes until the call breaks, or some subject is no longer wanted. It also ends if none brings news, since another store may have some.
func (c *Catalog) listen(ctx context.Context, relay string, f *follower, subjects []inventory.Subject, whole map[inventory.Subject]bool) error {
	bases, reqs := make([]*inventory.Inventory, len(subjects)), make([]Request, len(subjects))
	for i, of := range subjects {
		known := c.Known(of)
		if bases[i] = known; whole[of] {
			bases[i] = &inventory.Inventory{Subject: of}
		}
		reqs[i] = Request{Subject: of, Have: known.Head.Point(), Summary: bases[i].Summary()}
	}
	calling, watchdog := host.NewWatchdog(ctx, 6*pollGap)
	defer watchdog.Stop()
	var from rpc.Endpoint
	var stream io.ReadCloser
	if err := c.inTurn(relay, func(store rpc.Endpoint) (err error) {
		from = store
		stream, err = callFollow.Open(calling, store, reqs)
		return err
	}); err != nil {
		return err
	}
	defer stream.Close()
	for in, news := watchdog.Watch(stream), time.Now(); !c.hasLapsed(f) && time.Since(news) < 3*pollGap; {
		var p push
		if err := rpc.Receive(in, &p); err != nil {
			return err
		} else if len(p.Updates) == 0 {
			continue
		} else if err := c.HeedPartner(ctx, from, p.Governance); err != nil {
			return err
		}
		var misfit error
		news = time.Now()
		for _, u := range p.Updates {
			if u.Request < 0 || u.Request >= len(subjects) || u.Update == nil && u.Change == nil {
				return fmt.Errorf("%s pushes an inventory that was not asked for", relay)
			}
			of, base := subjects[u.Request], bases[u.Request]
			v, err := u.applyTo(base)
			if err == nil {
				bases[u.Request], err = v, c.takePushed(ctx, v, relay)
			}
			if whole[of] = err != nil; err != nil && len(base.Spans) == 0 {
				c.Fault(relay, err) // the other subjects may be good
			} else if err != nil {
				misfit = errReopen
			}
		}
		if misfit != nil {
			return misfit
		}
	}
	return errReopen
}

// takePushed fails only for an inventory that does not verify. One that lacks some document is passed over, since the next will follow.
func (c *Catalog) takePushed(ctx context.Context, v *inventory.Inventory, relay string) error {
	if known := c.Known(v.Subject).Head; known.Era == v.Head.Era && known.MS >= v.Head.MS {
		return nil // another relay was sooner
	}
	genuine, err := c.take(ctx, v, inquiry{subject: v.Subject, network: relay}, nil)
	if genuine && err != nil {
		c.Log.Debug("take an inventory", "of", v.Subject.Network, "network", relay, "error", err)
		return nil
	}
	return err
}

func (c *Catalog) hasLapsed(f *follower) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(f.wanted)), func(at time.Time) bool { return time.Since(at) > wantedFor })
}
