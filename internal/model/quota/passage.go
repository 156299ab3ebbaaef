package quota

import "time"

// A Way is a reason for which records pass a full account. Each has an allowance of its own, so that none crowds out another.
type Way uint8

// The ways.
const (
	Warnings Way = iota // with the few records that lie among them
	Urgent              // any other record of an urgent kind
	Uncut               // a block that has a warning among many other records, and cannot be had in parts
)

const (
	// ReportCost is the least bytes that a record is taken to cost: about a new name's memory.
	ReportCost = 512
	// An origin's allowance for one way, in bytes a second. One source may take a quarter of it.
	originRate, sourceRate = 16 * ReportCost, 4 * ReportCost
	// So much of an allowance can be saved up. A backlog may spend only half of that, and leaves the rest to new reports.
	// Uncut blocks are few and large, so theirs saves up for longer.
	savings, uncutSavings = 256 * time.Second, 4096 * time.Second
	// mostSources bounds those whose spending is remembered.
	mostSources = 1 << 14
)

// A Load is a block that asks to pass.
type Load struct {
	Way     Way
	Bytes   int64
	Sources map[string]int64 // the bytes of the records for whose sake it would pass, by source
	Backlog bool
}

// A Passage lets some of one origin's records past its full account, at a bounded rate. Its zero value is ready. Time is an input.
type Passage struct {
	ways    [Uncut + 1]purse
	sources map[spender]*purse
}

type spender struct {
	way    Way
	source string
}

// A purse may be overdrawn by one load, so no load is too large for it.
type purse struct {
	paid  time.Time    // when all that it has spent will have been earned
	turns [2]time.Time // the last that it has given to news, and to a backlog
}

func (p *purse) opens(l *Load) time.Time {
	saved := savings
	if l.Way == Uncut {
		saved = uncutSavings
	}
	if l.Backlog {
		saved /= 2
	}
	return p.paid.Add(-saved)
}

func (p *purse) spend(now time.Time, bytes, rate int64) {
	p.paid = later(p.paid, now).Add(time.Duration(bytes) * time.Second / time.Duration(rate))
}

// queue gives a load its turn. Turns come at half the rate, so that those who wait do not take all that is earned.
func (p *purse) queue(l *Load, bytes, rate int64) time.Time {
	turn := &p.turns[0]
	if l.Backlog {
		turn = &p.turns[1]
	}
	*turn = later(*turn, p.opens(l)).Add(2 * time.Duration(bytes) * time.Second / time.Duration(rate))
	return *turn
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// lacking returns the purse that has no room for a load, what the load would cost it, and its rate. One source with room is enough.
func (p *Passage) lacking(now time.Time, l *Load) (_ *purse, bytes, rate int64) {
	var richest *purse
	for source, owed := range l.Sources {
		own := p.sources[spender{l.Way, source}]
		if own == nil {
			richest = nil
			break
		} else if richest == nil || own.paid.Before(richest.paid) {
			richest, bytes = own, owed
		}
	}
	if richest != nil && richest.opens(l).After(now) {
		return richest, bytes, sourceRate
	} else if way := &p.ways[l.Way]; way.opens(l).After(now) {
		return way, l.Bytes, originRate
	}
	return nil, 0, 0
}

// Turn says when to ask again for a load that was not taken.
func (p *Passage) Turn(now time.Time, l Load) time.Time {
	if short, bytes, rate := p.lacking(now, &l); short != nil {
		return short.queue(&l, bytes, rate)
	}
	return now
}

// Take charges a load, and reports whether there was room for it.
func (p *Passage) Take(now time.Time, l Load) bool {
	if short, _, _ := p.lacking(now, &l); short != nil {
		return false
	}
	if p.ways[l.Way].spend(now, l.Bytes, originRate); p.sources == nil || len(p.sources) >= mostSources {
		p.sources = map[spender]*purse{}
	}
	for source, bytes := range l.Sources {
		if p.sources[spender{l.Way, source}] == nil {
			p.sources[spender{l.Way, source}] = new(purse)
		}
		p.sources[spender{l.Way, source}].spend(now, bytes, sourceRate)
	}
	return true
}

// ForgetTurns is for a caller that has forgotten who was waiting.
func (p *Passage) ForgetTurns() {
	for i := range p.ways {
		p.ways[i].turns = [2]time.Time{}
	}
	for _, own := range p.sources {
		own.turns = [2]time.Time{}
	}
}
