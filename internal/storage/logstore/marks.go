package logstore

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A recalled record is held like any other, so it is replicated, backed up and never taken for lost. But nothing reads or
// counts it, and nothing serves it to a partner. Its mark is read in its place. See frontier.Span.MarksIn.

// marks are what a partition's marks say. They never change, and are nil while it has none.
type marks struct {
	recalled, crossed frontier.Frontier
	shown             frontier.Frontier               // those that have crossed, by a private mark
	things            atomic.Pointer[map[string]bool] // of the recalled records, once they have been read
}

func (p *partition) recalled() frontier.Frontier {
	if m := p.marks.Load(); m != nil {
		return m.recalled
	}
	return nil
}

// Recalled returns the positions of a partition that are recalled. They may not all be held.
func (l *Ledger) Recalled(p record.Partition) frontier.Frontier { return l.partitions[p].recalled() }

// Visible is View without what is recalled.
func (l *Ledger) Visible(p record.Partition, scope frontier.Scope) frontier.Frontier {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	return part.frontier.View(scope).Without(part.recalled())
}

// Marks are the calls that go by one partition's marks.
type Marks struct {
	ledger    *Ledger
	partition record.Partition
}

// Marks returns those of a partition.
func (l *Ledger) Marks(p record.Partition) Marks { return Marks{l, p} }

// readMarks follows the coming of a mark, or of a record that is recalled already. The caller holds the lock.
func (p *partition) readMarks(home string) {
	held, before := p.frontier.View(nil), p.recalled()
	m := &marks{shown: held.Marked(frontier.Private)}
	m.crossed = m.shown.Plus(held.Reinstated().Spans()...)
	m.recalled = held.Marked(frontier.Home).Without(m.crossed)
	p.marks.Store(m)
	if held.Overlaps(m.recalled.Minus(before)...) {
		p.outdated.Store(true)
	}
	r := p.reckoning(home)
	fresh := &reckoning{held: r.held, recalled: m.recalled.Count() - frontier.Count(m.recalled.Minus(held)), offers: r.offers}
	p.reckonings[home] = fresh
	p.offer(r.tally) // it is of no use if it covers a recalled record
}

// dropOutdated has the picture made again if it may have seen a record that has just been recalled. The caller has the turn, and not the lock.
func (of Marks) dropOutdated() {
	l, p := of.ledger, of.partition
	if outdated := &l.partitions[p].outdated; outdated.Load() && outdated.Swap(false) && l.Picture != nil {
		l.Picture.Drop(p)
	}
}

// cutAround cuts parts at the edges of the recalled records, and leaves those out unless they are to be kept.
// A part that cannot be cut stays whole: it has come back from another network, so it has crossed.
func cutAround(recalled frontier.Frontier, parts []part, keep bool) []part {
	if len(recalled) == 0 {
		return parts
	}
	var out []part
	for _, p := range parts {
		ranges := frontier.Ranges{p.Range}
		if p.cuttable() {
			if ranges = recalled.Held(p.log).Lacks(p.Range); keep {
				ranges = append(ranges, ranges.Lacks(p.Range)...)
			}
		}
		if p.piece != nil && len(ranges) > 1 {
			p.whole = new(unpacked)
		}
		for _, r := range ranges {
			out = append(out, p.cut(r))
		}
	}
	slices.SortStableFunc(out, func(a, b part) int { return cmp.Or(frontier.CompareLogs(a.log, b.log), cmp.Compare(a.From, b.From)) })
	return out
}

// visibleParts is parts without what is recalled.
func (l *Ledger) visibleParts(s frontier.Span) []part {
	return cutAround(l.Recalled(s.Log.Partition), l.parts(s), false)
}

