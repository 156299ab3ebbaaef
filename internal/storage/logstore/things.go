package logstore

import (
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// Things yields some records a thing at a time, in canonical order, in a buffer that may be reused.
type Things = func(yield func(records []record.Record) bool) error

func thingsOf(s block.Set) Things {
	return func(yield func([]record.Record) bool) error { s.Each(yield); return nil }
}

// feedsOf returns the records of some parts. Only the large pieces are left packed.
func (l *Ledger) feedsOf(parts []part) (feeds []*column.Feed, _ error) {
	var small column.Pile
	for _, p := range parts {
		if p.wholePiece() && p.Len() >= SmallBlock {
			b, err := l.read(p.piece)
			if err != nil {
				return nil, err
			}
			feeds = append(feeds, b.Feed())
			continue
		}
		set, err := l.unpack(p)
		if err != nil {
			return nil, err
		}
		small.Add(set.Records)
	}
	return append(feeds, small.Feeds()...), nil
}

// eachThing yields all that some feeds have of each thing after a name, in no order, in a buffer that it reuses.
func eachThing(feeds []*column.Feed, after string, yield func(records []record.Record) bool) error {
	var thing []record.Record
	more := true
	err := column.Merge(feeds, func(p *column.Part) bool {
		if p.NewThing && len(thing) > 0 {
			more, thing = yield(thing), thing[:0]
		}
		if more && p.Records[0].Thing > after {
			thing = append(thing, p.Records...)
		}
		return more
	})
	if err == nil && len(thing) > 0 {
		yield(thing)
	}
	return err
}
