package ledger

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"entente/internal/record"
)

// A counter finds what some fresh records of one origin add to those that have been
// counted, with no set of all ids. It first counts them as if there were no others, and
// keeps an imprint of each. Then it reads those counted pieces whose surveys show that they
// could hold a copy, one at a time, and takes back what it finds there.
type counter struct {
	count int64      // of distinct observations
	sum   record.Sum // of their distinct stamped copies

	doubted  kinds // of the things that have been counted before
	surveyor *surveyor
	imprints []imprint
	things   []printed
	met      []seqRange // by a session's index in the surveyor
}

// An imprint stands for one stamped copy of an observation.
type imprint struct {
	identity     uint64
	sum          record.Sum
	session, seq uint32
}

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

var counters = sync.Pool{New: func() any { return new(counter) }}

func newCounter(counted []part) *counter {
	c := counters.Get().(*counter)
	*c = counter{surveyor: newSurveyor(), imprints: c.imprints[:0], things: c.things[:0], met: c.met}
	for i := range counted {
		if p := counted[i].piece; p != nil {
			c.doubted |= p.kinds
		} else {
			c.doubted = allKinds
		}
	}
	return c
}

func (c *counter) end() {
	c.surveyor.end()
	clear(c.things)
	counters.Put(c)
}

// add takes all the fresh records of the next thing, in canonical order.
func (c *counter) add(run []record.Record) {
	kind, from := kindOf(run[0].Thing), len(c.imprints)
	doubted := c.doubted&kind != 0
	for rest := run; len(rest) > 0; {
		n := 1
		for n < len(rest) && record.SameNumber(&rest[0], &rest[n]) {
			n++
		}
		if n == 1 && !doubted {
			c.count, c.sum = c.count+1, c.sum.Plus(rest[0].Sum())
		} else {
			c.addTwins(rest[:n])
		}
		rest = rest[n:]
	}
	if !doubted {
		c.imprints = c.imprints[:from]
		return
	}
	c.surveyor.add(run)
	c.things = append(c.things, printed{name: run[0].Thing, kind: kind, from: from, to: len(c.imprints)})
}

// addTwins takes all the records that share one number, as only they can be copies.
func (c *counter) addTwins(records []record.Record) {
	from := len(c.imprints)
	for i := range records {
		r := &records[i]
		c.imprints = append(c.imprints, imprint{identityOf(r), r.Sum(), r.Teller.Session, seqOf(r)})
	}
	twins := c.imprints[from:]
	if len(twins) > 1 {
		slices.SortFunc(twins, compareImprints)
		twins = slices.Compact(twins)
		c.imprints = c.imprints[:from+len(twins)]
	}
	for i := range twins {
		if c.sum = c.sum.Plus(twins[i].sum); i == 0 || twins[i].identity != twins[i-1].identity {
			c.count++
		}
	}
}

// discount takes back whatever was added and is in some counted parts.
func (l *Ledger) discount(c *counter, counted []part) error {
	if len(c.things) == 0 {
		return nil
	}
	c.surveyor.sort()
	for _, p := range counted {
		if p.piece == nil {
			for run := range p.set.Cut(p.Range).Each {
				c.strike(run)
			}
			continue
		}
		things, err := l.suspects(c, p.piece)
		if len(things) > 0 {
			err = l.selectFrom(p, things, c.strike)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// suspects returns the things on which a piece may have a record that was added.
func (l *Ledger) suspects(c *counter, p *piece) (things []string, _ error) {
	if !slices.ContainsFunc(c.things, func(t printed) bool { return t.kind&p.kinds != 0 }) {
		return nil, nil
	}
	survey, err := l.surveyOf(p)
	if err != nil || !c.meet(survey) {
		return nil, err
	}
	suspect := func(p imprint) bool { return c.met[c.surveyor.slots[p.session]-1].has(p.seq) }
	for _, t := range c.things {
		if t.kind&p.kinds != 0 && slices.ContainsFunc(c.imprints[t.from:t.to], suspect) {
			things = append(things, t.name)
		}
	}
	return things, nil
}

// meet sets met to a survey's numbers, and reports whether any lie among those that were added.
func (c *counter) meet(s survey) (meets bool) {
	sessions, first := c.surveyor.sessions, 0
	c.met = c.met[:0]
	for range sessions {
		c.met = append(c.met, seqRange{low: 1})
	}
	for key, numbers := range s.all {
		for first < len(sessions) && sessions[first].key < key {
			first++
		}
		// Two sessions may share a key, on either side.
		for i := first; i < len(sessions) && sessions[i].key == key; i++ {
			if met := &c.met[i]; sessions[i].overlaps(numbers) {
				if meets = true; met.low > met.high {
					*met = numbers
				}
				met.low, met.high = min(met.low, numbers.low), max(met.high, numbers.high)
			}
		}
	}
	return meets
}

// strike takes some counted records of one thing.
func (c *counter) strike(run []record.Record) bool {
	var t *printed
	for i := range run {
		r := &run[i]
		if !c.surveyor.spans(r) {
			continue
		}
		if t == nil {
			if t = c.sortedThing(r.Thing); t == nil {
				break
			}
		}
		imprints, held := c.imprints[t.from:t.to], imprint{identity: identityOf(r)}
		at, _ := slices.BinarySearchFunc(imprints, held, compareImprints)
		if at == len(imprints) || imprints[at].identity != held.identity || imprints[at].seq != seqOf(r) {
			continue
		}
		if !t.struck[at].count {
			t.struck[at].count, c.count = true, c.count-1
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

// identityOf stands for the record.ID among records of one thing and one number, and costs far less.
func identityOf(r *record.Record) uint64 {
	small := uint64(r.Teller.Session)<<32 | uint64(uint16(r.Value.Exp))<<16 | uint64(r.Value.Kind)<<8 | uint64(r.Confidence)
	h := fold(fold(r.Seq^seeds[0], small^seeds[1]), fold(uint64(r.Value.Mant)^seeds[2], uint64(r.ObservedAt)^seeds[3]))
	h = fold(h^maphash.String(textSeed, r.Attribute), seeds[0]^maphash.String(textSeed, r.Value.Text))
	if r.Extra != nil {
		h ^= maphash.Comparable(textSeed, *r.Extra)
	}
	return h
}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}
