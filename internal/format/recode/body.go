package recode

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// format is the first byte of a recoded body, which no stored body has.
const format = 0x80

// IsRecoded tells a recoded body from a stored one.
func IsRecoded(body []byte) bool { return at(body, 0) == format }

// Encode packs records of the table's network, which are in canonical order and fit a
// block. Those that the table does not cover go along as a stored body.
func (t *Table) Encode(sorted []record.Record) []byte {
	covered, rest := t.divide(sorted)
	c := t.newBodyCoder(arith.NewWriter(), math.MaxInt)
	c.body(covered)
	var plain []byte
	if len(rest) > 0 {
		plain = append(binary.AppendUvarint(nil, uint64(len(rest))), column.Encode(rest)...)
	}
	return join([]byte{format}, c.Finish(), plain)
}

// Decode undoes Encode. On any input it returns an error, or n records in canonical
// order that fit a block. With another table they may be other records.
func (t *Table) Decode(body []byte, n int) (records []record.Record, err error) {
	defer catch(&err)
	require(IsRecoded(body) && 0 <= n && n <= column.MaxRecords, "not recoded, or too many records")
	coded, plain := split(body[1:])
	c := t.newBodyCoder(arith.NewReader(coded), column.MaxPlain)
	c.out = make([]record.Record, 0, n)
	c.body(nil)
	c.end()
	if records = c.out; len(plain) > 0 {
		count, size := binary.Uvarint(plain)
		require(size > 0 && count == uint64(n-len(records)), "the wrong number of records")
		var rest []record.Record
		if err := column.Decode(t.network, plain[size:], int(count), func(run []record.Record) bool {
			rest = append(rest, run...)
			return true
		}); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		records = merge(records, rest)
	}
	require(len(records) == n && column.Fit(records) == n, "the records do not fit their block")
	return records, nil
}

// merge adds sorted records to others, from the back, so that it needs no more room.
func merge(all, more []record.Record) []record.Record {
	i := len(all) - 1
	all = append(all, more...)
	for to, j := len(all)-1, len(more)-1; j >= 0; to-- {
		if i >= 0 && record.Compare(&all[i], &more[j]) > 0 {
			all[to], i = all[i], i-1
		} else {
			all[to], j = more[j], j-1
		}
	}
	return all
}

// A report is a record, its place in the table, and its copies under other stamps.
type report struct {
	*record.Record
	track    *track
	position uint32
	upload   uint32
	when     int64           // roughly, in ticks
	copies   []record.Record // those that follow the record
}

// locate finds the reports' uploads. Anchors and uploads lie far apart in memory,
// and in short loops the processor fetches many of them at once.
func (t *Table) locate(reports []report) {
	for i := range reports {
		r := &reports[i]
		cell, _, _ := r.track.cell(r.track.seq(r.position))
		r.upload = t.anchors[cell].upload
	}
	for i := range reports {
		r := &reports[i]
		for end := t.lines[r.track.line].uploads.to; r.upload+1 < end && t.uploads[r.upload+1].start <= r.position; {
			r.upload++
		}
	}
}

func isCopy(a, b *record.Record) bool {
	return a.Seq == b.Seq && a.Teller == b.Teller && a.ObservedAt == b.ObservedAt && a.Thing == b.Thing && a.Attribute == b.Attribute &&
		a.Value == b.Value && a.Confidence == b.Confidence && a.HomeOnly == b.HomeOnly &&
		(a.Extra == b.Extra || a.Extra != nil && b.Extra != nil && *a.Extra == *b.Extra)
}

// divide returns the reports that the table covers, and the other records.
func (t *Table) divide(sorted []record.Record) (covered []report, rest []record.Record) {
	covered = make([]report, 0, len(sorted))
	for i := 0; i < len(sorted); {
		r, end := &sorted[i], i+1
		for end < len(sorted) && isCopy(&sorted[end], r) {
			end++
		}
		if k := t.trackOf(r); k != nil {
			covered = append(covered, report{Record: r, track: k, position: k.position(r.Seq), copies: sorted[i+1 : end]})
		} else {
			rest = append(rest, sorted[i:end]...)
		}
		i = end
	}
	return covered, rest
}

// A memory is all that a coder has learnt.
type memory struct {
	m struct {
		outline outlineModel
		time    timeModel
		content contentModel
		text    textModel
	}
	kinds, attributes, words dictionary[string]
	values                   dictionary[record.Value]
	scales                   []int16 // of each attribute
}

type outlineModel struct {
	counts, cast arith.Number
	thing        nameModel
	lines, gaps  gapModel
	reports      [10][6]arith.Number
	adjacent     [2][12]arith.Bit
}

// A bodyCoder writes or reads one body.
type bodyCoder struct {
	coder
	*Table
	*memory
	sent    extent   // when the body's reports were, both ends included
	windows []extent // of each line, once it has been met
	left    int      // records that a reader may yet make
	out     []record.Record
	plain   int // the Sizes of out

	thing   string
	reports []report        // of the thing
	made    []record.Record // which a reader's reports point to
	lined   []report        // a writer's, by line and position
	slots   []slot
	things  int
	kind    int
	facts   []fact // by attribute
	extra   record.Extra
	usual   map[string]int16 // a writer's scales
}

func (t *Table) newBodyCoder(c arith.Coder, room int) *bodyCoder {
	p := t.primed
	m := &memory{m: p.m, kinds: p.kinds.fork(), attributes: p.attributes.fork(), words: p.words.fork(), values: p.values.fork(), scales: slices.Clip(p.scales)}
	return &bodyCoder{coder: coder{c, room}, Table: t, memory: m, windows: make([]extent, len(t.lines)), left: column.MaxRecords}
}

