package main

import (
	varint "encoding/binary"
	"fmt"
	"math"
)

// The compact encoding, written from internal/format/intake/FORMAT.md alone.
const compactType = "application/vnd.entente.batch"

func appendText(b []byte, s string) []byte {
	return append(varint.AppendUvarint(b, uint64(len(s))), s...)
}

// encodeBatch takes rows that have a text value and no optional part.
func encodeBatch(boot string, rows []Content) []byte {
	b := appendText(appendText([]byte{1, 0}, boot), "")
	b = varint.AppendVarint(varint.AppendVarint(b, math.MinInt64), math.MinInt64)
	b = varint.AppendUvarint(varint.AppendUvarint(b, 0), uint64(len(rows)))
	before := 0
	for _, row := range rows {
		b = varint.AppendVarint(append(b, 0), int64(row.Seq-before))
		b = appendText(appendText(b, row.Thing), row.Attribute)
		b = appendText(append(b, 0), fmt.Sprint(row.Value))
		before = row.Seq
	}
	return b
}

// decodeReceipt returns the ids if every row was saved, and otherwise the first
// failure. A malformed receipt counts as a refusal.
func decodeReceipt(b []byte, rows int) (ids [][]byte, refused bool, err error) {
	malformed := fmt.Errorf("a receipt for %d rows is not in the documented form: %.40x", rows, b)
	take := func(n uint64) []byte {
		taken := b[:min(n, uint64(len(b)))]
		b = b[len(taken):]
		return taken
	}
	number := func() uint64 {
		n, size := varint.Uvarint(b)
		take(uint64(max(size, 0)))
		return n
	}
	version := number()
	take(number())
	if version != 1 || number() != uint64(rows) {
		return nil, true, malformed
	}
	for i := range rows {
		if kind := number(); kind != 0 {
			return nil, kind != 2, fmt.Errorf("row %d: %s", i, take(number()))
		}
		if ids = append(ids, take(16)); len(ids[i]) != 16 {
			return nil, true, malformed
		}
	}
	return ids, false, nil
}
