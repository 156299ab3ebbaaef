package summary

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// The limits of a body, in plain bytes: the length of each text every time that it is used, and
// itemSize for each thing, row, entry, sighting and source.
const (
	// MaxPlain limits any body. The full storm's largest has under 10 MB.
	MaxPlain = 256 << 20
	// Expansion limits a body for each of its own bytes. A writer pads one that packs better.
	Expansion = 256

	itemSize  = 128
	freePlain = 16 << 10 // beyond what Expansion allows
)

var (
	// ErrMalformed means that bytes are not a body of that partition. They are damaged, or of a later format.
	ErrMalformed = errors.New("malformed summary")
	// ErrTooLarge means that a body would pass MaxPlain. Its partition can have no summary.
	ErrTooLarge = errors.New("too much for one summary")
)

// A body is the state of one encoding or decoding. Each of its methods codes one part of the format.
type body struct {
	coder
	origin   string
	policy   *verdict.Policy // an encoder's
	nameless bool            // a decoder gives no tellers, which the process would keep for good
	err      error
	meter    func(column string) // if it is not nil, it is told whenever a column's bits end

	plain, mostPlain int64

	grain int64 // in ticks
	thing Thing // a decoder's; the last of an encoder's has only its name

	more               arith.Bit
	things, words      speller
	kinds              map[string]int
	attributes         lexicon
	placed             [mostKinds][2]arith.Bit
	moreRows           [mostKinds][mostAttributes]arith.Bit
	attribute          [mostKinds][mostAttributes]*ladder
	isPatch            arith.Bit
	patchCount, places ladder

	entryModel
	referenceModel
	sourceModel
	valueModel
	sightingModel
}

// Kinds and attributes past these share the last one's contexts.
const mostKinds, mostAttributes = 8, 16

func (b *body) fail(why string) {
	if b.err == nil {
		b.err = fmt.Errorf("%w: %s", ErrMalformed, why)
	}
}

// spend counts some plain bytes, and reports whether all is well. Every loop of a decoder calls it.
func (b *body) spend(plain int) bool {
	if b.plain += int64(plain); b.plain > b.mostPlain || b.decoding && b.Left() < 0 {
		b.overspend()
	}
	return b.err == nil
}

func (b *body) overspend() {
	if b.decoding {
		b.fail("it is cut short, or holds too much")
	} else {
		b.err = ErrTooLarge
	}
}

func (b *body) ends(column string) {
	if b.meter != nil {
		b.meter(column)
	}
}

func (b *body) head(grain int64) {
	var s arith.Number
	b.grain, b.kinds = 1+int64(min(b.Number(&s, uint64(grain-1)), 1<<30)), map[string]int{}
}

// next codes a thing, or the body's end for nil. A decoder leaves the thing in b.thing.
func (b *body) next(in *Thing) bool {
	if !b.Bit(&b.more, in != nil) || !b.spend(itemSize) {
		return false
	}
	if b.decoding {
		in = new(Thing)
	}
	t, last := &b.thing, b.thing.Name
	if t.Name = b.text(&b.things, strings.Clone(in.Name)); t.Name <= last {
		b.fail("things are out of order")
	}
	kind, known := b.kinds[record.KindOf(t.Name)]
	if !known {
		if kind = len(b.kinds); kind < mostKinds-1 {
			b.kinds[record.KindOf(t.Name)] = kind
		}
	}
	b.ends("things")
	b.cast, b.entries, t.Rows = b.cast[:0], b.entries[:0], t.Rows[:0]
	for i, attribute := 0, 0; b.spend(0); i++ {
		if !b.Bit(&b.moreRows[kind][attribute], i < len(in.Rows)) {
			break
		}
		r := at(in.Rows, i)
		r.Attribute, attribute = b.word(&b.attributes, made(&b.attribute[kind][attribute]), r.Attribute)
		attribute = min(attribute, mostAttributes-1)
		b.ends("attributes")
		if b.row(&r, b.ruleOf(kind, attribute, r.Attribute)); b.decoding {
			if i > 0 && r.Attribute <= t.Rows[i-1].Attribute {
				b.fail("rows are out of order")
			}
			t.Rows = append(t.Rows, r)
		}
	}
	t.Sightings = t.Sightings[:0]
	if t.Placed = b.Bit(&b.placed[kind][one(len(b.cast) > 2)], in.Placed); t.Placed {
		b.sightings(in.Sightings)
	}
	b.ends("places")
	return b.err == nil
}

func (b *body) row(r *Row, rule *rule) {
	b.spend(itemSize)
	if b.Bit(&b.isPatch, r.Patch != nil) {
		var in Patch
		if !b.decoding {
			in = *r.Patch
		}
		r.Patch = &Patch{uint32(b.raw(uint64(in.Base), 32)), b.rising(in.Dropped), b.rising(in.Added)}
	}
	from := len(b.entries)
	if b.rowEntries(r.Entries, rule); !b.decoding {
		return
	}
	r.Entries = slices.Clip(b.entries[from:])
	claims := len(r.Entries)
	for claims > 0 && r.Entries[claims-1].Marks.IsAnswer() {
		claims--
	}
	if slices.ContainsFunc(r.Entries[:claims], func(e verdict.Entry) bool { return e.Marks.IsAnswer() }) ||
		r.Patch == nil && (claims == 0 || r.Entries[0].Marks.IsToken()) || r.Patch != nil && claims != len(r.Patch.Added) {
		b.fail("a row's entries are missing or out of order")
	}
}

// rising codes a list of places.
func (b *body) rising(in []int) (out []int) {
	for i, n, place := 0, b.small(&b.patchCount, len(in)), -1; i < n && b.spend(8); i++ {
		place += 1 + b.small(&b.places, at(in, i)-place-1)
		out = append(out, place)
	}
	return out
}

// A Writer makes one body. The same things under the same Basis give the same bytes.
type Writer struct{ body body }

// NewWriter returns a Writer. It reads the policy only to guess what comes next.
func NewWriter(p *verdict.Policy) *Writer {
	w := &Writer{body{coder: coder{Coder: arith.NewWriter()}, policy: p, mostPlain: MaxPlain}}
	w.body.byWitness, w.body.eraAt = map[uint32]*source{}, map[record.Era]int{}
	w.body.head(p.GrainTicks())
	return w
}

// Add takes the next thing, in order of name. It keeps nothing of it.
func (w *Writer) Add(t *Thing) {
	if w.body.err == nil {
		w.body.next(t)
	}
}

// Close returns the body.
func (w *Writer) Close() ([]byte, error) {
	b := &w.body
	if b.next(nil); b.err != nil {
		return nil, b.err
	}
	data := append([]byte{Format}, b.Finish()...)
	return append(data, make([]byte, max(0, int((b.plain-freePlain)/Expansion)+1-len(data)))...), nil
}
