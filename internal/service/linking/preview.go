package linking

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/store"
)

// Compare is picture.Partition.Compare for those of a partition's ids that may be judged with others. It returns them, in order.
func (s *Service) Compare(ctx context.Context, shard store.Shard, draft *verdict.Policy, stale bool, differs func(answer.Difference)) (ids []string, judged int, err error) {
	if ids, err = s.mayBeGrouped(ctx, shard); err != nil {
		return nil, 0, err
	}
	for some := range slices.Chunk(ids, idsAtOnce/4) { // several partitions are compared at once
		now := Gathering{Members: s.NewMembers(shard.Picture.Policy(), 2*len(some)), mirror: &answer.Freshness{Stale: stale}}
		if err := s.Gather(ctx, &now, some...); err != nil {
			return nil, 0, err
		}
		then := now.Under(draft)
		for _, id := range some {
			for d := range now.Group(id, false).Differences(then.Group(id, false)) {
				if judged++; d.Now.Differs(d.Draft) {
					differs(d)
				}
			}
		}
	}
	return ids, judged, nil
}
