package logstore

import (
	"errors"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// SmallBlock is the size under which a block packs badly, so that it is worth
// joining with its neighbours before it is sent.
const SmallBlock = threshold.SmallBlock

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
	if export {
		return forExport(l.serve(s, l.visibleParts, true, true))
	}
	return l.serve(s, l.parts, false, false)
}

// ServeToTie is Serve for export by way of block.Tie, which seals the small blocks that this leaves unsealed.
func (l *Ledger) ServeToTie(s frontier.Span) ([]block.Block, error) {
	return forExport(l.serve(s, l.visibleParts, true, false))
}

func forExport(blocks []block.Block, err error) ([]block.Block, error) {
	for i := range blocks {
		blocks[i].Positions, blocks[i].Treaty = nil, 0
	}
	return blocks, err
}

// ServeSealed is Serve for export to home itself, so the blocks keep their positions. They have a recalled record only if the span does.
func (l *Ledger) ServeSealed(s frontier.Span) ([]block.Block, error) {
	return l.serve(s, func(s frontier.Span) []part { return cutAround(l.Recalled(s.Log.Partition), l.parts(s), true) }, true, true)
}

func (l *Ledger) serve(s frontier.Span, partsOf func(frontier.Span) []part, export, sealed bool) ([]block.Block, error) {
	defer l.readers.enter()()
	var out []block.Block
	g := gatherer{emit: func(set block.Set) {
		if sealed || len(set.Records) >= SmallBlock {
			out = append(out, *l.sealed(set))
		} else {
			out = append(out, set.Pack())
		}
	}}
	parts, rest := partsOf(s), s.Range
	for _, p := range parts {
		want := p.Within(rest)
		if want.Len() == 0 {
			continue
		}
		rest.From = p.To
		if p.wholePiece() && p.sendWhole(want, export, len(parts) == 1) {
			g.flush()
			b, err := l.read(p.piece)
			if err != nil {
				return nil, err
			}
			out = append(out, *b)
			continue
		}
		set, err := l.unpack(p.cut(want))
		if err != nil {
			return nil, err
		}
		g.add(set)
	}
	g.flush()
	return out, nil
}

// sendWhole reports whether a piece is better sent as it is than cut or joined.
func (p part) sendWhole(want frontier.Range, export, alone bool) bool {
	switch {
	case !p.piece.cuttable:
		return true
	case p.piece.draft && export:
		return false
	case want == p.Range:
		return alone || p.Len() >= SmallBlock || p.piece.plain >= heavyBlock
	default:
		// Repacking would keep the link waiting, to save under 2% of the block. What lies
		// after the span is never sent with it, since a summary may end there.
		return export && want.To == p.To && 50*(p.Len()-want.Len()) < p.Len()
	}
}

// A gatherer joins sets, given in order of position, into as few as will fit blocks.
type gatherer struct {
	emit           func(block.Set) // it keeps no record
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
		var scratch record.Scratch
		defer scratch.Release()
		g.emit(block.JoinIn(scratch.Take, g.sets))
	}
	g.sets, g.records, g.plain = nil, 0, 0
}

func fits(records, plain int) bool {
	return records <= column.MaxRecords && plain <= column.MaxPlain && !column.Bulky(records, plain)
}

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
	for _, p := range l.visibleParts(s) {
		want := p.Within(rest)
		if want.Len() == 0 {
			continue
		}
		if want.From != rest.From || want != p.Range && !p.cuttable() {
			return nil, errNotHeld
		}
		set, err := l.unpack(p.cut(want))
		if err != nil {
			return nil, err
		}
		sets, rest.From = append(sets, set), want.To
	}
	if rest.Len() > 0 {
		return nil, errNotHeld
	}
	return block.Join(sets).Sign(l.Signer), nil
}
