package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"entente/internal/block"
	"entente/internal/column"
	"entente/internal/frontier"
)

// SmallBlock is the size under which a block packs badly, so that it is worth
// joining with its neighbours before it is sent.
const SmallBlock = 4096

// A part is a piece, or else a set from a tail.
type part struct {
	frontier.Range
	piece *piece
	set   block.Set
}

// parts returns whatever holds some of a span, by position.
func (l *Ledger) parts(s frontier.Span) (out []part) {
	partition := &l.partitions[s.Log.Partition]
	partition.mu.Lock()
	log := partition.peek(s.Log)
	for _, p := range log.pieces {
		if p.span.Range.Within(s.Range).Len() > 0 {
			out = append(out, part{Range: p.span.Range, piece: p})
		}
	}
	for i := range log.tail {
		if r := log.tail[i].Span.Range; r.Within(s.Range).Len() > 0 {
			out = append(out, part{Range: r, set: log.tail[i]})
		}
	}
	partition.mu.Unlock()
	slices.SortFunc(out, func(a, b part) int { return cmp.Compare(a.From, b.From) })
	return out
}

// Split divides spans where large blocks end, by records or by bytes, so that each can be fetched by
// itself and be sent as it lies on disk.
func (l *Ledger) Split(spans []frontier.Span) (out []frontier.Span) {
	const least = 8 * SmallBlock
	for _, s := range spans {
		partition, plain := &l.partitions[s.Log.Partition], 0
		partition.mu.Lock()
		for _, p := range partition.peek(s.Log).pieces {
			head := frontier.Range{From: s.Range.From, To: p.span.Range.To}
			if head.To <= head.From || head.To >= s.Range.To {
				continue
			}
			if plain += p.plain; head.Len() >= least || plain >= 8*heavyBlock {
				out = append(out, frontier.Span{Log: s.Log, Range: head})
				s.Range.From, plain = head.To, 0
			}
		}
		partition.mu.Unlock()
		out = append(out, s)
	}
	return out
}

// Serve returns blocks that cover what is held of a span. They may reach beyond
// it. Those for export are all sealed, and have nothing that stays at home.
func (l *Ledger) Serve(s frontier.Span, export bool) ([]block.Block, error) {
	defer l.readers.enter()()
	var out []block.Block
	g := gatherer{emit: func(set block.Set) {
		b := set.Pack()
		if export || len(set.Records) >= SmallBlock {
			b.Seal = set.Sign(l.Signer)
		}
		out = append(out, b)
	}}
	parts, rest := l.parts(s), s.Range
	for _, p := range parts {
		want := p.Within(rest)
		if want.Len() == 0 {
			continue
		}
		rest.From = p.To
		if p.piece != nil && p.sendWhole(want, export, len(parts) == 1) {
			g.flush()
			b, err := l.read(p.piece)
			if err != nil {
				return nil, err
			}
			out = append(out, *b)
			continue
		}
		set, err := l.unpack(p)
		if err != nil {
			return nil, err
		}
		g.add(set.Cut(want))
	}
	g.flush()
	if export {
		for i := range out {
			out[i].Positions, out[i].Treaty = nil, 0
		}
	}
	return out, nil
}

// sendWhole reports whether a piece is better sent as it is than cut or joined.
func (p part) sendWhole(want frontier.Range, export, alone bool) bool {
	switch {
	case !p.piece.cuttable:
		return true
	case want == p.Range:
		return alone || p.Len() >= SmallBlock || p.piece.plain >= heavyBlock
	default:
		// Repacking would keep the link waiting, to save under 2% of the block.
		return export && 50*(p.Len()-want.Len()) < p.Len()
	}
}

func (l *Ledger) unpack(p part) (block.Set, error) {
	if p.piece == nil {
		return p.set, nil
	}
	return l.open(p.piece)
}

// A gatherer joins sets, given in order of position, into as few as will fit blocks.
type gatherer struct {
	emit           func(block.Set)
	sets           []block.Set
	records, plain int
}

func (g *gatherer) add(s block.Set) {
	plain := plainSize(s.Records)
	if n := len(g.sets); n > 0 && (g.sets[n-1].Span.Range.To != s.Span.Range.From || !fits(g.records+len(s.Records), g.plain+plain)) {
		g.flush()
	}
	g.sets, g.records, g.plain = append(g.sets, s), g.records+len(s.Records), g.plain+plain
}

func (g *gatherer) flush() {
	if len(g.sets) > 0 {
		g.emit(block.Join(g.sets))
	}
	g.sets, g.records, g.plain = nil, 0, 0
}

func fits(records, plain int) bool { return records <= column.MaxRecords && plain <= column.MaxPlain }

var errNotHeld = errors.New("that exact span is not held")

// Seal signs exactly this span of a home log, so that another network can join
// the small blocks in which it received it.
func (l *Ledger) Seal(s frontier.Span) (*block.Seal, error) {
	if s.Log.Origin != l.Home || s.Len() > column.MaxRecords {
		return nil, errNotHeld
	}
	defer l.readers.enter()()
	var sets []block.Set
	rest := s.Range
	for _, p := range l.parts(s) {
		want := p.Within(rest)
		if want.Len() == 0 {
			continue
		}
		if want.From != rest.From || want != p.Range && p.piece != nil && !p.piece.cuttable {
			return nil, errNotHeld
		}
		set, err := l.unpack(p)
		if err != nil {
			return nil, err
		}
		sets, rest.From = append(sets, set.Cut(want)), want.To
	}
	if rest.Len() > 0 {
		return nil, errNotHeld
	}
	return block.Join(sets).Sign(l.Signer), nil
}

// Contradiction returns a held block that cannot be of the same history as the
// verified block b, because their spans overlap by more than their records do. It
// returns nil if there is none.
func (l *Ledger) Contradiction(b *block.Block) (*block.Block, error) {
	defer l.readers.enter()()
	var offered block.Set
	for _, p := range l.parts(b.Span) {
		if p.piece == nil {
			continue
		}
		held, err := l.read(p.piece)
		if err != nil {
			return nil, err
		}
		if held.Span == b.Span && bytes.Equal(held.Body, b.Body) {
			continue
		}
		set, err := held.Open()
		if err == nil && offered.Records == nil {
			offered, err = b.Open()
		}
		if err != nil {
			return nil, err
		}
		if !offered.Agrees(set) {
			return held, nil
		}
	}
	return nil, nil
}
