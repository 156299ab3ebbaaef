package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"unsafe"
)

// The first byte of a row says which parts follow. A part that is left out is
// the same as in the row before, or else absent.
const (
	hasThing = 1 << iota
	hasAttribute
	hasTeller
	hasEra
	hasConfidence
	hasExtra
	isHomeOnly
)

// ErrBadRow means that bytes are not rows. They are damaged, or of a later format.
var ErrBadRow = errors.New("malformed row")

func bit(set bool, b byte) byte {
	if set {
		return b
	}
	return 0
}

// AppendRow appends r in the row format, which is what travels between stores
// and what signatures cover. prev is the row before it, or nil for the first.
// The network is not written: rows always travel under their log's name.
func AppendRow(dst []byte, prev, r *Record) []byte {
	first := prev == nil
	if first {
		prev = &Record{}
	}
	flags := bit(first || r.Thing != prev.Thing, hasThing) |
		bit(first || r.Attribute != prev.Attribute, hasAttribute) |
		bit(r.Teller != prev.Teller, hasTeller) |
		bit(r.Stamp.Era != prev.Stamp.Era, hasEra) |
		bit(r.Confidence != 0, hasConfidence) | bit(r.Extra != nil, hasExtra) | bit(r.HomeOnly, isHomeOnly)
	dst = append(dst, flags)
	if flags&hasThing != 0 {
		dst = appendText(dst, r.Thing)
	}
	if flags&hasAttribute != 0 {
		dst = appendText(dst, r.Attribute)
	}
	if flags&hasTeller != 0 {
		dst = append(dst, r.Teller.row...)
	}
	if flags&hasEra != 0 {
		dst = binary.BigEndian.AppendUint64(dst, uint64(r.Stamp.Era))
	}
	dst = r.Value.appendTo(binary.AppendUvarint(dst, r.Seq))
	dst = binary.AppendVarint(dst, r.ObservedAt-prev.ObservedAt)
	dst = binary.AppendVarint(dst, int64(r.Stamp.Latest-prev.Stamp.Latest))
	dst = binary.AppendVarint(dst, int64(r.Stamp.Latest-r.Stamp.Earliest))
	if flags&hasConfidence != 0 {
		dst = append(dst, r.Confidence)
	}
	if flags&hasExtra != 0 {
		dst = r.Extra.appendTo(dst)
	}
	return dst
}

// AppendRows appends records in the row format.
func AppendRows(dst []byte, records []Record) []byte {
	var prev *Record
	for i := range records {
		dst = AppendRow(dst, prev, &records[i])
		prev = &records[i]
	}
	return dst
}

// ReadRows decodes exactly n rows of one network. The records' strings share
// one copy of rows, so clone any string that is to outlive the rest.
func ReadRows(network string, rows []byte, n int) ([]Record, error) {
	return ReadRowsInto(Make, network, rows, n)
}

// ReadRowsInto is ReadRows with the caller's room.
func ReadRowsInto(room Room, network string, rows []byte, n int) ([]Record, error) {
	const shortestRow = 6
	if n < 0 || n > len(rows)/shortestRow {
		return nil, ErrBadRow
	}
	r := NewRowReader(network, bytes.Clone(rows))
	records := room(n)
	for i := range records {
		if i > 0 {
			records[i] = records[i-1]
		}
		if !r.Next(&records[i]) {
			return nil, ErrBadRow
		}
	}
	if r.More() {
		return nil, ErrBadRow
	}
	return records, nil
}

// A RowReader reads one network's rows.
type RowReader struct {
	reader
	network string
}

// NewRowReader returns a reader whose records' strings are parts of rows, which must never change.
func NewRowReader(network string, rows []byte) *RowReader {
	return &RowReader{reader{rest: unsafe.String(unsafe.SliceData(rows), len(rows))}, network}
}

// More reports whether any bytes are left.
func (r *RowReader) More() bool { return r.rest != "" }

// Next turns the record before into the next, and reports whether all is well so far.
func (r *RowReader) Next(record *Record) bool { return r.Pass(record) && r.Name(record) }