func (c *bodyCoder) body(reports []report) {
	m, things := &c.m.outline, 0
	c.sent.from = math.MaxUint32
	c.locate(reports)
	for i := range reports {
		r := &reports[i]
		sent := c.uploads[r.upload].sent
		c.sent = extent{min(c.sent.from, sent), max(c.sent.to, sent)}
		things += one(i == 0 || r.Thing != reports[i-1].Thing)
	}
	c.usual = scalesOf(reports)
	c.sent = extent{uint32(c.Uniform(uint64(c.sent.from), 1<<32)), uint32(c.Uniform(uint64(c.sent.to), 1<<32))}
	for range c.below(&m.counts, things, column.MaxRecords+1) {
		n, name := 0, ""
		for ; n < len(reports) && (n == 0 || reports[n].Thing == name); n++ {
			name = reports[n].Thing
		}
		name = c.name(&m.thing, c.thing, name)
		require(name > c.thing || c.things == 0, "things are out of order")
		c.thing, c.things, c.extra = name, c.things+1, record.Extra{}
		c.kind = min(c.kinds.number(record.KindOf(name)), thingKinds-1)
		c.outline(reports[:n])
		c.times()
		for _, s := range c.order(c.reports, func(r *report) int64 { return r.when }) {
			c.content(&c.reports[s.index])
		}
		if reports = reports[n:]; c.Reading() {
			c.emit()
		}
	}
}

// A slot is a report's place in some order.
type slot struct {
	key   int64
	index int
}

// order sorts reports stably, without moving them. The result is good until the next call.
func (c *bodyCoder) order(reports []report, key func(*report) int64) []slot {
	c.slots = c.slots[:0]
	for i := range reports {
		c.slots = append(c.slots, slot{key(&reports[i]), i})
	}
	slices.SortFunc(c.slots, func(a, b slot) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return a.index - b.index
	})
	return c.slots
}

// take accounts for records that a reader is about to make.
func (c *bodyCoder) take(n int) {
	c.left -= n
	require(c.left >= 0, "too many records")
}

// outline codes which lines told of the thing, and at which positions.
func (c *bodyCoder) outline(reports []report) {
	m, cast := &c.m.outline, 0
	c.lined = c.lined[:0]
	for _, s := range c.order(reports, func(r *report) int64 { return int64(r.track.line)<<32 | int64(r.position) }) {
		c.lined = append(c.lined, reports[s.index])
	}
	reports = c.lined
	for i, r := range reports {
		cast += one(i == 0 || r.track.line != reports[i-1].track.line)
	}
	cast, c.reports = 1+c.below(&m.cast, cast-1, len(c.lines)), c.reports[:0]
	next, most := uint32(0), 0
	for member := range cast {
		n, index := 0, uint32(0)
		for ; n < len(reports) && (n == 0 || reports[n].track.line == index); n++ {
			index = reports[n].track.line
		}
		run := reports[:n]
		index = next + c.gap(&m.lines, index-next, uint32(len(c.lines))-next, cast-member)
		n = 1 + c.below(&m.reports[min(bits.Len(uint(cast*cast))-1, 9)][min(bits.Len(uint(most)), 5)], n-1, c.left)
		c.take(n)
		c.positions(index, run, n)
		reports, next, most = reports[len(run):], index+1, max(most, n)
	}
}

// positions codes where in one line its n reports on the thing are.
func (c *bodyCoder) positions(index uint32, run []report, n int) {
	m, l, w := &c.m.outline, &c.lines[index], &c.windows[index]
	if w.to == 0 {
		*w = c.window(l, c.sent)
	}
	require(w.from < w.to, "a source sent nothing then")
	position, adjacent := w.from, false
	for i := range n {
		r, room := at(run, i), w.to-position
		// A device often reports several attributes of a thing at once.
		if i > 0 {
			adjacent = c.Bit(&m.adjacent[one(adjacent)][min(bits.Len32(room/uint32(n-i)), 11)], r.position == position+1)
		}
		if adjacent {
			require(room > 1, "a position is out of range")
			position++
		} else {
			position += c.gap(&m.gaps, r.position-position, room, n-i)
		}
		r.position, r.track = position, c.trackAt(l, position)
		c.reports = append(c.reports, r)
	}
}

type gapModel [2][5]arith.Number

// gap codes the first of left rising numbers below room.
func (c *coder) gap(m *gapModel, gap, room uint32, left int) uint32 {
	step := uint64(room)/uint64(3*left) + 1
	steps := c.below(&m[one(step < 3)][min(left, 5)-1], int(uint64(gap)/step), int((uint64(room)+step-1)/step))
	from := uint64(steps) * step
	return uint32(from + c.Uniform(uint64(gap)-from, min(step, uint64(room)-from)))
}

// emit puts out the records of the thing that has been read.
func (c *bodyCoder) emit() {
	start := len(c.out)
	for _, r := range c.reports {
		// Records can share a long text for a few bits each, and sorting them reads it.
		c.plain += column.Size(r.Record) * (1 + len(r.copies))
		require(c.plain <= column.MaxPlain, "the records do not fit a block")
		c.out = append(c.out, *r.Record)
		for _, other := range r.copies {
			c.out = append(c.out, *r.Record)
			c.out[len(c.out)-1].Stamp = other.Stamp
		}
	}
	slices.SortFunc(c.out[start:], func(a, b record.Record) int { return record.Compare(&a, &b) })
}
