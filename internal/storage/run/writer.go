package run

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"entente/internal/record"
)

// Format is the version of a run's bytes. It rises with any change to them, to a
// label, or to which claims a run keeps. A run of another version is built again.
const Format = 2

const (
	pageSize     = 4 << 10 // a page ends with the entry that takes it past this
	mostWords    = 2048
	longestWord  = 64
	trailerBytes = 1 + 4 + 8
)

// A Key names one fact, or else the place of a thing, which sorts before its facts.
type Key struct {
	Thing, Attribute string
	Fact             bool
}

// Compare orders keys.
func (k Key) Compare(l Key) int {
	if c := strings.Compare(k.Thing, l.Thing); c != 0 {
		return c
	}
	if k.Fact != l.Fact {
		return int(bit(k.Fact, 2)) - 1
	}
	return strings.Compare(k.Attribute, l.Attribute)
}

// Next returns the least key after this one.
func (k Key) Next() Key {
	if k.Fact {
		k.Attribute += "\x00"
	}
	k.Fact = true
	return k
}

// A Writer makes a run. Write an entry's body with Number and its like, and then
// End it. Keys must rise. The zero value is ready, and so is one that has been closed.
type Writer struct {
	out, body []byte
	index     []byte // of the pages so far
	page      int    // where the open page begins
	thing     string // of its last entry
	traits    uint8

	words   []string
	wordIDs map[string]int
	eras    []era
	eraIDs  map[record.Era]int
	tellers []*record.Teller
	numbers []uint32 // by a teller's Index: one more than its place among tellers, or 0
}

// Byte writes one byte.
func (w *Writer) Byte(b uint8) { w.body = append(w.body, b) }

// Number writes a number that is mostly small.
func (w *Writer) Number(n uint64) { w.body = binary.AppendUvarint(w.body, n) }

// Signed writes a number that is mostly near zero.
func (w *Writer) Signed(n int64) { w.body = binary.AppendVarint(w.body, n) }

// Bits writes eight bytes.
func (w *Writer) Bits(n uint64) { w.body = binary.LittleEndian.AppendUint64(w.body, n) }

// Word writes a text that may be common.
func (w *Writer) Word(text string) { w.body = w.appendWord(w.body, text) }

// Text writes a text that is rare.
func (w *Writer) Text(text string) { w.body = appendText(w.body, text) }

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func (w *Writer) appendWord(b []byte, text string) []byte {
	id, known := w.wordIDs[text]
	if !known {
		if len(w.words) == mostWords || len(text) > longestWord {
			return append(binary.AppendUvarint(b, uint64(len(text))<<1|1), text...)
		}
		if w.wordIDs == nil {
			w.wordIDs = map[string]int{}
		}
		id, text = len(w.words), strings.Clone(text)
		w.wordIDs[text], w.words = id, append(w.words, text)
	}
	return binary.AppendUvarint(b, uint64(id)<<1)
}

// Teller writes a teller, or nil.
func (w *Writer) Teller(t *record.Teller) {
	if t == nil {
		w.Byte(0)
		return
	}
	if int(t.Index) >= len(w.numbers) {
		w.numbers = append(w.numbers, make([]uint32, int(t.Index)+1-len(w.numbers))...)
	}
	if w.numbers[t.Index] == 0 {
		w.tellers = append(w.tellers, t)
		w.numbers[t.Index] = uint32(len(w.tellers))
	}
	w.Number(uint64(w.numbers[t.Index]))
}

// Value writes a value of any kind.
func (w *Writer) Value(v record.Value) {
	w.Byte(uint8(v.Kind))
	w.valueBody(v)
}

func (w *Writer) valueBody(v record.Value) {
	if HasText(v.Kind) {
		w.Word(v.Text)
	} else {
		w.Signed(v.Mant)
		w.Signed(int64(v.Exp))
	}
}

// HasText reports whether a kind of value lies in its Text.
func HasText(k record.Kind) bool { return k == record.Text || k > record.Withdrawn }

// Era writes an era.
func (w *Writer) Era(era record.Era) { w.Number(uint64(w.eraID(era))) }

