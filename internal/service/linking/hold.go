package linking

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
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
	news  [record.Partitions]bool              // the follower has yet to hear of those
	some  bool                                 // some partition has twins
}

// Hold implements store.Mirrors.
func (s *Service) Hold(ctx context.Context, shards []store.Shard, packed []byte) ([]byte, error) {
	var c cut
	if err := wire.Unmarshal(packed, &c); err != nil {
		return nil, err
	}
	g, touched := workGroup(), make([]picture.Touched, len(shards))
	for i, shard := range shards {
		g.Go(host.Contained(func() (err error) {
			shard.Picture.Hold()
			if c.Versions[shard.Partition], err = s.versionOf(ctx, shard); c.Versions[shard.Partition].Odd {
				shard.Picture.Read(func(v picture.View) { touched[i] = v.Touched(s.vetting.mark(shard.Partition), false) })
			}
			return err
		}))
	}
	if err := g.Wait(); err != nil {
		return nil, outOfDate(err)
	}
	versions, whole, err := s.askAfterTwins(ctx, touched, c.Began.Stale)
	if err != nil && !c.Began.Stale {
		return nil, outOfDate(err)
	}
	for p, v := range versions {
		c.Versions[p] = v
	}
	twinned := s.vetting.learn(versions)
	for i := 0; whole && i < len(shards); i++ {
		s.vetting.pass(shards[i].Partition, touched[i].Next)
	}
	if !slices.ContainsFunc(c.Versions[:], func(v version) bool { return v.isMirrored() || v.Odd && twinned }) {
		return nil, nil
	}
	return wire.Marshal(&c)
}

// askAfterTwins returns the versions of the partitions that know of some things' twins, and whether each had a majority.
func (s *Service) askAfterTwins(ctx context.Context, touched []picture.Touched, stale bool) (_ byPartition[version], whole bool, _ error) {
	var knows [record.Partitions]bool
	all := false
	for _, t := range touched {
		all = all || t.All
		for _, thing := range t.Things {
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

// learn reports whether any partition is known to have twins.
func (v *vetting) learn(versions byPartition[version]) (twinned bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for p, now := range versions {
		v.twins[p], v.news[p] = now.Twins, v.news[p] || now.Twins != v.twins[p]
		v.some = v.some || now.Twins != 0
	}
	return v.some
}

// takeNews reports whether a partition's twins may be newer than any cut says.
func (v *vetting) takeNews(p int) (news bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	news, v.news[p] = v.news[p], false
	return news
}
