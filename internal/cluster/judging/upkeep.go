package judging

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/picture"
)

// sweep takes in what single writes have changed. Under many writes a pass
// reads every run, so this rests for far longer than it works.
func (s *Scheduler) sweep(ctx context.Context) {
	for rest := time.Second; host.Pause(ctx, rest, nil); {
		start := time.Now()
		for _, p := range record.AllPartitions() {
			if ctx.Err() == nil && !s.Merging() && !s.defers(p) && !s.Flooded() {
				s.Picture.Partition(p).Settle()
			}
		}
		rest = min(max(time.Second, 40*time.Since(start)), LongestRest)
	}
}

// tend keeps the picture's runs few, and saves them. It tidies when writes
// have paused, and otherwise once in a while.
func (s *Scheduler) tend(ctx context.Context) {
	const quiet, inARush, tidyEvery = 2 * time.Second, 20 * time.Second, 5 * time.Minute
	var arrived int64
	lastArrival, tended, tidied, due := time.Now(), time.Now(), time.Now(), true
	for rest := time.Duration(0); host.Pause(ctx, rest, nil); {
		if n := s.Appended() + s.Imported(); n != arrived || s.Merging() {
			arrived, lastArrival, due = n, time.Now(), true
		}
		pause := quiet
		if record.PinnedBytes() > 0 { // to tidy is then to read every name again, and a sweep can look like a pause
			pause = 5 * quiet
		}
		rush := s.Flooded() || s.Merging()
		tidy := !rush && (due && time.Since(lastArrival) > pause || time.Since(tidied) > tidyEvery)
		if rest = quiet / 4; tidy {
			tidied, due = time.Now(), false
		} else if !due {
			rest = 2 * quiet
		}
		// A round costs much for each partition however little has come, and leaves small runs to be merged again and again.
		if rush && time.Since(tended) < inARush {
			continue
		}
		tended = time.Now()
		if tidy { // a status would wait for verdicts, and nobody waits for the rest
			_ = s.eachUntended(ctx, tidy, func(part *picture.Partition) error { part.Settle(); return nil })
		}
		if err := s.eachUntended(ctx, tidy, func(part *picture.Partition) error {
			if tidy && (s.Merging() || s.Flooded()) {
				return nil // it began after this round did, and will outdate whatever is saved now
			}
			return part.Tend(tidy)
		}); err != nil {
			s.Log.Warn("the picture is not saved, so a restart will be slow", "why", err)
			rest = 5 * quiet
		}
		if tidy && !s.Merging() && !s.Flooded() {
			s.putOff.Store(false)
		}
	}
}

// imports reports whether a merge has lately brought a partition a large block. To merge its layers then would lose their cold maps.
func (s *Scheduler) imports(p record.Partition) bool {
	at := s.partitions[p].arrived.Load()
	return at != nil && time.Since(*at) < longestDeferral && s.Merging()
}

func (s *Scheduler) eachUntended(ctx context.Context, tidy bool, tend func(*picture.Partition) error) error {
	var g errgroup.Group
	g.SetLimit(s.Tenders)
	for _, p := range record.AllPartitions() {
		if part := s.Picture.Partition(p); !s.defers(p) && !s.imports(p) && part.Untended(tidy) && ctx.Err() == nil {
			g.Go(func() error {
				defer s.ToTend()()
				return tend(part)
			})
		}
	}
	return g.Wait()
}

// auditEvery is the wait before each partition's audit at a store that holds them all, so that all have had one within an hour of a merge.
const auditEvery = threshold.AuditEvery

// audit checks against this store's own logs the layers that are picture.Partition.Unchecked.
func (s *Scheduler) audit(ctx context.Context) {
	// A store of a large network has few, and would otherwise check them all while the others still merge.
	every := func() time.Duration {
		held := len(record.PartitionsWhere(s.Holds))
		return auditEvery * time.Duration(record.Partitions/cmp.Or(held, record.Partitions))
	}
	for next := record.Partition(0); host.Pause(ctx, every(), nil); {
		if s.Merging() {
			continue
		}
		for range record.Partitions {
			part := s.Picture.Partition(next)
			if next++; part.Unchecked() {
				done := s.ToAudit()
				_ = part.Audit() // it stays unchecked, and has another turn
				done()
				break
			}
		}
	}
}
