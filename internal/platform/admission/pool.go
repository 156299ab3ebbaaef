// Package admission shares something scarce fairly between the sources that ask
// for it, and turns away early those that would wait too long.
package admission

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
)

const (
	// LongestWait is how long a caller waits for room. Clients count on hearing by then.
	LongestWait = 3 * time.Second
	// A caller that is expected to wait longer than worthWaiting is refused at once.
	worthWaiting = 2 * time.Second

	// A longer wait would spare more refusals, and leave callers away long after there is room again.
	shortestRetry, longestRetry = time.Second, 4 * time.Second

	// Callers that come straight back can take all of a store with their refusals. So once a second has had
	// quickRefusals of those beyond two for each pass that left, the rest hear only after heldRefusal.
	quickRefusals, heldRefusal = 100, 2 * time.Second
)

// Full is the error of a caller that was refused.
type Full struct {
	// RetryAfter is when it should come back. Those who are refused together are
	// told different times, so that they return at about the pace at which work ends.
	RetryAfter time.Duration
}

func (Full) Error() string { return "there is no room for more work" }

// A Pool is a weighted semaphore with a fair share for each source.
//
// A source gets more only while it holds less than is free. So one source alone
// gets half, n sources get 1/(n+1) each, and a newcomer finds room unless a
// crowd has filled the pool. The last to enter may overhang the capacity, so nothing
// is too large for it. Sources that wait take turns. As in fq_codel, one that has asked for nothing
// else need not wait for a whole round: every other turn is for those.
type Pool struct {
	mu               sync.Mutex
	capacity, used   int64
	inside, waiting  int // passes
	shares           map[string]*share
	turns, newcomers list.List // of the shares that have a queue; each is in one
	newcomersTurn    bool
	stay             time.Duration // the running mean of how long a pass is held
	counting         time.Time     // since when refusals have been counted
	refusals         int           // less two for each pass that has left
	booked           time.Time     // when the last caller that was refused is due back
}

// A share is what one source holds and waits for.
type share struct {
	source string
	held   int64
	queue  list.List // of *Pass
	line   *list.List
	turn   *list.Element
}

// A Pass is one caller's place in a pool.
type Pass struct {
	Admitted time.Time

	pool   *Pool
	share  *share
	weight int64
	called chan struct{}
}

// New returns a pool. Its capacity is in the unit of its callers' weights.
func New(capacity int64) *Pool { return &Pool{capacity: capacity, shares: map[string]*share{}} }

// Enter waits for room for a positive weight. It fails with Full, or with the error of ctx.
func (p *Pool) Enter(ctx context.Context, source string, weight int64) (*Pass, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pass := p.try(source, weight)
	if !pass.Admitted.IsZero() {
		return pass, nil
	}
	s := pass.share
	// Each other source that waits gets as many turns as this one needs.
	if ahead := min(p.waiting, (s.queue.Len()+1)*(p.turns.Len()+p.newcomers.Len())); time.Duration(ahead)*p.pace() > worthWaiting {
		if p.forget(s); p.refusingMany() {
			p.mu.Unlock()
			host.Sleep(ctx, heldRefusal)
			p.mu.Lock()
		}
		return nil, p.refuse()
	}
	defer p.forget(s)
	pass.called = make(chan struct{})
	place := s.queue.PushBack(pass)
	if p.waiting++; s.turn == nil {
		if s.held == 0 {
			s.join(&p.newcomers)
		} else {
			s.join(&p.turns)
		}
	}
	p.mu.Unlock()
	timer := time.NewTimer(LongestWait)
	defer timer.Stop()
	select {
	case <-pass.called:
	case <-timer.C:
	case <-ctx.Done():
	}
	p.mu.Lock()
	if !pass.Admitted.IsZero() {
		return pass, nil
	}
	if p.dequeue(s, place); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, p.refuse()
}

// TryEnter is Enter without the wait.
func (p *Pool) TryEnter(source string, weight int64) (*Pass, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pass := p.try(source, weight)
	if pass.Admitted.IsZero() {
		p.forget(pass.share)
		return nil, Full{shortestRetry}
	}
	return pass, nil
}

// HasRoom reports whether a source would now get in without waiting.
func (p *Pool) HasRoom(source string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hasRoom(cmp.Or(p.shares[source], &share{}))
}

// Leave gives a pass's room to those who wait.
func (pass *Pass) Leave() {
	p := pass.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refusals -= 2
	p.stay += (time.Since(pass.Admitted) - p.stay) / 8
	p.used, p.inside, pass.share.held = p.used-pass.weight, p.inside-1, pass.share.held-pass.weight
	p.forget(pass.share)
	p.callNext()
}

// Resize sets the capacity to what resize makes of it. crowded says whether anyone is waiting.
func (p *Pool) Resize(resize func(capacity int64, crowded bool) int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.capacity = resize(p.capacity, p.waiting > 0)
	p.callNext()
}

// try returns a pass, which is admitted if its source has room. It passes nobody
// by: whoever still waits has none.
func (p *Pool) try(source string, weight int64) *Pass {
	s := p.shares[source]
	if s == nil {
		s = &share{source: source}
		p.shares[source] = s
	}
	pass := &Pass{pool: p, share: s, weight: weight}
	if p.hasRoom(s) {
		p.admit(pass)
	}
	return pass
}

func (p *Pool) hasRoom(s *share) bool { return s.held < p.capacity-p.used }

func (p *Pool) admit(pass *Pass) {
	pass.Admitted = time.Now()
	p.used, p.inside, pass.share.held = p.used+pass.weight, p.inside+1, pass.share.held+pass.weight
}

// callNext admits from each source in turn, until none that waits has room.
func (p *Pool) callNext() {
	for passed := 0; (passed < p.turns.Len() || p.newcomers.Len() > 0) && p.used < p.capacity; {
		line := &p.turns
		if p.newcomersTurn = !p.newcomersTurn; p.newcomers.Len() > 0 && (p.newcomersTurn || passed >= p.turns.Len()) {
			line = &p.newcomers
		}
		s := line.Front().Value.(*share)
		if s.join(&p.turns); !p.hasRoom(s) {
			passed++
			continue
		}
		pass := p.dequeue(s, s.queue.Front())
		p.admit(pass)
		close(pass.called)
		passed = 0
	}
}

// join puts a share at the back of a line.
func (s *share) join(line *list.List) {
	if s.turn != nil {
		s.line.Remove(s.turn)
	}
	s.line, s.turn = line, line.PushBack(s)
}

func (p *Pool) dequeue(s *share, place *list.Element) *Pass {
	pass := s.queue.Remove(place).(*Pass)
	if p.waiting--; s.queue.Len() == 0 {
		s.line.Remove(s.turn)
		s.turn = nil
	}
	return pass
}

func (p *Pool) forget(s *share) {
	if s.held == 0 && s.turn == nil {
		delete(p.shares, s.source)
	}
}

// pace is the time from one pass's leaving to the next, by Little's law.
func (p *Pool) pace() time.Duration { return p.stay / time.Duration(max(p.inside, 1)) }

// refusingMany counts a caller that is not worth its wait, and reports whether there have been many lately.
func (p *Pool) refusingMany() bool {
	if time.Since(p.counting) >= time.Second {
		p.counting, p.refusals = time.Now(), 0
	}
	p.refusals++
	return p.refusals > quickRefusals
}

func (p *Pool) refuse() Full {
	wait := min(max(time.Until(p.booked)+p.pace(), shortestRetry), longestRetry)
	p.booked = time.Now().Add(wait)
	return Full{wait}
}
