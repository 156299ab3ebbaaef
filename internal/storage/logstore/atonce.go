package logstore

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// SessionsAtOnce returns, for each origin, how many sessions there are in the pieces of
// its fullest partitions, taking one partition for each of the Workers. It reads every survey.
func (l *Ledger) SessionsAtOnce() (map[string]int64, error) {
	fullest := map[string][][]uint64{}
	for p := range record.Partitions {
		byOrigin, err := l.sessionsIn(record.Partition(p))
		if err != nil {
			return nil, err
		}
		for origin, keys := range byOrigin {
			lists := append(fullest[origin], keys)
			slices.SortFunc(lists, func(a, b []uint64) int { return len(b) - len(a) })
			fullest[origin] = lists[:min(len(lists), max(l.Workers, 1))]
		}
	}
	counts := map[string]int64{}
	for origin, lists := range fullest {
		var all []uint64
		for _, keys := range lists {
			all = withKeys(all, keys)
		}
		counts[origin] = int64(len(all))
	}
	return counts, nil
}

// sessionsIn returns the keys of each origin's sessions in a partition's pieces, in order.
func (l *Ledger) sessionsIn(p record.Partition) (map[string][]uint64, error) {
	defer l.readers.enter()()
	pieces, _ := l.contents(p, func(frontier.Log) bool { return true })
	byOrigin := map[string][]uint64{}
	for _, piece := range pieces {
		survey, err := l.surveyOf(piece)
		if err != nil {
			return nil, err
		}
		origin := piece.span.Log.Origin
		byOrigin[origin] = withKeys(byOrigin[origin], survey.appendKeys(nil))
	}
	return byOrigin, nil
}
