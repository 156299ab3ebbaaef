package logstore

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Stamps returns the stamp of a held copy of each of some records that has one, by id. The records are
// of one network and partition. A retry's first copy is seldom old, so it looks from the logs' ends backward.
func (l *Ledger) Stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	if len(records) == 0 {
		return nil, nil
	}
	s := newRecall(records)
	defer l.readers.enter()()
	pieces, tail := l.contents(record.PartitionOf(records[0].Thing), func(log frontier.Log) bool {
		return log.Origin == records[0].Teller.Network && log.Lane != frontier.Private
	})
	for _, set := range tail {
		if len(set.Records) < 8*len(s.sought) {
			set.Each(s.take)
			continue
		}
		for _, thing := range s.things() {
			if run := about(set, thing); len(run) > 0 {
				s.take(run)
			}
		}
	}
	for _, p := range fromTheEnds(pieces) {
		if len(s.sought) == 0 {
			break
		}
		b, err := l.read(p)
		if err == nil {
			err = b.Select(s.things(), s.take)
		}
		if err != nil {
			return nil, err
		}
	}
	return s.found, nil
}

// fromTheEnds takes pieces that are in order within each log, and sorts them by how far each is from its log's end.
func fromTheEnds(pieces []*piece) []*piece {
	after, depth := map[frontier.Log]int{}, map[*piece]int{}
	for _, p := range slices.Backward(pieces) {
		depth[p] = after[p.span.Log]
		after[p.span.Log]++
	}
	slices.SortStableFunc(pieces, func(a, b *piece) int { return cmp.Compare(depth[a], depth[b]) })
	return pieces
}

// A recall is a search for some records.
type recall struct {
	sought map[string]map[record.ID]bool // by thing
	seqs   map[uint64]bool               // which spare most records an id
	sorted []string                      // the things, with some that have been found
	found  map[record.ID]record.Stamp
}

func newRecall(records []record.Record) *recall {
	s := &recall{sought: map[string]map[record.ID]bool{}, seqs: map[uint64]bool{}, found: map[record.ID]record.Stamp{}}
	for i := range records {
		r := &records[i]
		if s.sought[r.Thing] == nil {
			s.sought[r.Thing], s.sorted = map[record.ID]bool{}, append(s.sorted, r.Thing)
		}
		s.sought[r.Thing][r.ID()], s.seqs[r.Seq] = true, true
	}
	slices.Sort(s.sorted)
	return s
}

// things returns those that are still sought, in order.
func (s *recall) things() []string {
	if len(s.sorted) > len(s.sought) {
		s.sorted = slices.DeleteFunc(s.sorted, func(thing string) bool { return s.sought[thing] == nil })
	}
	return s.sorted
}

func (s *recall) take(run []record.Record) bool {
	ids := s.sought[run[0].Thing]
	for i := 0; i < len(run) && len(ids) > 0; i++ {
		if r := &run[i]; s.seqs[r.Seq] {
			if id := r.ID(); ids[id] {
				s.found[id] = r.Stamp
				delete(ids, id)
			}
		}
	}
	if len(ids) == 0 {
		delete(s.sought, run[0].Thing)
	}
	return true
}
