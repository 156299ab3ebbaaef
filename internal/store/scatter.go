package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"entente/internal/host"
	"entente/internal/record"
	"entente/internal/rpc"
)

// A scatter gets something done for each of some partitions by one of its
// holders, trying the next whenever one fails or goes quiet.
type scatter struct {
	store    *Store
	prefer   func(record.Partition) string // a holder to try first; may be nil
	patience time.Duration                 // how long to keep starting over
	loyal    bool                          // pass over only a holder that has failed, and not one that is slow

	// try returns the partitions that the peer did not do, and why.
	try func(ctx context.Context, to *peer, giveUp func(*peer) bool, parts []record.Partition) ([]record.Partition, error)
}

var errNoReplica = fmt.Errorf("%w: no store holds this partition", rpc.ErrUnavailable)

// run returns the partitions that no holder did, and the last reason.
func (sc scatter) run(ctx context.Context, parts []record.Partition) (left []record.Partition, err error) {
	start := time.Now()
	for wait := 5 * time.Millisecond; ; wait = min(2*wait, 400*time.Millisecond) {
		if parts, err = sc.pass(ctx, sc.store.layout(), parts, nil); len(parts) == 0 {
			return nil, nil
		}
		if final(err) {
			return parts, err
		}
		if time.Since(start)+wait > sc.patience || !host.Sleep(ctx, wait) {
			if !errors.Is(err, rpc.ErrUnavailable) && !errors.Is(err, rpc.ErrOverloaded) {
				err = fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
			}
			return parts, err
		}
	}
}

// final reports whether every holder would give the same error.
func final(err error) bool { return errors.Is(err, rpc.ErrRefused) }

func (sc scatter) pass(ctx context.Context, l layout, parts []record.Partition, tried []string) (left []record.Partition, err error) {
	type group struct {
		parts []record.Partition
		last  bool // some partition has no other holder in good health
	}
	var names []string
	groups := map[string]*group{}
	suspects := map[string]bool{}
	for _, p := range parts {
		name, last := sc.choose(l, p, tried, suspects)
		if name == "" {
			left, err = append(left, p), errNoReplica
			continue
		}
		if groups[name] == nil {
			groups[name], names = &group{}, append(names, name)
		}
		groups[name].parts, groups[name].last = append(groups[name].parts, p), groups[name].last || last
	}
	var mu sync.Mutex
	do := func(name string) {
		giveUp := sc.avoids
		if groups[name].last {
			giveUp = (*peer).stalled
		}
		undone, why := sc.try(ctx, sc.store.peer(name), giveUp, groups[name].parts)
		if len(undone) > 0 && ctx.Err() == nil && !final(why) {
			var next error
			if undone, next = sc.pass(ctx, l, undone, append(slices.Clip(tried), name)); final(next) {
				why = next
			}
		}
		if len(undone) > 0 {
			mu.Lock()
			defer mu.Unlock()
			left, err = append(left, undone...), why
		}
	}
	var wg sync.WaitGroup
	for i, name := range names {
		if i == len(names)-1 {
			do(name)
		} else {
			wg.Go(func() { do(name) })
		}
	}
	wg.Wait()
	return left, err
}

func (sc scatter) avoids(p *peer) bool {
	if sc.loyal {
		return p.down() || p.stalled()
	}
	return p.suspect()
}

// choose returns the first untried holder in good health, or else any that is
// not known to be useless.
func (sc scatter) choose(l layout, p record.Partition, tried []string, suspects map[string]bool) (best string, last bool) {
	preferred := ""
	if sc.prefer != nil {
		preferred = sc.prefer(p)
	}
	healthy, fallback := 0, ""
	for _, name := range l.holders(p) {
		if slices.Contains(tried, name) {
			continue
		}
		suspect, known := suspects[name]
		if !known {
			suspect = sc.avoids(sc.store.peer(name))
			suspects[name] = suspect
		}
		if !suspect {
			if healthy++; best == "" || name == preferred {
				best = name
			}
		} else if fallback == "" && !sc.store.peer(name).stalled() {
			fallback = name
		}
	}
	if best == "" {
		best = fallback
	}
	return best, healthy <= 1
}
