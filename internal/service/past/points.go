package past

import (
	"context"
	"maps"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/store"
)

// A partition that does not change gets no checkpoint, though its import points move on. So whenever every
// partition has been recorded at once, the journal notes the points that they had all reached.

const pointsFormat = "points 1"

var pointsThing = thingIn(journalPartition, "points")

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

// lookForCarried records every partition after a carried file has moved an import point, since no merge ends then.
// Until they have all reached that point, it tries again after twice as long each time.
func (r *recorder) lookForCarried(ctx context.Context, led []store.Shard) (err error) {
	if !leads(led, journalPartition) {
		return nil
	}
	imports := store.ImportsOf(r.store, journalPartition)
	unnoted := pointsOf(imports)
	maps.DeleteFunc(unnoted, func(network string, p watermark.Point) bool {
		return !imports[network].Carried || p == r.noted[network]
	})
	if !maps.Equal(unnoted, r.carried) {
		r.carried, r.carriedLooks = unnoted, 0
	}
	if r.carriedLooks++; len(unnoted) > 0 && r.carriedLooks&(r.carriedLooks-1) == 0 {
		_, _, err = r.record(ctx, nil)
	}
	return err
}

// readingAt returns the journal's last by a time.
func (s *Service) readingAt(ctx context.Context, t Time, stale bool) (last Reading, _ error) {
	_, err := readJournal(ctx, s.store, pointsThing, pointsFormat, stale, func(points Points, r *record.Record) {
		if timeOf(r).compare(t) <= 0 {
			last = Reading{timeOf(r), points}
		}
	})
	return last, err
}

// orLater returns the later of two readings. That need not be the further, since a loss takes points back.
func (a Reading) orLater(b Reading) Reading {
	if b.At.compare(a.At) > 0 {
		return b
	}
	return a
}
