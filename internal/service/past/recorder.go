package past

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// A recorder saves one store's checkpoints. Only Run uses it.
type recorder struct {
	*Service
	partitions [record.Partitions]recording
	noted      Points // the last that it saved in the journal
}

// A recording is what a recorder knows of one partition.
type recording struct {
	last      *checkpoint.Checkpoint // that is known to be saved, or nil
	at        Time                   // its date
	unchanged frontier.Frontier      // the last that was found to add nothing to it
	since     Time                   // all that a majority held before then is in some checkpoint
	allowance checkpoints.Allowance
	chain     checkpoints.Writer
}

func alike(a, b *checkpoint.Checkpoint) bool {
	return a.Partial == b.Partial && slices.Equal(a.Summarised, b.Summarised) &&
		slices.EqualFunc(a.Held, b.Held, func(x, y frontier.Entry) bool { return x.Log == y.Log && slices.Equal(x.Held, y.Held) })
}

// look saves a checkpoint of each partition that has changed, and is due one.
func (r *recorder) look(ctx context.Context, led []store.Shard) error {
	var due []record.Partition
	now, summaries, unsettled := r.lately(), store.HoldsSummaries(r.store), r.unsettled()
	for _, shard := range led {
		until := r.caughtUp(shard.Partition) // before the ranges are read
		p, held := &r.partitions[shard.Partition], shard.Frontier()
		untouched := len(held) == len(p.unchanged) && (len(held) == 0 || &held[0] == &p.unchanged[0])
		last := orEmpty(p.last)
		next := last
		if !untouched || summaries || last.Partial || last.Summarised != nil {
			next = new(store.CheckpointOf(r.store, shard.Partition))
		}
		switch {
		case len(r.snapshots.waiting(shard.Partition, func(c *snapshot) bool { return alike(&c.Checkpoint, last) })) > 0:
			due = append(due, shard.Partition)
		case next == last || alike(next, last):
			if until.Compare(p.since) > 0 {
				p.since = until
				r.recordedUntil[shard.Partition].Store(&until)
			}
			p.unchanged = held
		case now.Era != 0 && !unsettled && p.allowance.Allows(now, frontier.Count(checkpoints.RestsOn(*next).Minus(checkpoints.RestsOn(*last)))):
			due = append(due, shard.Partition)
		default:
			p.unchanged = nil
		}
	}
	if len(due) == 0 {
		return nil
	}
	_, err := r.record(ctx, due)
	return err
}

func orEmpty(c *checkpoint.Checkpoint) *checkpoint.Checkpoint {
	if c == nil {
		return new(checkpoint.Checkpoint)
	}
	return c
}

// A holding is what a replica holds of one partition.
type holding struct {
	checkpoint.Checkpoint
	Recorded bool // it has been compared with the last checkpoint, and is alike
	// Baseline is what it held when the network Resumed, unless a checkpoint says so.
	Baseline *checkpoint.Checkpoint
	Resumed  Time
	Since    *Time             `cbor:",omitempty"` // see Service.recordedUntil
	Stem     *checkpoints.Stem `cbor:",omitempty"` // if it has been compared, and has a chain
}

// heldQuery compares the partitions that it is given with their last checkpoints.
func (s *Service) heldQuery() store.Query[[]record.Partition, map[record.Partition]holding] {
	return store.Query[[]record.Partition, map[record.Partition]holding]{
		Name: "past/held",
		Run: func(ctx context.Context, shards []store.Shard, compare []record.Partition) (map[record.Partition]holding, error) {
			all := map[record.Partition]holding{}
			resumed := sync.OnceValues(func() (Time, error) {
				now, err := s.now(ctx)
				return s.resumed(now), err
			})
			for _, shard := range shards {
				h := holding{Since: s.recordedUntil[shard.Partition].Load(), Checkpoint: store.CheckpointOf(s.store, shard.Partition)}
				if slices.Contains(compare, shard.Partition) {
					var err error
					if h.Resumed, err = resumed(); err != nil {
						return nil, err
					}
					last, err := checkpoints.Find(shard, checkpoints.EndOfTime)
					if h.Recorded = err == nil && alike(&last.Checkpoint, &h.Checkpoint); err == nil && !h.Recorded {
						h.Baseline = s.opened.at(h.Resumed, shard.Partition, last)
					}
					if err == nil {
						h.Stem = last.Stem()
					}
				}
				all[shard.Partition] = h
			}
			return all, nil
		},
	}
}