// Pass is Next without the teller, whose look-up is most of a row's cost.
func (r *RowReader) Pass(record *Record) bool {
	r.row(record)
	return !r.bad
}

// Name gives its teller to the record that was last passed.
func (r *RowReader) Name(record *Record) bool {
	if r.unnamed != "" {
		record.Teller, r.unnamed = internRow(r.network, r.unnamed), ""
	}
	return record.Teller != nil
}

// Source returns that of the record which was last passed. It is for a reader that names none.
func (r *RowReader) Source() string { return (&reader{rest: r.unnamed}).text() }

// A reader takes fields off the front of a string, and remembers any failure.
type reader struct {
	rest    string
	bad     bool
	unnamed string // the last teller, if it has not been looked up
}

func (r *reader) row(out *Record) {
	flags := r.byte()
	out.Confidence, out.Extra, out.HomeOnly = 0, nil, flags&isHomeOnly != 0
	if flags&hasThing != 0 {
		out.Thing = r.text()
	}
	if flags&hasAttribute != 0 {
		out.Attribute = r.text()
	}
	if flags&hasTeller != 0 {
		r.unnamed = r.teller()
	}
	if flags&hasEra != 0 {
		out.Stamp.Era = 0
		for range 8 {
			out.Stamp.Era = out.Stamp.Era<<8 | Era(r.byte())
		}
	}
	out.Seq, out.Value = r.uvarint(), r.value()
	out.ObservedAt += r.varint()
	out.Stamp.Latest += int32(r.varint())
	out.Stamp.Earliest = out.Stamp.Latest - int32(r.varint())
	if flags&hasConfidence != 0 {
		out.Confidence = r.byte()
	}
	if flags&hasExtra != 0 {
		out.Extra = r.extra(out.HomeOnly)
	}
	r.bad = r.bad || flags >= isHomeOnly<<1
}

// teller returns the spelling of a teller's four names.
func (r *reader) teller() string {
	start := r.rest
	for range 4 {
		r.text()
	}
	return start[:len(start)-len(r.rest)]
}

func (r *reader) value() Value {
	v := Value{Kind: Kind(r.byte())}
	switch v.Kind {
	case Number:
		v.Mant = r.varint()
		v.Exp = int16(min(max(r.varint(), math.MinInt16), math.MaxInt16))
	case Bool:
		v.Mant = int64(r.byte())
	case Withdrawn:
	default:
		v.Text = r.text()
	}
	r.bad = r.bad || !v.Canonical()
	return v
}

func (r *reader) extra(homeOnly bool) *Extra {
	e, present := new(Extra), r.byte()
	for i, field := range e.Fields() {
		if present&(1<<i) != 0 {
			*field = r.text()
		}
	}
	if present&HasSalt != 0 {
		for i := range e.Salt {
			e.Salt[i] = r.byte()
		}
		r.bad = r.bad || !homeOnly || e.Salt == Salt{}
	}
	r.bad = r.bad || *e == Extra{}
	return e
}

func (r *reader) byte() byte {
	if r.rest == "" {
		r.bad = true
		return 0
	}
	b := r.rest[0]
	r.rest = r.rest[1:]
	return b
}

// uvarint refuses padded spellings, so that a teller has only one row.
func (r *reader) uvarint() uint64 {
	var n uint64
	for i := range min(len(r.rest), binary.MaxVarintLen64) {
		b := r.rest[i]
		if n |= uint64(b&0x7f) << (7 * i & 63); b < 0x80 {
			r.rest, r.bad = r.rest[i+1:], r.bad || b == 0 && i > 0
			return n
		}
	}
	r.bad = true
	return 0
}

func (r *reader) varint() int64 {
	n := r.uvarint()
	return int64(n>>1) ^ -int64(n&1)
}

func (r *reader) text() string {
	n := r.uvarint()
	if n > uint64(len(r.rest)) {
		r.bad = true
		return ""
	}
	s := r.rest[:n]
	r.rest = r.rest[n:]
	return s
}
