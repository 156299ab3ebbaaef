// Package writes carries records to the store that appends them, which is their partition's writer.
package writes

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// A Row is one record on its way to a log.
type Row struct {
	record.Record
	Partition record.Partition
	Flags     Flags
}

// Flags are what a request says of a record, and the record does not.
type Flags uint8

// The flags of a row.
const (
	// Vouched means that its sender knows that whatever it speaks of is shareable.
	Vouched Flags = 1 << iota
	// UnstableStamp means that its stamp could make it look newer than it did at an earlier try.
	UnstableStamp
)

// Has reports whether any of some flags is set.
func (f Flags) Has(flags Flags) bool { return f&flags != 0 }

// Packed is rows as they travel between the stores of a network.
type Packed struct {
	_       struct{} `cbor:",toarray"`
	Heads   []byte   // the partition and flags of each row
	Records []byte
}

// Pack encodes rows of one network.
func Pack(rows []Row) Packed {
	const usualRow = 80
	p := Packed{Heads: make([]byte, 0, 2*len(rows)), Records: make([]byte, 0, usualRow*len(rows))}
	var previous *record.Record
	for i := range rows {
		row := &rows[i]
		p.Heads = append(p.Heads, byte(row.Partition), byte(row.Flags))
		p.Records, previous = record.AppendRow(p.Records, previous, &row.Record), &row.Record
	}
	return p
}

// Unpack decodes rows. Their strings are parts of p.Records, which must never change.
func (p Packed) Unpack(network string) ([]Row, error) {
	var rows []Row
	var row Row
	records := record.NewRowReader(network, p.Records)
	rows = slices.Grow(rows, min(len(p.Heads)/2, len(p.Records)))
	for heads := p.Heads; len(heads) >= 2; heads = heads[2:] {
		if row.Partition, row.Flags = record.Partition(heads[0]), Flags(heads[1]); !records.Next(&row.Record) {
			return nil, record.ErrBadRow
		}
		rows = append(rows, row)
	}
	if records.More() {
		return nil, record.ErrBadRow
	}
	return rows, nil
}