var errUndated = errors.New("the ranges were read too long ago to be dated, or just as a link was cut")

// record sees to it that some partitions, or for nil all, have checkpoints of what they hold. It returns a time by which they had.
func (r *recorder) record(ctx context.Context, parts []record.Partition) (at Time, err error) {
	var unknown []record.Partition
	for p := range r.partitions {
		if r.partitions[p].last == nil {
			unknown = append(unknown, record.Partition(p))
		}
	}
	asked := r.lately() // whatever the replies lack came later
	replies, fresh, err := r.heldQuery().AskWith(ctx, r.store, parts, store.ReadOptions{Prefer: r.FirstReplica}, unknown)
	if err == nil {
		at, err = r.now(ctx)
	}
	if err != nil {
		return at, err
	}
	imports, undated := pointsOf(fresh.Imports), asked.Era != 0 && checkpoints.LongAfter(at, asked) || r.unsettled()
	var saved [record.Partitions][]snapshot
	var records []record.Record
	var since [record.Partitions]Time
	for _, reply := range replies {
		for _, p := range slices.Sorted(maps.Keys(reply)) {
			h := reply[p]
			if h.Since != nil && h.Since.Compare(r.partitions[p].since) > 0 {
				r.partitions[p].since = *h.Since
			}
			if h.Stem != nil {
				r.partitions[p].chain.Stem = *h.Stem
			}
			if h.Baseline != nil {
				h.Baseline.Held, r.partitions[p].since = frontier.Of(h.Baseline.Held.Spans()), Time{}
				records = append(records, r.extend(p, holding{Checkpoint: *h.Baseline}, h.Resumed)...)
				r.partitions[p].since = Time{} // other replicas may have held more
			}
			h.Held, h.Imports = frontier.Of(h.Held.Spans()), imports
			since[p], saved[p] = r.partitions[p].since, r.snapshots.waiting(p, nil)
			for _, c := range saved[p] {
				if kept, taken := &r.partitions[p], c.dated(at); !h.Recorded && kept.at.Compare(taken) <= 0 {
					records = append(records, r.extend(p, holding{Checkpoint: c.within(&h.Checkpoint, orEmpty(kept.last))}, taken)...)
				}
			}
			if !undated {
				records = append(records, r.extend(p, h, later(at, r.partitions[p].at))...)
				r.partitions[p].since = asked
			}
		}
	}
	var failures []error
	if len(records) > 0 {
		failures = r.store.Save(ctx, records)
	}
	for i, failure := range failures {
		if failure != nil { // it may or may not be saved, so nothing can follow it
			p := record.PartitionOf(records[i].Thing)
			r.partitions[p], saved[p] = recording{at: r.partitions[p].at, since: since[p], allowance: r.partitions[p].allowance}, nil
		}
	}
	for p, some := range saved {
		if len(some) > 0 {
			r.snapshots.waiting(record.Partition(p), func(c *snapshot) bool { return !c.at.own.After(some[len(some)-1].at.own) })
		}
	}
	if err = errors.Join(failures...); err == nil && undated {
		err = errUndated
	} else if err == nil && parts == nil {
		err = r.notePoints(ctx, Reading{at, imports})
	}
	return at, err
}

// extend returns the records that add a checkpoint to a partition's chain, or begin a new chain with it.
func (r *recorder) extend(partition record.Partition, h holding, at Time) (records []record.Record) {
	p := &r.partitions[partition]
	last := p.last
	if p.last, p.unchanged = &h.Checkpoint, nil; h.Recorded || last != nil && alike(last, p.last) {
		return nil
	}
	p.at = at
	r.lastDated.Store(new(later(at, *r.lastDated.Load())))
	p.chain.Add(partition, &h.Checkpoint, last == nil || len(last.Held.Minus(h.Held)) > 0, func(thing, format string, seq uint64, value []byte) {
		records = append(records, r.entry(thing, format, seq, value, p.since, at))
	})
	p.allowance.Spend(at, frontier.Count(checkpoints.RestsOn(h.Checkpoint).Minus(checkpoints.RestsOn(*orEmpty(last)))))
	return records
}
