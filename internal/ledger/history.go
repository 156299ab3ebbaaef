package ledger

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/record"
)

// History returns each observation of a thing once, under its narrowest stamp.
func (l *Ledger) History(thing string) ([]record.Record, error) {
	all, err := l.Histories([]string{thing})
	return all[thing], err
}

// Histories is History for things of one partition, all private or none, given in
// order and once each. It reads each block once, however many they are.
func (l *Ledger) Histories(things []string) (map[string][]record.Record, error) {
	if len(things) == 0 {
		return nil, nil
	}
	defer l.readers.enter()()
	pieces, tail := l.contents(record.PartitionOf(things[0]), lanesOf(things[0]))
	all := make(map[string][]record.Record, len(things))
	take := func(run []record.Record) bool {
		if i, wanted := slices.BinarySearch(things, run[0].Thing); wanted {
			all[things[i]] = append(all[things[i]], run...)
		}
		return true
	}
	for _, p := range pieces {
		b, err := l.read(p)
		if err == nil {
			err = b.Select(things, take)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, s := range tail {
		_ = selectorOf(s)(things, take) // a set needs no unpacking
	}
	for thing, records := range all {
		all[thing] = record.Distinct(records)
	}
	return all, nil
}

// lanesOf accepts the logs in which a thing can be.
func lanesOf(thing string) func(frontier.Log) bool {
	private := strings.HasPrefix(thing, block.PrivatePrefix)
	return func(l frontier.Log) bool { return private == (l.Lane == frontier.Private) }
}

func about(s block.Set, thing string) []record.Record {
	from := sort.Search(len(s.Records), func(i int) bool { return s.Records[i].Thing >= thing })
	to := sort.Search(len(s.Records), func(i int) bool { return s.Records[i].Thing > thing })
	return s.Records[from:to]
}

// Scan yields the History of each thing of a partition whose name sorts after
// after, in order of name. It yields only private things if after is one, and
// otherwise none.
func (l *Ledger) Scan(p record.Partition, after string, yield func(run []record.Record) bool) error {
	large, small, err := l.snapshot(p, lanesOf(after))
	if err != nil {
		return err
	}
	slices.SortFunc(small.Records, func(a, b record.Record) int { return strings.Compare(a.Thing, b.Thing) })
	sources := []iter.Seq[[]record.Record]{small.Each}
	for _, b := range large {
		// Every piece was unpacked without error when it was added.
		sources = append(sources, func(yield func([]record.Record) bool) { _ = b.Each(yield) })
	}
	type cursor struct {
		run  []record.Record
		next func() ([]record.Record, bool)
	}
	var cursors []*cursor
	for _, source := range sources {
		next, stop := iter.Pull(source)
		defer stop()
		if run, ok := next(); ok {
			cursors = append(cursors, &cursor{run, next})
		}
	}
	var all []record.Record
	for len(cursors) > 0 {
		thing := slices.MinFunc(cursors, func(a, b *cursor) int { return strings.Compare(a.run[0].Thing, b.run[0].Thing) }).run[0].Thing
		all = all[:0]
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool {
			if c.run[0].Thing == thing {
				if thing > after {
					all = append(all, c.run...)
				}
				c.run, _ = c.next()
			}
			return c.run == nil
		})
		if len(all) > 0 && !yield(record.Distinct(all)) {
			break
		}
	}
	return nil
}

// snapshot returns a partition's large blocks still packed, and all its other records.
func (l *Ledger) snapshot(p record.Partition, keep func(frontier.Log) bool) (large []*block.Block, small block.Set, err error) {
	defer l.readers.enter()()
	pieces, tail := l.contents(p, keep)
	for _, s := range tail {
		small.Records = append(small.Records, s.Records...)
	}
	for _, piece := range pieces {
		b, err := l.read(piece)
		if err != nil {
			return nil, small, err
		}
		if piece.span.Len() >= SmallBlock {
			large = append(large, b)
			continue
		}
		if err := b.Each(func(run []record.Record) bool { small.Records = append(small.Records, run...); return true }); err != nil {
			return nil, small, err
		}
	}
	return large, small, nil
}

// Receipts returns a receipt from every block that mentions a thing.
func (l *Ledger) Receipts(thing string) ([]block.Receipt, error) {
	defer l.readers.enter()()
	pieces, tail := l.contents(record.PartitionOf(thing), lanesOf(thing))
	var blocks []*block.Block
	for _, p := range pieces {
		b, err := l.read(p)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, b)
	}
	for _, s := range tail {
		if len(about(s, thing)) > 0 {
			blocks = append(blocks, l.sealed(s))
		}
	}
	var receipts []block.Receipt
	for _, b := range blocks {
		r, err := b.Receipt(thing)
		if err != nil {
			return nil, err
		}
		if r != nil {
			receipts = append(receipts, *r)
		}
	}
	return receipts, nil
}

func (l *Ledger) sealed(s block.Set) *block.Block {
	b := s.Pack()
	b.Seal = s.Sign(l.Signer)
	return &b
}
