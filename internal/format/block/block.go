// Package block is the unit that stores keep and exchange: the records of one
// span of a log, as a sorted set, with the origin's signature over their hash.
package block

import (
	"fmt"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Block is the records at one span's positions. Which record has which
// position is left out, because saying so would cost a quarter of the bytes.
type Block struct {
	_    struct{} `cbor:",toarray"`
	Span frontier.Span
	Body []byte // the records in canonical order; see package column
	Seal *Seal  // nil only between the origin's own stores

	// Positions has the place in the span of each record of Body. With it, the origin's
	// stores can cut out any smaller span. An imported block may have seams instead. It never crosses a link.
	Positions []byte

	// Treaty is the version under which this network imported the block, or 0.
	Treaty int

	// Agreed is the digest of the records, held at some of the same positions, that
	// the block is known not to contradict. It is not encoded.
	Agreed record.Sum `cbor:"-"`
}

// Stored decodes a block whose Body and Positions stay parts of its bytes, which must never change.
func Stored(encoded []byte) (*Block, error) {
	var b struct {
		_         struct{} `cbor:",toarray"`
		Span      frontier.Span
		Body      wire.Shared
		Seal      *Seal
		Positions wire.Shared
		Treaty    int
	}
	err := wire.Unmarshal(encoded, &b)
	return &Block{Span: b.Span, Body: b.Body, Seal: b.Seal, Positions: b.Positions, Treaty: b.Treaty}, err
}

// Each yields the block's records, one thing at a time, in a buffer that is reused.
func (b *Block) Each(yield func(run []record.Record) bool) error {
	if err := column.Decode(b.Span.Log.Origin, b.Body, b.Span.Len(), yield); err != nil {
		return fmt.Errorf("block %s: %w", b.Span, err)
	}
	return nil
}

// Select is Each for some things, given in order.
func (b *Block) Select(things []string, yield func(run []record.Record) bool) error {
	return column.Select(b.Span.Log.Origin, b.Body, b.Span.Len(), things, yield)
}

// Resume is Each for a reader that needs nothing before the things that it has reached.
func (b *Block) Resume(reached func(thing string) bool, yield func(run []record.Record) bool) error {
	return column.Resume(b.Span.Log.Origin, b.Body, b.Span.Len(), reached, yield)
}

// SelectInParts is Select for one thing, whose records may come in several runs.
func (b *Block) SelectInParts(thing string, yield func(run []record.Record) bool) error {
	return column.SelectInParts(b.Span.Log.Origin, b.Body, b.Span.Len(), thing, yield)
}

// Open unpacks the block.
func (b *Block) Open() (Set, error) { return b.OpenIn(record.Make) }

// OpenIn is Open with the caller's room.
func (b *Block) OpenIn(room record.Room) (Set, error) {
	records, err := column.Records(room, b.Span.Log.Origin, b.Body, b.Span.Len())
	s := Set{Span: b.Span, Records: records}
	if err != nil {
		return s, fmt.Errorf("block %s: %w", b.Span, err)
	}
	if b.Cuttable() {
		s.Positions, err = unpackPositions(b.Positions, len(records))
	}
	return s, err
}

// HasPositions reports whether the block gives each of its records a place of its own.
func (b *Block) HasPositions() bool {
	if b.Positions == nil || b.Span.Len() <= 0 || b.Span.Len() > column.MaxRecords {
		return false
	}
	positions, err := unpackPositions(b.Positions, b.Span.Len())
	slices.Sort(positions)
	for i, at := range positions {
		if int(at) != i {
			return false
		}
	}
	return err == nil
}

// Cut is Open and then Cut. It keeps no record that lies outside r.
func (b *Block) Cut(r frontier.Range) (Set, error) {
	if r = r.Within(b.Span.Range); r == b.Span.Range {
		return b.Open()
	}
	s := roomFor(frontier.Span{Log: b.Span.Log, Range: r})
	positions, err := unpackPositions(b.Positions, min(b.Span.Len(), column.MaxRecords))
	if err == nil {
		err = column.Merge([]*column.Feed{b.Feed()}, func(p *column.Part) bool {
			s.take(Set{b.Span, p.Records, positions[:len(p.Records)]})
			positions = positions[len(p.Records):]
			return true
		})
	}
	if err != nil {
		return s, fmt.Errorf("block %s: %w", b.Span, err)
	}
	return s, nil
}

// Spans returns the span of each of some blocks.
func Spans(blocks []Block) []frontier.Span {
	spans := make([]frontier.Span, len(blocks))
	for i := range blocks {
		spans[i] = blocks[i].Span
	}
	return spans
}

// Count returns how many records some blocks have.
func Count(blocks []Block) int { return frontier.Count(Spans(blocks)) }
