package picture

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// A packedText is texts and numbers, one after another. It holds many ids with one pointer.
// Reading past its end gives empty texts and zeros.
type packedText string

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func appendTexts(b []byte, texts []string) []byte {
	for _, text := range texts {
		b = appendText(b, text)
	}
	return b
}

func appendBits(b []byte, n uint64) []byte { return binary.LittleEndian.AppendUint64(b, n) }

// asText returns some bytes as a text, which is valid until they change.
func asText(b []byte) packedText { return packedText(unsafe.String(unsafe.SliceData(b), len(b))) }

func (t *packedText) take(n uint64) string {
	taken := (*t)[:min(n, uint64(len(*t)))]
	*t = (*t)[len(taken):]
	return string(taken)
}

func (t *packedText) number() uint64 {
	n, size := binary.Uvarint([]byte((*t)[:min(len(*t), binary.MaxVarintLen64)]))
	t.take(uint64(max(size, 1)))
	return n
}

func (t *packedText) bits() uint64 {
	var b [8]byte
	copy(b[:], t.take(8))
	return binary.LittleEndian.Uint64(b[:])
}

func (t *packedText) text() string { return t.take(t.number()) }

// texts reads up to an empty one.
func (t *packedText) texts() (all []string) {
	for text := t.text(); text != ""; text = t.text() {
		all = append(all, text)
	}
	return all
}

// each yields the texts.
func (t packedText) each(yield func(string) bool) {
	for t != "" && yield(t.text()) {
		continue
	}
}

// An idSet is some ids, as lists that may overlap. It never changes.
type idSet [][]byte

// with returns the set and one more list, which it takes over.
func (s idSet) with(list []byte) idSet {
	const mostLists = 16
	if len(list) == 0 {
		return s
	} else if s = append(slices.Clip(s), list); len(s) > mostLists {
		return idSet{appendTexts(nil, s.sorted())}
	}
	return s
}

// count returns how many ids its lists have between them.
func (s idSet) count() (n int) {
	for _, list := range s {
		for range asText(list).each {
			n++
		}
	}
	return n
}

// sorted returns the ids in order, and once each.
func (s idSet) sorted() (ids []string) {
	for _, list := range s {
		ids = slices.AppendSeq(ids, asText(list).each)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
