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

// Verify checks a sealed block in full: that its records are in order, belong in
// its log, and are the ones that its origin signed. It fills in the seal's root,
// and returns the greatest lower bound that any stamp claims in each era.
func (b *Block) Verify(keys Verifier) (newest map[record.Era]int32, err error) {
	if b.Seal == nil || !b.Span.Valid() || b.Span.Len() > column.MaxRecords {
		return nil, fmt.Errorf("verify %s: no seal, or no possible span", b.Span)
	}
	var t tree
	var last string
	var fault error
	newest = map[record.Era]int32{}
	err = b.Each(func(run []record.Record) bool {
		if t.leaves > 0 && run[0].Thing <= last {
			fault = errOrder
		} else {
			fault = b.check(run, newest)
		}
		last = run[0].Thing
		t.add(run)
		return fault == nil
	})
	if err = errors.Join(err, fault); err == nil {
		b.Seal.Things, b.Seal.Root = t.leaves, t.root()
		err = b.Seal.Verify(b.Span, keys)
	}
	if err != nil {
		return nil, fmt.Errorf("verify %s: %w", b.Span, err)
	}
	return newest, nil
}

var errOrder = errors.New("records are out of order")

func (b *Block) check(run []record.Record, newest map[record.Era]int32) error {
	thing, log := run[0].Thing, b.Span.Log
	if record.PartitionOf(thing) != log.Partition {
		return fmt.Errorf("%.80q is not in this partition", thing)
	}
	era, top := run[0].Stamp.Era, int32(record.NoEarliest)
	note := func() {
		if known, ok := newest[era]; !ok || top > known {
			newest[era] = top
		}
	}
	for i := range run {
		r := &run[i]
		if i > 0 && record.Compare(&run[i-1], r) > 0 {
			return errOrder
		}
		if log.Lane.Shared() && (r.HomeOnly || strings.HasPrefix(thing, PrivatePrefix)) {
			return fmt.Errorf("a record of %.80q is not shareable", thing)
		}
		if r.Stamp.Era != era {
			note()
			era, top = r.Stamp.Era, record.NoEarliest
		}
		top = max(top, r.Stamp.Earliest)
	}
	note()
	return nil
}
