package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/store"
)

// An ObservationsRequest asks for the history of one thing, or of all.
type ObservationsRequest struct {
	Thing      string             // all things if empty
	Partitions []record.Partition // with no Thing, only these; all if empty
	Stale      bool
}

// Observations streams each observation once, with its narrowest stamp, as Records
// orders them. Different reports on a fact under one source, boot and seq are
// flagged as twins. The observation passed to yield is reused.
func (r *Reader) Observations(ctx context.Context, req ObservationsRequest, begin func(answer.Freshness), yield func(*answer.Observation) error) error {
	var o answer.Observation
	return r.Records(ctx, req, begin, func(run []record.Record) error {
		for i := range run {
			o = answer.ObservationOf(&run[i])
			if i > 0 && twins(&run[i-1], &run[i]) || i+1 < len(run) && twins(&run[i], &run[i+1]) {
				o.Flags = append(o.Flags, answer.FlagTwin)
			}
			if err := yield(&o); err != nil {
				return err
			}
		}
		return nil
	})
}

// Records streams each observation once, in bounded memory: by partition, and then
// in the order of record.Compare. A run is of one thing and one network, and a thing
// takes several. Records calls begin once, before
// any yield, and stops at yield's first error.
func (r *Reader) Records(ctx context.Context, req ObservationsRequest, begin func(answer.Freshness), yield func(run []record.Record) error) error {
	parts := eachPartition(req.Partitions)
	if req.Thing != "" {
		parts = []record.Partition{record.PartitionOf(req.Thing)}
	}
	_, began, err := pingQuery.Ask(ctx, r.store, parts, req.Stale, struct{}{})
	if err != nil {
		return err
	}
	begin(began)
	return ahead(ctx, parts, func(page []packedRun) error {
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
	}, func(ctx context.Context, p record.Partition, emit func([]packedRun) error) error {
		for ask := (historyAsk{Thing: req.Thing, Single: req.Thing != ""}); ; {
			pages, _, err := historyQuery.Ask(ctx, r.store, []record.Partition{p}, began.Stale, ask)
			if err != nil {
				return err
			}
			page := pages[0]
			if err := emit(page.Runs); err != nil || page.Next == nil {
				return err
			}
			ask = *page.Next
		}
	})
}

func twins(a, b *record.Record) bool {
	return a.Seq == b.Seq && a.Teller.Session == b.Teller.Session && a.Attribute == b.Attribute
}

// A page of history ends at the end of a thing once it is full. It ends inside a
// thing only when that alone would make too large a message.
const (
	fullPage    = 16 << 20
	largestPage = 64 << 20
	longestRun  = 4096
)

// A historyAsk asks for the rest of Thing if Single or Within is set, and
// otherwise for the things after it.
type historyAsk struct {
	Thing  string
	Single bool
	Within *bookmark
}

// A bookmark is a place in a thing's history that new records do not move.
type bookmark struct {
	Attribute, Network, Source, Boot string
	Seq                              uint64
}

func bookmarkOf(r *record.Record) bookmark {
	return bookmark{r.Attribute, r.Teller.Network, r.Teller.Source, r.Teller.Boot, r.Seq}
}

func (b bookmark) compare(c bookmark) int {
	return cmp.Or(cmp.Compare(b.Attribute, c.Attribute), cmp.Compare(b.Network, c.Network),
		cmp.Compare(b.Source, c.Source), cmp.Compare(b.Boot, c.Boot), cmp.Compare(b.Seq, c.Seq))
}

type packedRun struct {
	_       struct{} `cbor:",toarray"`
	Network string
	Count   int
	Rows    []byte
}

type historyPage struct {
	Runs []packedRun
	Next *historyAsk // nil on the last page

	size int
	buf  []byte
}

// add packs a thing's sorted records from a bookmark on. If they do not all fit in
// most bytes, it returns the bookmark of the first that is left.
func (h *historyPage) add(records []record.Record, from *bookmark, most int) *bookmark {
	if len(records) == 0 || strings.HasPrefix(records[0].Thing, store.PrivatePrefix) {
		return nil
	}
	if from != nil {
		at, _ := slices.BinarySearchFunc(records, *from, func(r record.Record, b bookmark) int { return bookmarkOf(&r).compare(b) })
		records = records[at:]
	}
	for len(records) > 0 {
		if h.size >= most {
			return new(bookmarkOf(&records[0]))
		}
		network, n := records[0].Teller.Network, 1
		h.buf = record.AppendRow(h.buf[:0], nil, &records[0])
		for ; n < len(records) && records[n].Teller.Network == network; n++ {
			if (n >= longestRun || len(h.buf) >= fullPage) && !twins(&records[n-1], &records[n]) {
				break
			}
			h.buf = record.AppendRow(h.buf, &records[n-1], &records[n])
		}
		h.Runs = append(h.Runs, packedRun{Network: network, Count: n, Rows: slices.Clone(h.buf)})
		h.size, records = h.size+len(h.buf), records[n:]
	}
	return nil
}

var historyQuery = store.Query[historyAsk, historyPage]{
	Name: "history",
	Run: func(ctx context.Context, shards []store.Shard, ask historyAsk) (page historyPage, err error) {
		if ask.Single || ask.Within != nil {
			records, err := shards[0].History(ask.Thing)
			if ask.Within = page.add(records, ask.Within, largestPage); ask.Within != nil || !ask.Single {
				page.Next = &ask
			}
			return page, err
		}
		err = shards[0].Scan(ask.Thing, func(run []record.Record) bool {
			if rest := page.add(run, nil, largestPage); page.size >= fullPage {
				page.Next = &historyAsk{Thing: strings.Clone(run[0].Thing), Within: rest}
			}
			return page.Next == nil && ctx.Err() == nil
		})
		return page, cmp.Or(err, ctx.Err())
	},
}
