package linking

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A follower knows which rows of a store's mirrors rest on which ids, and how far it has followed each partition's changes.
type follower struct {
	policy      *verdict.Policy
	fingerprint picture.Fingerprint // of that
	upsets      int                 // how often what had been followed was put in doubt
	parts       [record.Partitions]followed
}

// followed is what a follower knows of one partition.
type followed struct {
	watches
	own        bool   // the store mirrors it
	generation uint64 // of its picture, if so
	adopted    bool   // its grouped things have yet to be watched
	gathered   bool   // some of its ids have been
	seen       version
	mark       picture.Watermark
	twins      map[string]int // how many odd spellings each twinned name has
	retwinned  bool           // those may have changed; see vetting
	stirs      uint64         // how often some of its ids have got twins
	recalled   period
}

// catchUpAndHold judges what a cut calls for. It then has those shards hold their groups that do not, or that have got twins since, and returns them.
func (s *Service) catchUpAndHold(ctx context.Context, shards []store.Shard, c cut, h *holding) (fresh []store.Shard, _ error) {
	done, err := s.takeTurn(ctx)
	if err != nil {
		return nil, err
	}
	// Many groups take longer to judge than one reader waits, so the work goes on for the next.
	work, cancel := context.WithCancel(context.WithoutCancel(ctx))
	ended, held := make(chan error), make(chan struct{})
	defer close(held)
	learnt := s.vetting.learnt()
	go func() {
		defer cancel()
		defer context.AfterFunc(s.life, cancel)()
		s.catchUp(work, done, shards, &c, func(err error) {
			select {
			case ended <- err:
				<-held
			case <-held:
			}
		})
	}()
	select {
	case err = <-ended:
	case <-ctx.Done():
		err = ctx.Err()
	}
	for i := 0; err == nil && i < len(shards); i++ {
		if p := shards[i].Partition; h.stirs[p] != s.parts[p].stirs+1 {
			h.stirs[p], fresh, err = s.parts[p].stirs+1, append(fresh, shards[i]), shards[i].Picture.HoldGroups()
		}
	}
	h.learnt = learnt
	return fresh, err
}

// catchUp takes over the turn. It gives that up between finding the dirty ids and judging them. Readers who came at about
// the same time then share one pass, where each would otherwise have to judge all that changed during the one before.
func (s *Service) catchUp(ctx context.Context, done func(), shards []store.Shard, c *cut, end func(error)) {
	began := time.Now()
	var held map[record.Partition]*picture.Partition
	find := func() (err error) {
		held, err = s.findDirty(ctx, shards, c)
		return err
	}
	err := s.orStartOver(find)
	upsets, finding := s.upsets, time.Since(began)
	if done(); err == nil {
		done, err = s.takeTurn(ctx)
	}
	if err != nil {
		end(err)
		return
	}
	defer done()
	if s.upsets != upsets {
		err = s.orStartOver(find)
	}
	dirty := s.queued()
	if began = time.Now(); err == nil {
		err = s.orStartOver(func() error { return s.amendDirty(ctx, c, held, shards[0].Memory()) })
	}
	for p, part := range held {
		if err == nil {
			err = part.JudgedUnder(s.parts[p].generation, s.fingerprint)
		}
	}
	if took := time.Since(began); finding+took > time.Second {
		s.store.Log.Info("judged linked ids for lists", "ids", dirty, "finding", finding.Round(time.Millisecond), "judging", took.Round(time.Millisecond), "error", err)
	}
	end(err)
}

// orStartOver does work that holds the turn. If that panics, the next reader adopts every partition anew.
func (f *follower) orStartOver(work func() error) error {
	err := host.Contain(work)
	if errors.Is(err, host.ErrPanicked) {
		for p := range f.parts {
			f.disown(&f.parts[p])
		}
	}
	return err
}

func (f *follower) disown(part *followed) {
	part.own = false
	part.forgetDirty()
	f.soilDependentsIn(part) // they may rest on claims that were never saved
	f.upsets++
}

func (f *follower) queued() (ids int) {
	for p := range f.parts {
		ids += len(f.parts[p].queue)
	}
	return ids
}

// findDirty marks every id that a read needs judged again, and returns the partitions to mirror.
func (s *Service) findDirty(ctx context.Context, shards []store.Shard, c *cut) (map[record.Partition]*picture.Partition, error) {
	held := s.adopt(shards)
	if err := s.shiftTo(ctx, c, shards[0].Picture, held); err != nil {
		return nil, err
	}
	for p, part := range held {
		due, err := part.TakeDue(s.parts[p].generation, s.parts[p].adopted)
		if err != nil {
			return nil, err
		}
		s.soil(due...)
		s.parts[p].adopted = false
	}
	return held, s.follow(ctx, c)
}

func outOfDate(err error) error {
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
		if now := held[part.partition]; now == nil && part.own {
			s.disown(part)
		} else if now != nil && (!part.own || part.generation != now.Generation()) {
			part.own, part.generation, part.seen, part.mark, grown = true, now.Generation(), version{}, picture.Watermark{}, true
			part.adopted = true
			s.upsets++
		}
	}
	if grown {
		for p := range s.parts { // any partition may know of its twins
			s.soilDependentsIn(&s.parts[p])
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

func (f *follower) soilDependentsIn(part *followed) {
	for place := range part.all {
		f.soilDependents(part.handleAt(place))
	}
}

// soilWhere marks those own ids that have rows, and pass a test.
func (f *follower) soilWhere(passes func(*watch) bool) {
	for p := range f.parts {
		part := &f.parts[p]
		for place := 0; part.own && place < len(part.all); place++ {
			if h := part.handleAt(place); passes(part.at(h)) && slices.Contains(part.dependents(h), h) {
				part.soil(h)
			}
		}
	}
}

// readAt notes which replica's claims were read. A mark says nothing of another's, which may have been behind.
func (f *follower) readAt(p record.Partition, life uint64) {
	if part := &f.parts[p]; part.mark.Life != life {
		part.seen.Picture, part.mark = 0, picture.Watermark{}
		f.upsets++
	}
}

// gatheredAt is readAt for ids that are about to be watched. If they are the first, nothing before the mark matters.
func (f *follower) gatheredAt(p record.Partition, mark picture.Watermark) {
	part := &f.parts[p]
	if !part.gathered && !part.own {
		part.mark = mark
		f.upsets++
	}
	part.gathered = true
	f.readAt(p, mark.Life)
}
