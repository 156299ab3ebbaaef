package linking

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

// idsAtOnce is how many ids are judged from one gathering, whose claims are all in memory.
const idsAtOnce = 16 << 10

// A follower knows which rows of a store's mirrors rest on which ids, and how far it has followed each partition's changes.
type follower struct {
	own       map[record.Partition]uint64 // the partitions that it mirrors, and the generation of each
	policy    *verdict.Policy
	parts     [record.Partitions]followed
	unaudited [record.Partitions]atomic.Bool // amended since it was last compared; needs no turn
	dirty     map[string]bool                // own ids whose rows are out of date
}

// followed is what a follower knows of one partition.
type followed struct {
	seen     version
	mark     picture.Watermark
	twins    map[string]int // how many odd spellings each twinned name has
	watched  map[string]watch
	recalled period
}

// A watch is an id's label when it was last read, and the own ids whose rows have rested on it. Watches share those lists.
type watch struct {
	label      uint64
	dependents []string
}

// errFormerPolicy has a read begin again. Reads under two policies would otherwise take turns at remaking a large mirror.
var errFormerPolicy = fmt.Errorf("%w: the policy has changed since the read began", rpc.ErrUnavailable)

// CatchUp implements store.Mirrors.
func (s *Service) CatchUp(ctx context.Context, shards []store.Shard, packed []byte) error {
	var c cut
	if err := wire.Unmarshal(packed, &c); err != nil {
		return err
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
		err = s.amendDirty(ctx, c, held)
	}
	for i := 0; err == nil && i < len(shards); i++ {
		err = shards[i].Picture.Amend(s.own[shards[i].Partition], nil, policy, true)
	}
	if err != nil {
		return fmt.Errorf("%w: the rows of linked things and twins are not up to date: %s", rpc.ErrUnavailable, err.Error())
	}
	return nil
}

// adopt returns the partitions to mirror: those that the store can answer for. It starts over with any that is new, or has been rebuilt.
func (s *Service) adopt(asked []store.Shard) map[record.Partition]*picture.Partition {
	held, own := map[record.Partition]*picture.Partition{}, map[record.Partition]uint64{}
	for p := range record.Partitions {
		if shard, ready := store.HeldShard(s.store, record.Partition(p)); ready {
			held[shard.Partition] = shard.Picture
		}
	}
	for _, shard := range asked {
		held[shard.Partition] = shard.Picture
	}
	grown := false
	for p, part := range held {
		own[p] = part.Generation()
		if was, mirrored := s.own[p]; !mirrored || was != own[p] {
			s.parts[p].seen, s.parts[p].mark, grown = version{}, picture.Watermark{}, true
		}
	}
	if s.own = own; grown {
		s.soilAll()
		for p := range s.parts { // any partition may know of its twins
			s.parts[p].seen.Twins, s.parts[p].twins, s.parts[p].recalled = 0, nil, period{}
		}
	}
	return held
}

func (f *follower) owns(id string) bool {
	_, own := f.own[record.PartitionOf(id)]
	return own
}

func (f *follower) soil(ids ...string) {
	if f.dirty == nil {
		f.dirty = map[string]bool{}
	}
	for _, id := range ids {
		f.dirty[id] = true
	}
}

func (f *follower) watching() (ids int) {
	for p := range f.parts {
		ids += len(f.parts[p].watched)
	}
	return ids
}

func (f *follower) soilAll() {
	for p := range f.parts {
		for _, w := range f.parts[p].watched {
			f.soil(w.dependents...)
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
	if _, own := f.own[p]; f.parts[p].watched == nil && !own {
		f.parts[p].watched, f.parts[p].mark = map[string]watch{}, mark
	}
	f.readAt(p, mark.Life)
}

// amendDirty judges the dirty ids again. What it has done by the time that it fails stays done.
func (s *Service) amendDirty(ctx context.Context, c *cut, held map[record.Partition]*picture.Partition) error {
	var ids []string
	for p, some := range sorted(slices.Collect(maps.Keys(s.dirty))) {
		if held[p] != nil {
			ids = append(ids, some...)
		}
	}
	for len(ids) > 0 {
		if len(ids) > idsAtOnce && s.policy != s.store.Policy() {
			return errFormerPolicy
		}
		var batch []string
		for ; len(ids) > 0 && len(batch) < idsAtOnce; ids = ids[1:] {
			if s.dirty[ids[0]] { // an id that is one with it may have come before
				batch = append(batch, ids[0])
			}
		}
		g := Gathering{Members: s.NewMembers(s.policy, 2*len(batch)), mirror: &c.Began, from: s.gatheredAt}
		if err := s.Gather(ctx, &g, batch...); err != nil {
			return err
		}
		if err := s.amend(g.Members, batch, held); err != nil {
			return err
		}
	}
	s.dirty = nil
	return nil
}

// A judged is what one id's group gave.
type judged struct {
	amendments []picture.Amendment // of own ids
	restsOn    []string
}

func (f *follower) amend(members *picture.Members, ids []string, held map[record.Partition]*picture.Partition) error {
	all := make([]judged, len(ids))
	var g errgroup.Group
	for n, worker := workers(), 0; worker < n; worker++ {
		g.Go(func() error {
			for i := len(ids) * worker / n; i < len(ids)*(worker+1)/n; i++ {
				own := slices.DeleteFunc(members.Group(ids[i], false).Amendments(), func(a picture.Amendment) bool { return !f.owns(a.Thing) })
				all[i] = judged{own, members.Reach(ids[i], true)}
			}
			return nil
		})
	}
	_ = g.Wait() // judging cannot fail
	amendments := byPartition[[]*picture.Amendment]{}
	for _, j := range all {
		for i := range j.amendments {
			p := record.PartitionOf(j.amendments[i].Thing)
			amendments[p] = append(amendments[p], &j.amendments[i])
		}
	}
	g.SetLimit(workers())
	for p, some := range amendments {
		f.unaudited[p].Store(true)
		g.Go(func() error {
			slices.SortFunc(some, func(a, b *picture.Amendment) int { return strings.Compare(a.Thing, b.Thing) })
			return held[p].Amend(f.own[p], slices.CompactFunc(some, func(a, b *picture.Amendment) bool { return a.Thing == b.Thing }), f.policy, false)
		})
	}
	err := g.Wait()
	for _, j := range all {
		f.watch(members, j, err == nil)
	}
	return err
}

func (f *follower) watch(members *picture.Members, j judged, amended bool) {
	dependents := make([]string, len(j.amendments))
	for i := range j.amendments {
		if dependents[i] = j.amendments[i].Thing; amended {
			delete(f.dirty, dependents[i])
		}
	}
	for _, id := range j.restsOn {
		part := &f.parts[record.PartitionOf(id)]
		if part.watched == nil {
			part.watched = map[string]watch{}
		}
		was, now := part.watched[id], watch{members.Stored(id).Label, dependents}
		for _, other := range was.dependents {
			if slices.Contains(dependents, other) {
				continue
			}
			// Its rows rest on the label before, so the next look must find that changed.
			if now.dependents = append(slices.Clip(now.dependents), other); !f.dirty[other] && was.label != now.label {
				now.label = was.label
			}
		}
		part.watched[id] = now
	}
}
