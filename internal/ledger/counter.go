package ledger

import (
	"slices"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/record"
)

// A counter shows the picture some records of one log, and counts each
// observation once, with no set of all ids. Nearly every record is certainly new,
// because its number is above its source's claim on that fact. The rest are
// doubts, and are looked for in the few pieces whose numbers could include them.
type counter struct {
	ledger *Ledger
	log    frontier.Log

	// held bounds the numbers in each piece and tail of the origin, by session. A
	// block loads it at its first doubt, to dismiss most doubts without keeping them.
	held  map[uint32][]seqRange
	large bool

	count   int64
	sum     record.Sum
	doubts  []record.Record
	twins   []record.Record // counted here, and numbered like a doubt
	indexes []int
}

// add takes one thing's records in canonical order. It always returns true.
func (c *counter) add(run []record.Record) bool {
	if c.log.Lane == frontier.Private {
		return true
	}
	c.indexes = c.ledger.Picture.Apply(c.log.Partition, run, c.indexes[:0])
	if !c.log.Lane.Shared() {
		return true
	}
	doubts := c.indexes
	if c.large {
		doubts = slices.DeleteFunc(doubts, func(i int) bool {
			return (i == 0 || numberOf(&run[i-1]) != numberOf(&run[i])) && !c.mayBeHeld(&run[i])
		})
	}
	for i := range run {
		r := &run[i]
		if len(doubts) > 0 && doubts[0] == i {
			c.doubts, doubts = append(c.doubts, *r), doubts[1:]
			continue
		}
		c.count, c.sum = c.count+1, c.sum.Plus(r.Sum())
		if len(doubts) > 0 && numberOf(r) == numberOf(&run[doubts[0]]) {
			c.twins = append(c.twins, *r)
		}
	}
	return true
}

func (c *counter) mayBeHeld(r *record.Record) bool {
	if c.held == nil {
		c.held = map[uint32][]seqRange{}
		pieces, tail := c.contents()
		fresh := newSurvey()
		defer fresh.end()
		for _, s := range tail {
			fresh.add(s.Records)
		}
		for _, p := range append(pieces, &piece{sessions: fresh.ranges}) {
			for _, known := range p.sessions {
				c.held[known.session] = append(c.held[known.session], known)
			}
		}
	}
	own := seqRangeOf(r)
	return slices.ContainsFunc(c.held[own.session], own.overlaps)
}

func (c *counter) contents() ([]*piece, []block.Set) {
	return c.ledger.contents(c.log.Partition, func(log frontier.Log) bool {
		return log.Origin == c.log.Origin && log.Lane.Shared()
	})
}

type number struct {
	session uint32
	seq     uint64
}

func numberOf(r *record.Record) number { return number{r.Teller.Session, r.Seq} }

// commit settles the doubts, then makes a span held and counted in one step.
func (c *counter) commit(s frontier.Span, keep func(into *log)) {
	if len(c.doubts) > 0 {
		c.settleDoubts()
	}
	part := &c.ledger.partitions[c.log.Partition]
	part.mu.Lock()
	defer part.mu.Unlock()
	keep(part.hold(s))
	if c.count > 0 {
		part.counts[c.log.Origin] += c.count
	}
	part.sum = part.sum.Plus(c.sum)
}

func (c *counter) settleDoubts() {
	doubted := newSurvey()
	defer doubted.end()
	doubted.add(c.doubts)

	// Hashing is needed only where two records share a number.
	ids, copies := map[record.ID]bool{}, map[record.Sum]bool{}
	shared := map[number]bool{}
	for i := 1; i < len(c.doubts); i++ {
		if n := numberOf(&c.doubts[i]); n == numberOf(&c.doubts[i-1]) {
			shared[n] = true
		}
	}
	var numbers map[number]bool
	c.eachCandidate(doubted, func(run []record.Record) bool {
		for i := range run {
			r := &run[i]
			if !doubted.overlaps(seqRangeOf(r)) {
				continue
			}
			if numbers == nil {
				numbers = c.doubtedNumbers()
			}
			if n := numberOf(r); numbers[n] {
				shared[n], ids[r.ID()], copies[r.Sum()] = true, true, true
			}
		}
		return true
	})
	for i := range c.doubts {
		r := &c.doubts[i]
		sum := r.Sum()
		if !shared[numberOf(r)] {
			c.count, c.sum = c.count+1, c.sum.Plus(sum)
			continue
		}
		if id := r.ID(); !ids[id] {
			ids[id], c.count = true, c.count+1
		}
		if !copies[sum] {
			copies[sum], c.sum = true, c.sum.Plus(sum)
		}
	}
}

func (c *counter) doubtedNumbers() map[number]bool {
	numbers := make(map[number]bool, len(c.doubts))
	for i := range c.doubts {
		numbers[numberOf(&c.doubts[i])] = true
	}
	return numbers
}

// eachCandidate yields counted records that include every copy of every doubt.
func (c *counter) eachCandidate(doubted *survey, yield func([]record.Record) bool) {
	l := c.ledger
	defer l.readers.enter()()
	yield(c.twins)
	pieces, tail := c.contents()
	// Doubts come in canonical order, so their things are sorted.
	var things []string
	for i := range c.doubts {
		if thing := c.doubts[i].Thing; i == 0 || thing != c.doubts[i-1].Thing {
			things = append(things, thing)
		}
	}
	for _, s := range tail {
		if len(s.Records) < 8*len(things) {
			yield(s.Records)
			continue
		}
		for _, thing := range things {
			yield(about(s, thing))
		}
	}
	for _, p := range pieces {
		if !doubted.meets(p) {
			continue
		}
		// A piece that cannot be read has the whole partition counted afresh, and
		// one that can was unpacked without error when it was added.
		if b, err := l.read(p); err == nil {
			_ = b.Select(things, yield)
		}
	}
}
