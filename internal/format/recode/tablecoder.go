package recode

import (
	"encoding/binary"
	"math"
	"math/bits"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// version is the first byte of a table. It also stands for the bodies coded against it.
const version = 1

// What a table's parts take in memory. A track's share includes its teller.
const trackSize, anchorSize, uploadSize = 320, 16, 32

// ReadTable unpacks a network's table, unless that takes more than limit bytes of memory.
func ReadTable(network string, packed []byte, limit int) (_ *Table, err error) {
	defer catch(&err)
	require(at(packed, 0) == version, "the table's version is unknown")
	tracks, primer := split(packed[1:])
	c := tableCoder{coder: coder{arith.NewReader(tracks), limit}}
	t := c.table(network, nil, nil)
	c.end()
	t.prime(arith.NewReader(primer), nil, min(c.room, column.MaxPlain)).end()
	return t, nil
}

// prime codes the primer, and keeps what that has taught.
func (t *Table) prime(stream arith.Coder, reports []report, room int) *bodyCoder {
	c := t.newBodyCoder(stream, room)
	c.body(reports)
	t.primed, t.size = c.memory, t.size+room-c.room
	return c
}

// join puts two parts together, for split.
func join(dst, first, second []byte) []byte {
	return append(append(binary.AppendUvarint(dst, uint64(len(first))), first...), second...)
}

func split(b []byte) (first, second []byte) {
	length, n := binary.Uvarint(b)
	require(n > 0 && length <= uint64(len(b)-n), "cut short")
	return b[n:][:length], b[n+int(length):]
}

// A plan is what a track is written from.
type plan struct {
	names       [4]string
	follows     bool // it continues the line of the track before
	first, last uint64
	digits      int // of its unit
	calm        int
	pace        int64 // the usual step from one anchor to the next
	batch       int   // the usual numbers in an upload
	clocks      []int64
	uploads     []segment
}

// A tableCoder makes a table as it writes or reads it.
type tableCoder struct {
	coder
	*Table
	standings dictionary[[2]string]

	// Of the track or upload before.
	names   [4]string
	reading int64
	before  upload

	m struct {
		counts, first, span, digits, calm, batch, era arith.Number
		names                                         [4]nameModel
		follows                                       [2]arith.Bit
		pace, start                                   arith.Signed
		anchor                                        [2][2]arith.Signed
		size                                          [8]arith.Signed
		kind                                          [kinds][kinds]arith.Bit
		lower, upper                                  [kinds][2]arith.Signed
		precision                                     [2][10][16]arith.Bit
	}
}

func (c *tableCoder) table(network string, eras []record.Era, plans []*plan) *Table {
	limit := c.room
	c.Table = &Table{network: network, byTeller: map[*record.Teller]int{}, primed: new(memory)}
	for i := range c.below(&c.m.counts, len(eras), mostEras+1) {
		c.eras = append(c.eras, record.Era(c.Number(&c.m.counts, uint64(at(eras, i)))))
	}
	anchors, uploads := 0, 0
	for _, p := range plans {
		anchors, uploads = anchors+len(p.clocks), uploads+len(p.uploads)
	}
	c.tracks = make([]track, c.count(len(plans), trackSize))
	c.anchors, c.uploads = make([]anchor, 0, c.count(anchors, anchorSize)), make([]upload, 0, c.count(uploads, uploadSize))
	for i := range c.tracks {
		k, p := &c.tracks[i], at(plans, i)
		if p == nil {
			p = new(plan)
		}
		c.track(k, p, uint32(i))
		c.byTeller[k.teller] = i
		c.clocks(k, p)
		c.stamps(k, p)
	}
	c.size = limit - c.room
	return c.Table
}

func (c *tableCoder) count(n, size int) int {
	n = c.below(&c.m.counts, n, math.MaxInt32/stride)
	c.spend(uint64(n), size)
	return n
}

// track codes whose a track is and which numbers it has, and gives it a place in a line.
func (c *tableCoder) track(k *track, p *plan, index uint32) {
	source := c.names[0]
	for i, before := range c.names {
		c.names[i] = c.name(&c.m.names[i], before, p.names[i])
		c.spend(uint64(len(c.names[i])), 1)
	}
	k.teller = record.Intern(c.network, c.names[0], c.names[1], c.names[2], c.names[3])
	k.standing = uint8(c.standings.number([2]string(c.names[2:])) % standings)
	k.first, k.anchor = c.Number(&c.m.first, p.first), uint32(len(c.anchors))
	k.last = k.first + uint64(c.below(&c.m.span, int(p.last-p.first), math.MaxInt32))
	require(k.first <= k.last && k.last/stride-k.first/stride+2 <= uint64(cap(c.anchors)-len(c.anchors)), "a track is too long")
	k.unit, k.calm = powersOfTen[c.below(&c.m.digits, p.digits, mostDigits+1)], uint8(c.below(&c.m.calm, p.calm, 60))
	if !c.Bit(&c.m.follows[one(source == c.names[0])], p.follows) {
		c.lines = append(c.lines, line{tracks: extent{from: index}, uploads: extent{from: uint32(len(c.uploads))}})
		c.before.sent = 0
	}
	require(len(c.lines) > 0, "the first track follows another")
	l := &c.lines[len(c.lines)-1]
	k.line, k.start = uint32(len(c.lines)-1), l.positions
	l.tracks.to, l.positions = index+1, k.position(k.last)+1
}

// clocks codes a track's anchors.
func (c *tableCoder) clocks(k *track, p *plan) {
	pace := c.Signed(&c.m.pace, p.pace)
	guess := c.reading / k.unit
	clock := c.Near(&c.m.start, at(p.clocks, 0), guess, 1)
	c.anchors = append(c.anchors, anchor{clock: clock})
	for i := range int(k.last/stride-k.first/stride) + 1 {
		if _, from, to := k.cell(max(k.first, (k.first/stride+uint64(i))*stride)); to > from {
			m := &c.m.anchor[one(k.calm > 0)][one(to-from < stride)]
			clock = c.Near(m, at(p.clocks, i+1), clock+between(0, pace, to-from, stride), abs(pace)>>(3+k.calm))
		}
		c.anchors = append(c.anchors, anchor{clock: clock})
	}
}

// stamps codes a track's uploads. A device gets its token as it uploads, so each
// lower bound is guessed from the upper bound before it.
func (c *tableCoder) stamps(k *track, p *plan) {
	batch := c.below(&c.m.batch, p.batch, math.MaxInt32)
	order := bits.Len(uint(batch))
	_, upper := c.before.bounds(c.reading)
	u := c.before
	u.upper, u.kind = upper-passed(c.reading), u.kind|upperMoves // since this track has another clock
	for i, seq, more := 0, k.first, true; more; i++ {
		s := at(p.uploads, i)
		size := c.Near(&c.m.size[min(order, len(c.m.size)-1)], int64(s.to-s.from+1), int64(batch), 1<<(order/2)/4)
		require(size > 0 && uint64(size-1) <= k.last-seq && len(c.uploads) < cap(c.uploads), "an upload is too long")
		reading, last := c.Table.reading(k, seq), seq+uint64(size-1)
		moved, fixed := passed(reading), one(u.kind&upperMoves == 0)
		_, guess := u.bounds(reading)
		u.start, u.kind = k.position(seq), uint8(c.Symbol(c.m.kind[u.kind][:], int(s.kind)))
		u.era = uint16((int(u.era) + c.below(&c.m.era, (int(s.era)-int(u.era)+mostEras)%mostEras, mostEras)) % mostEras)
		require(int(u.era) < len(c.eras), "an era is unknown")
		precision := min(bits.Len64(uint64(size)), len(c.m.precision[0])-1)
		if u.kind&noLower == 0 {
			u.lower = c.bound(&c.m.lower[u.kind][fixed], &c.m.precision[0][precision], s.lower, u.kind&lowerMoves != 0, guess, moved)
			guess, _ = u.bounds(reading)
		}
		u.upper = c.bound(&c.m.upper[u.kind][fixed], &c.m.precision[1][precision], s.upper, u.kind&upperMoves != 0, guess, moved)
		c.reading = c.Table.reading(k, last)
		if _, upper := u.bounds(c.reading); c.stamp(&u, c.reading).Latest != record.NoLatest {
			u.sent = max(u.sent, uint32(upper>>(fineBits+6)))
		}
		from, anchored, _ := k.cell(seq)
		from += uint32(one(anchored != seq))
		for to, _, _ := k.cell(last); from <= to; from++ {
			c.anchors[from].upload = uint32(len(c.uploads))
		}
		c.uploads, seq, more = append(c.uploads, u), last+1, last < k.last
	}
	c.before, c.lines[k.line].uploads.to = u, uint32(len(c.uploads))
}

// bound codes one bound of an upload. One that moves has many values that give the
// same stamps, of which it codes that with the fewest bits.
func (c *tableCoder) bound(m *arith.Signed, precision *[16]arith.Bit, f fit, moves bool, guess, moved int64) int64 {
	if !moves {
		return c.Near(m, f.tick, guess>>fineBits, 1) << fineBits
	}
	coarse := fineBits
	for !c.Reading() && f.to>>coarse<<coarse < f.from {
		coarse--
	}
	coarse = c.Symbol(precision[:], coarse)
	v := c.Near(m, f.to>>fineBits, (guess-moved)>>fineBits, 1) << fineBits
	if coarse < fineBits { // so its last bit is set
		v += int64(2*c.Uniform(uint64(f.to&(1<<fineBits-1))>>(coarse+1), 1<<(fineBits-1-coarse))+1) << coarse
	}
	return v
}
