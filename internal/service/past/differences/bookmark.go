package differences

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A Bookmark names records that a follower of the change feed has seen, in terms that every replica understands:
// a checkpoint, and what had come since. The zero Bookmark says nothing.
type Bookmark struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint uint32   // a digest of its ranges
	Grown      []Growth // the largest first
	Exact      bool     // no growth may be left out, since another replica may lack it
}

// Shortened returns a bookmark with at most so many growths. One that leaves some out only has more sent again.
func (b Bookmark) Shortened(growths int) Bookmark {
	if len(b.Grown) > growths && b.Exact {
		return Bookmark{}
	}
	b.Grown = b.Grown[:min(len(b.Grown), growths)]
	return b
}

// A Growth is more records at the end of what a checkpoint has of a log.
type Growth struct {
	_       struct{} `cbor:",toarray"`
	Log     frontier.Log
	Records uint64
}

// MostGrown is the most growths that a bookmark has.
const MostGrown = 4

// bookmarks are the checkpoints by which this store names what its partitions hold.
type bookmarks [record.Partitions]atomic.Pointer[base]

type base struct {
	digest  uint32
	held    frontier.Frontier
	private int // how many private records there were when it was read
	read    time.Time
}

// Bookmark names the records that a shard's views reflect. With exact, it says all of that or nothing.
func (s *Service) Bookmark(shard store.Shard, exact bool) Bookmark {
	now := store.CheckpointOf(s.store, shard.Partition)
	unseen := shard.SinceHold(now.Held)
	if now.Partial || len(now.Summarised) > 0 || exact && len(unseen) > 0 {
		return Bookmark{}
	}
	if len(unseen) > 0 {
		now.Held = frontier.Of(now.Held.Minus(frontier.Of(unseen)))
	}
	b := s.bookmarks[shard.Partition].Load()
	if private := shard.PrivateRecords(); b == nil || private != b.private && time.Since(b.read) >= checkpoints.LookEvery {
		last, err := checkpoints.Find(shard, checkpoints.EndOfTime)
		if err != nil {
			return Bookmark{}
		}
		if b == nil || len(last.Held.Minus(now.Held)) == 0 {
			b = &base{checkpoints.DigestOf(last.Checkpoint), last.Held, private, time.Now()}
			s.bookmarks[shard.Partition].Store(b)
		}
	}
	if len(b.held.Minus(now.Held)) > 0 {
		return Bookmark{}
	}
	mark := Bookmark{Checkpoint: b.digest}
	for _, span := range now.Held.Minus(b.held) {
		if span.Range.From != checkpoints.EndOf(b.held, span.Log) { // as in a merge, whose backlog other replicas may lack
			return Bookmark{}
		}
		mark.Grown = append(mark.Grown, Growth{Log: span.Log, Records: uint64(span.Len())})
	}
	mark.Exact = len(mark.Grown) > 0 && (exact || store.TakesBacklog(s.store))
	slices.SortStableFunc(mark.Grown, func(a, b Growth) int { return int(b.Records) - int(a.Records) })
	return mark.Shortened(MostGrown)
}

// BookmarkAt names a partition's last checkpoint by some time.
func BookmarkAt(shard store.Shard, t past.Time) Bookmark {
	then, err := checkpoints.Find(shard, t)
	if err != nil || then.Partial || len(then.Summarised) > 0 {
		return Bookmark{}
	}
	return Bookmark{Checkpoint: checkpoints.DigestOf(then.Checkpoint)}
}

// Lacked fills in what a follower may lack, whose bookmark was made at about some time.
// It returns, in order, the things that have had records since. It reports false if it cannot tell.
func (s *Service) Lacked(ctx context.Context, shard store.Shard, mark Bookmark, made past.Time, stale bool, in *picture.Interest) (things []string, ok bool) {
	seen, things, ok := s.thingsSince(shard, mark, made)
	if !ok {
		return nil, false
	}
	grouped, err := s.past.Grouped(ctx, shard, stale) // whose rows rest on other partitions too
	if in.Among = sorted.Union(things, grouped); err != nil || len(things) == 0 || !in.Alerts() && !in.Filter.Bounded() {
		return things, err == nil
	}
	alone := sorted.Minus(things, grouped)
	then, err := s.factsAt(shard, seen, alone)
	in.Held = map[answer.Key]answer.State{}
	for _, f := range then {
		in.Held[f.Key] = f.after.Value()
	}
	// The follower may have seen more than its bookmark names. And nothing is recalled of a twin that has yet to be grouped.
	if err == nil && in.Ended {
		err = AddHazards(in.Held, shard, things)
	}
	if err == nil && in.Filter.Bounded() && len(alone) > 0 {
		in.Away, err = awaySince(shard, alone, then, in.Filter)
	}
	return things, err == nil
}

// thingsSince returns what a bookmark names, which was made at about some time, and in order the things of
// the records that a partition holds beyond that. It reports false if it cannot tell, or lacks something that the bookmark names.
func (s *Service) thingsSince(shard store.Shard, mark Bookmark, made past.Time) (seen frontier.Frontier, things []string, ok bool) {
	now := store.CheckpointOf(s.store, shard.Partition)
	seen, ok = checkpoints.WithDigest(shard, mark.Checkpoint, made)
	for _, g := range mark.Grown {
		end := checkpoints.EndOf(seen, g.Log)
		span := frontier.Span{Log: g.Log, Range: frontier.Range{From: end, To: end + g.Records}}
		if ok = ok && span.Valid(); ok {
			seen = seen.Plus(span)
		}
	}
	if !ok || now.Partial || len(now.Summarised) > 0 || len(seen.Minus(now.Held)) > 0 {
		return nil, nil, false
	}
	things, err := checkpoints.ThingsIn(shard, frontier.Of(now.Held.Minus(seen)), nil)
	return seen, things, err == nil
}

// factsAt returns the facts of some things at an earlier frontier, under the policy of a shard's read.
func (s *Service) factsAt(shard store.Shard, held frontier.Frontier, things []string) ([]Change, error) {
	if len(things) == 0 {
		return nil, nil
	}
	excerpts, err := shard.Excerpts(held, things)
	if err != nil {
		return nil, err
	}
	facts, _, err := statesOf(s.past.PictureOf(shard.Partition, excerpts, things, shard.Picture.Policy()), nil, nil)
	return facts, err
}
