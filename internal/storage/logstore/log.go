package logstore

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/segfile"
)

// A log is what is held of one frontier.Log. Its partition's mutex guards it.
type log struct {
	frontier.Entry
	pieces []*piece     // by first position; none contains another
	tail   []*block.Set // in order of arrival
}

// A piece is a block on the pack shelf.
type piece struct {
	span     frontier.Span
	place    atomic.Pointer[segfile.Place] // Collect moves it
	cuttable bool                          // the block has positions
	draft    bool                          // see column.Draft
	plain    int                           // the sum of column.Size
	kinds    kinds
	things   atomic.Uint64              // a thingSet
	fences   fences                     // its partition's mutex guards it
	survey   atomic.Pointer[keptSurvey] // nil only while Open has yet to describe it
	index    atomic.Pointer[stampIndex] // or nil
	searched atomic.Int64               // records that have been unpacked for want of one
}

func newPiece(b *block.Block, at segfile.Place) *piece {
	p := &piece{span: b.Span, cuttable: b.Cuttable(), draft: b.Cuttable() && column.IsDraft(b.Body, b.Span.Len())}
	p.place.Store(&at)
	return p
}

// describe gives a new piece its outline.
func (l *Ledger) describe(p *piece, o Outline) {
	p.plain, p.kinds = o.Plain, o.Kinds
	p.things.Store(uint64(o.Things))
	l.keepSurvey(p, o.Survey)
	l.unlisted.Add(int64(p.place.Load().Size))
}

func (p *partition) search(id frontier.Log) (int, bool) {
	return slices.BinarySearchFunc(p.logs, id, func(l *log, id frontier.Log) int { return frontier.CompareLogs(l.Log, id) })
}

var noLog log

// peek returns a log for reading, which is empty if nothing of it is held.
func (p *partition) peek(id frontier.Log) *log {
	if i, ok := p.search(id); ok {
		return p.logs[i]
	}
	return &noLog
}

// hold adds a span to the frontier, and returns its log.
func (p *partition) hold(s frontier.Span) *log {
	i, ok := p.search(s.Log)
	if !ok {
		s.Log.Origin = p.shareOrigin(s.Log.Origin) // so that comparing two reads neither
		p.logs = slices.Insert(p.logs, i, &log{Entry: frontier.Entry{Log: s.Log}})
	}
	l := p.logs[i]
	if fresh := l.Held.Missing(s.Range); s.Log.Lane.Shared() {
		p.reckoning(s.Log.Origin).held += fresh
	} else if s.Log.Lane == frontier.Private {
		p.private.Add(int64(fresh))
	}
	l.Entry = p.frontier.Add(frontier.Span{Log: l.Log, Range: s.Range})
	if s.IsMarks() || p.recalled().Overlaps(s) {
		p.readMarks(s.Log.Origin)
	}
	return l
}

func (p *partition) shareOrigin(name string) string {
	for _, l := range p.logs {
		if l.Log.Origin == name {
			return l.Log.Origin
		}
	}
	return name
}

// shelve adds a piece in place of the pieces and tail that it contains.
func (l *Ledger) shelve(into *log, p *piece) {
	into.pieces = slices.DeleteFunc(into.pieces, func(q *piece) bool {
		if q.span.Range.To == p.span.Range.To {
			p.fences |= q.fences
		}
		return p.span.Range.Contains(q.span.Range)
	})
	i, _ := slices.BinarySearchFunc(into.pieces, p, byPosition)
	l.edits.Add(1)
	l.partitions[into.Log.Partition].shelved++
	into.pieces = slices.Insert(into.pieces, i, p)
	into.tail = slices.DeleteFunc(into.tail, func(s *block.Set) bool {
		packed := p.span.Range.Contains(s.Span.Range)
		if packed {
			l.weighTail(-1, s)
		}
		return packed
	})
}

func byPosition(a, b *piece) int { return frontier.CompareSpans(a.span, b.span) }

func (l *Ledger) weighTail(sign int64, sets ...*block.Set) {
	for _, s := range sets {
		l.tailRecords.Add(sign * int64(len(s.Records)))
		l.tailBytes.Add(sign * int64(plainSize(s.Records)))
	}
}

// contents returns the pieces and tails of the logs that keep accepts. The
// caller has entered l.readers if it means to read the pieces.
func (l *Ledger) contents(p record.Partition, keep func(frontier.Log) bool) (pieces []*piece, tail []*block.Set) {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	for _, log := range part.logs {
		if keep(log.Log) {
			pieces, tail = append(pieces, log.pieces...), append(tail, log.tail...)
		}
	}
	return pieces, tail
}

func every(frontier.Log) bool { return true }

// payload returns a piece's bytes. The caller has entered l.readers, or is upkeep.
func (l *Ledger) payload(p *piece) ([]byte, error) {
	payload, err := l.packs.Read(*p.place.Load())
	if errors.Is(err, segfile.ErrDamaged) {
		l.noteBroken(p.span.Log.Partition, err)
	} else if errors.Is(err, segfile.ErrUnreadable) {
		l.faults.noteUnread(p, err)
	}
	return payload, err
}

func (l *Ledger) read(p *piece) (*block.Block, error) {
	var b *block.Block
	payload, err := l.payload(p)
	if err == nil {
		b, err = block.Stored(payload)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", p.span, err)
	}
	return b, nil
}
