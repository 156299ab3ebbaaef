package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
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

// An assignment is the partitions that one holder is to do.
type assignment struct {
	parts []record.Partition
	last  bool // some partition has no other holder in good health
}

func (sc scatter) pass(ctx context.Context, l layout, parts []record.Partition, tried []string) (left []record.Partition, err error) {
	if len(parts) != 1 {
		return sc.divide(ctx, l, parts, tried)
	}
	name, last := sc.choose(l, parts[0], tried, func(name string) bool { return sc.avoids(sc.store.peer(name)) })
	if name == "" {
		return parts, errNoReplica
	}
	return sc.assign(ctx, l, name, assignment{parts, last}, tried)
}

// divide is a pass over many partitions, whose holders work at once.
func (sc scatter) divide(ctx context.Context, l layout, parts []record.Partition, tried []string) (left []record.Partition, err error) {
	var names []string
	groups, suspects := map[string]assignment{}, map[string]bool{}
	suspect := func(name string) bool {
		if _, known := suspects[name]; !known {
			suspects[name] = sc.avoids(sc.store.peer(name))
		}
		return suspects[name]
	}
	for _, p := range parts {
		name, last := sc.choose(l, p, tried, suspect)
		if name == "" {
			left, err = append(left, p), errNoReplica
			continue
		}
		a, known := groups[name]
		if groups[name] = (assignment{append(a.parts, p), a.last || last}); !known {
			names = append(names, name)
		}
	}
	var mu sync.Mutex
	do := func(name string) {
		if undone, why := sc.assign(ctx, l, name, groups[name], tried); len(undone) > 0 {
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

// assign tries one holder, and then the others for what that leaves undone.
func (sc scatter) assign(ctx context.Context, l layout, name string, a assignment, tried []string) ([]record.Partition, error) {
	giveUp := (*peer).suspect
	if a.last {
		giveUp = (*peer).stalled
	} else if sc.loyal {
		giveUp = (*peer).out
	}
	undone, why := sc.try(ctx, sc.store.peer(name), giveUp, a.parts)
	if len(undone) > 0 && ctx.Err() == nil && !final(why) {
		var next error
		if undone, next = sc.pass(ctx, l, undone, append(slices.Clip(tried), name)); final(next) {
			why = next
		}
	}
	return undone, why
}

func (sc scatter) avoids(p *peer) bool {
	if sc.loyal {
		return p.out()
	}
	return p.suspect()
}

// choose returns the first untried holder in good health, or else any that is
// not known to be useless.
func (sc scatter) choose(l layout, p record.Partition, tried []string, suspect func(name string) bool) (best string, last bool) {
	preferred := ""
	if sc.prefer != nil {
		preferred = sc.prefer(p)
	}
	healthy, fallback := 0, ""
	for _, name := range l.holders(p) {
		if slices.Contains(tried, name) {
			continue
		}
		if !suspect(name) {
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
