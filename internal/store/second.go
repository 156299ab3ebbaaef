package store

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// A seconding has one other replica repeat the importer's pass over some blocks. The rest are sent the importer's
// reduction, and take it if the second tells them that it has made the same. See journal/two-work-and-one-borrows.md.
type seconding struct {
	Number   uint64 // random
	Second   string
	Patience time.Duration // for its word

	// These are only for the rest. The run follows the blocks' bodies.
	Reduction *logstore.SharedReduction `cbor:",omitempty"`
	RunSize   int                       `cbor:",omitempty"`
}

// newSeconding chooses the replica that has the fewest passes to make, so a slow one is spared.
// It returns nil if the blocks are of no pass, or no replica would be left to borrow.
func (s *Store) newSeconding(c verify.Consignment, replicas []string) *seconding {
	if c.Reduction == nil {
		return nil
	}
	ring := slices.Sorted(slices.Values(replicas))
	at := slices.Index(ring, s.name) + 1
	var others []*peer
	for _, name := range slices.Concat(ring[at:], ring[:at]) {
		if p := s.peer(name); !p.Self() && !p.StoresNothing() && !p.Out() {
			others = append(others, p)
		}
	}
	if len(others) < 2 {
		return nil
	}
	second := slices.MinFunc(others, func(a, b *peer) int { return cmp.Compare(a.seconding.Load(), b.seconding.Load()) })
	second.seconding.Add(1)
	return &seconding{Number: rand.Uint64(), Second: second.Name, Patience: time.Second + 3*c.Took}
}

// join gives a request its part in a seconding, which may be nil. It follows the last add.
func (req *putRequest) join(sec *seconding, to *peer, r *logstore.Reduction) (answered func()) {
	if req.Seconding = sec; sec != nil && sec.Second == to.Name {
		return func() { to.seconding.Add(-1) }
	} else if sec != nil {
		shared := r.Share()
		req.Load(shared.Run)
		req.Seconding = new(*sec)
		req.Seconding.Reduction, req.Seconding.RunSize, shared.Run = shared, len(shared.Run), nil
	}
	return func() {}
}

// borrower returns how this store may come by a reduction of a request's blocks without making one, or nil. It follows consignment.
func (s *Store) borrower(ctx context.Context, req *putRequest, c verify.Consignment) func() *logstore.Reduction {
	sec := req.Seconding
	if sec == nil || sec.Reduction == nil {
		return nil
	}
	sec.Reduction.Run, _ = req.Unload(sec.RunSize) // without it, the digests differ
	return func() *logstore.Reduction {
		asking, cancel := context.WithTimeout(ctx, sec.Patience)
		defer cancel()
		digest, err := peers.Ask(asking, s.peers.Get(sec.Second), (*peers.Peer).Out, callSeconded, s.seconded.await, sec.Number)
		const onItsWay = 200 * time.Millisecond
		if err != nil || len(s.ledger.Await(ctx, sec.Reduction.Added.Spans, onItsWay)) > 0 {
			return nil
		}
		defer s.cores.take(c.Blocks[0].Span.Log.Lane)() // it may have to count what it holds
		return s.ledger.Borrow(c.Blocks, sec.Reduction, digest)
	}
}

// callSeconded waits for the digest of the reduction that a store makes as a second. That is zero if it has made none.
const callSeconded rpc.Method[uint64, record.Sum] = "store/seconded"

// seconded has those digests for a while, by the numbers of their secondings.
type seconded struct {
	mu      sync.Mutex
	digests map[uint64]*secondedDigest
}

type secondedDigest struct {
	once  sync.Once
	known chan struct{}
	sum   record.Sum
}

func (all *seconded) find(number uint64) *secondedDigest {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.digests == nil {
		all.digests = map[uint64]*secondedDigest{}
	}
	if all.digests[number] == nil {
		all.digests[number] = &secondedDigest{known: make(chan struct{})}
		time.AfterFunc(putTimeout, func() {
			all.mu.Lock()
			defer all.mu.Unlock()
			delete(all.digests, number)
		})
	}
	return all.digests[number]
}

// tell gives the second's reduction, which may be nil. Only its first word counts.
func (all *seconded) tell(sec *seconding, r *logstore.Reduction) {
	if sec != nil && sec.Reduction == nil {
		d := all.find(sec.Number)
		d.once.Do(func() {
			d.sum = r.Digest()
			close(d.known)
		})
	}
}

func (all *seconded) await(ctx context.Context, number uint64) (record.Sum, error) {
	d := all.find(number)
	select {
	case <-d.known:
		return d.sum, nil
	case <-ctx.Done():
		return record.Sum{}, context.Cause(ctx)
	}
}
