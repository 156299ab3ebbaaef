package summary

import (
	"slices"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
)

// A source is a teller without its boot, which no step after the third reads.
type source struct {
	teller *record.Teller // a decoder's has no boot; an encoder's is the first that it met
	class  int            // from 0 to mostLevels-1; only a guess at what comes next
	place  int            // among those of its class
	row    int            // the last row that had it
	other  *source        // an encoder's next of the same witness, with another authority or level
}

// What a decoder passes in the place of an encoder's input. It is never written to.
var unread source

const mostCast, mostHere = 24, 16

type sourceModel struct {
	byClass   [mostLevels][]*source
	byWitness map[uint32]*source // an encoder's
	rows      int
	cast      []*source // of the thing's earlier rows
	here      []*source // of this row, lately
	likely    []*source
	sinceNew  [mostLevels]int // rises with each source that was known, and halves with each new one

	inCast     [7][mostLevels + 1][4]arith.Bit
	castPlace  [7][4]arith.Bit
	again      [4][3]arith.Bit
	class      [mostLevels + 1][3][8]arith.Bit
	isNew      [mostLevels][16]arith.Bit
	classPlace [mostLevels][16]arith.Bit

	sourceNames, witnessNames [mostLevels]*speller
	hasWitness                arith.Bit
	levelNames, authorities   lexicon
	level, authority          [mostLevels]ladder
}

func (b *body) beginRow() { b.rows, b.here = b.rows+1, b.here[:0] }

func (b *body) endRow() {
	for _, s := range b.here {
		if len(b.cast) < mostCast && !slices.Contains(b.cast, s) {
			b.cast = append(b.cast, s)
		}
	}
}

// find returns an encoder's source for a teller. A new one has no place yet.
func (b *body) find(t *record.Teller) *source {
	first := b.byWitness[t.Witness]
	for s := first; s != nil; s = s.other {
		if s.teller == t || s.teller.Level == t.Level && s.teller.Authority == t.Authority {
			return s
		}
	}
	class, _ := b.policy.Counts(t)
	s := &source{teller: t, class: min(max(int(class), 0), mostLevels-1), place: -1, other: first}
	b.byWitness[t.Witness] = s
	return s
}

// source codes one of the thing's other rows, or else of this row, or else of the body, or else a new one.
// top and odd are those of its course. An entry of no higher class than a credible one before it is seldom live.
func (b *body) source(t *record.Teller, top, odd int) *source {
	var s *source
	if !b.decoding {
		s = b.find(t)
	}
	if s = b.choose(s, top, odd); s == nil {
		b.fail("no such source")
		return &unread
	}
	if s.row != b.rows && len(b.here) < mostHere {
		s.row, b.here = b.rows, append(b.here, s)
	}
	return s
}

func (b *body) choose(s *source, top, odd int) *source {
	likely, before := b.likely[:0], min(len(b.here), 3)
	for _, c := range b.cast {
		if c.row != b.rows {
			likely = append(likely, c)
		}
	}
	b.likely = likely
	if i, n := slices.Index(likely, s), min(len(likely), 6); n > 0 && b.Bit(&b.inCast[n][top][before], i >= 0) {
		return likely[b.below(b.castPlace[n][:], uint64(i), uint64(len(likely)))]
	}
	if i := slices.Index(b.here, s); before > 0 && b.Bit(&b.again[before][odd], i >= 0) {
		return b.here[b.Uniform(uint64(i), uint64(len(b.here)))]
	}
	if b.decoding {
		s = &unread
	}
	class := int(b.below(b.class[top][min(before, 2)][:], uint64(s.class), mostLevels))
	known := b.byClass[class]
	if len(known) > 0 && !b.Bit(&b.isNew[class][b.sinceNew[class]], s.place < 0) {
		b.sinceNew[class] = min(b.sinceNew[class]+1, 15)
		return known[b.below(b.classPlace[class][:], uint64(s.place), uint64(len(known)))]
	}
	b.sinceNew[class] /= 2
	return b.introduce(s, class)
}

func (b *body) introduce(in *source, class int) *source {
	t := in.teller
	if b.decoding {
		t, in = record.Nobody, new(source)
	}
	name, witness := b.text(made(&b.sourceNames[class]), t.Source), ""
	if b.Bit(&b.hasWitness, t.WitnessName != "") {
		witness = b.text(made(&b.witnessNames[class]), t.WitnessName)
	}
	authority, _ := b.word(&b.authorities, &b.authority[class], t.Authority)
	level, _ := b.word(&b.levelNames, &b.level[class], t.Level)
	if !b.spend(itemSize + len(name) + len(witness) + len(authority) + len(level)) {
		return nil
	}
	if b.decoding && !b.nameless {
		in.teller = record.Intern(b.origin, name, record.JoinBoot("", witness), authority, level)
	}
	in.class, in.place, b.byClass[class] = class, len(b.byClass[class]), append(b.byClass[class], in)
	b.ends("new sources")
	return in
}
