package ledger

import (
	"sync"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/gist"
	"entente/internal/record"
)

// A counter counts each observation among some records of one log once, with no set
// of all ids. Nearly every record is certainly new, because its number is above all
// that its session has sent to the partition. The rest are doubts, and are looked
// for in the few pieces whose numbers could include them.
type counter struct {
	ledger  *Ledger
	log     frontier.Log
	numbers *numbers

	gist.Reducer // its tally includes any copies of what is held, until commit
	doubts       doubts
	kinds        kinds
	ends         []numbered
}

type numbered struct {
	session uint32
	seq     uint64
}

// numbers are the highest that one origin's sessions have in each shared lane of a
// partition. Whoever has that origin's turn may use them.
type numbers [frontier.Bulk + 1]struct {
	kinds   kinds
	highest map[uint32]uint64
}

var counters = sync.Pool{New: func() any { return new(counter) }}

func (l *Ledger) newCounter(log frontier.Log) *counter {
	c := counters.Get().(*counter)
	c.ledger, c.log, c.Tally, c.Rivals, c.doubts, c.kinds, c.ends = l, log, gist.Tally{}, nil, c.doubts[:0], 0, c.ends[:0]
	part := &l.partitions[log.Partition]
	part.mu.Lock()
	defer part.mu.Unlock()
	if c.numbers = part.numbers[log.Origin]; c.numbers == nil {
		c.numbers = new(numbers)
		part.numbers[log.Origin] = c.numbers
	}
	return c
}

// show takes the things in order.
func (c *counter) show(run gist.Run) {
	if !c.log.Lane.Shared() {
		return
	}
	kind := kindOf(run.Ends[0].Thing)
	c.kinds |= kind
	for i := range run.Ends {
		end := &run.Ends[i]
		c.ends = append(c.ends, numbered{end.Teller.Session, end.Seq})
		for _, lane := range c.numbers {
			if lane.kinds&kind == 0 {
				continue
			}
			if highest, held := lane.highest[end.Teller.Session]; held && run.Firsts[i] <= highest {
				c.doubts = append(c.doubts, doubt{*end, run.Firsts[i]})
				break
			}
		}
	}
}

func (c *counter) raiseNumbers() {
	lane := &c.numbers[c.log.Lane]
	if lane.kinds |= c.kinds; lane.highest == nil {
		lane.highest = map[uint32]uint64{}
	}
	for _, end := range c.ends {
		if highest, held := lane.highest[end.session]; !held || end.seq > highest {
			lane.highest[end.session] = end.seq
		}
	}
}

// A selector yields the records of some things, given in order, and perhaps others.
type selector func(things []string, yield func(run []record.Record) bool) error

func selectorOf(s block.Set) selector {
	return func(things []string, yield func([]record.Record) bool) error {
		if len(s.Records) < 8*len(things) {
			s.Each(yield)
			return nil
		}
		for _, thing := range things {
			if run := about(s, thing); len(run) > 0 {
				yield(run)
			}
		}
		return nil
	}
}

// commit settles the doubts about the records that were shown, then makes their
// span held and counted in one step. It ends the counter.
func (c *counter) commit(s frontier.Span, shown selector, keep func(into *log)) error {
	defer counters.Put(c)
	if !c.log.Lane.Shared() {
		c.Tally = gist.Tally{}
	} else if c.raiseNumbers(); len(c.doubts) > 0 {
		if err := c.discount(shown); err != nil {
			return err
		}
	}
	part := &c.ledger.partitions[c.log.Partition]
	part.mu.Lock()
	defer part.mu.Unlock()
	keep(part.hold(s))
	if c.Count > 0 {
		part.counts[c.log.Origin] += c.Count
	}
	part.sum = part.sum.Plus(c.Sum)
	return nil
}

// discount takes out of the tally whatever was shown and was counted before.
func (c *counter) discount(shown selector) error {
	held, inside := c.ledger.findHeld(c.log, c.doubts)
	byNumber := make(map[seqRange][]*record.Record, len(held))
	for i := range held {
		r := &held[i]
		byNumber[numberOf(r)] = append(byNumber[numberOf(r)], r)
	}
	// Hashing is needed only where two records share a number.
	ids, copies := map[record.ID]bool{}, map[record.Sum]bool{}
	compare := func(r *record.Record) {
		twins, shared := byNumber[numberOf(r)]
		if !shared {
			return
		}
		for _, twin := range twins {
			ids[twin.ID()], copies[twin.Sum()] = true, true
		}
		byNumber[numberOf(r)] = nil
		if id := r.ID(); ids[id] {
			ids[id], c.Count = false, c.Count-1
		}
		if sum := r.Sum(); copies[sum] {
			copies[sum], c.Sum = false, c.Sum.Minus(sum)
		}
	}
	for i := range c.doubts {
		compare(&c.doubts[i].Record)
	}
	return shown(inside, func(run []record.Record) bool {
		for i := range run {
			compare(&run[i])
		}
		return true
	})
}
