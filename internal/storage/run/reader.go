package run

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"unsafe"

	"entente/internal/record"
)

var errMalformed = errors.New("malformed")

// A Reader reads what a Writer wrote. Its strings are parts of a page. If the bytes
// are malformed it gives zeros, and its cursor has an error.
type Reader struct {
	rest   []byte
	cursor *Cursor
}

// More reports whether anything is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

func (r *Reader) fail() {
	r.rest = nil
	r.cursor.fail(r.cursor.run.damaged(errMalformed))
}

// Byte reads one byte.
func (r *Reader) Byte() uint8 {
	if len(r.rest) == 0 {
		r.fail()
		return 0
	}
	b := r.rest[0]
	r.rest = r.rest[1:]
	return b
}

// Number reads a number that is mostly small.
func (r *Reader) Number() uint64 {
	b := r.rest
	if len(b) > 0 && b[0] < 0x80 {
		r.rest = b[1:]
		return uint64(b[0])
	}
	// Nearly all fit four bytes, and a loop would guess wrong at how many.
	if cap(b) >= 4 {
		word := binary.LittleEndian.Uint32(b[:4])
		if size := bits.TrailingZeros32(^word&0x80808080)/8 + 1; size <= min(4, len(b)) {
			word &= 1<<(8*size) - 1
			r.rest = b[size:]
			return uint64(word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21))
		}
	}
	n, size := binary.Uvarint(b)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.rest = b[size:]
	return n
}

// Signed reads a number that is mostly near zero.
func (r *Reader) Signed() int64 {
	n := r.Number()
	return int64(n>>1) ^ -int64(n&1)
}

// Bits reads eight bytes.
func (r *Reader) Bits() uint64 {
	if b := r.take(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (r *Reader) take(n uint64) (b []byte) {
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

func (r *Reader) string(n uint64) string {
	b := r.take(n)
	return unsafe.String(unsafe.SliceData(b), len(b))
}

// Text reads a text that is rare.
func (r *Reader) Text() string { return r.string(r.Number()) }

// Word reads a text that may be common.
func (r *Reader) Word() string {
	n := r.Number()
	if n&1 == 1 {
		return r.string(n >> 1)
	}
	return pick(r, r.cursor.head.words, n>>1)
}

func pick[T any](r *Reader, table []T, n uint64) (entry T) {
	if n >= uint64(len(table)) {
		r.fail()
		return entry
	}
	return table[n]
}

// Teller reads a teller, or nil. The first one loads the run's table of them.
func (r *Reader) Teller() *record.Teller {
	n, c := r.Number(), r.cursor
	if n == 0 {
		return nil
	}
	if c.tellers == nil {
		c.LoadTellers()
	}
	return pick(r, c.tellers, n-1)
}

// Era reads an era.
func (r *Reader) Era() record.Era { return pick(r, r.cursor.head.eras, r.Number()).Era }

// Value reads a value of any kind.
func (r *Reader) Value() record.Value { return r.valueOf(record.Kind(r.Byte())) }

func (r *Reader) valueOf(kind record.Kind) record.Value {
	if HasText(kind) {
		return record.Value{Kind: kind, Text: r.Word()}
	}
	return record.Value{Kind: kind, Mant: r.Signed(), Exp: int16(r.Signed())}
}
