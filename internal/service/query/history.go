package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// An ObservationsRequest asks for the history of one thing, or of all.
type ObservationsRequest struct {
	Thing      string             // with the ids that are agreed to be its own; all things if empty
	Partitions []record.Partition // with no Thing, only these; all if empty
	Stale      bool
}

// EachObservation yields a run from Records as readers see it, with twins flagged.
// It reuses the observation, and stops at yield's first error.
func EachObservation(run []record.Record, yield func(*answer.Observation) error) error {
	var o answer.Observation
	for i, end, differ := 0, 0, false; i < len(run); i++ {
		// A report that was kept at home and then released is still one report.
		if i == end {
			for end, differ = i+1, false; end < len(run) && twins(&run[i], &run[end]); end++ {
				differ = differ || run[i].ShareableID() != run[end].ShareableID()
			}
		}
		if o = answer.ObservationOf(&run[i]); differ {
			o.Flags = append(o.Flags, answer.FlagTwin)
		}
		if err := yield(&o); err != nil {
			return err
		}
	}
	return nil
}

// Records streams each observation once, in bounded memory: by partition, and then
// in the order of record.Compare. A run is of one thing and one network, and a thing
// takes several. Records calls begin once, before
// any yield, and stops at yield's first error.
func (r *Reader) Records(ctx context.Context, req ObservationsRequest, begin func(answer.Freshness), yield func(run []record.Record) error) (err error) {
	parts, things := eachPartition(req.Partitions), []string{""}
	var linked answer.Freshness
	if req.Thing != "" {
		if things, linked, err = r.agreedIDs(ctx, req.Thing, req.Stale); err != nil {
			return err
		}
		parts = nil
		for _, thing := range things {
			parts = distinct(append(parts, record.PartitionOf(thing)))
		}
	}
	_, began, err := pingQuery.Ask(ctx, r.store, parts, req.Stale, struct{}{})
	if began.Stale, began.Unconfirmed = began.Stale || linked.Stale, began.Unconfirmed || linked.Unconfirmed; err != nil {
		return err
	}
	begin(began)
	return ahead(ctx, parts, func(page []record.Packed) error {
		for _, packed := range page {
			run, err := record.ReadRows(packed.Network, packed.Rows, packed.Count)
			if err != nil {
				return fmt.Errorf("read history: %w", err)
			}
			if err := yield(run); err != nil {
				return err
			}
		}
		return nil
	}, func(ctx context.Context, p record.Partition, emit func([]record.Packed) error) error {
		for _, thing := range things {
			if thing != "" && record.PartitionOf(thing) != p {
				continue
			}
			if err := r.pageThrough(ctx, began, p, historyAsk{Thing: thing}, emit); err != nil {
				return err
			}
		}
		return nil
	})
}

var errBecameUnconfirmed = fmt.Errorf("%w: a store restarted during this read, so the rest may lack saved reports; start it again", rpc.ErrUnavailable)

func (r *Reader) pageThrough(ctx context.Context, began answer.Freshness, p record.Partition, ask historyAsk, emit func([]record.Packed) error) error {
	for {
		pages, fresh, err := historyQuery.Continue(ctx, r.store, began, []record.Partition{p}, ask)
		if err != nil {
			return err
		}
		if fresh.Unconfirmed && !began.Unconfirmed { // records carry no label of their own
			return errBecameUnconfirmed
		}
		page := pages[0]
		if err := emit(page.Runs); err != nil || !page.More {
			return err
		}
		ask.After = &page.Last
	}
}

func twins(a, b *record.Record) bool {
	return a.Seq == b.Seq && a.Teller.Session == b.Teller.Session && a.Attribute == b.Attribute
}

// A page of history, and a run in it, ends at whichever of its limits it reaches first.
const (
	pageRecords = 600_000
	pageBytes   = 64 << 20
	longestRun  = 4096
	runBytes    = 1 << 20
)

// firstRecords is the limit of one thing's first page. Few things have more, and only their later pages wait for a turn.
const firstRecords = 16 << 10

// A historyAsk asks for the history of Thing, or of all things if that is empty.
type historyAsk struct {
	Thing string
	After *bookmark
}

// A bookmark is a place in history that new records do not move.
type bookmark struct {
	Thing, Attribute, Network, Source, Boot string
	Seq                                     uint64
}

func bookmarkOf(r *record.Record) bookmark {
	return bookmark{r.Thing, r.Attribute, r.Teller.Network, r.Teller.Source, r.Teller.JoinedBoot, r.Seq}
}

// passed reports whether a record is at or before the bookmark, which may be nil.
func (b *bookmark) passed(r *record.Record) bool {
	if b == nil || r.Thing != b.Thing {
		return b != nil && r.Thing < b.Thing
	}
	c := bookmarkOf(r)
	return cmp.Or(cmp.Compare(b.Attribute, c.Attribute), cmp.Compare(b.Network, c.Network),
		cmp.Compare(b.Source, c.Source), cmp.Compare(b.Boot, c.Boot), cmp.Compare(b.Seq, c.Seq)) >= 0
}

type historyPage struct {
	Runs []record.Packed
	Last bookmark
	More bool

	size int
	buf  []byte
}

// add packs a thing's sorted records, and reports whether all fitted in most bytes.
func (h *historyPage) add(records []record.Record, most int) bool {
	for len(records) > 0 {
		if h.size >= most {
			return false
		}
		network, n := records[0].Teller.Network, 1
		h.buf = record.AppendRow(h.buf[:0], nil, &records[0])
		for ; n < len(records) && records[n].Teller.Network == network; n++ {
			if (n >= longestRun || len(h.buf) >= runBytes) && !twins(&records[n-1], &records[n]) {
				break
			}
			h.buf = record.AppendRow(h.buf, &records[n-1], &records[n])
		}
		h.Runs = append(h.Runs, record.Packed{Network: network, Count: n, Rows: slices.Clone(h.buf)})
		h.Last, h.size, records = bookmarkOf(&records[n-1]), h.size+len(h.buf), records[n:]
	}
	return true
}

var historyQuery = store.Query[historyAsk, historyPage]{
	Name: "history",
	Run: func(ctx context.Context, shards []store.Shard, ask historyAsk) (page historyPage, err error) {
		if strings.HasPrefix(ask.Thing, store.PrivatePrefix) {
			return page, nil
		}
		limit := pageRecords
		if ask.Thing != "" && ask.After == nil {
			limit = firstRecords
		} else if ask.Thing != "" {
			done, err := shards[0].AwaitWindow(ctx)
			if err != nil {
				return page, err
			}
			defer done()
			limit /= 4 // it is one run, which is copied as it is sorted
		}
		page.More, err = shards[0].Window(ctx, ask.Thing, ask.After.passed, limit, func(run []record.Record) bool {
			return page.add(run, shards[0].Scale(pageBytes)) && ctx.Err() == nil
		})
		return page, cmp.Or(err, ctx.Err())
	},
}
