package logstore

import (
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// LatelyFrom yields some of home's newest records in a partition, among them those of some sources up to a number for each.
// It unpacks at most so many pieces, from the logs' ends backward, so a record that it does not yield may still be held.
func (l *Ledger) LatelyFrom(p record.Partition, upTo map[string]uint64, most int, yield func(run []record.Record)) error {
	highest := map[uint64]uint32{}
	for source, seq := range upTo {
		key := record.SourceKey(source) >> record.BootKeyBits
		highest[key] = max(highest[key], shorten(seq))
	}
	defer l.readers.enter()()
	pieces, tail := l.contents(p, func(log frontier.Log) bool { return log.Origin == l.Home && log.Lane != frontier.Private })
	for _, set := range tail {
		yield(set.Records)
	}
	for _, p := range fromTheEnds(pieces) {
		if most == 0 {
			break
		}
		surveyed, err := l.surveyOf(p)
		if err != nil {
			return err
		}
		mayHave := false
		for session, numbers := range surveyed.all {
			seq, wanted := highest[session>>record.BootKeyBits]
			mayHave = mayHave || wanted && numbers.low <= seq
		}
		if !mayHave {
			continue
		}
		most--
		b, err := l.read(p)
		if err == nil {
			err = b.Each(func(run []record.Record) bool { yield(run); return true })
		}
		if err != nil {
			return err
		}
	}
	return nil
}
