package column

import "math/bits"

// A number is stored as a one-byte token, which is entropy-coded, and some raw
// bits. Numbers under 16 are their own tokens. A larger one's token gives its
// length in bits and the two bits after its leading one.

func bitLen(v uint64) int { return bits.Len64(v) }

// tokenOf returns v's token, and how many of v's low bits the token leaves out.
func tokenOf(v uint64) (token byte, raw uint) {
	if v < 16 {
		return byte(v), 0
	}
	raw = uint(bitLen(v) - 3)
	return byte(4*raw + 4 + uint(v>>raw)), raw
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

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// shortCodes describes the truncated binary code for 0 to most: the values
// below short take width bits, and the others one more.
func shortCodes(most uint64) (width uint, short uint64) {
	width = uint(bitLen(most|1) - 1)
	return width, 2<<width - 1 - most
}
