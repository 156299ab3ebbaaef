package run

import (
	"encoding/binary"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A shape is what many claims of a run have in common. A claim names its shape, and adds only numbers.
type shape struct {
	text string
	form
}

type form struct {
	era     uint32 // its place in the run's table
	exp     int16
	marks   uint16
	kind    record.Kind
	lineage verdict.Lineage
}

// The marks of a shape.
const (
	isHomeOnly = 1 << iota
	hasExtra
	hasOwnText // in the place of the shape's
	hasConfidence
	hasReading
	readsMicroseconds
	hasEarliest
	hasLatest
	isNegative
	hasMantissa
	hasLongMantissa // which follows the group, or it would widen all the others
)

// The numbers of a claim, in the order in which they are stored.
const (
	shapeField = iota
	tellerField
	seqField
	latestField
	widthField
	readingField
	mantissaField
	confidenceField
	fields
)

// A layout has a byte for each field: its width in bits.
type layout uint64

// widths are those that each field can have, so that four bits name one.
var widths = [fields][16]uint8{
	shapeField:      {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 16, 24, 32},
	tellerField:     {0, 2, 4, 6, 8, 9, 10, 11, 12, 13, 14, 15, 16, 18, 20, 32},
	seqField:        {4, 7, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 20, 24, 32, 64},
	latestField:     {0, 8, 12, 14, 16, 17, 18, 19, 20, 21, 22, 23, 24, 26, 28, 32},
	widthField:      {0, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 16, 20, 32},
	readingField:    {0, 10, 12, 14, 16, 18, 20, 21, 22, 23, 24, 26, 32, 42, 52, 64},
	mantissaField:   {0, 1, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 16, 18, 20},
	confidenceField: {0, 1, 2, 3, 4, 5, 6, 7, 8, 8, 8, 8, 8, 8, 8, 8},
}

// widthCodes has, for each field and each length in bits, the place of the least width that holds it.
var widthCodes = func() (codes [fields][65]uint8) {
	for field := range codes {
		for length := range codes[field] {
			code, _ := slices.BinarySearch(widths[field][:], uint8(length))
			codes[field][length] = uint8(code)
		}
	}
	return codes
}()

// widthPairs has the widths of two fields, by the byte of their codes.
var widthPairs = func() (pairs [fields / 2][256]uint16) {
	for pair := range pairs {
		for codes := range pairs[pair] {
			pairs[pair][codes] = uint16(widths[2*pair][codes&15]) | uint16(widths[2*pair+1][codes>>4])<<8
		}
	}
	return pairs
}()

// layoutOf takes the code of each field's width.
func layoutOf(codes uint32) layout {
	return layout(widthPairs[0][uint8(codes)]) | layout(widthPairs[1][uint8(codes>>8)])<<16 |
		layout(widthPairs[2][uint8(codes>>16)])<<32 | layout(widthPairs[3][codes>>24])<<48
}

// present returns the layout with all ones in the fields that a claim of this form has.
func (f form) present() layout {
	l := layout(1<<(8*latestField) - 1)
	for field, mark := range [...]uint16{
		latestField: hasLatest, widthField: hasEarliest, readingField: hasReading, mantissaField: hasMantissa, confidenceField: hasConfidence,
	} {
		if f.marks&mark != 0 {
			l |= 0xff << (8 * field)
		}
	}
	return l
}

// A mould is a shape made ready for decoding.
// A field that a claim lacks is read as zero, and these turn that into none, with no branch.
type mould struct {
	shape
	present                layout
	era                    record.Era
	latest                 int32 // when its number is zero
	bounded, earliest      int32 // all ones and zero, or zero and none
	reading, perTick, unit int64 // in microseconds
	sign                   int64
}

// mostShapes is how many shapes a run has before no more get a text.
const mostShapes = 1024

// shapeID may take the text out of a shape.
func (w *Writer) shapeID(s *shape) (id uint32, present layout) {
	recent := &w.recentShapes[(uint32(s.marks)*0x9e3779b1+uint32(s.exp)*0x85ebca6b+s.era*0x27d4eb2f+glance(s.text))>>24]
	if recent.present != 0 && recent.form == s.form && recent.text == s.text {
		return recent.id, recent.present
	}
	id, known := w.shapeIDs[*s]
	if !known {
		if s.text != "" && (len(w.shapes) >= mostShapes || len(s.text) > longestWord) {
			s.text, s.marks = "", s.marks|hasOwnText
			return w.shapeID(s)
		}
		if w.shapeIDs == nil {
			w.shapeIDs = map[shape]uint32{}
		}
		id, w.shapes = uint32(len(w.shapes)), append(w.shapes, shape{strings.Clone(s.text), s.form})
		w.shapeIDs[w.shapes[id]] = id
	}
	*recent = recentShape{w.shapes[id], id, s.present()}
	return id, recent.present
}

type recentShape struct {
	shape
	id      uint32
	present layout
}

// glance is a hash that tells most short words apart, in its high bits.
func glance(text string) uint32 {
	if text == "" {
		return 0
	}
	return (uint32(len(text)) | uint32(text[0])<<8 | uint32(text[len(text)/2])<<16 | uint32(text[len(text)-1])<<24) * 0xc2b2ae35
}

func (s *shape) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(append(b, uint8(s.kind), uint8(s.lineage)), uint64(s.marks))
	return appendText(binary.AppendVarint(binary.AppendUvarint(b, uint64(s.era)), int64(s.exp)), s.text)
}

func (r *Reader) mould(eras []era) (m mould) {
	m.kind, m.lineage, m.marks = record.Kind(r.Byte()), verdict.Lineage(r.Byte()), uint16(r.Number())
	zero := pick(r, eras, r.Number())
	m.exp, m.text, m.present, m.era = int16(r.Signed()), r.Text(), m.form.present(), zero.Era
	m.latest, m.earliest, m.reading, m.unit = record.NoLatest, record.NoEarliest, record.NoReading, 1000
	if m.marks&hasLatest != 0 {
		m.latest = zero.tick
	}
	if m.marks&hasEarliest != 0 {
		m.bounded, m.earliest = -1, 0
	}
	if m.marks&hasReading != 0 {
		m.reading, m.perTick = 1000*zero.ms, 1000*tickMS
	}
	if m.marks&readsMicroseconds != 0 {
		m.unit = 1
	}
	if m.marks&isNegative != 0 {
		m.sign = -1
	}
	if m.lineage > verdict.Doubt {
		r.fail()
	}
	return m
}
