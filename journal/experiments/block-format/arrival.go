package main

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/fse"

	"example.org/entente/internal/model/record"
	"example.org/entente/journal/experiments/trial"
)

// Columns in arrival order. Each field is predicted from earlier records, with
// the product's tokens and raw bits. One function both writes and reads, and it
// handles only what the storm produces: one era, and readings in milliseconds.

const (
	colThing = iota
	colAttribute
	colRegular
	colTeller
	colLatest
	colWidth
	colClock
	colSeq
	colFirst
	colRare
	colWord
	colSame
	colNumber
	colExp
	colConfidence
	colLength
	colRaw
	colNames
	colNotes
	columns
)

type coder struct {
	reading bool
	cols    [columns][]byte
	bit     uint
}

// number writes v and returns it, or ignores v and returns the next number.
func (c *coder) number(col int, v uint64) uint64 {
	if c.reading {
		token := c.cols[col][0]
		if c.cols[col] = c.cols[col][1:]; token < 16 {
			return uint64(token)
		}
		n := uint(token/4 - 2)
		b := c.cols[colRaw][c.bit/8:]
		raw := binary.LittleEndian.Uint64(b)>>(c.bit%8) | uint64(b[8])<<(64-c.bit%8)
		c.bit += n
		return uint64(4+token%4)<<n | raw&(1<<n-1)
	}
	if v < 16 {
		c.cols[col] = append(c.cols[col], byte(v))
		return v
	}
	n := uint(bits.Len64(v) - 3)
	c.cols[col] = append(c.cols[col], byte(4*n+4+uint(v>>n)))
	for uint(len(c.cols[colRaw])) < c.bit/8+9 {
		c.cols[colRaw] = append(c.cols[colRaw], 0)
	}
	b, raw := c.cols[colRaw][c.bit/8:], v&(1<<n-1)
	binary.LittleEndian.PutUint64(b, uint64(b[0])|raw<<(c.bit%8))
	b[8] = byte(raw >> (64 - c.bit%8))
	c.bit += n
	return v
}

func (c *coder) near(col int, v, guess int64) int64 {
	z := c.number(col, uint64((v-guess)<<1^(v-guess)>>63))
	return guess + (int64(z>>1) ^ -int64(z&1))
}

func (c *coder) text(col int, s string) string {
	n := c.number(colLength, uint64(len(s)))
	if c.reading {
		s, c.cols[col] = string(c.cols[col][:n]), c.cols[col][n:]
	} else {
		c.cols[col] = append(c.cols[col], s...)
	}
	return s
}

// A dictionary numbers keys in the order of their first appearance, so busy ones get small numbers.
type dictionary[K comparable] struct {
	keys    []K
	numbers map[K]int
}

func (d *dictionary[K]) code(c *coder, col int, key K, spell func(K) K) int {
	var n int
	if !c.reading {
		n = d.numbers[key]
	}
	if n = int(c.number(col, uint64(n))); n > 0 {
		return n - 1
	}
	if d.keys = append(d.keys, spell(key)); !c.reading {
		if d.numbers == nil {
			d.numbers = map[K]int{}
		}
		d.numbers[key] = len(d.keys)
	}
	return len(d.keys) - 1
}

type thingState struct {
	regulars []int // its last few tellers, the newest first
	facts    []factState
}

type factState struct {
	attribute int
	value     record.Value
	word      int
}

type tellerState struct {
	first, last struct{ seq, clock, latest, width int64 }
}

type arrival struct {
	coder
	network                   string
	things, attributes, words dictionary[string]
	standings                 dictionary[string]
	tellers                   dictionary[*record.Teller]
	ofThing                   []thingState
	ofTeller                  []tellerState
	before                    record.Record
}

func (a *arrival) name(s string) string { return a.text(colNames, s) }

func (a *arrival) record(r *record.Record) {
	thing := a.things.code(&a.coder, colThing, r.Thing, a.name)
	if thing == len(a.ofThing) {
		a.ofThing = append(a.ofThing, thingState{})
	}
	state := &a.ofThing[thing]
	r.Thing = a.things.keys[thing]

	at := slices.IndexFunc(state.facts, func(f factState) bool { return a.attributes.keys[f.attribute] == r.Attribute })
	if at = int(a.number(colAttribute, uint64(at+1))) - 1; at < 0 {
		at, state.facts = len(state.facts), append(state.facts, factState{attribute: a.attributes.code(&a.coder, colFirst, r.Attribute, a.name)})
	}
	r.Attribute = a.attributes.keys[state.facts[at].attribute]
	a.times(r, a.teller(r, state))
	a.value(r, &state.facts[at])

	var extra record.Extra
	rare := uint64(min(r.Confidence, 1))
	if r.Extra != nil {
		extra, rare = *r.Extra, rare|2
	}
	if rare = a.number(colRare, rare); rare&1 != 0 {
		r.Confidence = uint8(a.near(colConfidence, int64(r.Confidence), 75))
	}
	if rare&2 != 0 {
		r.Extra = &record.Extra{Note: a.text(colNotes, extra.Note), Bulletin: a.text(colNotes, extra.Bulletin)}
	}
	a.before = *r
}

