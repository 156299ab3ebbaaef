package past

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// A partition that does not change gets no checkpoint, though its import points move on. So whenever every
// partition has been recorded at once, the journal notes the points that they had all reached.

const pointsFormat = "points 1"

var pointsThing = checkpoints.ThingIn(journalPartition, "points")

// Points are import points, by network.
type Points = map[string]watermark.Point

// A Reading is the import points that had been reached by a time.
type Reading struct {
	At     Time
	Points Points
}

// pointsOf takes what this store has just labelled.
func pointsOf(imports map[string]answer.Import) Points {
	points := Points{}
	for network, shown := range imports {
		points[network], _ = watermark.Parse(shown.AsOf, shown.Era)
	}
	return points
}

// notePoints saves those of all partitions, once checkpoints have all that they held.
func (r *recorder) notePoints(ctx context.Context, all Reading) error {
	if maps.Equal(all.Points, r.noted) {
		return nil
	}
	err := r.save(ctx, r.entry(pointsThing, pointsFormat, uint64(all.At.MS), wire.MustMarshal(all.Points), all.At, all.At))
	if err == nil {
		r.noted = all.Points
	}
	return err
}

// readingAt returns the journal's last by a time, and the points of its next, if any.
func (s *Service) readingAt(ctx context.Context, t Time, stale bool) (last Reading, next Points, _ error) {
	_, err := readJournal(ctx, s.store, pointsThing, pointsFormat, stale, func(points Points, r *record.Record) {
		if checkpoints.TimeOf(r).Compare(t) <= 0 {
			last = Reading{checkpoints.TimeOf(r), points}
		} else if next == nil {
			next = points
		}
	})
	return last, next, err
}

// stalledAfter is the age at which an import point has begun a merge, in every release.
const stalledAfter = time.Minute

// flowingAt returns the When's Flowing. A point that was older than that would have begun a merge.
// That takes a moment, in which the clocks may leap. So the store also goes by what it has seen itself, and no point is past those that were noted next.
func (s *Service) flowingAt(ctx context.Context, w When, next Points) (Points, error) {
	merges, _, err := s.allMerges(ctx, w.Stale)
	flowing, then := Points{}, s.Instant(w.At)
	for network, noted := range w.Noted.Points {
		ms, related := s.store.Keeper.Order().Floor(then.EraKey, then.MS-(stalledAfter+checkpoints.CallTimeout).Milliseconds(), timeline.EraKey{Network: network, Era: noted.Era})
		if related && ms > noted.MS && !s.mayHaveLagged(network, w.At) && !slices.ContainsFunc(merges, func(m Merge) bool {
			return m.Network == network && m.Began.Compare(w.At) <= 0 && (!m.over() || !checkpoints.LongAfter(w.At, m.Ended))
		}) {
			point := watermark.Point{Era: noted.Era, MS: ms}
			flowing[network] = watermark.Line{Order: s.store.Keeper.Order(), Origin: network}.Shared(point, cmp.Or(next[network], point))
		}
	}
	return flowing, err
}

// pointsAt returns a partition's import points, given its checkpoint. One that stayed quiet has noted none for long.
// It had come as far as the journal's, if all that came next had been saved later.
func (s *Service) pointsAt(shard store.Shard, w When, f checkpoints.Found) Points {
	points := Points{}
	maps.Copy(points, Reading{f.At, f.Imports}.orLater(w.Noted).Points)
	next := f.Next
	if next == nil && len(w.Flowing) > 0 {
		imports := pointsOf(store.ImportsOf(s.store, shard.Partition)) // before the ranges
		next = &checkpoint.Checkpoint{Imports: imports, Held: shard.Frontier()}
	}
	for network, point := range w.Flowing {
		line := watermark.Line{Order: s.store.Keeper.Order(), Origin: network}
		point = line.Shared(point, next.Imports[network])
		came := next.Held.Only(func(log frontier.Log) bool { return log.Origin == network }).Minus(f.Held)
		if line.Covers(points[network], point) || frontier.Count(came) > checkpoints.RecordsPerCheckpoint {
			continue
		}
		around, err := shard.Around(frontier.Of(came))
		if err == nil {
			err = checkpoints.EachRecord(shard, around, nil, func(r *record.Record) {
				point = line.Shared(point, watermark.Point{Era: r.Stamp.Era, MS: checkpoints.TimeOf(r).MS - checkpoints.LookEvery.Milliseconds()})
			})
		}
		if err == nil && line.Covers(point, points[network]) {
			points[network] = point
		}
	}
	return points
}

// orLater returns the later of two readings. That need not be the further, since a loss takes points back.
func (a Reading) orLater(b Reading) Reading {
	if b.At.Compare(a.At) > 0 {
		return b
	}
	return a
}
