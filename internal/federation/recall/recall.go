// Package recall keeps from partners the shareable records that turn out to give a secret away, unless one has them already.
// internal/model/homeonly/README.md states the rules, and package logstore hides what is recalled.
//
// Invariants:
//
//   - No record is changed or dropped. A mark is only ever added, and a record that has crossed is never recalled again.
//   - A record counts as having crossed only once a partner has shown it. Its word for that would buy it the secret.
package recall

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/writer"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/logstore"
)

// A Recaller marks records in one store's partitions. It is safe for concurrent use.
type Recaller struct {
	Context context.Context // ends when the store stops
	Board   *gossip.Board
	Ledger  *logstore.Ledger
	Writer  *writer.Writer
	Fetcher *fetch.Client
	// Led returns the partitions of which this store is the first working replica.
	Led func() []record.Partition
	// Beside completes a name so that it is in a thing's partition.
	Beside func(thing, stem string) string

	reinstating atomic.Pointer[func(context.Context, []record.Record) error]
	budgets     [record.Partitions]atomic.Pointer[rate.Limiter]
	turns       [record.Partitions]atomic.Pointer[chan struct{}]
	rounds      atomic.Int64 // of questions, which go to gateways and stores in turn
}

// mostMarks bounds a partition's marks in each lane, since each leaves a gap in every list of what it holds.
const mostMarks = 256

func (r *Recaller) room(p record.Partition, lane frontier.Lane) int {
	return mostMarks - r.Ledger.Frontier(p).Marked(lane).Count()
}

// Uncrossed returns those of some records that no partner shows within a moment. It marks the others as having crossed.
func (r *Recaller) Uncrossed(ctx context.Context, some []logstore.Placed) ([]logstore.Placed, error) {
	const patience = time.Second
	return r.sift(ctx, some, patience)
}

// Turn waits until no other caller is between Twins and the saving of its marks, in the partitions of some records.
// Each would otherwise fill the same room.
func (r *Recaller) Turn(some []logstore.Placed) (end func()) {
	var taken record.PartitionSet
	for _, at := range some {
		taken[at.Span.Log.Partition] = true
	}
	parts := record.PartitionsWhere(func(p record.Partition) bool { return taken[p] })
	for _, p := range parts {
		turn := make(chan struct{}, 1)
		r.turns[p].CompareAndSwap(nil, &turn)
		*r.turns[p].Load() <- struct{}{}
	}
	return func() {
		for _, p := range parts {
			<-*r.turns[p].Load()
		}
	}
}

// Twins returns the marks that recall as many of some records as may be now, for the Writer to save.
// A recall has its partition's picture made again, which any source could ask for without end. So each partition has a budget.
func (r *Recaller) Twins(some []logstore.Placed) (marks []logstore.Placed) {
	room, key := map[record.Partition]int{}, r.Board.State().SaltKey()
	for _, at := range some {
		p := at.Span.Log.Partition
		if _, known := room[p]; !known {
			if room[p] = r.room(p, frontier.Home); room[p] > 0 && !r.mayRebuild(p) {
				room[p] = 0
			}
		}
		if again := r.Ledger.Recalled(p).Overlaps(at.Span); again || room[p] > 0 {
			if !again {
				room[p]--
			}
			marks = append(marks, logstore.Placed{Span: at.Span.MarksIn(frontier.Home), Record: key.Kept(at.Record)})
		}
	}
	return marks
}

func (r *Recaller) mayRebuild(p record.Partition) bool {
	const burst, perRecord, least = 8, time.Millisecond, time.Second
	r.budgets[p].CompareAndSwap(nil, rate.NewLimiter(rate.Every(least), burst))
	budget := r.budgets[p].Load()
	budget.SetLimit(rate.Every(max(least, time.Duration(r.Ledger.Frontier(p).Count())*perRecord)))
	return budget.Allow()
}

// Run reinstates the recalled records that a partner turns out to have, in the partitions that this store leads, until it stops.
func (r *Recaller) Run() {
	const every, patience = 10 * time.Second, time.Minute
	for host.Sleep(r.Context, every) {
		var recalled []logstore.Placed
		led := r.Led()
		rand.Shuffle(len(led), func(i, k int) { led[i], led[k] = led[k], led[i] })
		for i := 0; i < len(led) && len(recalled) < mostMarks; i++ {
			recalled = append(recalled, r.recalledIn(led[i])...)
		}
		_, _ = r.sift(r.Context, recalled, patience) // what fails is asked again
	}
}

func (r *Recaller) recalledIn(p record.Partition) (recalled []logstore.Placed) {
	for _, span := range r.Ledger.Recalled(p).Spans() {
		for at := span.Range.From; at < span.Range.To; at++ {
			one := frontier.Span{Log: span.Log, Range: frontier.Range{From: at, To: at + 1}}
			if twins, _ := r.Ledger.Marks(p).Twins(one); len(twins) == 1 {
				recalled = append(recalled, logstore.Placed{Span: one, Record: twins[0].Shareable()})
			}
		}
	}
	return recalled
}

