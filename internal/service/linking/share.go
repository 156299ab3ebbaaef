package linking

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"example.org/entente/internal/federation/freshness"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// Lists that wait for a turn share one round, which begins after they all have. So however many they are, each waits only for
// the round in hand and for its own. A round that has begun is finished without its readers, and leaves less to the next.

// A queue is the rounds that have not begun.
type queue struct {
	mu     sync.Mutex // also guards their cuts, and the count of any round's readers
	rounds []*round
}

// An audience is the readers of a round.
type audience struct {
	readers int
	awaited context.Context // ends when they have all left
	desert  context.CancelFunc
	ended   chan struct{}
	err     error // once it has ended
}

// join returns a round that does all that a new one would, and has not begun. The caller must leave it.
func (s *Service) join(ctx context.Context, r *round) *round {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, waiting := range q.rounds {
		if waiting.takeOn(r) {
			waiting.readers++
			return waiting
		}
	}
	ctx = context.WithoutCancel(ctx)
	r.readers, r.ended, q.rounds = 1, make(chan struct{}), append(q.rounds, r)
	if r.awaited, r.desert = context.WithCancel(ctx); r.AtLeisure {
		ctx = r.awaited
	}
	go s.play(ctx, r)
	return r
}

func (q *queue) leave(r *round) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if r.readers--; r.readers == 0 {
		q.remove(r)
		r.desert()
	}
}

// begin lets no more readers join a round.
func (q *queue) begin(r *round) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.remove(r)
	r.digest = r.cut.digest()
}

func (q *queue) remove(r *round) {
	q.rounds = slices.DeleteFunc(q.rounds, func(other *round) bool { return other == r })
}

// end tells the readers, and returns once they have left.
func (a *audience) end(err error) {
	a.err = err
	close(a.ended)
	<-a.awaited.Done()
}

// takeOn has a round do another's work too, if it can, and reports whether it will.
func (r *round) takeOn(other *round) bool {
	if r.policy != other.policy || r.near != other.near || r.HostsOnly != other.HostsOnly || r.AtLeisure != other.AtLeisure || r.Began.Stale != other.Began.Stale {
		return false
	}
	// A stale read must not fail for a partition that only another needs.
	if r.Began.Stale && (!slices.Equal(r.asked, other.asked) || !slices.Equal(record.PartitionsWhere(r.passesOver), record.PartitionsWhere(other.passesOver))) {
		return false
	}
	if bearsOut(r.store, other.Began.Imports, r.Began.Imports) {
		r.Began.Imports = other.Began.Imports
	} else if !bearsOut(r.store, r.Began.Imports, other.Began.Imports) {
		return false
	}
	for p, theirs := range other.Versions {
		// Nothing says which is the later, so it takes one that no partition has, and has to ask.
		v := &r.Versions[p]
		if v.Picture != theirs.Picture {
			v.Picture = rand.Uint64() | 1
		}
		if v.Twins != theirs.Twins {
			v.Twins = rand.Uint64() | 1
		}
		if r.held[p] == nil {
			r.held[p] = other.held[p]
		}
	}
	r.IDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.IDs, other.IDs))))
	if r.Basis != other.Basis {
		r.Basis = rand.Uint64()
	}
	r.asked = slices.Compact(slices.Sorted(slices.Values(append(r.asked, other.asked...))))
	return true
}

// bearsOut reports whether a replica that has reached some import points has surely reached some others.
func bearsOut(s *store.Store, these, others imports) bool {
	reached, err := freshness.Parse(these)
	least, errOthers := freshness.Parse(others)
	for origin, point := range least.Imports {
		if at := reached.Imports[origin]; at.Era != point.Era || at.MS < point.MS {
			return false
		}
	}
	return err == nil && errOthers == nil && s.Freshness.Reaches(reached, least.Pictures)
}
