package linking

import (
	"context"
	"fmt"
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

// batchFor is that for a mirror, in a store with so much memory. The ids that a batch leads to are
// spread over all partitions, so a larger one gets more from each page that it reads or writes.
func batchFor(memory int64) int {
	const bytesOfAGroup, share = 8 << 10, 16
	return int(min(max(memory/share/bytesOfAGroup, idsAtOnce), 8*idsAtOnce))
}

// A follower knows which rows of a store's mirrors rest on which ids, and how far it has followed each partition's changes.
type follower struct {
	own       map[record.Partition]uint64 // the partitions that it mirrors, and the generation of each
	policy    *verdict.Policy
	parts     [record.Partitions]followed
	unaudited [record.Partitions]atomic.Bool // amended since it was last compared; needs no turn
}

// followed is what a follower knows of one partition.
type followed struct {
	seen     version
	mark     picture.Watermark
	twins    map[string]int // how many odd spellings each twinned name has
	watched  map[string]watch
	recalled period
	dirty    map[string]bool // ids whose rows are out of date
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

func (f *follower) soil(ids ...string) {
	for _, id := range ids {
		f.parts[record.PartitionOf(id)].soil(id)
	}
}

func (part *followed) soil(id string) {
	if part.dirty == nil {
		part.dirty = map[string]bool{}
	}
	part.dirty[id] = true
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
func (s *Service) amendDirty(ctx context.Context, c *cut, held map[record.Partition]*picture.Partition, atOnce int) error {
	for {
		batch := s.someDirty(atOnce)
		if len(batch) == 0 {
			return nil
		} else if len(batch) == atOnce && s.policy != s.store.Policy() {
			return errFormerPolicy
		}
		g := Gathering{Members: s.NewMembers(s.policy, 2*len(batch)), mirror: &c.Began, from: s.gatheredAt}
		if err := s.Gather(ctx, &g, batch...); err != nil {
			return err
		}
		if err := s.amend(g.Members, batch, held); err != nil {
			return err
		}
	}
}

// someDirty returns up to so many own ids, from as few partitions as it can.
func (f *follower) someDirty(most int) (ids []string) {
	for p := range f.parts {
		part := &f.parts[p]
		if _, own := f.own[record.Partition(p)]; !own || len(part.dirty) == 0 {
			part.dirty = nil
		}
		for id := range part.dirty {
			if ids = append(ids, id); len(ids) == most {
				return ids
			}
		}
	}
	return ids
}

// judged is what some groups gave one partition.
type judged struct {
	amendments []*picture.Amendment
	rests      []rest
}

// A rest is an id on which some rows have been made.
type rest struct {
	id string
	watch
}

func (f *follower) amend(members *picture.Members, ids []string, held map[record.Partition]*picture.Partition) error {
	const leastShare = 256 // ids
	shares := make([][record.Partitions]judged, min(workers(), 1+len(ids)/leastShare))
	var g errgroup.Group
	for worker := range shares {
		g.Go(func() error {
			for _, id := range ids[len(ids)*worker/len(shares) : len(ids)*(worker+1)/len(shares)] {
				f.judge(members, id, &shares[worker])
			}
			return nil
		})
	}
	_ = g.Wait() // judging cannot fail
	g.SetLimit(workers())
	for p := range record.Partitions {
		var all judged
		for i := range shares {
			all.amendments, all.rests = append(all.amendments, shares[i][p].amendments...), append(all.rests, shares[i][p].rests...)
		}
		if len(all.rests)+len(all.amendments) > 0 {
			g.Go(func() error { return f.apply(record.Partition(p), all, held) })
		}
	}
	if err := g.Wait(); err != nil {
		return err
	}
	for p := range f.parts {
		for i := range shares {
			for _, a := range shares[i][p].amendments {
				delete(f.parts[p].dirty, a.Thing)
			}
		}
	}
	return nil
}

func (f *follower) judge(members *picture.Members, id string, into *[record.Partitions]judged) {
	if members.Amended(id) { // with an id that is one with it
		return
	}
	amendments := members.Group(id, false).Amendments()
	dependents := make([]string, 0, len(amendments))
	for i := range amendments {
		a := &amendments[i]
		p := record.PartitionOf(a.Thing)
		if _, own := f.own[p]; own {
			into[p].amendments, dependents = append(into[p].amendments, a), append(dependents, a.Thing)
		}
	}
	for _, id := range members.Reach(id, true) {
		j := &into[record.PartitionOf(id)]
		j.rests = append(j.rests, rest{id, watch{members.Stored(id).Label, dependents}})
	}
}

// apply changes nothing of any other partition's.
func (f *follower) apply(p record.Partition, j judged, held map[record.Partition]*picture.Partition) error {
	part := &f.parts[p]
	if part.watched == nil {
		part.watched = make(map[string]watch, len(part.dirty))
	}
	for _, now := range j.rests {
		was := part.watched[now.id]
		for _, other := range was.dependents {
			if slices.Contains(now.dependents, other) {
				continue
			}
			// Its rows rest on the label before, so the next look must find that changed.
			if now.dependents = append(slices.Clip(now.dependents), other); !f.parts[record.PartitionOf(other)].dirty[other] {
				now.label = was.label
			}
		}
		part.watched[now.id] = now.watch
	}
	if len(j.amendments) == 0 {
		return nil
	}
	f.unaudited[p].Store(true)
	slices.SortFunc(j.amendments, func(a, b *picture.Amendment) int { return strings.Compare(a.Thing, b.Thing) })
	return held[p].Amend(f.own[p], slices.CompactFunc(j.amendments, func(a, b *picture.Amendment) bool { return a.Thing == b.Thing }), f.policy, false)
}
