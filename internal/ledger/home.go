package ledger

import (
	"entente/internal/frontier"
	"entente/internal/record"
)

// EachHomeOnly yields a partition's home-only records, in no order and perhaps more than once.
func (l *Ledger) EachHomeOnly(p record.Partition, yield func(run []record.Record) bool) error {
	defer l.readers.enter()()
	pieces, tail := l.contents(p, func(log frontier.Log) bool { return log.Lane == frontier.Home })
	for _, piece := range pieces {
		b, err := l.read(piece)
		if err == nil {
			err = b.Each(yield)
		}
		if err != nil {
			return err
		}
	}
	for _, s := range tail {
		yield(s.Records)
	}
	return nil
}
