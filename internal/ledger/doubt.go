package ledger

import (
	"cmp"
	"slices"
	"strings"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/gist"
	"entente/internal/record"
)

// A doubt is the end of a chain, any record of which may have been counted before.
type doubt struct {
	record.Record
	first uint64 // the chain's first number
}

func (d *doubt) numbers() seqRange { return seqRangeOf(&d.Record, d.first) }

// doubts are in order of thing.
type doubts []doubt

func (all doubts) on(thing string) doubts {
	from, _ := slices.BinarySearchFunc(all, thing, func(d doubt, thing string) int { return strings.Compare(d.Thing, thing) })
	to := from
	for to < len(all) && all[to].Thing == thing {
		to++
	}
	return all[from:to]
}

func (all doubts) thingsWhere(keep func(*doubt) bool) (things []string) {
	for i := range all {
		if d := &all[i]; (things == nil || things[len(things)-1] != d.Thing) && keep(d) {
			things = append(things, d.Thing)
		}
	}
	return things
}

// findHeld returns the counted records of a log's origin whose numbers lie in
// doubted chains, and in order the things on which one lies short of a chain's end.
func (l *Ledger) findHeld(log frontier.Log, all doubts) (held []record.Record, inside []string) {
	doubted := newSurvey()
	defer doubted.end()
	for i := range all {
		doubted.kinds |= kindOf(all[i].Thing)
		doubted.widen(all[i].numbers())
	}
	look := func(run []record.Record) bool {
		rest := all.on(run[0].Thing)
		// Both lists are in canonical order, so the chains of a session are in order too.
		for i := 0; i < len(run) && len(rest) > 0; i++ {
			r := &run[i]
			for len(rest) > 0 && compareNumbers(&rest[0].Record, r) < 0 {
				rest = rest[1:]
			}
			for k := 0; k < len(rest) && rest[k].covers(r); k++ {
				if k == 0 {
					held = append(held, *r)
				}
				if r.Seq < rest[k].Seq {
					inside = append(inside, r.Thing)
				}
			}
		}
		return true
	}
	defer l.readers.enter()()
	pieces, tail := l.contents(log.Partition, func(other frontier.Log) bool { return other.Origin == log.Origin && other.Lane.Shared() })
	things := all.thingsWhere(func(*doubt) bool { return true })
	for _, s := range tail {
		_ = selectorOf(s)(things, look)
	}
	for _, p := range pieces {
		met := doubted.meets(p)
		if len(met) == 0 {
			continue
		}
		things := all.thingsWhere(func(d *doubt) bool {
			r, ok := met[d.Teller.Session]
			return ok && r.overlaps(d.numbers()) && p.kinds&kindOf(d.Thing) != 0
		})
		if len(things) == 0 {
			continue
		}
		// A piece that cannot be read has the whole partition counted afresh, and
		// one that can was unpacked without error before it was first added.
		if b, err := l.read(p); err == nil {
			_ = b.Select(things, look)
		}
	}
	slices.Sort(inside)
	return held, slices.Compact(inside)
}

// covers takes a record of the doubt's thing.
func (d *doubt) covers(r *record.Record) bool {
	return d.Teller.Session == r.Teller.Session && d.first <= r.Seq && r.Seq <= d.Seq && d.Attribute == r.Attribute
}

// compareNumbers is record.Compare for one thing, without its last resort.
func compareNumbers(a, b *record.Record) int {
	if record.SameNumber(a, b) {
		return 0
	}
	return record.Compare(a, b)
}

// Rivals returns the records of the small pieces beside a large span, and of those
// about to be added. A write that was handed on to a second replica leaves copies there.
func (l *Ledger) Rivals(s frontier.Span, coming []block.Block) gist.Rivals {
	const mostPieces, smallerBy = 32, 3
	if s.Len() < SmallBlock {
		return nil
	}
	beside := func(log frontier.Log) bool {
		return log.Origin == s.Log.Origin && log.Partition == s.Log.Partition && log.Lane == s.Log.Lane && log != s.Log
	}
	rivals, room := gist.Rivals{}, s.Len()/smallerBy
	add := func(b *block.Block) {
		room -= b.Span.Len()
		_ = b.Each(func(run []record.Record) bool { rivals.Add(run); return true })
	}
	for i := range coming {
		if b := &coming[i]; beside(b.Span.Log) && b.Span.Len() <= room {
			add(b)
		}
	}
	defer l.readers.enter()()
	pieces, _ := l.contents(s.Log.Partition, beside)
	slices.SortFunc(pieces, func(a, b *piece) int { return cmp.Compare(a.span.Len(), b.span.Len()) })
	for _, p := range pieces[:min(len(pieces), mostPieces)] {
		if p.span.Len() > room {
			break
		}
		if b, err := l.read(p); err == nil {
			add(b)
		}
	}
	return rivals
}
