package logstore

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// TallyOf counts those of one origin's shared logs in a partition that pass a test. It goes on from an earlier count where it can.
func (l *Ledger) TallyOf(p record.Partition, origin string, counts func(frontier.Log) bool, earlier Tally) (Tally, error) {
	held := &l.partitions[p]
	held.countTurn <- struct{}{}
	defer func() { <-held.countTurn }()
	defer l.readers.enter()()
	held.mu.Lock()
	s := held.stock(origin)
	held.mu.Unlock()
	s.parts, s.starts = slices.DeleteFunc(s.parts, func(p part) bool { return !counts(p.log) }), append(s.starts, earlier)
	t, _, err := l.countParts(s, trustAny)
	return t, err
}
