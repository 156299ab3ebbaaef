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
		if len(set.Records) < 32*len(s.sought) {
			for i := range set.Records {
				if s.mayHave(&set.Records[i]) {
					s.take(set.Records[i : i+1])
				}
			}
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
		if err := l.recallIn(p, s); err != nil {
			return nil, err
		}
	}
	return s.found, nil
}

// recallIn unpacks a piece only for the records that its survey does not rule out.
func (l *Ledger) recallIn(p *piece, s *recall) error {
	if x := p.index.Load(); x != nil {
		s.takeFrom(*x)
		return nil
	}
	surveyed, err := l.surveyOf(p)
	if err != nil {
		return err
	}
	var things []string
	rest := s.bySession
	for session, numbers := range surveyed.all {
		for len(rest) > 0 && rest[0].Teller.SessionKey < session {
			rest = rest[1:]
		}
		for i := 0; i < len(rest) && rest[i].Teller.SessionKey == session; i++ { // two sessions may share a key
			if r := rest[i]; numbers.has(seqOf(r)) && p.kinds&kindOf(r.Thing) != 0 && s.sought[r.Thing] != nil {
				things = append(things, r.Thing)
			}
		}
		if len(rest) == 0 {
			break
		}
	}
	if things == nil {
		return nil
	} else if l.worthIndexing(p, len(things)) {
		x, err := l.index(p)
		s.takeFrom(x)
		return err
	}
	b, err := l.read(p)
	if err != nil {
		return err
	}
	slices.Sort(things)
	return b.Select(slices.Compact(things), s.take)
}

// HighestSeqs yields bounds on the numbers that each session has in a partition's home logs, leaving out one life's, the private
// lane, and what has been read before. It unpacks nothing, and returns the frontier that the caller has then read.
func (l *Ledger) HighestSeqs(p record.Partition, but frontier.Life, read frontier.Frontier, yield func(session uint64, highest uint32)) (frontier.Frontier, error) {
	wanted := func(log frontier.Log) bool {
		return log.Origin == l.Home && log.Life != but && log.Lane != frontier.Private
	}
	isNew := func(span frontier.Span) bool { return len(read.Held(span.Log).Lacks(span.Range)) > 0 }
	held := l.Frontier(p).Only(wanted)
	defer l.readers.enter()()
	pieces, tail := l.contents(p, wanted)
	for _, set := range tail {
		if isNew(set.Span) {
			for i := range set.Records {
				yield(set.Records[i].Teller.SessionKey, seqOf(&set.Records[i]))
			}
		}
	}
	for _, p := range pieces {
		if !isNew(p.span) {
			continue
		}
		surveyed, err := l.surveyOf(p)
		if err != nil {
			return read, err
		}
		for session, numbers := range surveyed.all {
			yield(session, numbers.high)
		}
	}
	return held, nil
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
	sought  map[string]map[record.ID]bool // by thing
	numbers [1024]bool                    // by numberOf; they spare most records an id
	sorted  []string                      // the things, with some that have been found
	found   map[record.ID]record.Stamp

	bySession []*record.Record // in the order of a survey
}

func newRecall(records []record.Record) *recall {
	s := &recall{sought: map[string]map[record.ID]bool{}, found: map[record.ID]record.Stamp{}}
	for i := range records {
		r := &records[i]
		if s.sought[r.Thing] == nil {
			s.sought[r.Thing], s.sorted = map[record.ID]bool{}, append(s.sorted, r.Thing)
		}
		s.sought[r.Thing][r.ID()], s.numbers[s.numberOf(r)], s.bySession = true, true, append(s.bySession, r)
	}
	slices.SortFunc(s.bySession, func(a, b *record.Record) int { return cmp.Compare(a.Teller.SessionKey, b.Teller.SessionKey) })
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
		if r := &run[i]; s.mayHave(r) {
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

func (s *recall) takeFrom(x stampIndex) {
	for thing, ids := range s.sought {
		for id := range ids {
			if stamp, held := x.find(id); held {
				s.found[id] = stamp
				delete(ids, id)
			}
		}
		if len(ids) == 0 {
			delete(s.sought, thing)
		}
	}
}

func (s *recall) numberOf(r *record.Record) uint64 {
	return (r.Seq + 31*uint64(r.Teller.Session)) % uint64(len(s.numbers))
}

func (s *recall) mayHave(r *record.Record) bool { return s.numbers[s.numberOf(r)] }
