package summary

import (
	"strings"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A referenceModel is for what entries refer to: ids, bulletins and originals.
type referenceModel struct {
	names    map[record.ID]int // an encoder's: the place of each id in the row so far
	ids      []record.ID
	knownID  [2]arith.Bit
	idBack   ladder
	idCount  ladder
	headByte [7][256]arith.Bit
	refs     [verdict.Unreadable + 1]*speller
}

// id codes an id, or where the row has had it before: a ruling is followed by the entries that it names.
func (b *body) id(id record.ID, inRuling int) record.ID {
	if place, known := b.names[id]; len(b.ids) > 0 && b.Bit(&b.knownID[inRuling], known) {
		return at(b.ids, len(b.ids)-1-b.small(&b.idBack, len(b.ids)-1-place))
	}
	for i, x := range id {
		id[i] = byte(b.Uniform(uint64(x), 256))
	}
	if !b.decoding {
		if b.names == nil {
			b.names = map[record.ID]int{}
		}
		b.names[id] = len(b.ids)
	}
	b.ids = append(b.ids, id)
	return id
}

func (b *body) ref(e *verdict.Entry) {
	if e.Lineage != verdict.Ruling {
		e.Ref = b.text(made(&b.refs[min(e.Lineage, verdict.Unreadable)]), strings.Clone(e.Ref))
		b.ends([...]string{"repeats", "bulletins"}[one(e.Lineage == verdict.Bulletin)])
		return
	}
	const size = len(record.ID{})
	in, head := []byte(e.Ref), 1
	var out []byte
	for i := 0; i < head; i++ {
		out = append(out, byte(b.below(b.headByte[i][:], uint64(at(in, i)), 256)))
		head = record.RulingHeader(out[0])
	}
	for n := b.small(&b.idCount, len(in)/size); n > 0 && b.spend(size); n-- {
		var id record.ID
		copy(id[:], in[min(len(in), len(out)):])
		id = b.id(id, 1)
		out = append(out, id[:]...)
	}
	e.Ref = string(out)
	b.ends("rulings")
}
