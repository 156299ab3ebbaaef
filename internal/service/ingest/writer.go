package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
)

// errNeedsReview means that a writer cannot decide some rows by what it has at hand.
var errNeedsReview = errors.New("the rows need a read barrier")

// checker is the Service as its own store's store.Checker.
type checker struct{ *Service }

// Before lets a writer change nothing but a stamp. Any other decision must rest on saved records alone, so it is left to review.
func (c checker) Before(ctx context.Context, at store.Writer, rows []*writes.Row, found *store.Findings) {
	held := writer{&c.homeIndexes[at.Partition], &c.highestSeqs[at.Partition], ctx, at}
	if isDecided := func(row *writes.Row) bool { return !row.Flags.Has(writes.Undecided) }; slices.ContainsFunc(rows, isDecided) {
		rows = slices.DeleteFunc(slices.Clone(rows), isDecided)
	}
	var decided decisions
	err := held.catchUp()
	if err == nil {
		decided, err = decide(&held, rows, at.Policy, false)
	}
	for i, row := range rows {
		switch d := decided[i]; {
		case err != nil && !row.Flags.Has(writes.CheckHomeOnly|writes.CheckAll):
		case err != nil, d != nil && !d.onlyRestamps(), homeonly.NeedsCheck(&row.Record) && c.store.Lost(at.Partition) != nil:
			found.Referred = append(found.Referred, row)
		case d != nil:
			found.Stamps[row] = *d.Stamp
		}
	}
}

func (d *decision) onlyRestamps() bool {
	return d.Stamp != nil && !d.Kept && d.Cites == nil && !d.AsTold && !d.Unplaced && !d.Overloads
}

// After returns the all-clears that no home-only withdrawal can take back.
func (c checker) After(ctx context.Context, at store.Writer, rows []*writes.Row) []*writes.Row {
	held := writer{homeIndex: &c.homeIndexes[at.Partition], ctx: ctx, at: at}
	if held.catchUp() != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row *writes.Row) bool { return held.mayWithdraw(&row.Record) })
}

// A writer is the holdings of a partition's writer, which has what it needs in memory as a rule.
type writer struct {
	*homeIndex
	highestSeqs *cursor
	ctx         context.Context
	at          store.Writer
}

func (w *writer) catchUp() error {
	return w.unlessAt(w.at.Generation+w.at.Sums.HomeOnly+w.at.Sums.OwnHomeOnly.Hash(), func() error { return w.homeIndex.catchUp(w.ctx, w.at.Shard(w.at.Partition)) })
}

func (w *writer) shareable(thing string, c homeonly.Citation) bool {
	return w.at.Recent.HasShareable(thing, c)
}

func (*writer) histories([]string) (map[string][]record.Record, error) { return nil, errNeedsReview }

func (w *writer) overloads(records []record.Record) (bool, error) {
	shard := w.at.Shard(w.at.Partition)
	over, err := replica{ctx: w.ctx, shard: shard}.overloads(records)
	return over, cmp.Or(err, shard.Picture.Err())
}

func (w *writer) stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	at := w.at
	if err := w.highestSeqs.unlessAt(at.Generation+at.Sums.Shareable+at.Sums.HomeOnly, func() error { return w.highestSeqs.advance(w.ctx, at.RaiseRecent) }); err != nil {
		return nil, err
	}
	return at.Stamps(records)
}
