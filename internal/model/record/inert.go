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

// isInert reports whether a text has only inert characters, and so is its own folded form but for leading zeros.
func isInert(s string) bool {
	for _, r := range s {
		if r > 0xffff {
			return false
		}
		word, shift := &inertness[r/16], r%16*2
		if word.Load()>>shift&tested == 0 {
			word.Or(testInertness(r) << shift)
		}
		if word.Load()>>shift&inert == 0 {
			return false
		}
	}
	return true
}

func testInertness(r rune) uint32 {
	s := string(r)
	if r == utf8.RuneError || unicode.IsSpace(r) || !norm.NFKC.PropertiesString(s).BoundaryBefore() || foldID(s) != s {
		return tested
	}
	return tested | inert
}