// readable is contents for a reader of some things, or for nil of all. A piece from which a record of theirs is recalled comes as sets.
func (of Marks) readable(keep func(frontier.Log) bool, things []string) (pieces []*piece, tail []*block.Set, err error) {
	l, p := of.ledger, of.partition
	pieces, tail = l.contents(p, keep)
	m := l.partitions[p].marks.Load()
	if m == nil {
		return pieces, tail, nil
	}
	if concerned, err := of.recalledThings(m); err != nil || things != nil && !slices.ContainsFunc(things, func(thing string) bool { return concerned[thing] }) {
		return pieces, tail, err
	}
	var touched []part
	take := func(p part) bool {
		is := p.cuttable() && m.recalled.Overlaps(p.span())
		if is {
			touched = append(touched, p)
		}
		return is
	}
	pieces = slices.DeleteFunc(pieces, func(p *piece) bool { return take(part{log: p.span.Log, Range: p.span.Range, piece: p}) })
	tail = slices.DeleteFunc(tail, func(s *block.Set) bool { return take(part{log: s.Span.Log, Range: s.Span.Range, set: s}) })
	for _, p := range cutAround(m.recalled, touched, false) {
		set, err := l.unpack(p)
		if err != nil {
			return nil, nil, err
		}
		tail = append(tail, &set)
	}
	return pieces, tail, nil
}

func (of Marks) recalledThings(m *marks) (map[string]bool, error) {
	if known := m.things.Load(); known != nil {
		return *known, nil
	}
	things := map[string]bool{}
	for _, span := range m.recalled.Spans() {
		twins, err := of.Twins(span)
		if err != nil {
			return nil, err
		}
		for _, twin := range twins {
			things[strings.Clone(twin.Thing)] = true
		}
	}
	m.things.Store(&things)
	return things, nil
}

// Twins returns the marks that recall some of a span, in no order.
func (of Marks) Twins(s frontier.Span) (twins []record.Record, _ error) {
	err := of.ledger.Replay(s.MarksIn(frontier.Home), func(_ frontier.Span, things Things) error {
		return things(func(run []record.Record) bool { twins = append(twins, run...); return true })
	})
	return twins, err
}

// withTwins returns an earlier frontier with the twin of each record that is recalled, or was then, in that record's place.
func (of Marks) withTwins(held frontier.Frontier) frontier.Frontier {
	m := of.ledger.partitions[of.partition].marks.Load()
	if m == nil {
		return held
	}
	visible := held.Without(m.recalled).Without(held.Marked(frontier.Home).Without(held.Reinstated()).Without(m.shown))
	var twins []frontier.Span
	for _, span := range held.Minus(visible) {
		twins = append(twins, span.MarksIn(frontier.Home))
	}
	if twins == nil {
		return held
	}
	return visible.Plus(twins...)
}

// A Placed record has a span of its own.
type Placed struct {
	Span   frontier.Span
	Record record.Record
}

// Recallable returns every copy of some records, given by thing, in a partition's shared logs of home, but for those that are recalled.
// It leaves out a record that is known to have crossed.
func (of Marks) Recallable(ids map[string][]record.ID) (found []Placed, _ error) {
	l, p := of.ledger, of.partition
	if len(ids) == 0 {
		return nil, nil
	}
	defer l.readers.enter()()
	partition, things := &l.partitions[p], slices.Sorted(maps.Keys(ids))
	partition.mu.Lock()
	parts := partition.partsWhere(func(log frontier.Log) bool { return log.Origin == l.Home && log.Lane.Shared() })
	partition.mu.Unlock()
	m, crossed := cmp.Or(partition.marks.Load(), new(marks)), map[record.ID]bool{}
	wanted := func(r *record.Record) bool { return ids[r.Thing] != nil && slices.Contains(ids[r.Thing], r.ID()) }
	for _, p := range parts {
		has := false
		err := l.selectFrom(p, things, func(run []record.Record) bool {
			for i := range run {
				if wanted(&run[i]) {
					has, crossed[run[i].ID()] = true, crossed[run[i].ID()] || !p.cuttable()
				}
			}
			return true
		})
		var set block.Set
		if err == nil && has && p.cuttable() {
			set, err = l.unpack(p)
		}
		if err != nil {
			return nil, err
		}
		for i, r := range set.Records {
			if at := p.From + uint64(set.Positions[i]); wanted(&r) {
				span := frontier.Span{Log: p.log, Range: frontier.Range{From: at, To: at + 1}}
				found, crossed[r.ID()] = append(found, Placed{span, r}), crossed[r.ID()] || m.crossed.Overlaps(span)
			}
		}
	}
	return slices.DeleteFunc(found, func(at Placed) bool { return crossed[at.Record.ID()] }), nil
}