// BeforeReinstating names what must succeed before any record is reinstated.
func (r *Recaller) BeforeReinstating(do func(context.Context, []record.Record) error) {
	r.reinstating.Store(&do)
}

// Heed reinstates the recalled records that are among a partner's blocks of one partition, as on a drive.
func (r *Recaller) Heed(ctx context.Context, blocks []block.Block) error {
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(b block.Block) bool { return !r.Ledger.Recalled(b.Span.Log.Partition).Overlaps(b.Span) })
	if len(blocks) == 0 {
		return nil
	}
	recalled := r.recalledIn(blocks[0].Span.Log.Partition)
	seen := newSighting(recalled)
	_ = seen.look(blocks) // a bad block shows nothing
	_, err := r.markShown(ctx, recalled, seen.shown)
	return err
}

// sift is Uncrossed, with some patience.
func (r *Recaller) sift(ctx context.Context, some []logstore.Placed, patience time.Duration) (rest []logstore.Placed, err error) {
	if len(some) == 0 {
		return nil, nil
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return r.markShown(ctx, some, r.shown(asking, some))
}

// markShown marks as having crossed those of some records that a partner has shown, and returns the others.
func (r *Recaller) markShown(ctx context.Context, some []logstore.Placed, shown map[record.ID]bool) (rest []logstore.Placed, err error) {
	var recalled []logstore.Placed
	for _, at := range some {
		switch p := at.Span.Log.Partition; {
		case !shown[at.Record.ID()]:
			rest = append(rest, at)
		case r.Ledger.Recalled(p).Overlaps(at.Span):
			recalled = append(recalled, at)
		case r.room(p, frontier.Private) > 0: // without its mark, it is only asked for again
			err = cmp.Or(r.Writer.Mark([]logstore.Placed{r.crossed(at)}), err)
		}
	}
	return rest, cmp.Or(r.reinstate(ctx, recalled), err)
}

func (r *Recaller) reinstate(ctx context.Context, recalled []logstore.Placed) (err error) {
	if len(recalled) == 0 {
		return nil
	}
	records, key := make([]record.Record, len(recalled)), r.Board.State().SaltKey()
	for i, at := range recalled {
		records[i] = at.Record
	}
	if before := r.reinstating.Load(); before != nil {
		if err := (*before)(ctx, records); err != nil {
			return err
		}
	}
	for _, at := range recalled {
		err = cmp.Or(r.Writer.Mark([]logstore.Placed{{Span: at.Span.Reinstatements(), Record: key.Kept(at.Record)}}), err)
	}
	return err
}

// crossed returns the mark which says that a record has crossed.
func (r *Recaller) crossed(at logstore.Placed) logstore.Placed {
	return logstore.Placed{Span: at.Span.MarksIn(frontier.Private), Record: record.Record{
		Thing: r.Beside(at.Record.Thing, block.PrivatePrefix+"crossed/"), Attribute: "crossed", Value: record.TextValue(at.Record.ID().String()),
		Teller: at.Record.Teller, ObservedAt: record.NoReading, HomeOnly: true,
	}}
}

// A sighting finds some records in partners' blocks. It is safe for concurrent use.
type sighting struct {
	wanted map[record.Sum]bool // a stamp, too, is hard to guess
	mu     sync.Mutex
	shown  map[record.ID]bool
}

func newSighting(some []logstore.Placed) *sighting {
	s := &sighting{wanted: map[record.Sum]bool{}, shown: map[record.ID]bool{}}
	for i := range some {
		s.wanted[some[i].Record.Sum()] = true
	}
	return s
}

func (s *sighting) look(blocks []block.Block) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(blocks) && err == nil; i++ {
		err = blocks[i].Each(func(run []record.Record) bool {
			for k := range run {
				if s.wanted[run[k].Sum()] {
					s.shown[run[k].ID()] = true
				}
			}
			return true
		})
	}
	return err
}

// shown asks each partner in reach for some of home's records, and returns the ids of those that come.
func (r *Recaller) shown(ctx context.Context, some []logstore.Placed) map[record.ID]bool {
	const mostSpans = 1024
	seen := newSighting(some)
	var asking sync.WaitGroup
	state, turn := r.Board.State(), int(r.rounds.Add(1))
	for _, partner := range state.Partners() {
		gateways, theirs := r.Fetcher.Routes.Gateways(partner), state.Map(partner)
		if len(gateways) == 0 || theirs == nil {
			continue
		}
		shares := map[string][]frontier.Span{}
		for _, at := range some {
			if replicas := theirs.Replicas(at.Span.Log.Partition); len(replicas) > 0 && state.Sharing().MayName(at.Span.Log, partner) {
				store := replicas[turn%len(replicas)]
				shares[store] = append(shares[store], at.Span)
			}
		}
		for store, spans := range shares {
			asking.Go(func() {
				for few := range slices.Chunk(spans, mostSpans) {
					// A failure shows nothing.
					_ = r.Fetcher.Blocks(ctx, r.Fetcher.Routes.Endpoint(gateways[turn%len(gateways)], partner, store), few, seen.look)
				}
			})
		}
	}
	asking.Wait()
	return seen.shown
}
