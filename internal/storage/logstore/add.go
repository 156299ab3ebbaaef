package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
)

// Append adds fresh home records. On success all of them are durable and held.
// Spans that are held already are harmless.
func (l *Ledger) Append(batches ...Batch) error {
	defer l.appenders.enter()()
	payloads := make([][]byte, len(batches))
	for i, b := range batches {
		payloads[i] = b.Bytes
	}
	if _, err := l.wal.Append(payloads...); err != nil {
		return err
	}
	for _, b := range batches {
		l.addBatch(b)
	}
	l.changed.Raise()
	return nil
}

// addSet adds what is lacking of a durable set to the tail. The caller has the turn.
func (l *Ledger) addSet(set block.Set, offer bool) {
	part := &l.partitions[set.Span.Log.Partition]
	for _, lacking := range l.Lacks(set.Span) {
		fresh := set.Cut(lacking.Range)
		if offer {
			l.note(fresh)
		}
		l.weighTail(+1, &fresh)
		part.mu.Lock()
		log := part.hold(lacking)
		log.tail = append(log.tail, &fresh)
		part.mu.Unlock()
	}
	l.Marks(set.Span.Log.Partition).dropOutdated()
}

func (l *Ledger) note(s block.Set) {
	if l.Picture != nil && s.Span.Log.Lane != frontier.Private && len(s.Records) > 0 && !l.Recalled(s.Span.Log.Partition).Overlaps(s.Span) {
		l.Picture.Note(s.Span, s.Records)
	}
}

// Put adds blocks that have been verified, or that come from a home replica. On
// success all of them are durable and held. Blocks that are held are harmless.
func (l *Ledger) Put(blocks ...block.Block) error {
	var whole, loose, partlyHeld []*block.Block
	for i := range blocks {
		b := &blocks[i]
		switch lacking := l.Lacks(b.Span); {
		case len(lacking) == 0:
		case b.Cuttable() && (b.Seal == nil || lacking[0] != b.Span):
			loose = append(loose, b)
		case lacking[0] != b.Span && b.Span.Log.Lane.Shared():
			whole, partlyHeld = append(whole, b), append(partlyHeld, b)
		default:
			whole = append(whole, b)
		}
	}
	looseErr := l.appendLoose(loose)
	l.countAhead(partlyHeld)
	outlines, sets := make([]Outline, len(whole)), make([]block.Set, len(whole))
	for i, b := range whole {
		var err error
		if outlines[i], sets[i], err = l.outline(b); err != nil {
			return errors.Join(looseErr, fmt.Errorf("unpack a block that was accepted: %w", err))
		}
	}
	return errors.Join(looseErr, l.store(whole, outlines, func(pieces []*piece) {
		// A partition that is being counted must not hold up the others.
		var waiting sync.WaitGroup
		for i, p := range pieces {
			turn := l.turn(p.span.Log)
			add := func() { l.note(sets[i]); l.addPieces(nil, p); <-turn }
			select {
			case turn <- struct{}{}:
				add()
			default:
				waiting.Go(func() { turn <- struct{}{}; add() })
			}
		}
		waiting.Wait()
		l.changed.Raise()
	}))
}

// outline also returns the records of a block that has few.
func (l *Ledger) outline(b *block.Block) (o Outline, few block.Set, err error) {
	if b.Span.Len() < ManyRecords {
		if few, err = b.Open(); err == nil {
			o, err = outlineOf(column.FeedOf(few.Records))
		}
		return o, few, err
	}
	if b.Span.Len() >= SmallBlock {
		defer l.Busy(b.Span.Log.Lane)()
	}
	o, err = outlineOf(b.Feed())
	return o, few, err
}

// PutReduced is Put for the blocks from which a reduction was made. It unpacks none.
func (l *Ledger) PutReduced(blocks []block.Block, r *Reduction) error {
	var lacking []*block.Block
	var outlines []Outline
	spans := make([]frontier.Span, len(blocks))
	for i := range blocks {
		if spans[i] = blocks[i].Span; len(l.Lacks(spans[i])) > 0 {
			lacking, outlines = append(lacking, &blocks[i]), append(outlines, r.Outlines[i])
		}
	}
	return l.store(lacking, outlines, func(pieces []*piece) {
		turn, tally := l.turn(spans[0].Log), r.Tally
		turn <- struct{}{}
		defer func() { <-turn }()
		if l.Picture != nil && !l.Recalled(spans[0].Log.Partition).Overlaps(spans...) {
			l.Picture.AddRun(frontier.Union(spans), r.Run, r.tellers...)
		}
		l.addPieces(&tally, pieces...)
		l.changed.Raise()
	})
}

var payloadBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// store makes blocks durable, and has add make their pieces held.
func (l *Ledger) store(blocks []*block.Block, outlines []Outline, add func([]*piece)) error {
	if len(blocks) == 0 {
		return nil
	}
	payloads := make([][]byte, len(blocks))
	buf := payloadBuffers.Get().(*bytes.Buffer)
	defer payloadBuffers.Put(buf)
	buf.Reset()
	// If it grew on the way, the payloads would keep each of its smaller selves.
	size := 0
	for _, b := range blocks {
		const usualHead = 1 << 10
		size += usualHead + len(b.Body) + len(b.Positions)
	}
	buf.Grow(size)
	for i, b := range blocks {
		payloads[i] = wire.MustAppend(buf, l.withSeams(b))
	}
	defer l.readers.enter()()
	places, err := l.packs.Append(payloads...)
	if err != nil {
		return err
	}
	pieces := make([]*piece, len(blocks))
	for i, b := range blocks {
		pieces[i] = newPiece(b, places[i])
		l.describe(pieces[i], outlines[i])
	}
	add(pieces)
	return nil
}

// addPieces makes durable pieces of one partition held, and offers a tally with them if there is one. The caller has the turn.
func (l *Ledger) addPieces(tally *Tally, pieces ...*piece) {
	defer l.Marks(pieces[0].span.Log.Partition).dropOutdated()
	part := &l.partitions[pieces[0].span.Log.Partition]
	part.mu.Lock()
	defer part.mu.Unlock()
	for _, p := range pieces {
		if len(part.peek(p.span.Log).Held.Lacks(p.span.Range)) > 0 {
			l.shelve(part.hold(p.span), p)
		}
	}
	if tally != nil {
		part.offer(*tally)
	}
}

// appendLoose treats small or partly held home blocks as fresh records, so that
// a log's pieces do not overlap and can go on being joined.
func (l *Ledger) appendLoose(blocks []*block.Block) error {
	var batches []Batch
	for _, b := range blocks {
		set, err := b.Open()
		if err != nil {
			return err
		}
		for _, s := range l.Lacks(b.Span) {
			batches = append(batches, NewBatch([]frontier.Span{s}, set.Cut(s.Range).Unsort()))
		}
	}
	if len(batches) == 0 {
		return nil
	}
	return l.Append(batches...)
}
