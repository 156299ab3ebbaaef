package block

import (
	"errors"
	"fmt"
	"strings"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// PrivatePrefix starts the name of every thing in the private lane, and no other.
const PrivatePrefix = "\x00"

// Verify checks a sealed block in full: that its records belong in its log, and
// are the ones that its origin signed. It fills in the seal's digest, and returns
// the greatest lower bound that any stamp claims in each era.
func (b *Block) Verify(keys Verifier) (newest map[record.Era]int32, err error) {
	return b.Check().Verify(keys)
}

// A Check is Verify for a caller that has another use for the records, so that they are unpacked once.
type Check struct {
	Block *Block
	Odd   []string // the things so far whose names record.IsOdd, but for private ones

	feed   *column.Feed
	tree   *tree // nil if the seal covers the packed bytes
	begun  bool
	thing  string // the last that was checked
	newest map[record.Era]int32
	era    record.Era // the last that was met
	top    int32      // its greatest lower bound, which newest may lack
}

// Check returns a Check that has read nothing.
func (b *Block) Check() *Check { return &Check{Block: b} }

// Read reports whether a feed has been through the block, so that Verify has little left to do.
func (c *Check) Read() bool { return c.feed != nil && c.feed.Whole() }

// Feed returns the block's feed. Nothing that it gives is to be believed until Verify has passed.
func (c *Check) Feed() (*column.Feed, error) {
	b := c.Block
	if b.Seal == nil || !b.Span.Valid() || b.Span.Len() > column.MaxRecords {
		return nil, errors.New("no seal, or no possible span")
	}
	*c = Check{Block: b, feed: b.Feed(), newest: map[record.Era]int32{}}
	if c.feed.Check = c.take; !b.Seal.covers(b.Body) {
		c.tree = new(tree)
	}
	return c.feed, nil
}

// Feed returns the block's records.
func (b *Block) Feed() *column.Feed { return column.Open(b.Span.Log.Origin, b.Body, b.Span.Len()) }

// Verify finishes the check.
func (c *Check) Verify(keys Verifier) (newest map[record.Era]int32, err error) {
	if !c.Read() {
		if _, err = c.Feed(); err == nil {
			err = column.Merge([]*column.Feed{c.feed}, func(*column.Part) bool { return true })
		}
	}
	if err == nil {
		if c.newest[c.era] = c.top; c.tree != nil {
			c.tree.endLeaf()
			c.Block.Seal.Digest, c.tree = c.tree.digest(), nil
		}
		err = c.Block.Seal.Verify(c.Block.Span, keys)
	}
	if err != nil {
		return nil, fmt.Errorf("verify %s: %w", c.Block.Span, err)
	}
	return c.newest, nil
}

// take looks at the next part. Decoding has already vouched for the order.
func (c *Check) take(part []record.Record) error {
	thing, log := part[0].Thing, c.Block.Span.Log
	if c.tree != nil {
		c.tree.addPart(part)
	}
	if !c.begun {
		c.era, c.top = part[0].Stamp.Era, record.NoEarliest
	}
	if (!c.begun || thing != c.thing) && record.PartitionOf(thing) != log.Partition {
		return fmt.Errorf("%.80q is not in this partition", thing)
	}
	private := strings.HasPrefix(thing, PrivatePrefix)
	if thing != c.thing && !private && record.IsOdd(thing) {
		c.Odd = append(c.Odd, strings.Clone(thing))
	}
	c.thing, c.begun = thing, true
	for i := range part {
		r := &part[i]
		if r.Stamp.Era != c.era {
			c.newest[c.era] = c.top
			top, known := c.newest[r.Stamp.Era]
			if c.era, c.top = r.Stamp.Era, top; !known {
				c.top = record.NoEarliest
			}
		}
		c.top, private = max(c.top, r.Stamp.Earliest), private || r.HomeOnly
	}
	if private && log.Lane.Shared() {
		return fmt.Errorf("a record of %.80q is not shareable", thing)
	}
	return nil
}

// Has reports whether a digest is that of the block's records. The one in its own seal
// need not be, if Verify took the packed bytes' word for them.
func (b *Block) Has(d Digest) bool {
	var t tree
	err := b.Each(func(run []record.Record) bool { t.add(run); return true })
	return err == nil && t.has(d)
}
