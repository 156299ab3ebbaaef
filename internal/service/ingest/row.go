package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// A Row is one report of a batch, and what became of it.
type Row struct {
	writes.Row
	Warnings []string // for its sender; Write leaves them alone
	Err      error    // it is refused, could not be checked, or is not known to be saved

	Kept     bool // it has been marked home-only
	Awaits   bool // and that only because it repeats or withdraws a report which may have been lost
	Unplaced bool // its location has been taken off
	Exposed  bool // it is home-only, and other networks get what it says all the same

	longUnsure bool                // its partition has been unconfirmed for long; see unsure.go
	unchecked  bool                // it is held only until it can be checked; see unchecked.go
	linkUnread bool                // its own partition answered, and that of a linked id did not
	graced     bool                // it is a warning, and may overload its thing
	unseen     []homeonly.Citation // what it speaks of, and its review did not find as shareable
}

// rows are some of a batch's, in its order.
type rows []*Row

// pending returns the rows that have no error, and gives each its partition.
func pending(batch []Row) rows {
	all := make(rows, 0, len(batch))
	for i := range batch {
		if row := &batch[i]; row.Err == nil {
			row.Partition, all = record.PartitionOf(row.Thing), append(all, row)
		}
	}
	return all
}

// where returns the rows that have no error, and that keep accepts.
func (all rows) where(keep func(*Row) bool) (some rows) {
	for _, row := range all {
		if row.Err == nil && keep(row) {
			some = append(some, row)
		}
	}
	return some
}

// ofThingsWhere is where for whole things, since a report may come with its repeat or its withdrawal.
func (all rows) ofThingsWhere(keep func(*Row) bool) rows {
	some := all.where(keep)
	if some == nil {
		return nil
	}
	things := map[string]bool{}
	for _, row := range some {
		things[row.Thing] = true
	}
	return all.where(func(row *Row) bool { return things[row.Thing] })
}

func (all rows) fail(err error) {
	for _, row := range all {
		row.Err = err
	}
}

// A rowQuery asks one replica of each partition about some rows, behind a read barrier. It finds a T for some of them.
type rowQuery[T any] struct {
	store.Query[rowRequest, map[record.Partition]map[int]T]
}

type rowRequest struct {
	Rows     map[record.Partition]writes.Packed
	Thorough bool // see decide
}

// Share keeps each store from being sent the rows of all the others.
func (req rowRequest) Share(parts []record.Partition) rowRequest {
	return rowRequest{store.ShareOf(req.Rows, parts), req.Thorough}
}

// newRowQuery takes a function that returns its findings for one partition, by the index of the row.
func newRowQuery[T any](name, network string, find func(_ context.Context, _ store.Shard, _ []*writes.Row, thorough bool) (map[int]T, error)) rowQuery[T] {
	run := func(ctx context.Context, shards []store.Shard, req rowRequest) (map[record.Partition]map[int]T, error) {
		reply := map[record.Partition]map[int]T{}
		for _, shard := range shards {
			asked, err := req.Rows[shard.Partition].Unpack(network)
			if err == nil {
				reply[shard.Partition], err = find(ctx, shard, asked, req.Thorough)
			}
			if err != nil {
				return nil, err
			}
		}
		return reply, nil
	}
	return rowQuery[T]{store.Query[rowRequest, map[record.Partition]map[int]T]{Name: name, Run: run}}
}

// ask returns the findings, and the rows for which no replica answered, with the reason.
func (q rowQuery[T]) ask(ctx context.Context, st *store.Store, asked rows, thorough bool) (found map[*Row]T, unanswered rows, why error) {
	if len(asked) == 0 {
		return nil, nil, nil
	}
	byPartition, req := map[record.Partition]rows{}, rowRequest{map[record.Partition]writes.Packed{}, thorough}
	for _, row := range asked {
		byPartition[row.Partition] = append(byPartition[row.Partition], row)
	}
	var share []*writes.Row
	for p, some := range byPartition {
		share = share[:0]
		for _, row := range some {
			share = append(share, &row.Row)
		}
		req.Rows[p] = writes.Pack(share)
	}
	replies, err := q.AskEach(ctx, st, slices.Sorted(maps.Keys(byPartition)), req)
	found = map[*Row]T{}
	for _, reply := range replies {
		for p, findings := range reply {
			for i, finding := range findings {
				found[byPartition[p][i]] = finding
			}
			delete(req.Rows, p)
		}
	}
	unanswered = asked.where(func(row *Row) bool { _, open := req.Rows[row.Partition]; return open })
	return found, unanswered, cmp.Or(err, rpc.ErrUnavailable)
}
