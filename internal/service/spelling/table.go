package spelling

import (
	"encoding/binary"
	"math"

	"example.org/entente/internal/model/record"
)

// A table has a partition's odd names, by folded name. Where an agency's ids have capitals there are millions, and nearly all are
// the only ones of their kind. Those lie in one text, which takes a quarter of the room of strings, and none of the collector's time.
type table struct {
	text    []byte            // each name after its length
	first   map[uint32]uint32 // where a folded name's first spelling is in the text, by half of its hash
	several map[string][]string
	listed  map[string]bool // those in several
}

func newTable() table {
	return table{first: map[uint32]uint32{}, several: map[string][]string{}, listed: map[string]bool{}}
}

// len returns about how many folded names it has, and 0 only for none.
func (t *table) len() int { return len(t.first) }

// firstOf may return the spelling of another name that has the same hash.
func (t *table) firstOf(folded string) (odd []byte, at uint32, found bool) {
	if at, found = t.first[uint32(hash(folded))]; found {
		n, size := binary.Uvarint(t.text[at:])
		odd = t.text[int(at)+size:][:n]
	}
	return odd, at, found
}

// of returns the spellings of a folded name, in the order in which they were added.
func (t *table) of(folded string) []string {
	first, _, found := t.firstOf(folded)
	if !found {
		return nil
	} else if all := t.several[folded]; all != nil {
		return all
	} else if odd := string(first); record.FoldThing(odd) == folded {
		return []string{odd}
	}
	return nil
}

// hasOnly reports whether an odd name is the one spelling of its folded form.
func (t *table) hasOnly(odd, folded string) bool {
	first, _, _ := t.firstOf(folded)
	return string(first) == odd && t.several[folded] == nil
}

// find also returns the length of the text before the name was added, or more.
func (t *table) find(odd, folded string) (at uint32, found bool) {
	if first, at, _ := t.firstOf(folded); string(first) == odd {
		return at, true
	}
	return math.MaxUint32, t.listed[odd]
}

// add takes a name that it lacks, and keeps the strings only if there are several spellings.
func (t *table) add(odd, folded string) {
	if _, _, taken := t.firstOf(folded); taken {
		t.several[folded], t.listed[odd] = append(t.of(folded), odd), true
		return
	}
	t.first[uint32(hash(folded))] = uint32(len(t.text))
	t.text = append(binary.AppendUvarint(t.text, uint64(len(odd))), odd...)
}