func (w *Writer) eraID(e record.Era) int {
	for id := range w.eras[:min(len(w.eras), 4)] {
		if w.eras[id].Era == e {
			return id
		}
	}
	id, known := w.eraIDs[e]
	if !known {
		if w.eraIDs == nil {
			w.eraIDs = map[record.Era]int{}
		}
		id = len(w.eras)
		w.eraIDs[e], w.eras = id, append(w.eras, era{Era: e})
	}
	return id
}

// End makes an entry of what was written since the last.
func (w *Writer) End(key Key, label uint64) {
	if len(w.body) >= pageSize {
		w.endPage() // so that its neighbours can be read without it
	}
	first := len(w.out) == w.page
	if first {
		w.index = appendText(appendText(w.index, key.Thing), key.Attribute)
		w.index = append(w.index, bit(key.Fact, 1))
	}
	if head := uint64(bit(key.Fact, 1)); first || key.Thing != w.thing {
		w.out = append(binary.AppendUvarint(w.out, uint64(len(key.Thing)+1)<<1|head), key.Thing...)
	} else {
		w.out = append(w.out, uint8(head))
	}
	if w.thing = key.Thing; key.Fact {
		w.out = w.appendWord(w.out, key.Attribute)
	}
	w.out = binary.LittleEndian.AppendUint64(w.out, label)
	w.out = append(binary.AppendUvarint(w.out, uint64(len(w.body))), w.body...)
	if w.body = w.body[:0]; len(w.out)-w.page >= pageSize {
		w.endPage()
	}
}

func bit(set bool, value uint8) uint8 {
	if set {
		return value
	}
	return 0
}

func (w *Writer) endPage() {
	if page := w.out[w.page:]; len(page) > 0 {
		w.index, w.page = appendExtent(w.index, page), len(w.out)
	}
}

func appendExtent(b, part []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, uint64(len(part))), xxh3.Hash(part))
}

// Empty reports whether no entry has been written.
func (w *Writer) Empty() bool { return len(w.out) == 0 }

// Close returns the run.
func (w *Writer) Close() []byte {
	w.endPage()
	tellers := s2.Encode(nil, w.spellTellers())
	head := append(appendExtent(binary.AppendUvarint(nil, uint64(len(w.out))), tellers), w.traits)
	head = binary.AppendUvarint(head, uint64(len(w.words)))
	for _, word := range w.words {
		head = appendText(head, word)
	}
	head = binary.AppendUvarint(head, uint64(len(w.eras)))
	for _, era := range w.eras {
		head = binary.AppendVarint(binary.LittleEndian.AppendUint64(head, uint64(era.Era)), era.zeroMS)
	}
	head = append(head, w.index...)
	trailer := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{Format}, uint32(len(head))), xxh3.Hash(head))
	b := bytes.Join([][]byte{w.out, tellers, head, trailer}, nil)
	w.reset()
	return b
}

// Finish is Close and Load. It leaves the tellers in the cache, as finding them by name is dear.
func (w *Writer) Finish(d *Dir) *Run {
	tellers := slices.Clone(w.tellers)
	r, _ := d.Load(w.Close()) // only another format fails
	d.cache.put(&part{partKey{r.serial, tellersPart}, tellers, partBytes + 8*len(tellers)})
	return r
}

func (w *Writer) reset() {
	const roomWorthKeeping = 4 << 20
	for _, t := range w.tellers {
		w.numbers[t.Index] = 0
	}
	if cap(w.out) > roomWorthKeeping {
		w.out, w.body = nil, nil
	}
	clear(w.wordIDs)
	*w = Writer{out: w.out[:0], body: w.body[:0], wordIDs: w.wordIDs, tellers: w.tellers[:0], numbers: w.numbers}
}

// spellTellers writes each stretch of tellers of one network after that network's name.
func (w *Writer) spellTellers() (b []byte) {
	for rest := w.tellers; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Network == rest[0].Network {
			n++
		}
		names := record.SpellTellers(rest[:n])
		b = append(binary.AppendUvarint(appendText(b, rest[0].Network), uint64(len(names))), names...)
		rest = rest[n:]
	}
	return b
}
