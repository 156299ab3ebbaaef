package block

import (
	"errors"
	"fmt"
	"strings"

	"entente/internal/column"
	"entente/internal/gist"
	"entente/internal/record"
)

// PrivatePrefix starts the name of every thing in the private lane, and no other.
const PrivatePrefix = "\x00"

// Verify checks a sealed block in full: that its records belong in its log, and
// are the ones that its origin signed. It fills in the seal's digest and the gist,
// and returns the greatest lower bound that any stamp claims in each era.
func (b *Block) Verify(keys Verifier) (newest map[record.Era]int32, err error) {
	return b.VerifyBeside(keys, nil)
}

// VerifyBeside is Verify, for a gist that will be counted beside some rivals.
func (b *Block) VerifyBeside(keys Verifier, rivals gist.Rivals) (newest map[record.Era]int32, err error) {
	if b.Seal == nil || !b.Span.Valid() || b.Span.Len() > column.MaxRecords {
		return nil, fmt.Errorf("verify %s: no seal, or no possible span", b.Span)
	}
	var t tree
	var fault error
	w := gist.NewWriter(rivals)
	newest = map[record.Era]int32{}
	err = b.Each(func(run []record.Record) bool {
		t.add(run)
		w.Add(run)
		noteNewest(newest, run)
		fault = b.check(run)
		return fault == nil
	})
	if b.Gist, err = w.Close(), errors.Join(err, fault); err == nil {
		b.Seal.Digest = t.digest()
		err = b.Seal.Verify(b.Span, keys)
	}
	if err != nil {
		return newest, fmt.Errorf("verify %s: %w", b.Span, err)
	}
	return newest, nil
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
