package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// A pass is blocks of one partition, origin and lane that are verified, counted and reduced together.
// One begins when the last has been stored, so that its tally covers that too. Until then, and
// until it has a core, it takes in whatever else arrives for the partition.
type pass struct {
	blocks []block.Block
	begun  bool

	stored chan struct{}
	err    error          // set before stored closes
	users  sync.WaitGroup // see Config.Put
}

// A passKey names the partner too, since checking blocks can wait for whoever sent
// them; and the lane, since an urgent block must not wait for a bulk one's core.
type passKey struct {
	partner, origin string
	partition       record.Partition
	lane            frontier.Lane
}

// passes has the latest pass of each key, until it has been stored.
type passes struct {
	mu     sync.Mutex
	latest map[passKey]*pass

	underWay [record.Partitions]atomic.Int32 // this store's own, and those that it makes for an importer
}

// track counts a pass as under way until it is done, or until ctx ends because its importer has given up on this store.
func (all *passes) track(ctx context.Context, p record.Partition) (done func()) {
	all.underWay[p].Add(1)
	stop := context.AfterFunc(ctx, func() { all.underWay[p].Add(-1) })
	return func() {
		if stop() {
			all.underWay[p].Add(-1)
		}
	}
}

// AwaitPasses waits for as long as a pass is under way that may bring some of the spans. It returns those that are still lacking.
func (v *Verifier) AwaitPasses(ctx context.Context, spans []frontier.Span) []frontier.Span {
	const again = 20 * time.Millisecond // a pass that fails changes no log
	for {
		changed := v.Ledger.Changed()
		spans = v.Ledger.Lacks(spans...)
		if !slices.ContainsFunc(spans, func(span frontier.Span) bool {
			return span.Log.Origin != v.home && v.passes.underWay[span.Log.Partition].Load() > 0
		}) || !host.Pause(ctx, again, changed) {
			return spans
		}
	}
}

// The limits of a pass bound the memory for its decoders and imprints.
const (
	passBlocks  = 64
	passRecords = 3 * column.MaxRecords
)

func (p *pass) hasRoom(blocks []block.Block) bool {
	return !p.begun && len(p.blocks)+len(blocks) <= passBlocks && block.Count(p.blocks)+block.Count(blocks) <= passRecords
}

// divideIntoPasses returns the blocks that are worth a pass, in groups that fit one, and the rest.
func divideIntoPasses(blocks []block.Block) (groups [][]block.Block, rest []block.Block) {
	var all []*pass
	open := map[passKey]*pass{}
	for i, b := range blocks {
		if !b.Span.Valid() || !b.Span.Log.Lane.Shared() || b.Span.Len() > column.MaxRecords {
			rest = append(rest, b)
			continue
		}
		key := keyOf("", b)
		if open[key] == nil || !open[key].hasRoom(blocks[i:i+1]) {
			open[key] = new(pass)
			all = append(all, open[key])
		}
		open[key].blocks = append(open[key].blocks, b)
	}
	for _, p := range all {
		if block.Count(p.blocks) >= logstore.ManyRecords {
			groups = append(groups, p.blocks)
		} else {
			rest = append(rest, p.blocks...)
		}
	}
	return groups, rest
}

func keyOf(partner string, b block.Block) passKey {
	return passKey{partner, b.Span.Log.Origin, b.Span.Log.Partition, b.Span.Log.Lane}
}

// join adds blocks to the pass that has yet to begin. If it has to make one, the caller leads it, after before.
func (all *passes) join(key passKey, blocks []block.Block) (p, before *pass, leads bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if before = all.latest[key]; before != nil && before.hasRoom(blocks) {
		before.blocks = append(before.blocks, blocks...)
		return before, nil, false
	}
	if all.latest == nil {
		all.latest = map[passKey]*pass{}
	}
	all.latest[key] = &pass{blocks: slices.Clone(blocks), stored: make(chan struct{})}
	return all.latest[key], before, true
}

func (all *passes) begin(p *pass) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p.begun = true
}

func (all *passes) end(key passKey, p *pass) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if close(p.stored); all.latest[key] == p {
		delete(all.latest, key)
	}
}

// admitInPass is Admit for a group from divideIntoPasses. It returns the pass that stored it.
func (v *Verifier) admitInPass(partner string, from rpc.Endpoint, blocks []block.Block) *pass {
	key := keyOf(partner, blocks[0])
	p, before, leads := v.passes.join(key, blocks)
	if !leads {
		<-p.stored
		return p
	}
	defer v.passes.end(key, p)
	defer v.passes.track(v.ctx, key.partition)()
	// Its verdicts wait, or they would be judged again for each pass.
	defer v.Arriving(blocks[0].Span)()
	if before != nil {
		<-before.stored
	}
	began := time.Now()
	done := v.Core(blocks[0].Span.Log.Lane)
	v.passes.begin(p)
	checks := checksOf(p.blocks)
	reduction, _ := v.Ledger.Reduce(checks) // with none, each block is verified by itself, which says what is wrong
	done()
	p.err = v.admitChecked(partner, from, checks, Consignment{Reduction: reduction, Took: time.Since(began)}, v.Keeper.Admit, &p.users)
	return p
}

// admitInPasses is admitInPass for several groups at once. It adds their puts to users.
func (v *Verifier) admitInPasses(partner string, from rpc.Endpoint, groups [][]block.Block, users *sync.WaitGroup) (wait func() error) {
	var storing sync.WaitGroup
	errs := make([]error, len(groups))
	for i, group := range groups {
		storing.Go(func() {
			p := v.admitInPass(partner, from, group)
			errs[i] = p.err
			users.Go(p.users.Wait)
		})
	}
	return func() error { storing.Wait(); return errors.Join(errs...) }
}

// Follow readies blocks that another replica has verified, and calls keep with them. If they are those of a pass,
// this replica makes its own reduction, unless borrow is not nil and gives one. With none, they are unpacked one by one.
func (v *Verifier) Follow(ctx context.Context, c Consignment, pass bool, borrow func() *logstore.Reduction, keep func(Consignment) error) error {
	for i := range c.Blocks {
		// The importer may lack a history that a majority holds.
		if err := v.checkHistory(&c.Blocks[i]); err != nil {
			return fmt.Errorf("%w: %w", rpc.ErrRefused, err)
		}
	}
	if pass && len(v.Ledger.Lacks(block.Spans(c.Blocks)...)) > 0 {
		first := c.Blocks[0].Span
		defer v.Arriving(first)()
		defer v.passes.track(ctx, first.Log.Partition)()
		if borrow != nil {
			c.Reduction = borrow()
		}
		if c.Reduction != nil {
			v.Borrowed.Add(int64(block.Count(c.Blocks)))
		} else {
			done := v.Core(first.Log.Lane)
			c.Reduction, _ = v.Ledger.ReduceVerified(c.Blocks)
			done()
		}
	}
	return keep(c)
}
