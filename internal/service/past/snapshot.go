package past

import (
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// A partner's backlog can come before a checkpoint can be saved, since that takes calls. So a store notes at once what it holds
// when a lag begins, and when it starts. Those become checkpoints under their own dates.

// A snapshot is what one replica held at the beginning of a lag.
type snapshot struct {
	checkpoint.Checkpoint
	at clocks
}

// snapshots have yet to be saved. They are safe for concurrent use.
type snapshots struct {
	mu sync.Mutex
	of [record.Partitions][]snapshot
}

// A survey is what one look found of the partitions that a store leads.
type survey struct {
	clocks
	led    int
	held   map[record.Partition]frontier.Frontier // of those with which it had kept up
	points Points
	former bool // it is not of the present
}

func (s *Service) survey(led []store.Shard, now clocks, imports map[string]answer.Import) survey {
	v := survey{clocks: now, led: len(led), held: make(map[record.Partition]frontier.Frontier, len(led)), points: pointsOf(imports)}
	for _, shard := range led {
		if s.keptUp(shard.Partition, now) {
			v.held[shard.Partition] = shard.Frontier()
		}
	}
	return v
}

// keptUp reports whether a replica has all that is in any checkpoint, but for those that Find joins with one of the present.
func (s *Service) keptUp(p record.Partition, now clocks) bool {
	return !checkpoints.LongAfter(Time{Era: now.Era, MS: now.MS + checkpoints.CallTimeout.Milliseconds()/2}, s.caughtUp(p))
}

func (v *survey) usable() bool { return v.Era != 0 && (v.led == 0 || len(v.held) > 0) }

// missed reports whether so long has passed since a survey that a lag may have begun unseen.
func (v *survey) missed(now clocks) bool { return v.Era != 0 && now.since(v.clocks) > lateAfter }

// snapshotSource returns the survey from which snapshots would now be taken, under their date. It is zero if none can be.
//
// A store that has been suspended finds a lag hours after it began. If it has stored nothing of a partner's since it woke,
// it still holds of them just what it held then.
func (s *Service) snapshotSource(last, present survey) survey {
	if present.usable() && !last.missed(present.clocks) {
		return present
	}
	imported := store.LastImport(s.store)
	at := later(last.Time, later(tickFrom(imported), *s.lastDated.Load()))
	if !last.usable() || at.Era != last.Era || at.MS-last.MS > checkpoints.CallTimeout.Milliseconds()/2 || store.HoldsSummaries(s.store) {
		return survey{}
	}
	last.clocks, last.former = clocks{at, present.own}, true
	return last
}

func (s *Service) takeSnapshots(source survey) {
	taken := map[record.Partition]checkpoint.Checkpoint{}
	for p, held := range source.held {
		imports := pointsOf(store.ImportsOf(s.store, p)) // before the ranges
		c := store.CheckpointOf(s.store, p)
		if c.Imports = imports; source.former {
			since := frontier.Of(c.Held.Minus(held)).Only(func(log frontier.Log) bool { return log.Origin == s.store.Identity.Network })
			c.Held, c.Imports = frontier.Of(c.Held.Minus(since)), source.points
		}
		taken[p] = c
	}
	if source.former && tickFrom(store.LastImport(s.store)).Compare(source.Time) > 0 {
		return
	}
	s.snapshots.mu.Lock()
	defer s.snapshots.mu.Unlock()
	for p, c := range taken {
		s.snapshots.of[p] = append(s.snapshots.of[p], snapshot{c, source.clocks})
	}
	s.wake.Raise()
}

// waiting returns a partition's, oldest first. It drops those that are done with, and those that are too old to be added to the past.
func (all *snapshots) waiting(p record.Partition, done func(*snapshot) bool) []snapshot {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.of[p] = slices.DeleteFunc(all.of[p], func(c snapshot) bool {
		return time.Since(c.at.own) > checkpoints.CallTimeout || done != nil && done(&c)
	})
	return slices.Clone(all.of[p])
}

// dated returns when a snapshot was taken, given the agreed time.
func (c *snapshot) dated(now Time) Time {
	then := Time{Era: now.Era, MS: now.MS - time.Since(c.at.own).Truncate(record.Tick).Milliseconds()}
	if c.at.NoLaterThan(then) != c.at.Time {
		return then
	}
	return c.at.Time
}

// within returns the checkpoint of a snapshot, given what a majority has since been found to hold, and the partition's last.
func (c *snapshot) within(confirmed, last *checkpoint.Checkpoint) checkpoint.Checkpoint {
	kept := c.Checkpoint
	held := c.Held.Plus(last.Held.Spans()...)
	kept.Held = frontier.Of(held.Minus(frontier.Of(held.Minus(confirmed.Held))))
	kept.Summarised = frontier.Of(c.Summarised).Minus(kept.Held)
	return kept
}

// A baseline is what a store found on its disk, before it took anything from others.
type baseline struct {
	era        record.Era // in which the disk was last written
	documents  *metadata.State
	partitions [record.Partitions]checkpoint.Checkpoint
}

func baselineOf(s *store.Store) *baseline {
	b := &baseline{era: s.Keeper.LastEra(), documents: s.Board.State()}
	for p := range b.partitions {
		b.partitions[p] = store.CheckpointOf(s, record.Partition(p))
	}
	return b
}

// at returns what a partition held when the network resumed. It is nil if that adds nothing to its last checkpoint, or if this store has run since.
func (b *baseline) at(resumed Time, p record.Partition, last checkpoints.Found) *checkpoint.Checkpoint {
	c := b.partitions[p]
	if b.era >= resumed.Era || last.At.Compare(resumed) >= 0 || len(checkpoints.RestsOn(c).Minus(checkpoints.RestsOn(last.Checkpoint))) == 0 {
		return nil
	}
	c.Held, c.Imports = last.Held.Plus(c.Held.Spans()...), last.Imports
	c.Summarised = frontier.Of(c.Summarised, last.Summarised).Minus(c.Held)
	return &c
}
