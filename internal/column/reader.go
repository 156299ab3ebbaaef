package column

import (
	"encoding/binary"
	"errors"
	"slices"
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
type reader struct {
	streams [pageStreams]cursor
	texts   [pageStreams]string // a stream of text bytes, copied on first use
	raw     []byte              // followed by eight zero bytes
	at      uint                // bits of raw taken
	err     error

	unpacker *unpacker
	unpacked []byte
	budget   int // how many more bytes the body's streams may unpack to
}

type cursor struct {
	data []byte
	at   uint
}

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

// open unpacks a section of n streams.
func (r *reader) open(section []byte, n stream) {
	clear(r.streams[:])
	clear(r.texts[:])
	r.unpacked = r.unpacked[:0]
	present, section := r.cut(section, uint64(n+7)/8)
	for s := stream(0); s < n && r.err == nil; s++ {
		if present[s/8]>>(s%8)&1 != 0 {
			r.streams[s].data, section = r.stream(section)
		}
	}
	r.raw, r.at = append(append(r.raw[:0], section...), make([]byte, 8)...), 0
}

func (r *reader) stream(b []byte) (data, rest []byte) {
	header, b := r.uvarint(b)
	length, method := header>>packBits, int(header&(1<<packBits-1))
	var packed []byte
	switch method {
	case packPlain:
		packed, b = r.cut(b, length)
	case packRepeat:
		packed, b = r.cut(b, 1)
	default:
		packed, b = r.section(b)
	}
	if length == 0 {
		r.fail(errStream)
	} else if length > uint64(r.budget) {
		r.fail(errTooLarge)
	}
	if r.err != nil {
		return nil, nil
	}
	r.budget -= int(length)
	data = carve(&r.unpacked, int(length))
	r.fail(r.unpacker.unpack(data, packed, method))
	return data, b
}

// carve takes n bytes from the spare room of an arena, or of a new and larger
// one. Earlier slices keep the old arena, so nothing is copied.
func carve(arena *[]byte, n int) []byte {
	if cap(*arena)-len(*arena) < n {
		*arena = slices.Grow([]byte(nil), max(n, min(2*cap(*arena), 4<<20)))
	}
	start := len(*arena)
	*arena = (*arena)[:start+n]
	return (*arena)[start:]
}

// close checks that the section has been read to its end.
func (r *reader) close() {
	check := func(taken, length uint) {
		if taken > length {
			r.fail(errShort)
		} else if taken < length {
			r.fail(errLeftOver)
		}
	}
	for s := range r.streams {
		check(r.streams[s].at, uint(len(r.streams[s].data)))
	}
	check((r.at+7)/8, uint(len(r.raw)-8))
}

func (r *reader) byte(s stream) byte {
	c := &r.streams[s]
	if c.at >= uint(len(c.data)) {
		r.fail(errShort)
		return 0
	}
	c.at++
	return c.data[c.at-1]
}

// mostPeeked is how many bits of a peek are good.
const mostPeeked = 56

func (r *reader) peek() uint64 {
	if r.at/8+8 > uint(len(r.raw)) {
		r.fail(errShort)
		return 0
	}
	return binary.LittleEndian.Uint64(r.raw[r.at/8:]) >> (r.at % 8)
}

func (r *reader) bits(n uint) uint64 {
	if n > 64 {
		r.fail(errRange)
		return 0
	} else if n > mostPeeked {
		low := r.bits(32)
		return low | r.bits(n-32)<<32
	}
	v := r.peek() & (1<<n - 1)
	r.at += n
	return v
}

func (r *reader) shifted(s stream, shift uint) uint64 {
	token := r.byte(s)
	n := uint(tokenRaw[token]) + shift
	if n > mostPeeked {
		return uint64(tokenTop[token])<<n | r.bits(n)
	}
	// This is bits again, spelled out because the call is a tenth of all decoding.
	v := uint64(tokenTop[token])<<(n&63) | r.peek()&(1<<(n&63)-1)
	r.at += n
	return v
}

func (r *reader) number(s stream) uint64 { return r.shifted(s, 0) }
func (r *reader) signed(s stream) int64  { return unzigzag(r.shifted(s, 0)) }

// count reads a number from 0 to most, and returns 0 for any other.
func (r *reader) count(s stream, most int) int {
	v := r.shifted(s, 0)
	if most < 0 || v > uint64(most) {
		r.fail(errRange)
		return 0
	}
	return int(v)
}

func (r *reader) uniform(most uint64) uint64 {
	width, short := shortCodes(most)
	v := r.bits(width)
	// Whether a bit follows is a coin toss, so this takes no branch on it.
	long := uint64(bitIf(v >= short))
	v += (v - short + r.peek()&1) & -long
	r.at += uint(long)
	return v
}

// text reads from a text column. before is what the writer was given.
func (r *reader) text(s stream, before string) string {
	shared := r.count(s+textShared, len(before))
	c := &r.streams[s+textBytes]
	if r.texts[s] == "" {
		r.texts[s] = string(c.data)
	}
	start := c.at
	c.at += uint(r.count(s+textLength, len(c.data)-int(start)))
	rest := r.texts[s][start:c.at]
	if shared == len(before) && rest == "" {
		return before
	}
	return before[:shared] + rest
}