func (a *arrival) teller(r *record.Record, state *thingState) int {
	at := -1
	if !a.reading {
		at = slices.IndexFunc(state.regulars, func(n int) bool { return a.tellers.keys[n] == r.Teller })
	}
	if at = int(a.number(colRegular, uint64(at+1))) - 1; at < 0 {
		n := a.tellers.code(&a.coder, colTeller, r.Teller, func(t *record.Teller) *record.Teller {
			if t == nil {
				t = record.Nobody
			}
			standing := func(s string) string {
				n := a.standings.code(&a.coder, colFirst, s, a.name)
				return a.standings.keys[n]
			}
			return record.Intern(a.network, a.name(t.Source), a.name(t.Boot), standing(t.Authority), standing(t.Level))
		})
		state.regulars = append(state.regulars[:min(len(state.regulars), 14)], n)
		at = len(state.regulars) - 1
	}
	n := state.regulars[at]
	copy(state.regulars[1:], state.regulars[:at])
	state.regulars[0], r.Teller = n, a.tellers.keys[n]
	return n
}

// times codes the stamp against the record before, and the clock and sequence
// number along the line through the teller's first and last records.
func (a *arrival) times(r *record.Record, teller int) {
	fresh := teller == len(a.ofTeller)
	if fresh {
		a.ofTeller = append(a.ofTeller, tellerState{})
	}
	t := &a.ofTeller[teller]
	now := t.last
	now.latest = a.near(colLatest, int64(r.Stamp.Latest), int64(a.before.Stamp.Latest))
	now.width = a.near(colWidth, int64(r.Stamp.Latest-r.Stamp.Earliest), t.last.width)
	if fresh {
		now.clock = a.near(colFirst, r.ObservedAt/1000, a.before.ObservedAt/1000)
		now.seq = a.near(colFirst, int64(r.Seq), 0)
		t.first = now
	} else {
		passed := now.latest - now.width/2 - (t.last.latest - t.last.width/2)
		guess := t.last.clock + passed*250
		if span := t.last.latest - t.first.latest; span > 10_000 {
			guess = t.last.clock + passed*(t.last.clock-t.first.clock)/span
		}
		now.clock = a.near(colClock, r.ObservedAt/1000, guess)
		now.seq = a.near(colSeq, int64(r.Seq), t.last.seq+(now.clock-t.last.clock)*(t.last.seq-t.first.seq)/max(t.last.clock-t.first.clock, 1))
	}
	t.last = now
	era := a.before.Stamp.Era
	if a.before.Teller == nil {
		era = record.Era(a.number(colFirst, uint64(r.Stamp.Era)))
	}
	r.Seq, r.ObservedAt = uint64(now.seq), now.clock*1000
	r.Stamp = record.Stamp{Era: era, Earliest: int32(now.latest - now.width), Latest: int32(now.latest)}
}

func (a *arrival) value(r *record.Record, f *factState) {
	const same, word, number = 0, 1, 2
	how := uint64(word)
	if r.Value.Kind == record.Number {
		how = number
	} else if r.Value == f.value {
		how = same
	}
	col := colSame
	if f.value.Kind == record.Number {
		col = colExp
	}
	switch a.number(col, how) {
	case word:
		f.word = a.words.code(&a.coder, colWord, r.Value.Text, a.name)
		f.value = record.TextValue(a.words.keys[f.word])
	case number:
		// A fact keeps the finest scale that it has seen, while 18 digits allow.
		mant, exp := r.Value.Mant, r.Value.Exp
		for ; exp > f.value.Exp && mant < 1e17; exp-- {
			mant *= 10
		}
		exp = int16(a.near(colExp, int64(exp), int64(f.value.Exp)+1))
		f.value = record.Value{Kind: record.Number, Mant: a.near(colNumber, mant, f.value.Mant), Exp: exp}
		r.Value = record.NumberValue(f.value.Mant, exp)
		return
	}
	r.Value = f.value
}

func encodeArrival(records []record.Record) (body []byte) {
	a := arrival{network: records[0].Teller.Network}
	for _, r := range records {
		a.record(&r)
	}
	for col, data := range a.cols {
		method, packed := byte(0), squeeze.EncodeAll(data, nil)
		if out, err := fse.Compress(data, nil); err == nil && len(out) < len(packed) && col != colRaw {
			method, packed = 1, out
		}
		body = append(binary.AppendUvarint(append(body, method), uint64(len(packed))), packed...)
	}
	return body
}

func decodeArrival(network string, body []byte, n int, yield func([]record.Record)) {
	a := arrival{network: network, coder: coder{reading: true}}
	for col := range a.cols {
		size, skip := binary.Uvarint(body[1:])
		if packed := body[1+skip:][:size]; body[0] == 0 {
			a.cols[col] = trial.Must(expand.DecodeAll(packed, nil))
		} else {
			a.cols[col] = trial.Must(fse.Decompress(packed, nil))
		}
		body = body[1+skip+int(size):]
	}
	var one [1]record.Record
	for range n {
		one[0] = record.Record{}
		a.record(&one[0])
		yield(one[:])
	}
}
