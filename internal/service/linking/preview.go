package linking

import (
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/store"
)

// Compare is picture.Partition.Compare for those of a partition's ids that may be judged with others. It returns them, in order.
func (s *Service) Compare(ctx context.Context, shard store.Shard, draft *verdict.Policy, stale bool, differs func(answer.Difference)) (ids []string, judged int, err error) {
	if ids, err = s.mayBeGrouped(ctx, shard); err != nil {
		return nil, 0, err
	}
	begin := func(count int) *Gathering {
		return &Gathering{Members: s.NewMembers(shard.Picture.Policy(), 2*count), list: &answer.Freshness{Stale: stale}}
	}
	err = inParts(s, ids, begin, func(now *Gathering, some []string) error {
		if err := s.Gather(ctx, now, some...); err != nil {
			return err
		}
		then := now.Under(draft)
		for _, id := range some {
			for d := range now.Group(id, false).Differences(then.Group(id, false)) {
				if judged++; d.Now.Differs(d.Draft) {
					differs(d)
				}
			}
		}
		return nil
	})
	return ids, judged, err
}
