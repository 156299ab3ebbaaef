package webhook

import (
	"context"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

// factsAtOnce is about the most that one read of a look goes through, if memory is plentiful.
const factsAtOnce = 2 << 20

// newsFor looks at what a hook watches, so many partitions at a time that their cases fit in memory.
func (s *Service) newsFor(ctx context.Context, h hook, known told, halvings int) (news, error) {
	facts := s.store.Totals().Facts
	if m := s.store.Board.State().Map(s.store.Identity.Network); m != nil {
		facts = facts * int64(len(m.Stores)) / int64(len(m.Replicas(0)))
	}
	reads := int(facts/s.store.Budget.Scale(factsAtOnce)) + 1
	l := known.look(halvings)
	for parts := range slices.Chunk(record.AllPartitions(), max(1, record.Partitions/reads)) {
		if reads == 1 {
			parts = nil
		}
		cases, err := s.casesIn(ctx, h, parts)
		if err != nil {
			return news{}, err
		}
		l.take(cases)
	}
	return l.end(), nil
}

func (s *Service) casesIn(ctx context.Context, h hook, parts []record.Partition) ([]query.OpenCase, error) {
	if w, watches := h.watch(); watches {
		return s.reader.Watched(ctx, w, parts...)
	}
	return s.reader.OpenCases(ctx, h.HomeOnly, parts...)
}
