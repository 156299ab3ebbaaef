package ledger

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"

	"entente/internal/record"
)

var numberSeed = maphash.MakeSeed()

// numberOf is the same for all copies of an observation, and seldom for two others.
func numberOf(r *record.Record) uint64 {
	return maphash.Comparable(numberSeed, [2]uint64{uint64(r.Teller.Session), r.Seq})
}

// EachOf yields each observation of a fact once, under its narrowest stamp, in no order. A fact can
// have more records than memory holds, so a long history is read twice, a block at a time:
// first for the numbers that recur, whose records are then held only until the last has come.
func (l *Ledger) EachOf(ctx context.Context, thing, attribute string, yield func(*record.Record)) error {
	const few = 8 * SmallBlock
	defer l.readers.enter()()
	pieces, tail := l.contents(record.PartitionOf(thing), lanesOf(thing))
	each := func(visit func(*record.Record)) error {
		take := func(run []record.Record) bool {
			for i := range run {
				if r := &run[i]; r.Attribute == attribute && r.Thing == thing {
					visit(r)
				}
			}
			return true
		}
		for _, p := range pieces {
			b, err := l.read(p)
			if err == nil {
				err = b.SelectInParts(thing, take)
			}
			if err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
		}
		for _, s := range tail {
			take(about(s, thing))
		}
		return nil
	}
	distinct := func(records []record.Record) {
		records = record.Distinct(records)
		for i := range records {
			yield(&records[i])
		}
	}

	var first []record.Record
	var numbers []uint64
	err := each(func(r *record.Record) {
		if len(numbers) == cap(numbers) {
			numbers = slices.Grow(numbers, len(numbers)) // append alone would leave four times as much garbage
		}
		if numbers = append(numbers, numberOf(r)); len(numbers) <= few {
			first = append(first, *r)
		}
	})
	if err != nil {
		return err
	}
	if len(numbers) <= few {
		distinct(first)
		return nil
	}
	slices.Sort(numbers)
	recurs, waiting := map[uint64]int{}, map[uint64][]record.Record{}
	for i := 1; i < len(numbers); i++ {
		if numbers[i] == numbers[i-1] {
			recurs[numbers[i]]++
		}
	}
	return each(func(r *record.Record) {
		n := numberOf(r)
		if recurs[n] == 0 {
			yield(r)
		} else if waiting[n] = append(waiting[n], *r); len(waiting[n]) > recurs[n] {
			distinct(waiting[n])
			delete(waiting, n)
		}
	})
}
