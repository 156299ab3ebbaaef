package picture

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// A lexicon holds each attribute and text value of a partition once, for as
// long as something refers to it.
type lexicon struct {
	ids   map[string]uint32
	words slab[word]
}

type word struct {
	text string
	hash uint64 // the same in every process
	refs int
}

// hold returns the id of text, which stays valid until it is released.
func (l *lexicon) hold(text string) uint32 {
	id, ok := l.ids[text]
	if !ok {
		text = strings.Clone(text)
		id = l.words.add(word{text: text, hash: xxh3.HashString(text)})
		l.ids[text] = id
	}
	l.words.at(id).refs++
	return id
}

func (l *lexicon) release(id uint32) {
	w := l.words.at(id)
	if w.refs--; w.refs == 0 {
		delete(l.ids, w.text)
		l.words.remove(id)
	}
}

func (l *lexicon) text(id uint32) string { return l.words.at(id).text }
