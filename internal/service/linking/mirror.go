package linking

import (
	"context"
	"fmt"
	"sync/atomic"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A follower knows which rows of a store's mirrors rest on which ids, and how far it has followed each partition's changes.
type follower struct {
	policy    *verdict.Policy
	parts     [record.Partitions]followed
	unaudited [record.Partitions]atomic.Bool // amended since it was last compared; needs no turn
}

// followed is what a follower knows of one partition.
type followed struct {
	watches
	own        bool   // the store mirrors it
	generation uint64 // of its picture, if so
	gathered   bool   // some of its ids have been
	seen       version
	mark       picture.Watermark
	twins      map[string]int // how many odd spellings each twinned name has
	recalled   period
}

// errFormerPolicy has a read begin again. Reads under two policies would otherwise take turns at remaking a large mirror.
var errFormerPolicy = fmt.Errorf("%w: the policy has changed since the read began", rpc.ErrUnavailable)

// CatchUp implements store.Mirrors.
func (s *Service) CatchUp(ctx context.Context, shards []store.Shard, packed []byte) error {
	var c cut
	if err := wire.Unmarshal(packed, &c); err != nil {
		return err
	}
	if !c.Audit {
		s.listed.Store(true)
	}
	done, err := s.takeTurn(ctx)
	if err != nil {
		return err
	}
	// A large mirror takes longer to make than one reader waits, so the work goes on for the next.
	work, cancel := context.WithCancel(store.Mirroring(context.WithoutCancel(ctx), nil))
	ended := make(chan error, 1)
	go func() {
		defer done()
		defer cancel()
		defer context.AfterFunc(s.life, cancel)()
		ended <- s.catchUp(work, shards, &c)
	}()
	select {
	case err = <-ended:
	case <-ctx.Done():
		err = ctx.Err()
	}
	for i := 0; err == nil && i < len(shards); i++ {
		shards[i].Picture.Mirrored()
	}
	return err
}

func (s *Service) catchUp(ctx context.Context, shards []store.Shard, c *cut) error {
	held, policy := s.adopt(shards), shards[0].Picture.Policy()
	if c.Began.PolicyVersion = policy.Version; policy != s.policy {
		if s.watching() > idsAtOnce && policy != s.store.Policy() {
			return errFormerPolicy
		}
		s.policy = policy
		s.soilAll()
	}
	err := s.follow(ctx, c)
	if err == nil {
		err = s.amendDirty(ctx, c, held, batchFor(shards[0].Memory()))
	}
	for i := 0; err == nil && i < len(shards); i++ {
		err = shards[i].Picture.Amend(s.parts[shards[i].Partition].generation, nil, policy, true)
	}
	if err != nil {
		return fmt.Errorf("%w: the rows of linked things and twins are not up to date: %s", rpc.ErrUnavailable, err.Error())
	}
	return nil
}

// adopt returns the partitions to mirror: those that the store can answer for. It starts over with any that is new, or has been rebuilt.
func (s *Service) adopt(asked []store.Shard) map[record.Partition]*picture.Partition {
	held := map[record.Partition]*picture.Partition{}
	for p := range record.Partitions {
		if shard, ready := store.HeldShard(s.store, record.Partition(p)); ready {
			held[shard.Partition] = shard.Picture
		}
	}
	for _, shard := range asked {
		held[shard.Partition] = shard.Picture
	}
	grown := false
	for p := range s.parts {
		part := &s.parts[p]
		if now := held[part.partition]; now == nil {
			part.own = false
			part.forgetDirty()
		} else if generation := now.Generation(); !part.own || part.generation != generation {
			part.own, part.generation, part.seen, part.mark, grown = true, generation, version{}, picture.Watermark{}, true
		}
	}
	if grown {
		s.soilAll()
		for p := range s.parts { // any partition may know of its twins
			s.parts[p].seen.Twins, s.parts[p].twins, s.parts[p].recalled = 0, nil, period{}
		}
	}
	return held
}

// soil notes that the rows of some ids are out of date, if they are own.
func (f *follower) soil(ids ...string) {
	for _, id := range ids {
		if part := &f.parts[record.PartitionOf(id)]; part.own {
			part.soil(part.intern(id))
		}
	}
}

// soilDependents is soil for the ids whose rows rest on one.
func (f *follower) soilDependents(h handle) {
	for _, dependent := range f.parts[h.partition()].dependents(h) {
		if part := &f.parts[dependent.partition()]; part.own {
			part.soil(dependent)
		}
	}
}

func (f *follower) isClean(h handle) bool { return !f.parts[h.partition()].at(h).dirty }

func (f *follower) watching() (ids int) {
	for p := range f.parts {
		ids += len(f.parts[p].all)
	}
	return ids
}

func (f *follower) unlessOverflowed() error {
	for p := range f.parts {
		if f.parts[p].overflowed {
			return fmt.Errorf("partition %d has more linked ids than a store can follow", p)
		}
	}
	return nil
}

func (f *follower) soilAll() {
	for p := range f.parts {
		for place := range f.parts[p].all {
			f.soilDependents(f.parts[p].handleAt(place))
		}
	}
}

// readAt notes which replica's claims were read. A mark says nothing of another's, which may have been behind.
func (f *follower) readAt(p record.Partition, life uint64) {
	if part := &f.parts[p]; part.mark.Life != life {
		part.seen.Picture, part.mark = 0, picture.Watermark{}
	}
}

// gatheredAt is readAt for ids that are about to be watched. If they are the first, nothing before the mark matters.
func (f *follower) gatheredAt(p record.Partition, mark picture.Watermark) {
	part := &f.parts[p]
	if !part.gathered && !part.own {
		part.mark = mark
	}
	part.gathered = true
	f.readAt(p, mark.Life)
}
