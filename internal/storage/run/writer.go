package run

import (
	"bytes"
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// Format is the version of a run's bytes. It rises with any change to them, to a
// label, or to which claims a run keeps. A run of another version is built again.
const Format = 8

const (
	pageSize     = 4 << 10 // a page ends with the entry that takes it past this
	mostWords    = 2048
	longestWord  = 64
	labelBytes   = 6
	trailerBytes = 1 + 4 + 8
)

// What begins an entry, below how many bytes of its thing's name are those of the one before.
const (
	isFact = 1 << iota
	isNewThing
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

// Is reports whether two keys are equal. It is quick if one is a copy of the other.
func (k *Key) Is(l *Key) bool {
	return sameBytes(k.Thing, l.Thing) && sameBytes(k.Attribute, l.Attribute) && k.Fact == l.Fact || *k == *l
}

// sameBytes reports whether two texts lie in one place.
func sameBytes(a, b string) bool {
	return unsafe.StringData(a) == unsafe.StringData(b) && len(a) == len(b)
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
	pages     int
	page      int    // where the open page begins
	thing     string // of its last entry
	traits    uint8
	label     uint64

	hasClaims  bool                   // or entries; nobody asks about the names of another run
	plainThing string                 // the last that was found not to be odd
	plainWords [mostWords / 64]uint64 // a bit for each attribute that was

	words   []string
	wordIDs map[string]int
	eras    []era
	eraIDs  map[record.Era]int
	tellers []*record.Teller
	numbers []uint32 // by a teller's Index: one more than its place among tellers, or 0

	sources   []Source // of the tellers that have been spelt
	witnesses []uint64 // a bit for each of theirs
	touched   uint8    // see noteSources

	shapes   []shape
	shapeIDs map[shape]uint32

	// These spare most lookups in the maps.
	recentWords  [64]int32
	recentNames  [128]recentName
	recentShapes [256]recentShape

	rows    [GroupClaims]spelling
	samples [4]string // by field of an Extra; see likeText
}

// Byte writes one byte.
func (w *Writer) Byte(b uint8) { w.body = append(w.body, b) }

// Number writes a number that is mostly small.
func (w *Writer) Number(n uint64) {
	for ; n >= 0x80; n >>= 7 {
		w.body = append(w.body, uint8(n)|0x80)
	}
	w.body = append(w.body, uint8(n))
}

// Signed writes a number that is mostly near zero.
func (w *Writer) Signed(n int64) { w.Number(zigzag(n)) }

func zigzag(n int64) uint64 { return uint64(n<<1 ^ n>>63) }

// Bits writes eight bytes.
func (w *Writer) Bits(n uint64) { w.body = binary.LittleEndian.AppendUint64(w.body, n) }

// Word writes a text that may be common.
func (w *Writer) Word(text string) {
	if id := w.wordID(text); id >= 0 {
		w.Number(uint64(id) << 1)
	} else {
		w.body = w.appendWord(w.body, text)
	}
}

// Name is Word for a text whose bytes never change, and that is often given from one place.
func (w *Writer) Name(text string) {
	recent := &w.recentNames[uint32(uintptr(unsafe.Pointer(unsafe.StringData(text))))*0x9e3779b1>>25]
	if recent.short && sameBytes(recent.text, text) {
		w.body = append(w.body, recent.spelt)
		return
	}
	at := len(w.body)
	w.Word(text)
	*recent = recentName{text, w.body[at], len(w.body) == at+1}
}

type recentName struct {
	text  string
	spelt uint8
	short bool // that is all of it
}

// Bytes writes some bytes, and how many they are.
func (w *Writer) Bytes(b []byte) { w.body = append(binary.AppendUvarint(w.body, uint64(len(b))), b...) }

// Text writes a text that is rare.
func (w *Writer) Text(text string) { w.body = appendText(w.body, text) }

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func (w *Writer) appendWord(b []byte, text string) []byte {
	if id := w.wordID(text); id >= 0 {
		return binary.AppendUvarint(b, uint64(id)<<1)
	}
	return append(binary.AppendUvarint(b, uint64(len(text))<<1|1), text...)
}

// wordID returns a text's place among the words, or -1 if it gets none.
func (w *Writer) wordID(text string) int {
	recent := &w.recentWords[glance(text)>>26]
	if int(*recent) < len(w.words) && w.words[*recent] == text {
		return int(*recent)
	}
	id, known := w.wordIDs[text]
	if !known {
		if len(w.words) == mostWords || len(text) > longestWord || record.IsLink(text) {
			return -1
		}
		if w.wordIDs == nil {
			w.wordIDs = map[string]int{}
		}
		id, text = len(w.words), strings.Clone(text)
		w.wordIDs[text], w.words = id, append(w.words, text)
	}
	*recent = int32(id)
	return id
}

// Teller writes a teller, or nil.
func (w *Writer) Teller(t *record.Teller) {
	if t == nil {
		w.Byte(0)
	} else {
		w.Number(uint64(w.tellerID(t)) + 1)
	}
}

// Value writes a value of any kind.
func (w *Writer) Value(v record.Value) {
	if w.Byte(uint8(v.Kind)); HasText(v.Kind) {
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

// Kept returns as much of a label as a run keeps.
func Kept(label uint64) uint64 { return label >> (64 - 8*labelBytes) << (64 - 8*labelBytes) }

// End makes an entry of what was written since the last. Its label loses its two low bytes.
func (w *Writer) End(key Key, label uint64) {
	w.traits |= bit(record.IsLink(key.Attribute), hasLinks)
	if w.hasClaims && w.traits&hasOddNames == 0 && key.Fact {
		w.noteNames(key)
	}
	if len(w.body) >= pageSize {
		w.endPage() // so that its neighbours can be read without it
	}
	first := len(w.out) == w.page
	if first {
		w.index = append(w.appendWord(appendText(w.index, key.Thing), key.Attribute), bit(key.Fact, 1))
		w.thing, w.pages = "", w.pages+1
	}
	if head := bit(key.Fact, isFact); first || key.Thing != w.thing {
		shared := sharedBytes(key.Thing, w.thing)
		w.out, w.thing = appendText(binary.AppendUvarint(w.out, uint64(shared)<<2|isNewThing|uint64(head)), key.Thing[shared:]), key.Thing
	} else {
		w.out = append(w.out, head)
	}
	if key.Fact {
		w.out = w.appendWord(w.out, key.Attribute)
	}
	w.label += Kept(label)
	w.out = binary.LittleEndian.AppendUint64(w.out, label>>(64-8*labelBytes))[:len(w.out)+labelBytes]
	w.out = append(binary.AppendUvarint(w.out, uint64(len(w.body))), w.body...)
	if w.body = w.body[:0]; len(w.out)-w.page >= pageSize {
		w.endPage()
	}
}

// noteNames is Key.IsOdd, for the names that are new.
func (w *Writer) noteNames(key Key) {
	if key.Thing == w.plainThing {
		key.Thing = ""
	} else {
		w.plainThing = key.Thing
	}
	if id := w.wordID(key.Attribute); id >= 0 && w.plainWords[id/64]>>(id%64)&1 != 0 {
		key.Attribute = ""
	} else if id >= 0 {
		w.plainWords[id/64] |= 1 << (id % 64)
	}
	w.traits |= bit(key.IsOdd(), hasOddNames)
}

func sharedBytes(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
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
	tellers := w.appendTellers(nil)
	head := append(appendExtent(binary.AppendUvarint(nil, uint64(len(w.out))), tellers), w.traits)
	head = appendList(binary.LittleEndian.AppendUint64(head, w.label), w.words, appendText)
	head = appendList(head, w.eras, func(b []byte, e era) []byte {
		return binary.AppendVarint(binary.AppendVarint(binary.LittleEndian.AppendUint64(b, uint64(e.Era)), e.ms), int64(e.tick))
	})
	head = appendList(head, w.shapes, func(b []byte, s shape) []byte { return s.appendTo(b) })
	var sources sieve
	if w.traits&hasSieve != 0 {
		sources = sieveOf(w.sources)
	}
	head = appendList(head, sources, binary.LittleEndian.AppendUint64)
	head = append(binary.AppendUvarint(head, uint64(w.pages)), w.index...)
	trailer := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{Format}, uint32(len(head))), xxh3.Hash(head))
	b := bytes.Join([][]byte{w.out, tellers, head, trailer}, nil)
	w.reset()
	return b
}

func appendList[T any](b []byte, list []T, appendOne func([]byte, T) []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, one := range list {
		b = appendOne(b, one)
	}
	return b
}

// Finish is Close and Load.
func (w *Writer) Finish(d *Dir) *Run {
	tellers := indexesOf(w.tellers)
	r, _ := d.Load(w.Close(), tellers...) // only another format fails
	return r
}

func (w *Writer) reset() {
	const roomWorthKeeping = 4 << 20
	for _, t := range w.tellers {
		w.numbers[t.Index], w.witnesses[t.Witness/64] = 0, 0
	}
	if cap(w.out) > roomWorthKeeping {
		w.out, w.body = nil, nil
	}
	clear(w.wordIDs)
	clear(w.shapeIDs)
	*w = Writer{
		out: w.out[:0], body: w.body[:0], tellers: w.tellers[:0], numbers: w.numbers, wordIDs: w.wordIDs, shapeIDs: w.shapeIDs,
		sources: w.sources[:0], witnesses: w.witnesses,
	}
}
