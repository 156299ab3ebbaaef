package recode

import (
	"math/bits"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
)

// How many of each a model tells apart.
const (
	thingKinds     = 16
	attributeKinds = 16
	standings      = 8
	lapses         = 10
	mostTrust      = 6
)

type contentModel struct {
	attribute [thingKinds]arith.Number
	scale     arith.Signed
	habits    [1 << 16]habit // by line
	isNumber  [attributeKinds]arith.Bit

	agrees      [mostTrust + 1][lapses][2][standings]arith.Bit
	seconds     [mostTrust + 1][standings]arith.Bit
	word        [thingKinds][9]arith.Number
	literalKind letter
	literal     [2]arith.Signed

	decimals [2]arith.Number
	jumps    [mostTrust + 1][lapses]arith.Bit
	level    [attributeKinds]arith.Signed
	change   [3][32]arith.Signed

	hasConfidence [2]arith.Bit
	confidence    letter
	hasExtra      [2]arith.Bit
	fields        [2][1 << record.ExtraFields]arith.Bit
	again         [record.ExtraFields]arith.Bit
}

// A habit is what a line's last report had.
type habit struct{ decimals, confidence, extra bool }

// A fact is what the reports so far say of one attribute of the thing.
type fact struct {
	thing int
	when  int64

	trust         int // how many agree, up to mostTrust
	word, dissent int // as a dictionary codes them: the likeliest value, and one just said against it
	weight        int // of the numbers in the mean
	mean, last    int64
	drift         int64 // how much better the last number has been as a guess than the mean; kept from thing to thing
}

// content codes what a report says. Reports come in order of time.
func (c *bodyCoder) content(r *report) {
	m := &c.m.content
	attribute := c.attribute(r.Attribute)
	for len(c.facts) <= attribute {
		c.facts = append(c.facts, fact{})
	}
	f, h := &c.facts[attribute], &m.habits[uint16(r.track.line)]
	if f.thing != c.things {
		*f = fact{thing: c.things, drift: f.drift}
	}
	lapse := min(max(bits.Len64(uint64(r.when-f.when))-10, 0), lapses-1)
	f.when = r.when
	var value record.Value
	if d, ok := decimalOf(r.Value, c.scales[attribute]); c.Bit(&m.isNumber[attribute%attributeKinds], ok) {
		value = c.number(d, f, h, attribute, lapse)
	} else {
		value = c.word(r.Value, f, lapse, r.track.standing)
	}
	confidence := 0
	if h.confidence = c.Bit(&m.hasConfidence[one(h.confidence)], r.Confidence != 0); h.confidence {
		confidence = c.Symbol(m.confidence[:], int(r.Confidence))
	}
	var extra *record.Extra
	had := one(h.extra)
	if h.extra = c.Bit(&m.hasExtra[had], r.Extra != nil); h.extra {
		extra = c.extras(&m.fields[had], r.Extra)
	}
	if c.Reading() {
		r.Attribute, r.Value, r.Confidence, r.Extra = c.attributes.list[attribute], value, uint8(confidence), extra
	}
}

func (c *bodyCoder) attribute(name string) int {
	m := &c.m.content
	if code := c.below(&m.attribute[c.kind], c.attributes.code(name), len(c.attributes.list)+1); code > 0 {
		return code - 1
	}
	scale := c.Signed(&m.scale, int64(c.usual[name]))
	number := c.attributes.number(c.text(nameField, name))
	require(number == len(c.scales) && -record.MaxExp <= scale && scale <= record.MaxExp, "an attribute is not new, or its scale is out of range")
	c.scales = append(c.scales, int16(scale))
	return number
}

// word codes a value that is no decimal. A well attested one outlasts one report against it.
func (c *bodyCoder) word(v record.Value, f *fact, lapse int, standing uint8) record.Value {
	m, code := &c.m.content, 0
	if !c.Reading() {
		code = c.values.code(v)
	}
	switch {
	case f.word > 0 && c.Bit(&m.agrees[f.trust][lapse][one(f.dissent > 0)][standing], code == f.word):
		f.trust, f.dissent = min(f.trust+1, mostTrust), 0
		return c.values.list[f.word-1]
	case f.dissent > 0 && c.Bit(&m.seconds[f.trust][standing], code == f.dissent):
		f.word, f.trust, f.dissent = f.dissent, 2, 0
		return c.values.list[f.word-1]
	}
	if code = c.below(&m.word[c.kind][min(f.word, 8)], code, len(c.values.list)+1); code == 0 {
		code = 1 + c.values.number(c.literal(v))
	}
	if f.dissent = code; f.trust < 2 || lapse >= lapses-2 {
		f.word, f.dissent, f.trust = code, f.word, 1
	}
	return c.values.list[code-1]
}

func (c *bodyCoder) literal(v record.Value) record.Value {
	m := &c.m.content
	out := record.Value{Kind: record.Kind(c.Symbol(m.literalKind[:], int(v.Kind)))}
	if out.Kind == record.Number || out.Kind == record.Bool {
		out.Mant, out.Exp = c.Signed(&m.literal[0], v.Mant), int16(c.Signed(&m.literal[1], int64(v.Exp)))
	} else {
		out.Text = c.text(valueField, v.Text)
	}
	require(out.Canonical(), "a value is not canonical")
	return out
}

// extras codes the rare parts. Each is often what the thing's last report said.
func (c *bodyCoder) extras(fields *[1 << record.ExtraFields]arith.Bit, x *record.Extra) *record.Extra {
	var out record.Extra
	if x != nil {
		out = *x
	}
	present := 0
	for i, field := range out.Fields() {
		present |= one(*field != "") << i
	}
	present = c.Symbol(fields[:], present)
	for i, field := range out.Fields() {
		if last := c.extra.Fields()[i]; present>>i&1 != 0 {
			if *last == "" || !c.Bit(&c.m.content.again[i], *field == *last) {
				*last = c.text(i, *field)
			}
			*field = *last
		}
	}
	if out == (record.Extra{}) {
		return nil
	}
	return &out
}
