package linking

import (
	"context"
	"fmt"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// errFormerPolicy has a read begin again. Reads under two policies would otherwise take turns at remaking a large mirror.
var errFormerPolicy = fmt.Errorf("%w: the policy has changed since the read began", rpc.ErrUnavailable)

// shiftTo takes up the policy of a read, and marks the ids whose rows that may change.
func (s *Service) shiftTo(ctx context.Context, c *cut, read *picture.Partition, held map[record.Partition]*picture.Partition) error {
	policy := read.Policy()
	if c.Began.PolicyVersion = policy.Version; policy == s.policy {
		return nil
	} else if s.watching() > idsAtOnce && policy != s.store.Policy() {
		return errFormerPolicy
	}
	shift, asked := read.Fingerprint().Since(s.fingerprint), byPartition[picture.Shift]{}
	for p := range s.parts {
		if part := &s.parts[p]; shift.NamesClaims() && len(part.all) > 0 {
			asked[part.partition] = shift
		}
	}
	replies, err := ask(ctx, s.store, shiftedQuery, c.Began, asked)
	if err != nil {
		return err
	}
	for p, part := range held {
		if err := part.JudgedUnder(s.parts[p].generation, picture.Fingerprint{}); err != nil {
			return err
		}
	}
	s.policy, s.fingerprint = policy, read.Fingerprint()
	s.soilWhere(func(w *watch) bool { return shift.All || shift.Crossings && w.spansEras })
	for p, reply := range replies {
		for _, id := range reply.Things {
			s.soilDependents(s.parts[p].find(id))
		}
		if reply.Life != s.parts[p].mark.Life { // it may lack claims that were read from another replica
			s.soilDependentsIn(&s.parts[p])
		}
	}
	s.upsets++
	return nil
}

type shiftedReply struct {
	Things []string
	Life   uint64
}

var shiftedQuery = eachPartition("shifted", func(_ context.Context, shard store.Shard, shift picture.Shift) (shiftedReply, error) {
	return shiftedReply{shard.Picture.Shifted(shift), shard.Picture.Life()}, nil
})
