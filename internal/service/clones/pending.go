package clones

import (
	"hash/maphash"
	"sync"
	"time"
)

// A report is remembered for at least pendingFor, unless mostPending other streams have reported since.
const (
	pendingFor  = time.Minute
	mostPending = 50_000
)

// pending has the last report of each stream that a replica has let through, and that may not be saved yet.
type pending struct {
	mu           sync.Mutex
	young, older map[uint64]mark
	since        time.Time // of young
}

var seed = maphash.MakeSeed()

// admit remembers a run, or returns its refusal.
func (p *pending) admit(r *run) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if age := time.Since(p.since); age > pendingFor || len(p.young) >= mostPending {
		if p.young, p.older, p.since = map[uint64]mark{}, p.young, time.Now(); age > 2*pendingFor {
			p.older = nil
		}
	}
	key := maphash.Comparable(seed, r.Stream)
	last, known := p.young[key]
	if !known {
		last = p.older[key]
	}
	why := r.refusal(last)
	if next := r.Marks[len(r.Marks)-1]; why == "" && next.Seq > last.Seq {
		p.young[key] = next
	}
	return why
}
