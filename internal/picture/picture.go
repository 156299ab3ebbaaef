// Package picture holds, in memory, the claims that can still matter on every
// fact, and the verdicts that follow from them. All of it can be rebuilt from
// the logs, and none of it depends on the order in which records were applied.
//
// Apply only files claims and marks their facts. Settle judges marked facts, in
// the background or when a read needs them. journal/claims-in-memory.md gives
// the reasons for the layout.
package picture

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"entente/internal/record"
	"entente/internal/verdict"
)

// A Picture is one store's partitions under one policy. It is safe for concurrent use.
type Picture struct {
	life        uint64
	policy      atomic.Pointer[verdict.Policy]
	partitions  [record.Partitions]atomic.Pointer[Partition]
	changes     [record.Partitions]atomic.Uint64 // outlive Drop, so that a Mark is never reused
	authorities authorities
	benches     sync.Pool
	sittings    *sittings
}

// New returns an empty picture.
func New(policy *verdict.Policy) *Picture {
	p := &Picture{life: rand.Uint64() | 1, sittings: newSittings()}
	p.policy.Store(policy)
	return p
}

// Policy returns the policy that reads which begin now are made under.
func (p *Picture) Policy() *verdict.Policy { return p.policy.Load() }

// SetPolicy changes the policy, and returns at once. Each partition redoes the
// verdicts that the change can touch when it next settles.
func (p *Picture) SetPolicy(policy *verdict.Policy) { p.policy.Store(policy) }

// Partition returns a partition, which is empty at first.
func (p *Picture) Partition(n record.Partition) *Partition {
	for {
		if part := p.partitions[n].Load(); part != nil {
			return part
		}
		p.partitions[n].CompareAndSwap(nil, &Partition{
			picture: p, changes: &p.changes[n], policy: p.Policy(),
			tables:     tables{lexicon: lexicon{ids: map[string]uint32{}}},
			newsHashes: map[uint32]uint64{},
		})
	}
}

// Drop forgets a partition. Reads that have begun on it finish undisturbed.
func (p *Picture) Drop(n record.Partition) { p.partitions[n].Store(nil) }

// A Partition is the claims and verdicts on one partition's things. It is safe
// for concurrent use.
type Partition struct {
	picture *Picture
	changes *atomic.Uint64

	// settling lets one goroutine at a time judge, so that verdicts are stored in
	// the order of the claims they rest on. It guards policy, and comes before mu.
	settling sync.Mutex
	policy   *verdict.Policy // of the stored verdicts

	// mu guards the rest. It is never held while a fact is judged.
	mu sync.Mutex
	tables
	networks   []string
	names      names
	things     slab[thing]
	thingIndex index
	facts      slab[fact]
	factIndex  index
	crowds     []*crowd
	arena      arena
	edit       editor
	dirty      []uint32

	totals     Totals
	localSum   uint64            // like totals.Digest, but of all that this network's change feed tells
	newsHashes map[uint32]uint64 // of the facts that have had home-only claims or repeats
	escalated  []uint64          // one bit for each fact
	newest     []uint64          // the last change on each page of facts
	atlas
}

// Policy returns the policy of the partition's picture.
func (p *Partition) Policy() *verdict.Policy { return p.picture.Policy() }

// Totals sum up verdicts as they would be without home-only reports, so that
// two networks can compare them.
type Totals struct {
	Digest    record.Sum // of every verdict and its inputs, with their roles and weights
	Facts     int64
	Contested int64 // the facts in the queue, for any reason
}

// Plus returns the totals of two disjoint sets of facts.
func (t Totals) Plus(u Totals) Totals {
	return Totals{t.Digest.Plus(u.Digest), t.Facts + u.Facts, t.Contested + u.Contested}
}

func (t Totals) minus(u Totals) Totals {
	return Totals{t.Digest.Minus(u.Digest), t.Facts - u.Facts, t.Contested - u.Contested}
}
