package column

import (
	"encoding/binary"
	"errors"
	"strings"
	"unsafe"
)

var (
	errShort    = errors.New("cut short")
	errLeftOver = errors.New("bytes left over")
	errRange    = errors.New("number out of range")
	errOrder    = errors.New("out of order")
	errTooLarge = errors.New("expands past the limit of 64 MiB")
)

// A reader takes numbers and texts from one section. After a failure, which it
// remembers in err, it returns harmless values.
//
// The quick methods do not check for the end of the section, so that they
// inline. The tokens have room for a page to overrun by a quick read for each
// record, raw reads stop at the end, and overrun tells afterwards whether either happened.
type reader struct {
	tokens  []byte      // every stream, end to end
	at, end [128]uint32 // of each stream in tokens
	raw     []byte
	bit     uint // how many of raw's bits have been taken
	rawBits uint
	err     error

	texts    [pageStreams]string // streams of text bytes, copied on first use
	joined   strings.Builder     // texts put together from two pieces
	unpacker unpacker
	budget   int // how many more bytes the body's streams may unpack to
}

// rawSlack is the bytes that one quick read looks at.
const rawSlack = 9

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// cut splits b after n bytes.
func (r *reader) cut(b []byte, n uint64) (front, rest []byte) {
	if n > uint64(len(b)) {
		r.fail(errShort)
		return nil, nil
	}
	return b[:n], b[n:]
}

func (r *reader) uvarint(b []byte) (v uint64, rest []byte) {
	v, n := binary.Uvarint(b)
	if n <= 0 {
		r.fail(errShort)
		return 0, nil
	}
	return v, b[n:]
}

// section splits b after its first section.
func (r *reader) section(b []byte) (section, rest []byte) {
	n, b := r.uvarint(b)
	return r.cut(b, n)
}

// open unpacks a section of n streams, with room for quick reads of so many records.
func (r *reader) open(section []byte, n stream, records int) {
	r.at, r.end, r.texts = [len(r.at)]uint32{}, [len(r.end)]uint32{}, [len(r.texts)]string{}
	var packed [pageStreams][]byte
	var methods [pageStreams]int
	total := 0
	present, section := r.cut(section, uint64(n+7)/8)
	for s := stream(0); s < n && r.err == nil; s++ {
		if present[s/8]>>(s%8)&1 != 0 {
			r.at[s] = uint32(total)
			var length int
			length, methods[s], packed[s], section = r.stream(section)
			total += length
			r.end[s] = uint32(total)
		}
	}
	r.tokens = resize(r.tokens, total+records+1)
	for s := stream(0); s < n && r.err == nil; s++ {
		if r.at[s] < r.end[s] {
			r.fail(r.unpacker.unpack(r.tokens[r.at[s]:r.end[s]], packed[s], methods[s]))
		}
	}
	r.raw = resize(r.raw, len(section)+rawSlack)
	r.bit, r.rawBits = 0, 8*uint(copy(r.raw, section))
}

// resize returns a slice of length n, whose contents mean nothing.
func resize[T any](s []T, n int) []T {
	if n > cap(s) {
		return make([]T, n, n+n/8)
	}
	return s[:n]
}

func (r *reader) stream(b []byte) (length, method int, packed, rest []byte) {
	header, b := r.uvarint(b)
	switch method = int(header & (1<<packBits - 1)); method {
	case packPlain:
		packed, b = r.cut(b, header>>packBits)
	case packRepeat:
		packed, b = r.cut(b, 1)
	default:
		packed, b = r.section(b)
	}
	if header>>packBits > uint64(r.budget) {
		r.fail(errTooLarge)
		return 0, 0, nil, nil
	}
	if length = int(header >> packBits); length == 0 {
		r.fail(errStream)
	}
	r.budget -= length
	return length, method, packed, b
}

// overrun fails if a read has gone past the end of a stream or of the raw bits.
func (r *reader) overrun() {
	for s := range pageStreams {
		if r.at[s] > r.end[s] || r.bit > r.rawBits {
			r.fail(errShort)
		}
	}
}

// close fails unless the section has been read exactly to its end.
func (r *reader) close() {
	if r.overrun(); r.at != r.end || r.bit+7 < r.rawBits {
		r.fail(errLeftOver)
	}
}

func (r *reader) quickByte(s stream) byte {
	at := &r.at[s&127]
	*at++
	return r.tokens[*at-1]
}

// quickBits reads n bits, for n up to 64.
func (r *reader) quickBits(n uint8) uint64 {
	at := min(r.bit, r.rawBits)
	r.bit += uint(n)
	// The bytes lie within raw, since at does and slack follows. Checking that again was a tenth of unpacking.
	b := (*[rawSlack]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(r.raw)), at/8))
	word := binary.LittleEndian.Uint64(b[:]) >> (at % 8)
	if n > 56 {
		word |= uint64(b[8]) << (64 - at%8)
	}
	return word & lowBits[n]
}

func (r *reader) byte(s stream) byte {
	if r.at[s] >= r.end[s] {
		r.fail(errShort)
		return 0
	}
	return r.quickByte(s)
}

func (r *reader) bits(n uint8) uint64 {
	if r.bit+uint(n) > r.rawBits {
		r.fail(errShort)
		return 0
	}
	return r.quickBits(n)
}

func (r *reader) shifted(s stream, shift uint8) uint64 {
	top, n := untoken(r.byte(s), shift)
	if n == 0 {
		return top
	}
	return top | r.bits(n)
}

func (r *reader) number(s stream) uint64 { return r.shifted(s, 0) }
func (r *reader) signed(s stream) int64  { return unzigzag(r.shifted(s, 0)) }

// holds fails unless a stream has n more tokens.
func (r *reader) holds(s stream, n int) bool {
	if int(r.at[s])+n > int(r.end[s]) {
		r.fail(errShort)
		return false
	}
	return true
}

// smallCount is count for a number that is its own token, and reads no other. It inlines.
func (r *reader) smallCount(s stream, most int) (n int, ok bool) {
	at := &r.at[s&127]
	if n = int(r.tokens[*at]); n > min(most, 15) || *at >= r.end[s&127] {
		return 0, false
	}
	*at++
	return n, true
}

// count reads a number from 0 to most, and returns 0 for any other.
func (r *reader) count(s stream, most int) int {
	top, n := untoken(r.byte(s), 0)
	if n > 0 {
		top |= r.bits(n)
	}
	if most < 0 || top > uint64(most) {
		r.fail(errRange)
		return 0
	}
	return int(top)
}

// text reads from a text column. before is what the writer was given.
func (r *reader) text(s stream, before string) string {
	shared, bytes := r.count(s+textShared, len(before)), s+textBytes
	left := int(r.end[bytes] - r.at[bytes])
	if r.texts[s] == "" {
		r.texts[s] = string(r.tokens[r.at[bytes]:r.end[bytes]])
	}
	n := r.count(s+textLength, left)
	rest := r.texts[s][len(r.texts[s])-left:][:n]
	r.at[bytes] += uint32(n)
	switch {
	case shared == 0:
		return rest
	case n == 0:
		return before[:shared]
	case r.joined.Cap()-r.joined.Len() < shared+n:
		r.joined.Reset()
		r.joined.Grow(max(shared+n, 4096))
	}
	r.joined.WriteString(before[:shared])
	r.joined.WriteString(rest)
	return r.joined.String()[r.joined.Len()-shared-n:]
}
