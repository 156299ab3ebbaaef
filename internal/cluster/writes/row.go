// Package writes carries records to the store that appends them, which is their partition's writer.
//
// [Router.Send] takes these steps:
//
//  1. It divides the rows among their writers. A partition's is its first replica that is well and not slow.
//  2. An outbox for each writer gathers the rows of many callers into one call.
//  3. The writer gathers the calls of all stores likewise, and hands them to [Config.Write].
//  4. What a writer fails, or does not answer for, goes to the next replica.
//
// Among many stores, an upload first goes to forwarders, which take those steps for it. See forward.go.
//
// Invariants:
//
//   - Any replica may act as the writer. No answer's correctness rests on there being one.
//   - A row without an error is as the writer that answered for it left it. Any other is unchanged, and may yet be held.
//   - One caller's rows of a partition reach a writer in the order in which they were given.
//   - A few rows never wait for the call of an upload.
package writes

import (
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
)

// A Row is one record on its way to a log.
type Row struct {
	record.Record
	Partition record.Partition
	Flags     Flags
	// Review is zero unless the row has been decided behind a read barrier. It is then one more than the homeonly.Bearing that was
	// found, and CheckHomeOnly asks its writer only whether that has risen.
	Review uint8
}

// Flags are what a request says of a record that the record does not, and what is asked of its writer.
type Flags uint8

// The flags of a row.
const (
	// Vouched means that its sender knows that whatever it speaks of is shareable.
	Vouched Flags = 1 << iota
	// UnstableStamp means that its stamp could make it look newer than it did at an earlier try.
	UnstableStamp

	// Undecided means that its writer may refer it back, unsaved. It does if it refers any row of its thing and source.
	Undecided
	// CheckHomeOnly asks the writer to decide it against all the home-only records that are saved, or else to refer it.
	CheckHomeOnly
	// CheckAll is CheckHomeOnly for all of home's reports.
	CheckAll
	// CheckAgain asks for a look at the home-only records once it is saved. The writer clears it if that finds nothing.
	CheckAgain
	// Referred is set by a writer that has not saved it.
	Referred

	// Blind means that its sender must not learn from its lane what values its fact has at home.
	Blind
)

// Has reports whether any of some flags is set.
func (f Flags) Has(flags Flags) bool { return f&flags != 0 }

// Packed is rows as they travel between the stores of a network.
type Packed struct {
	_       struct{} `cbor:",toarray"`
	Heads   []byte   // the partition, flags and review of each row
	Records wire.Shared
}

const headBytes = 3

// Pack encodes rows of one network.
func Pack(rows []*Row) Packed {
	const usualRow = 80
	p := Packed{Heads: make([]byte, 0, headBytes*len(rows)), Records: make([]byte, 0, usualRow*len(rows))}
	var previous *record.Record
	for _, row := range rows {
		p.Heads = append(p.Heads, byte(row.Partition), byte(row.Flags), row.Review)
		p.Records, previous = record.AppendRow(p.Records, previous, &row.Record), &row.Record
	}
	return p
}

// Unpack decodes rows. Their strings are parts of p.Records, which must never change.
func (p Packed) Unpack(network string) ([]*Row, error) {
	if len(p.Heads) > len(p.Records) {
		return nil, record.ErrBadRow
	}
	rows, records := make([]Row, len(p.Heads)/headBytes), record.NewRowReader(network, p.Records)
	for i := range rows {
		row, head := &rows[i], p.Heads[headBytes*i:]
		*row = Row{rows[max(i-1, 0)].Record, record.Partition(head[0]), Flags(head[1]), head[2]}
		if !records.Next(&row.Record) {
			return nil, record.ErrBadRow
		}
	}
	if records.More() {
		return nil, record.ErrBadRow
	}
	return pointers(rows), nil
}

// RowsOf returns a row with no flags for each of some records.
func RowsOf(records []record.Record) []*Row {
	rows := make([]Row, len(records))
	for i := range rows {
		rows[i] = Row{Record: records[i], Partition: record.PartitionOf(records[i].Thing)}
	}
	return pointers(rows)
}

// Clone returns copies of some rows.
func Clone(rows []*Row) []*Row {
	copies := make([]Row, len(rows))
	for i, row := range rows {
		copies[i] = *row
	}
	return pointers(copies)
}

func pointers(rows []Row) []*Row {
	all := make([]*Row, len(rows))
	for i := range rows {
		all[i] = &rows[i]
	}
	return all
}

// ByPartition groups rows, in order of partition. Each group keeps their order.
func ByPartition(rows []*Row) [][]*Row {
	if len(rows) == 1 {
		return [][]*Row{{rows[0]}}
	}
	var counts, places [record.Partitions]int32
	for _, row := range rows {
		counts[row.Partition]++
	}
	groups, room := make([][]*Row, 0, min(len(rows), record.Partitions)), make([]*Row, len(rows))
	for p, n := range &counts {
		if n > 0 {
			places[p], groups, room = int32(len(groups)), append(groups, room[:0:n]), room[n:]
		}
	}
	for _, row := range rows {
		group := &groups[places[row.Partition]]
		*group = append(*group, row)
	}
	return groups
}

// Partitions returns that of each group.
func Partitions(groups [][]*Row) []record.Partition {
	parts := make([]record.Partition, len(groups))
	for i, group := range groups {
		parts[i] = group[0].Partition
	}
	return parts
}

// Refer marks as Referred some rows, and the other undecided ones of their things and sources, whose order may matter.
func Refer(all, some []*Row) {
	if len(some) == 0 {
		return
	}
	referred := map[Share]bool{}
	for _, row := range some {
		referred[row.Share()] = true
	}
	for _, row := range all {
		if row.Flags.Has(Undecided) && referred[row.Share()] {
			row.Flags |= Referred
		}
	}
}

// A Share names one source's rows on one thing.
type Share struct {
	thing  string
	source uint32
}

// Share returns that of the row.
func (r *Row) Share() Share { return Share{r.Thing, r.Teller.SourceIndex} }
