package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.org/entente/internal/cluster/writer"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// errNeedsReview means that a writer cannot decide some rows by what it has at hand.
var errNeedsReview = errors.New("the rows need a read barrier")

// checker is the Service as its own store's writer.Checker.
type checker struct {
	*Service
	shard func(record.Partition) store.Shard
}

// Before lets a writer change nothing but a stamp. Any other decision must rest on saved records alone, so it is left to review.
func (c checker) Before(ctx context.Context, at writer.Holding, rows []*writes.Row, found *writer.Findings) {
	held := atWriter{&c.homeIndexes[at.Partition], &c.highestSeqs[at.Partition], ctx, at, c.shard, c.saltKey}
	err := held.catchUp()
	if isDecided := func(row *writes.Row) bool { return !row.Flags.Has(writes.Undecided) || row.Review > 0 }; slices.ContainsFunc(rows, isDecided) {
		for _, row := range rows {
			if row.Review > 0 && row.Flags.Has(writes.CheckHomeOnly) && (err != nil || reviewOf(&row.Record, held.homeOnly) > row.Review) {
				found.Referred = append(found.Referred, row)
			}
		}
		rows = slices.DeleteFunc(slices.Clone(rows), isDecided)
	}
	var decided decisions
	if err == nil {
		decided, err = decide(&held, rows, at.Policy, false)
	}
	for i, row := range rows {
		switch d := decided[i]; {
		case err != nil && !row.Flags.Has(writes.CheckHomeOnly|writes.CheckAll):
		case err != nil, d != nil && !d.onlyRestamps(), homeonly.NeedsCheck(&row.Record) && c.mayLack(at.Partition):
			found.Referred = append(found.Referred, row)
		case d != nil:
			found.Restamp(row, *d.Stamp)
		}
	}
}

func (d *decision) onlyRestamps() bool {
	return d.Stamp != nil && !d.Kept && d.Cites == nil && d.Form == 0 && !d.Unplaced && !d.Overloads
}

// After returns the all-clears that no home-only withdrawal can take back.
func (c checker) After(ctx context.Context, at writer.Holding, rows []*writes.Row) []*writes.Row {
	held := atWriter{homeIndex: &c.homeIndexes[at.Partition], ctx: ctx, at: at, shard: c.shard}
	if held.catchUp() != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row *writes.Row) bool { return held.mayWithdraw(&row.Record) })
}

// An atWriter is the holdings of a partition's writer, which has what it needs in memory as a rule.
type atWriter struct {
	*homeIndex
	highestSeqs *cursor
	ctx         context.Context
	at          writer.Holding
	shard       func(record.Partition) store.Shard
	key         func() record.SaltKey
}

func (w *atWriter) catchUp() error {
	return w.unlessAt(w.at.Generation+w.at.Sums.HomeOnly+w.at.Sums.OwnHomeOnly.Hash(), func() error { return w.homeIndex.catchUp(w.ctx, w.shard(w.at.Partition)) })
}

func (w *atWriter) shareable(thing string, c homeonly.Citation) bool {
	return w.at.Recent.HasShareable(thing, c)
}

func (w *atWriter) saltKey() record.SaltKey { return w.key() }

func (*atWriter) histories([]string) (map[string][]record.Record, error) { return nil, errNeedsReview }

func (w *atWriter) overloads(records []record.Record) (bool, error) {
	shard := w.shard(w.at.Partition)
	over, err := replica{ctx: w.ctx, shard: shard}.overloads(records)
	return over, cmp.Or(err, shard.Picture.Err())
}

func (w *atWriter) stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	at := w.at
	if err := w.highestSeqs.unlessAt(at.Generation+at.Sums.Shareable+at.Sums.HomeOnly, func() error { return w.highestSeqs.advance(w.ctx, at.RaiseRecent) }); err != nil {
		return nil, err
	}
	return at.Stamps(records)
}
