package record

import (
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Folding a name that is not ASCII takes microseconds, and every report's is folded. But most such
// names are made of inert characters: those that fold to themselves, and join with none before them.

// inertness has what is known of each character of the Basic Multilingual Plane, in two bits.
var inertness [1 << 16 / 16]atomic.Uint32

const tested, inert = 1, 2

// scanInert is scanASCII for a text of inert characters, beside which it allows only ASCII's capitals.
func scanInert(s string) (plain, capitals bool) {
	for _, r := range s {
		if isCapital(r) {
			capitals = true
		} else if !isInert(r) {
			return false, false
		}
	}
	return true, capitals
}

func isCapital(r rune) bool { return 'A' <= r && r <= 'Z' }

func isInert(r rune) bool {
	if r > 0xffff {
		return false
	}
	word, shift := &inertness[r/16], r%16*2
	if word.Load()>>shift&tested == 0 {
		word.Or(testInertness(r) << shift)
	}
	return word.Load()>>shift&inert != 0
}

func testInertness(r rune) uint32 {
	s := string(r)
	if r == utf8.RuneError || unicode.IsSpace(r) || !norm.NFKC.PropertiesString(s).BoundaryBefore() || foldID(s) != s || unicode.ToLower(r) != r {
		return tested
	}
	return tested | inert
}
