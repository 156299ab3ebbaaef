package block

import (
	"errors"
	"fmt"
	"strings"

	"entente/internal/column"
	"entente/internal/record"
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

	read   bool // to the end, with no fault
	newest map[record.Era]int32
}

// Check returns a Check that has read nothing.
func (b *Block) Check() *Check { return &Check{Block: b} }

// Read reports whether Each has been through the block, so that Verify has little left to do.
func (c *Check) Read() bool { return c.read }

// Each is the block's Each. Nothing that it yields is to be believed until Verify has passed.
func (c *Check) Each(yield func(run []record.Record) bool) error {
	b := c.Block
	if b.Seal == nil || !b.Span.Valid() || b.Span.Len() > column.MaxRecords {
		return errors.New("no seal, or no possible span")
	}
	var t tree
	var fault error
	packed, whole := b.Seal.covers(b.Body), true
	c.newest = map[record.Era]int32{}
	err := b.Each(func(run []record.Record) bool {
		if !packed {
			t.add(run)
		}
		noteNewest(c.newest, run)
		fault = b.check(run)
		whole = fault == nil && yield(run)
		return whole
	})
	if c.read = whole && err == nil; c.read && !packed {
		b.Seal.Digest = t.digest()
	}
	return errors.Join(err, fault)
}

// Verify finishes the check.
func (c *Check) Verify(keys Verifier) (newest map[record.Era]int32, err error) {
	if !c.read {
		err = c.Each(func([]record.Record) bool { return true })
	}
	if err == nil {
		err = c.Block.Seal.Verify(c.Block.Span, keys)
	}
	if err != nil {
		return nil, fmt.Errorf("verify %s: %w", c.Block.Span, err)
	}
	return c.newest, nil
}

// Has reports whether a digest is that of the block's records. The one in its own seal
// need not be, if Verify took the packed bytes' word for them.
func (b *Block) Has(d Digest) bool {
	var t tree
	err := b.Each(func(run []record.Record) bool { t.add(run); return true })
	return err == nil && t.has(d)
}

func noteNewest(newest map[record.Era]int32, run []record.Record) {
	for i := 0; i < len(run); {
		era, top := run[i].Stamp.Era, int32(record.NoEarliest)
		for ; i < len(run) && run[i].Stamp.Era == era; i++ {
			top = max(top, run[i].Stamp.Earliest)
		}
		if known, ok := newest[era]; !ok || top > known {
			newest[era] = top
		}
	}
}

// check looks at one thing's records. Decoding has already vouched for their order.
func (b *Block) check(run []record.Record) error {
	thing, log := run[0].Thing, b.Span.Log
	if record.PartitionOf(thing) != log.Partition {
		return fmt.Errorf("%.80q is not in this partition", thing)
	}
	for i := range run {
		if log.Lane.Shared() && (run[i].HomeOnly || strings.HasPrefix(thing, PrivatePrefix)) {
			return fmt.Errorf("a record of %.80q is not shareable", thing)
		}
	}
	return nil
}
