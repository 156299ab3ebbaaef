package picture

import (
	"math"

	"entente/internal/record"
	"entente/internal/verdict"
)

// A claim is a record that may still matter to a verdict, in 32 bytes and with
// no pointer. It means something only beside its partition's tables.
type claim struct {
	reading          int64  // the device's clock, or with hasExtra the id of an extra
	seq              uint32 // or with isWide the id of a wide
	mant             int32  // the mantissa, or the id of a word
	earliest, latest int32
	teller           uint32 // record.Teller.Index
	shape            uint32
}

// A shape is the parts of a claim that take few different values.
type shape struct {
	era        record.Era
	rest       uint64 // the fields below, packed
	exp        int16
	kind       record.Kind
	confidence uint8
	lineage    verdict.Lineage
	marks      uint8
}

// The marks of a shape.
const (
	isHomeOnly = 1 << iota
	hasExtra
	isWide
	isKey // its teller's Index is its slot key
)

// A wide holds the numbers of a claim that do not fit in 32 bits.
type wide struct {
	seq  uint64
	mant int64
}

// An extra is what a claim keeps of a record.Extra.
type extra struct {
	digest   record.ExtraDigest
	reading  int64
	bulletin bulletinID
	lineage  uint32 // one more than its place among the lineages, or zero
}

// tables hold the parts of a partition's claims that are shared or rare.
type tables struct {
	lexicon
	shapes     []shape
	shapeIndex index
	wides      slab[wide]
	extras     slab[extra]
	lineages   slab[lineage]
}

func hasText(k record.Kind) bool { return k == record.Text || k > record.Withdrawn }

// pack writes r as a claim, which must be kept or discarded.
func (t *tables) pack(r *record.Record, c *claim) {
	lineage, _ := verdict.LineageOf(r)
	mant, marks := r.Value.Mant, uint8(0)
	if hasText(r.Value.Kind) {
		mant = int64(t.hold(r.Value.Text))
	}
	c.reading, c.seq, c.mant = r.ObservedAt, uint32(r.Seq), int32(mant)
	c.earliest, c.latest, c.teller = r.Stamp.Earliest, r.Stamp.Latest, r.Teller.Index
	if r.HomeOnly {
		marks |= isHomeOnly
	}
	if r.Teller.Session == r.Teller.Index && lineage != verdict.Bulletin {
		marks |= isKey
	}
	if r.Seq > math.MaxUint32 || mant != int64(c.mant) {
		marks |= isWide
		c.seq = t.wides.add(wide{r.Seq, mant})
	}
	if r.Extra != nil {
		marks |= hasExtra
		c.reading = int64(t.addExtra(r))
	}
	c.shape = t.shapeID(r.Stamp.Era, r.Value.Exp, r.Value.Kind, r.Confidence, lineage, marks)
}

func (t *tables) addExtra(r *record.Record) uint32 {
	e := extra{digest: r.Extra.Digest(), reading: r.ObservedAt, bulletin: holdBulletin(r.Extra.Bulletin)}
	if l := lineageOf(r.Extra); l != (lineage{}) {
		e.lineage = t.lineages.add(l) + 1
	}
	return t.extras.add(e)
}

func (t *tables) lineage(e *extra) lineage {
	if e.lineage == 0 {
		return lineage{}
	}
	return *t.lineages.at(e.lineage - 1)
}

// discard gives back what pack took.
func (t *tables) discard(c *claim) {
	s := &t.shapes[c.shape]
	if hasText(s.kind) {
		t.release(uint32(t.numbers(c).mant))
	}
	if s.marks&isWide != 0 {
		t.wides.remove(c.seq)
	}
	if s.marks&hasExtra != 0 {
		e := t.extras.at(uint32(c.reading))
		if e.bulletin.release(); e.lineage != 0 {
			t.lineages.remove(e.lineage - 1)
		}
		t.extras.remove(uint32(c.reading))
	}
}

func (t *tables) numbers(c *claim) wide {
	if t.shapes[c.shape].marks&isWide != 0 {
		return *t.wides.at(c.seq)
	}
	return wide{uint64(c.seq), int64(c.mant)}
}

// extra returns the claim's extra, or an empty one with the claim's reading.
func (t *tables) extra(c *claim) extra {
	if t.shapes[c.shape].marks&hasExtra != 0 {
		return *t.extras.at(uint32(c.reading))
	}
	return extra{reading: c.reading}
}

// unpack writes what a verdict reads of c. It returns c's shape, and the
// mantissa of its value or the hash of its text.
func (t *tables) unpack(c *claim, out *verdict.Claim) (s *shape, value uint64) {
	s = &t.shapes[c.shape]
	n, text := wide{uint64(c.seq), int64(c.mant)}, ""
	if s.marks&isWide != 0 {
		n = *t.wides.at(c.seq)
	}
	if value = uint64(n.mant); hasText(s.kind) {
		w := t.words.at(uint32(n.mant))
		text, value, n.mant = w.text, w.hash, 0
	}
	out.Seq, out.Reading, out.Confidence, out.Lineage = n.seq, c.reading, s.confidence, s.lineage
	out.Stamp.Era, out.Stamp.Earliest, out.Stamp.Latest = s.era, c.earliest, c.latest
	out.Value.Kind, out.Value.Mant, out.Value.Exp = s.kind, n.mant, s.exp
	teller := record.TellerAt(c.teller)
	out.Teller, out.Value.Text, out.Ref = teller, text, ""
	if s.marks&hasExtra != 0 {
		t.unpackExtra(c, out)
	}
	return s, value
}

func (t *tables) unpackExtra(c *claim, out *verdict.Claim) {
	e := t.extras.at(uint32(c.reading))
	switch out.Reading = e.reading; out.Lineage {
	case verdict.Bulletin:
		out.Ref = t.bulletin(c)
	case verdict.Repeat:
		out.Ref = t.lineage(e).repeats
	case verdict.Ruling:
		out.Ref = t.lineage(e).ruling
	}
}

func (t *tables) value(kind record.Kind, mant int64, exp int16) record.Value {
	if hasText(kind) {
		return record.Value{Kind: kind, Text: t.text(uint32(mant))}
	}
	return record.Value{Kind: kind, Mant: mant, Exp: exp}
}

func (t *tables) bulletin(c *claim) string {
	return t.extras.at(uint32(c.reading)).bulletin.name()
}

// shapeID finds or adds a shape. It takes the parts in registers, and compares
// them as one word, which is faster than a struct of bytes.
func (t *tables) shapeID(era record.Era, exp int16, kind record.Kind, confidence uint8, lineage verdict.Lineage, marks uint8) uint32 {
	rest := uint64(uint16(exp))<<32 | uint64(kind)<<24 | uint64(confidence)<<16 | uint64(lineage)<<8 | uint64(marks)
	for id := range t.shapeIndex.candidates(hashNumber(uint64(era) ^ rest)) {
		if s := &t.shapes[id]; s.era == era && s.rest == rest {
			return id
		}
	}
	id := uint32(len(t.shapes))
	t.shapes = append(t.shapes, shape{era, rest, exp, kind, confidence, lineage, marks})
	t.shapeIndex.insert(id, func(id uint32) uint32 { return hashNumber(uint64(t.shapes[id].era) ^ t.shapes[id].rest) })
	return id
}
