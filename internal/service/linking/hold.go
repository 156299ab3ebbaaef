package linking

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/progress"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A list's rows may be newer than its cut, and have twins that the cut lacks. A name's pointer is saved
// before its first record. So a replica holds its rows first, and then asks after the twins of the new ones.

// A vetting is what a store has learnt by that.
type vetting struct {
	mu    sync.Mutex
	marks [record.Partitions]picture.Watermark // the twins of all earlier rows have been asked after
	twins [record.Partitions]uint64            // as in a version
	news  [record.Partitions]bool              // the twinTable has yet to hear of those
	times uint64                               // how often there has been news
	some  bool                                 // some partition has twins
}

// Hold implements store.Groups.
func (s *Service) Hold(ctx context.Context, shards []store.Shard, packed []byte, open func() (context.Context, error)) error {
	var c cut
	if err := wire.Unmarshal(packed, &c); err != nil {
		return err
	}
	if c.HostsOnly { // whoever shows those rows has seen to their twins
		ctx, err := open()
		if err == nil {
			_, err = s.catchUp(ctx, shards, c, nil)
		}
		return outOfDate(err)
	}
	if err := s.vet(ctx, &c, shards, (*picture.Partition).Hold); err != nil {
		return outOfDate(err)
	}
	if twinned := s.vetting.anyTwins(); !slices.ContainsFunc(c.Versions[:], func(v version) bool { return v.hasGroups() || v.Odd && twinned }) {
		return nil
	}
	ctx, err := open()
	if err != nil {
		return err
	}
	// What is held with the groups may have newer rows, and those need the same care. It is held again only if they have twins.
	for h := new(holding); ; {
		learnt := s.vetting.learnt()
		fresh, err := s.catchUp(ctx, shards, c, h)
		if err == nil && len(fresh) > 0 {
			err = s.vet(ctx, &c, fresh, func(*picture.Partition) {})
		}
		if err != nil || len(fresh) == 0 || s.vetting.learnt() == learnt {
			return outOfDate(err)
		}
	}
}

// A holding has, for each partition that a read has held, one more than its twinTable's stirs then.
type holding [record.Partitions]uint64

// vet prepares each of some shards, and then brings into a cut their versions, and those of the partitions that may know of their twins.
func (s *Service) vet(ctx context.Context, c *cut, shards []store.Shard, prepare func(*picture.Partition)) error {
	g, touched := workGroup(), make([]picture.Labels, len(shards))
	for i, shard := range shards {
		g.Go(host.Contained(func() (err error) {
			defer progress.Of(ctx).Step()
			prepare(shard.Picture)
			if c.Versions[shard.Partition], err = s.versionOf(ctx, shard); c.Versions[shard.Partition].Odd {
				touched[i] = shard.Picture.OddSince(s.vetting.mark(shard.Partition))
			}
			return err
		}))
	}
	if err := g.Wait(); err != nil {
		return err
	}
	versions, whole, err := s.askAfterTwins(ctx, touched, c.Began.Stale)
	if err != nil && !c.Began.Stale {
		return err
	}
	for p, v := range versions {
		c.Versions[p] = v
	}
	s.vetting.learn(&c.Versions)
	for i := 0; whole && i < len(shards); i++ {
		s.vetting.pass(shards[i].Partition, touched[i].Next)
	}
	return nil
}

// askAfterTwins returns the versions of the partitions that know of some things' twins, and whether each had a majority.
func (s *Service) askAfterTwins(ctx context.Context, touched []picture.Labels, stale bool) (_ byPartition[version], whole bool, _ error) {
	var knows [record.Partitions]bool
	all := false
	for _, t := range touched {
		all = all || t.All
		for thing := range t.Each {
			if folded := record.FoldThing(thing); folded != thing {
				knows[record.PartitionOf(folded)] = true
			}
		}
	}
	parts := record.PartitionsWhere(func(p record.Partition) bool { return all || knows[p] })
	if len(parts) == 0 {
		return nil, true, nil
	}
	if stale { // the list has waited once already for what is out of reach
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 250*time.Millisecond)
		defer cancel()
	}
	replies, fresh, err := s.versionsQuery().Ask(ctx, s.store, parts, stale, nil)
	return joined(replies), err == nil && !fresh.Stale, err
}

func (v *vetting) mark(p record.Partition) picture.Watermark {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.marks[p]
}

func (v *vetting) pass(p record.Partition, mark picture.Watermark) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.marks[p] = mark
}

func (v *vetting) learn(versions *[record.Partitions]version) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for p, now := range versions {
		if now.Picture != 0 && now.Twins != v.twins[p] {
			v.twins[p], v.news[p], v.times = now.Twins, true, v.times+1
		}
		v.some = v.some || now.Twins != 0
	}
}

func (v *vetting) anyTwins() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.some
}

func (v *vetting) learnt() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.times
}

// takeNews reports whether a partition's twins may be newer than any cut says.
func (v *vetting) takeNews(p int) (news bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	news, v.news[p] = v.news[p], false
	return news
}
