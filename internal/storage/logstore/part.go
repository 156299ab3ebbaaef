package logstore

import (
	"cmp"
	"slices"
	"sync"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
)

// A part is a piece, or else a set from a tail. Once cut, it is only some of either.
type part struct {
	log frontier.Log
	frontier.Range
	piece *piece
	set   *block.Set
	whole *unpacked // if not nil, it is shared by all the parts that have been cut from the piece
}

type unpacked struct {
	once sync.Once
	set  block.Set
	err  error
}

func (p part) span() frontier.Span { return frontier.Span{Log: p.log, Range: p.Range} }

func (p part) cuttable() bool { return p.piece == nil || p.piece.cuttable }

func (p part) wholePiece() bool { return p.piece != nil && p.Range == p.piece.span.Range }

func (p part) cut(r frontier.Range) part {
	p.Range = r
	return p
}

func spansOf(parts []part) []frontier.Span {
	spans := make([]frontier.Span, len(parts))
	for i, p := range parts {
		spans[i] = p.span()
	}
	return spans
}

// appendParts adds whatever holds some of a range. The caller holds the partition's lock.
func (l *log) appendParts(out []part, r frontier.Range) []part {
	for _, p := range l.pieces {
		if p.span.Range.Within(r).Len() > 0 {
			out = append(out, part{log: l.Log, Range: p.span.Range, piece: p})
		}
	}
	for _, s := range l.tail {
		if s.Span.Range.Within(r).Len() > 0 {
			out = append(out, part{log: l.Log, Range: s.Span.Range, set: s})
		}
	}
	return out
}

// partsWhere returns the parts of the logs that keep accepts, without what is recalled. The caller holds the lock.
func (p *partition) partsWhere(keep func(frontier.Log) bool) (out []part) {
	for _, log := range p.logs {
		if keep(log.Log) {
			out = log.appendParts(out, frontier.Range{To: log.Held[len(log.Held)-1].To})
		}
	}
	return cutAround(p.recalled(), out, false)
}

// parts returns whatever holds some of a span, by position.
func (l *Ledger) parts(s frontier.Span) []part {
	partition := &l.partitions[s.Log.Partition]
	partition.mu.Lock()
	out := partition.peek(s.Log).appendParts(nil, s.Range)
	partition.mu.Unlock()
	slices.SortFunc(out, func(a, b part) int { return cmp.Compare(a.From, b.From) })
	return out
}

// unpack returns a part's records. The caller has entered l.readers.
func (l *Ledger) unpack(p part) (block.Set, error) {
	if p.piece == nil {
		return p.set.Cut(p.Range), nil
	} else if p.whole != nil {
		w := p.whole
		if w.once.Do(func() { w.set, w.err = l.unpack(part{log: p.log, Range: p.piece.span.Range, piece: p.piece}) }); w.err != nil {
			return w.set, w.err
		}
		return w.set.Cut(p.Range), nil
	}
	b, err := l.read(p.piece)
	if err != nil {
		return block.Set{}, err
	}
	return b.Cut(p.Range)
}
