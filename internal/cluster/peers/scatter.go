package peers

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

// A Scatter gets something done for each of some partitions by one of its
// holders, trying the next whenever one fails or goes quiet.
type Scatter struct {
	Peers    *Table
	Prefer   func(record.Partition) string // a holder to try first; may be nil
	Patience time.Duration                 // how long to keep starting over
	Loyal    bool                          // pass over only a holder that has failed, and not one that is slow

	// Try returns the partitions that the peer did not do, and why.
	Try func(ctx context.Context, to *Peer, giveUp GiveUp, parts []record.Partition) ([]record.Partition, error)
}

var errNoReplica = fmt.Errorf("%w: no store holds this partition", rpc.ErrUnavailable)

// Run returns the partitions that no holder did, and the last reason.
func (sc Scatter) Run(ctx context.Context, parts []record.Partition) (left []record.Partition, err error) {
	start := time.Now()
	for wait := 5 * time.Millisecond; ; wait = min(2*wait, 400*time.Millisecond) {
		if parts, err = sc.pass(ctx, sc.Peers.Layout(), parts, nil); len(parts) == 0 {
			return nil, nil
		}
		if Final(err) {
			return parts, err
		}
		if time.Since(start)+wait > sc.Patience || !host.Sleep(ctx, wait) {
			if !errors.Is(err, rpc.ErrUnavailable) && !errors.Is(err, rpc.ErrOverloaded) {
				err = fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
			}
			return parts, err
		}
	}
}

// Final reports whether every holder would give the same error.
func Final(err error) bool { return errors.Is(err, rpc.ErrRefused) }

// An assignment is the partitions that one holder is to do.
type assignment struct {
	parts []record.Partition
	last  bool // some partition has no other holder in good health
}

func (sc Scatter) pass(ctx context.Context, l Layout, parts []record.Partition, tried []string) (left []record.Partition, err error) {
	if len(parts) != 1 {
		return sc.divide(ctx, l, parts, tried)
	}
	name, last := sc.choose(l, parts[0], tried, func(name string) bool { return sc.avoids(sc.Peers.Get(name)) })
	if name == "" {
		return parts, errNoReplica
	}
	return sc.assign(ctx, l, name, assignment{parts, last}, tried)
}

// divide is a pass over many partitions, whose holders work at once.
func (sc Scatter) divide(ctx context.Context, l Layout, parts []record.Partition, tried []string) (left []record.Partition, err error) {
	var names []string
	groups, suspects := map[string]assignment{}, map[string]bool{}
	suspect := func(name string) bool {
		if _, known := suspects[name]; !known {
			suspects[name] = sc.avoids(sc.Peers.Get(name))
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
			wg.Add(1)
			host.Go(func() { defer wg.Done(); do(name) })
		}
	}
	wg.Wait()
	return left, err
}

// assign tries one holder, and then the others for what that leaves undone.
func (sc Scatter) assign(ctx context.Context, l Layout, name string, a assignment, tried []string) ([]record.Partition, error) {
	giveUp := (*Peer).Suspect
	if a.last {
		giveUp = (*Peer).Stalled
	} else if sc.Loyal {
		giveUp = (*Peer).Out
	}
	undone, why := sc.Try(ctx, sc.Peers.Get(name), giveUp, a.parts)
	if len(undone) > 0 && ctx.Err() == nil && !Final(why) {
		var next error
		if undone, next = sc.pass(ctx, l, undone, append(slices.Clip(tried), name)); Final(next) {
			why = next
		}
	}
	return undone, why
}

func (sc Scatter) avoids(p *Peer) bool {
	if sc.Loyal {
		return p.Out()
	}
	return p.Suspect()
}

// choose returns the first untried holder in good health, or else any that is
// not known to be useless.
func (sc Scatter) choose(l Layout, p record.Partition, tried []string, suspect func(name string) bool) (best string, last bool) {
	preferred := ""
	if sc.Prefer != nil {
		preferred = sc.Prefer(p)
	}
	healthy, fallback := 0, ""
	for _, name := range l.Holders(p) {
		if slices.Contains(tried, name) {
			continue
		}
		if !suspect(name) {
			if healthy++; best == "" || name == preferred {
				best = name
			}
		} else if fallback == "" && !sc.Peers.Get(name).Stalled() {
			fallback = name
		}
	}
	if best == "" {
		best = fallback
	}
	return best, healthy <= 1
}
