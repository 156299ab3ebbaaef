package logstore

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// A counter finds what some fresh records of one origin add to those that have been counted, with
// no set of all ids. It first counts every one. It keeps an imprint of each that may be a copy,
// because another feed or a counted piece has numbers of its session on both sides of its own.
// Then it takes back the copies among the imprints, and those that it finds in those pieces.
type counter struct {
	count int64      // of distinct observations, which notices are not
	sum   record.Sum // of their distinct stamped copies
	err   error

	ledger  *Ledger
	counted []part
	fresh   *surveyor
	shared  doubts           // the numbers that several feeds span
	held    map[kinds]doubts // those that a counted part spans, if it has a kind of thing
	met     map[*piece][]overlapped
	spanned doubts // by one piece

	// Of the fact in hand.
	thing     string
	kind      kinds
	doubts    doubts // held, for its kind
	attribute uint64 // its hash
	from      int    // its first imprint

	summer          record.Summer
	imprints, twins []imprint
	things          []printed
	table           []int32
}

// An imprint stands for one stamped copy of an observation.
type imprint struct {
	identity     uint64
	sum          record.Sum
	session, seq uint32
}

// ofNotice is set in the identities of notices, and of nothing else.
const ofNotice = 1 << 63

// counts returns what its record has added to the count.
func (p imprint) counts() int64 { return int64(1 - p.identity/ofNotice) }

func compareImprints(a, b imprint) int {
	if a.identity != b.identity {
		return cmp.Compare(a.identity, b.identity)
	}
	return cmp.Or(cmp.Compare(a.sum.Hi, b.sum.Hi), cmp.Compare(a.sum.Lo, b.sum.Lo))
}

// A printed thing is one whose imprints are kept.
type printed struct {
	name     string
	kind     kinds
	from, to int
	struck   []strike // nil until the imprints have been sorted
}

// A strike says what has been taken back of an imprint.
type strike struct{ count, sum bool }

var counters freelist.List[counter]

func (l *Ledger) newCounter(counted []part, feeds []*column.Feed) *counter {
	c := counters.Take()
	*c = counter{
		ledger: l, counted: counted, fresh: newSurveyor(), held: map[kinds]doubts{}, met: map[*piece][]overlapped{},
		shared: c.shared[:0], spanned: c.spanned, summer: c.summer, imprints: c.imprints[:0], twins: c.twins, things: c.things[:0], table: c.table,
	}
	if len(counted) == 0 && len(feeds) == 1 {
		return c
	}
	for _, f := range feeds {
		f.Sessions(c.fresh.note)
	}
	if c.fresh.sort(); len(feeds) == 1 {
		return c
	}
	before := slices.Repeat(doubts{noNumbers}, len(c.fresh.sessions)) // what the feeds so far span
	for _, f := range feeds {
		own := newSurveyor()
		f.Sessions(own.note)
		for _, s := range own.sessions {
			i := int(c.fresh.slots[s.session] - 1)
			c.shared.widen(c.fresh, i, before[i].within(s.seqRange))
			before[i].widen(s.seqRange)
		}
		own.end()
	}
	return c
}

func (c *counter) end() {
	c.fresh.end()
	clear(c.things)
	const mostImprints = 1 << 16
	if c.ledger, c.counted, c.held, c.met, c.doubts = nil, nil, nil, nil, nil; cap(c.imprints) > mostImprints {
		c.imprints, c.twins, c.table = nil, nil, nil
	}
	counters.GiveBack(c)
}

// add takes the next part, and returns the total of its records' Sums.
func (c *counter) add(p *column.Part) record.Sum {
	if p.NewFact {
		c.beginFact(p)
	}
	records, shared := p.Records, c.shared
	sums, total := c.summer.Sums(records)
	if c.count, c.sum = c.count+observations(records), c.sum.Plus(total); !p.Shared {
		shared = nil
	}
	doubts := len(shared)+len(c.doubts) > 0
	if !doubts && !shareANumber(records) {
		return total
	}
	for i, twin := 0, false; i < len(records); i++ {
		r, doubted := &records[i], twin
		if twin = i+1 < len(records) && r.Seq == records[i+1].Seq; doubts && !doubted {
			index := c.fresh.slots[r.Teller.Session] - 1
			doubted = shared.has(index, seqOf(r)) || c.doubts.has(index, seqOf(r))
		}
		if doubted || twin {
			if len(c.imprints) == c.from {
				c.attribute = maphash.String(textSeed, r.Attribute)
			}
			c.imprints = append(c.imprints, imprint{identityOf(r, r.Teller.Session, c.attribute), sums[i], r.Teller.Session, seqOf(r)})
		}
	}
	return total
}

func observations(records []record.Record) (n int64) {
	for i := range records {
		if !records[i].IsNotice() {
			n++
		}
	}
	return n
}

// shareANumber reports whether any two neighbours do.
func shareANumber(records []record.Record) bool {
	last := ^records[0].Seq
	for i := range records {
		if records[i].Seq == last {
			return true
		}
		last = records[i].Seq
	}
	return false
}

func (c *counter) beginFact(p *column.Part) {
	if c.endFact(); !p.NewThing {
		return
	}
	c.thing = p.Records[0].Thing
	if kind := kindOf(c.thing); kind != c.kind {
		if _, known := c.held[kind]; !known {
			c.held[kind] = c.doubtsOf(kind)
		}
		c.kind, c.doubts = kind, c.held[kind]
	}
}

