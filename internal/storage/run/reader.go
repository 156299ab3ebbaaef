package run

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"unsafe"

	"example.org/entente/internal/model/record"
)

var errMalformed = errors.New("malformed")

// slack is how many bytes follow a page in its buffer, so that any of its own can begin a read of a word.
const slack = 8

// A Reader reads what a Writer wrote, until its cursor moves. The strings that it gives last
// for good. If the bytes are malformed it gives zeros, and its cursor has an error.
type Reader struct {
	cursor  *Cursor
	at, end int // in the cursor's buffer
}

// More reports whether anything is left.
func (r *Reader) More() bool { return r.at < r.end }

func (r *Reader) fail() {
	r.at = r.end
	r.cursor.fail(r.cursor.run.damaged(errMalformed))
}

// Byte reads one byte.
func (r *Reader) Byte() uint8 {
	if r.at >= r.end {
		r.fail()
		return 0
	}
	r.at++
	return r.cursor.buffer[r.at-1]
}

// Number reads a number that is mostly small.
func (r *Reader) Number() uint64 {
	if n := r.cursor.buffer[r.at]; n < 0x80 && r.at < r.end {
		r.at++
		return uint64(n)
	}
	return r.longNumber()
}

func (r *Reader) longNumber() uint64 {
	// Nearly all fit eight bytes, and a loop would guess wrong at how many.
	b := r.cursor.buffer
	word := binary.LittleEndian.Uint64(b[r.at:])
	ends := ^word & 0x8080808080808080
	if size := bits.TrailingZeros64(ends)/8 + 1; size <= 8 && size <= r.end-r.at {
		r.at += size
		word &= ends ^ (ends - 1)
		word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
		word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
		return word&0x0fffffff | word>>32<<28
	}
	n, size := binary.Uvarint(b[r.at:r.end])
	if size <= 0 {
		r.fail()
		return 0
	}
	r.at += size
	return n
}

// Signed reads a number that is mostly near zero.
func (r *Reader) Signed() int64 { return unzigzag(r.Number()) }

func unzigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// Bits reads eight bytes.
func (r *Reader) Bits() uint64 { return r.fixed(8) }

// fixed reads some bytes, and returns them with those that follow above them.
func (r *Reader) fixed(size int) uint64 {
	if size > r.end-r.at {
		r.fail()
		return 0
	}
	r.at += size
	return binary.LittleEndian.Uint64(r.cursor.buffer[r.at-size:])
}

func (r *Reader) take(n uint64) []byte {
	if n > uint64(r.end-r.at) {
		r.fail()
		return nil
	}
	r.at += int(n)
	return r.cursor.buffer[r.at-int(n) : r.at]
}

// Bytes reads some bytes, which are valid until the cursor moves.
func (r *Reader) Bytes() []byte { return r.take(r.Number()) }

// Text reads a text that is rare.
func (r *Reader) Text() string { return r.cursor.texts.join("", r.take(r.Number())) }

// Word reads a text that may be common. Equal words of one run mostly share their bytes.
func (r *Reader) Word() string {
	n := r.Number()
	if n&1 == 1 {
		return r.cursor.texts.join("", r.take(n>>1))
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

// Teller reads a teller, or nil.
func (r *Reader) Teller() *record.Teller {
	if n := r.Number(); n > 0 {
		return r.cursor.teller(n - 1)
	}
	return nil
}

// Era reads an era.
func (r *Reader) Era() record.Era { return pick(r, r.cursor.head.eras, r.Number()).Era }

// Value reads a value of any kind.
func (r *Reader) Value() record.Value {
	kind := record.Kind(r.Byte())
	if HasText(kind) {
		return record.Value{Kind: kind, Text: r.Word()}
	}
	return record.Value{Kind: kind, Mant: r.Signed(), Exp: int16(r.Signed())}
}

// An arena makes many small strings with few allocations.
type arena struct {
	bytes []byte
	used  int
}

func (a *arena) join(front string, back []byte) string {
	size := len(front) + len(back)
	if size > len(a.bytes)-a.used {
		const least, most = 256, 8 << 10
		a.bytes, a.used = make([]byte, max(size, min(max(2*len(a.bytes), least), most))), 0
	}
	b := a.bytes[a.used:]
	a.used += size
	copy(b[copy(b, front):], back)
	return unsafe.String(unsafe.SliceData(b), size)
}

// readAs gives a cursor the tables by which another reads its bodies.
func (c *Cursor) readAs(other *Cursor) {
	c.run, c.head, c.roll, c.names = other.run, other.head, other.roll, other.names
}

// A Copy keeps what is left of a body after its cursor has moved, in a buffer that it reuses.
type Copy struct{ cursor Cursor }

// Of returns a reader of the same bytes, which is valid until the next call. Its errors reach no other cursor.
func (c *Copy) Of(r Reader) Reader {
	if !r.More() {
		return Reader{}
	}
	c.cursor.readAs(r.cursor)
	c.cursor.buffer = append(c.cursor.buffer[:0], r.cursor.buffer[r.at:r.end+slack]...)
	return Reader{&c.cursor, 0, r.end - r.at}
}
