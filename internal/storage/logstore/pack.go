package logstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Flush, Join, Collect, Checkpoint, Scrub and Mend are the ledger's upkeep. Joins may run
// together; otherwise only one of them runs at a time.

// Tail returns how much is held in memory for want of packing, with any names that only those records keep there.
func (l *Ledger) Tail() (records, bytes int64) {
	records = l.tailRecords.Load()
	return records, l.tailBytes.Load() + records*record.PinnedBytes()
}

// Flush packs every tail, and deletes the write-ahead files that held them.
func (l *Ledger) Flush() error { return l.flush(l.sealed) }

// FlushInHaste is Flush for a rush, whose small blocks will soon be joined. It leaves those as drafts.
func (l *Ledger) FlushInHaste() error {
	return l.flush(func(s block.Set) *block.Block {
		if len(s.Records) >= 8*SmallBlock || plainSize(s.Records) >= 8*heavyBlock {
			return l.sealed(s)
		}
		b := s.Draft()
		b.Seal = s.Sign(l.Signer)
		return &b
	})
}

func (l *Ledger) flush(pack func(block.Set) *block.Block) error {
	written := l.wal.Rotate()
	l.appenders.wait()
	var g errgroup.Group
	g.SetLimit(l.Workers)
	const partitionsPerSync = 8
	for first := 0; first < record.Partitions; first += partitionsPerSync {
		g.Go(func() error {
			var packed []packed
			for p := first; p < first+partitionsPerSync; p++ {
				packed = append(packed, l.packTails(record.Partition(p), pack)...)
			}
			return l.replace(packed...)
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if err := l.save(nil, written, nil); err != nil {
		return err
	}
	return l.wal.Remove(written)
}

// A packed is a block that is ready to replace the parts that it was made from.
type packed struct {
	block   *block.Block
	outline Outline
}

func newPacked(s block.Set, b *block.Block) packed {
	outline, _ := outlineOf(column.FeedOf(s.Records)) // a set needs no unpacking
	return packed{b, outline}
}

func (l *Ledger) packTails(p record.Partition, pack func(block.Set) *block.Block) (out []packed) {
	_, tail := l.contents(p, every)
	slices.SortFunc(tail, func(a, b *block.Set) int { return frontier.CompareSpans(a.Span, b.Span) })
	g := gatherer{emit: func(s block.Set) { out = append(out, newPacked(s, pack(s))) }}
	for i, s := range tail {
		if i > 0 && s.Span.Log != tail[i-1].Span.Log {
			g.flush()
		}
		g.add(*s)
	}
	g.flush()
	return out
}

// replace stores blocks whose records are all held already.
func (l *Ledger) replace(all ...packed) error {
	blocks, outlines := make([]*block.Block, len(all)), make([]Outline, len(all))
	for i, p := range all {
		blocks[i], outlines[i] = p.block, p.outline
	}
	return l.store(blocks, outlines, func(pieces []*piece) {
		for _, p := range pieces {
			part := &l.partitions[p.span.Log.Partition]
			part.mu.Lock()
			log := part.peek(p.span.Log)
			// Meanwhile the partition may have been dropped, or a larger block put.
			if len(log.Held.Lacks(p.span.Range)) == 0 &&
				!slices.ContainsFunc(log.pieces, func(q *piece) bool { return q.span.Range.Contains(p.span.Range) && (q.span != p.span || !q.draft) }) {
				l.shelve(log, p)
			}
			part.mu.Unlock()
		}
	})
}

// A Thrift says which joins are worth their cost.
type Thrift struct {
	Growth float64 // the result is at least this many times its largest piece
	Pieces int     // and replaces at least this many
	Drafts bool    // a draft is packed even by itself

	// A join with a piece that has no positions has none. A record of home's is then taken to have crossed, and cannot be recalled.
	keepsPositions bool
}

// Joins returns spans that are worth holding as one block, at most one a log.
func (l *Ledger) Joins(home, imported Thrift) (spans []frontier.Span) {
	for p := range l.partitions {
		part := &l.partitions[p]
		part.mu.Lock()
		for _, log := range part.logs {
			thrift := imported
			if log.Log.Origin == l.Home {
				thrift = home
				thrift.keepsPositions = true
			}
			if r, ok := thrift.choose(log.pieces); ok {
				spans = append(spans, frontier.Span{Log: log.Log, Range: r})
			}
		}
		part.mu.Unlock()
	}
	return spans
}

func (t Thrift) choose(pieces []*piece) (frontier.Range, bool) {
	// A run that fills a block can wait for nothing better.
	const enoughWhenFull = 3
	for i := range max(len(pieces)-t.Pieces+1, 0) {
		r, largest, plain, growth := pieces[i].span.Range, pieces[i].span.Len(), pieces[i].plain, t.Growth
		n := 1
		for _, next := range pieces[i+1:] {
			if next.span.Range.From != r.To || pieces[i+n-1].fences != 0 || t.keepsPositions && next.cuttable != pieces[i].cuttable {
				break
			}
			if !fits(r.Len()+next.span.Len(), plain+next.plain) {
				growth = min(growth, enoughWhenFull)
				break
			}
			r.To, largest, plain, n = next.span.Range.To, max(largest, next.span.Len()), plain+next.plain, n+1
		}
		if n >= t.Pieces && float64(r.Len()) >= growth*float64(largest) {
			return r, true
		}
	}
	if i := slices.IndexFunc(pieces, func(p *piece) bool { return p.draft }); i >= 0 && t.Drafts {
		return pieces[i].span.Range, true
	}
	return frontier.Range{}, false
}

// ErrForked means that an origin signed something other than the records that
// it had sent for the same span. Keep the seal as evidence, and do not retry.
var ErrForked = errors.New("the origin signed two histories of one log")

// Join replaces the pieces of a span from Joins with one block. A span of
// another network needs that network's seal, already verified.
func (l *Ledger) Join(s frontier.Span, seal *block.Seal) error {
	defer l.readers.enter()()
	var scratch record.Scratch
	defer scratch.Release()
	var sets []block.Set
	next, treaty := s.Range.From, 0
	for _, p := range l.parts(s) {
		if p.piece == nil || p.From != next || p.To > s.Range.To {
			continue
		}
		b, err := l.read(p.piece)
		if err != nil {
			return err
		}
		set, err := b.OpenIn(scratch.Take)
		if err != nil {
			return err
		}
		sets, next, treaty = append(sets, set), p.To, cmp.Or(treaty, b.Treaty)
	}
	mixed := seal == nil && slices.ContainsFunc(sets, func(s block.Set) bool { return (s.Positions == nil) != (sets[0].Positions == nil) })
	if next != s.Range.To || mixed {
		return nil // the pieces have changed since Joins
	}
	set := block.JoinIn(scratch.Take, sets)
	if seal == nil {
		return l.replace(newPacked(set, l.sealed(set)))
	}
	if !bytes.Equal(set.Digest().Checkpoint(s), seal.Checkpoint(s)) {
		return ErrForked
	}
	// A tally that ended inside the new block would be of no more use.
	if _, _, err := l.count(s.Log.Partition, s.Log.Origin, trustAny); err != nil {
		return err
	}
	b := set.Pack()
	b.Seal, b.Treaty = seal, treaty
	return l.replace(newPacked(set, &b))
}