// endFact takes back the copies among a fact's imprints, and keeps the rest if a counted part may have them.
func (c *counter) endFact() {
	if len(c.imprints) == c.from {
		return
	}
	c.dropCopies()
	c.imprints = c.imprints[:c.from+len(slices.DeleteFunc(c.imprints[c.from:], func(p imprint) bool {
		return len(c.doubts) == 0 || !c.doubts.has(c.fresh.slots[p.session]-1, p.seq)
	}))]
	if len(c.imprints) == c.from {
		return
	}
	if n := len(c.things); n == 0 || c.things[n-1].name != c.thing {
		c.things = append(c.things, printed{name: c.thing, kind: c.kind, from: c.from})
	}
	c.things[len(c.things)-1].to, c.from = len(c.imprints), len(c.imprints)
}

func (c *counter) dropCopies() {
	all := c.imprints[c.from:]
	size := 1 << bits.Len(uint(2*len(all)))
	c.table = append(c.table[:0], make([]int32, size)...) // one more than the place of the first with an identity
	c.twins = c.twins[:0]
	kept := all[:0]
	for _, p := range all {
		slot := int(p.identity) & (size - 1)
		for c.table[slot] != 0 && kept[c.table[slot]-1].identity != p.identity {
			slot = (slot + 1) & (size - 1)
		}
		switch first := c.table[slot]; {
		case first == 0:
			kept = append(kept, p)
			c.table[slot] = int32(len(kept))
		case kept[first-1].sum == p.sum:
			c.count, c.sum = c.count-p.counts(), c.sum.Minus(p.sum)
		default:
			c.count, c.twins = c.count-p.counts(), append(c.twins, p)
		}
	}
	// These are the same observations under other stamps, which count in the sum unless they too are there twice.
	slices.SortFunc(c.twins, compareImprints)
	for i, p := range c.twins {
		if i > 0 && p == c.twins[i-1] {
			c.sum = c.sum.Minus(p.sum)
		} else {
			kept = append(kept, p)
		}
	}
	c.imprints = c.imprints[:c.from+len(kept)]
}

// discount takes back whatever was added and is in the counted parts.
func (c *counter) discount() error {
	if c.endFact(); len(c.things) == 0 {
		return nil
	}
	for _, p := range c.counted {
		if p.piece == nil {
			for run := range p.set.Cut(p.Range).Each {
				c.strike(run)
			}
		} else if things := c.suspects(p.piece); len(things) > 0 && c.err == nil {
			c.err = c.ledger.selectFrom(p, things, c.strike)
		}
	}
	return c.err
}

// suspects returns the things on which a piece may have a record that was added.
func (c *counter) suspects(p *piece) (things []string) {
	if !slices.ContainsFunc(c.things, func(t printed) bool { return t.kind&p.kinds != 0 }) {
		return nil
	}
	c.spanned = c.spanned[:0]
	if c.meet(p, &c.spanned); len(c.spanned) == 0 {
		return nil
	}
	suspect := func(p imprint) bool { return c.spanned.has(c.fresh.slots[p.session]-1, p.seq) }
	for _, t := range c.things {
		if t.kind&p.kinds != 0 && slices.ContainsFunc(c.imprints[t.from:t.to], suspect) {
			things = append(things, t.name)
		}
	}
	return things
}

// strike takes some counted records of one thing.
func (c *counter) strike(run []record.Record) bool {
	var t *printed
	for i := range run {
		r := &run[i]
		if !c.fresh.spans(r) {
			continue
		}
		if t == nil {
			if t = c.sortedThing(r.Thing); t == nil {
				break
			}
		}
		imprints, held := c.imprints[t.from:t.to], imprint{identity: identityOf(r, r.Teller.Session, maphash.String(textSeed, r.Attribute))}
		at, _ := slices.BinarySearchFunc(imprints, held, compareImprints)
		if at == len(imprints) || imprints[at].identity != held.identity || imprints[at].seq != seqOf(r) {
			continue
		}
		if !t.struck[at].count {
			t.struck[at].count, c.count = true, c.count-held.counts()
		}
		held.sum = r.Sum()
		if at, same := slices.BinarySearchFunc(imprints, held, compareImprints); same && !t.struck[at].sum {
			t.struck[at].sum, c.sum = true, c.sum.Minus(held.sum)
		}
	}
	return true
}

func (c *counter) sortedThing(name string) *printed {
	i, ok := slices.BinarySearchFunc(c.things, name, func(t printed, name string) int { return strings.Compare(t.name, name) })
	if !ok {
		return nil
	}
	t := &c.things[i]
	if t.struck == nil {
		slices.SortFunc(c.imprints[t.from:t.to], compareImprints)
		t.struck = make([]strike, t.to-t.from)
	}
	return t
}

// The seeds are drawn at each start, so that nobody can choose records whose identities collide.
var (
	textSeed = maphash.MakeSeed()
	seeds    = [...]uint64{maphash.String(textSeed, "a"), maphash.String(textSeed, "b"), maphash.String(textSeed, "c"), maphash.String(textSeed, "d")}
)

// identityOf stands for the record.ID among records of one thing and one number, and costs far less. It reads neither
// the teller nor the attribute, for which it takes a number and a hash.
func identityOf(r *record.Record, session uint32, attribute uint64) uint64 {
	small := uint64(session)<<32 | uint64(uint16(r.Value.Exp))<<16 | uint64(r.Value.Kind)<<8 | uint64(record.Percent(r.Confidence))
	h := fold(fold(r.Seq^seeds[0], small^seeds[1]), fold(uint64(r.Value.Mant)^seeds[2], uint64(r.ObservedAt)^seeds[3]))
	h = fold(h^attribute, seeds[0]^maphash.String(textSeed, r.Value.Text))
	if r.Extra != nil {
		h ^= maphash.Comparable(textSeed, *r.Extra)
	}
	if r.IsNotice() {
		return h | ofNotice
	}
	return h &^ ofNotice
}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}
