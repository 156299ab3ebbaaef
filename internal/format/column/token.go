package column

import "math/bits"

// A number is stored as a one-byte token, which is entropy-coded, and some raw
// bits. Numbers under 16 are their own tokens. A larger one's token gives its
// length in bits and the two bits after its leading one.

func bitLen(v uint64) int { return bits.Len64(v) }

// tokenOf returns v's token, and how many of v's low bits the token leaves out.
func tokenOf(v uint64) (token byte, raw uint8) {
	if v < 16 {
		return byte(v), 0
	}
	raw = uint8(bitLen(v) - 3)
	return 4*raw + 4 + uint8(v>>raw), raw
}

// tokenTop and tokenRaw undo tokenOf: v is tokenTop<<tokenRaw plus the raw bits.
var tokenTop, tokenRaw = func() (top, raw [256]uint8) {
	for t := range 256 {
		top[t] = uint8(t)
		if t >= 16 {
			top[t], raw[t] = uint8(4+t%4), uint8(t/4-2)
		}
	}
	return top, raw
}()

// untoken returns a number less its raw bits, and how many of those it has.
func untoken(token byte, shift uint8) (top uint64, raw uint8) {
	raw = tokenRaw[token] + shift
	return uint64(tokenTop[token]) << (raw % 64), raw
}

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// lowBits[n] has its low n bits set.
var lowBits = func() (masks [256]uint64) {
	for n := range masks {
		masks[n] = 1<<n - 1
	}
	return masks
}()
