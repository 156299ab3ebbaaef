// Package search finds typed words in texts, whatever their capitals, accents and widths.
// It allocates nothing for each text, so it can go through millions.
package search

import (
	"math/bits"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"
	"unsafe"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// MaxWords is how many words a query heeds.
const MaxWords = 16

// Words are some of a query's words, a bit for each.
type Words uint32

// A Query is the words of a search. It is not safe for concurrent use.
type Query struct {
	words  []string
	folded []byte
}

// Split returns the words of what someone typed, as they are compared.
func Split(typed string) []string { return strings.Fields(string(appendFolded(nil, typed))) }

// New returns the query for what someone typed.
func New(typed string) *Query {
	words := Split(typed)
	return &Query{words: words[:min(len(words), MaxWords)]}
}

// All returns every word of the query.
func (q *Query) All() Words { return 1<<len(q.words) - 1 }

// Lacking returns those of some words that occur nowhere in a text.
func (q *Query) Lacking(text string, some Words) Words {
	if !isFolded(text) {
		q.folded = appendFolded(q.folded[:0], text)
		text = unsafe.String(unsafe.SliceData(q.folded), len(q.folded))
	}
	for left := some; left != 0; left &= left - 1 {
		if i := bits.TrailingZeros32(uint32(left)); strings.Contains(text, q.words[i]) {
			some &^= 1 << i
		}
	}
	return some
}

func isFolded(text string) bool {
	for i := range len(text) {
		if c := text[i]; c >= utf8.RuneSelf || c-'A' < 26 {
			return false
		}
	}
	return true
}

func appendFolded(b []byte, text string) []byte {
	for _, r := range text {
		if r >= utf8.RuneSelf {
			b = append(b, fold(r)...)
			continue
		}
		if uint32(r-'A') < 26 {
			r += 'a' - 'A'
		}
		b = append(b, byte(r))
	}
	return b
}

const pageRunes = 128

// pages hold the folded forms of the runes that have been met, and of their neighbours.
// To normalize each text would take over ten times as long.
var pages [(unicode.MaxRune + 1) / pageRunes]atomic.Pointer[[pageRunes]string]

// typeable has the letters and marks that Unicode does not take apart, as they are typed on a keyboard that lacks them.
var typeable = strings.NewReplacer("ø", "o", "æ", "ae", "œ", "oe", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ı", "i", "‘", "'", "’", "'", "ʼ", "'")

func fold(r rune) string {
	page := pages[r/pageRunes].Load()
	if page == nil {
		page = new([pageRunes]string)
		for i := range page {
			apart := norm.NFKD.String(cases.Fold().String(norm.NFKD.String(string(r - r%pageRunes + rune(i)))))
			page[i] = typeable.Replace(strings.Map(plain, apart))
		}
		pages[r/pageRunes].Store(page)
	}
	return page[r%pageRunes]
}

// plain drops accents, but not the marks by which other scripts spell their vowels.
func plain(r rune) rune {
	switch {
	case '\u0300' <= r && r <= '\u036f', unicode.In(r, unicode.Cf, unicode.Variation_Selector):
		return -1
	case unicode.Is(unicode.Dash, r):
		return '-'
	}
	return r
}
