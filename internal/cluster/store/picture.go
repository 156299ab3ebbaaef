package store

import (
	"cmp"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
)

var alarmPictureWrong = alarm.Declare("picture_wrong", alarm.Page)

func (s *Store) openPicture() {
	for p := range s.judging.turns {
		s.judging.turns[p] = make(chan struct{}, 1)
	}
	s.picture = picture.Open(picture.Config{
		Disk: s.Disk, Logs: pictureLogs{s}, Spoiled: s.noteSpoiled, Limits: s.PictureLimits.Scaled(s.Budget.Scale),
		Now: func() timeline.Instant { now, _ := s.Keeper.Estimate(); return now },
	}, s.Board.State().Policy(s.Keeper.Order()))
}

// pictureLogs is the ledger, which is opened after the picture.
type pictureLogs struct{ store *Store }

func (l pictureLogs) Frontier(p record.Partition) frontier.Frontier {
	return l.store.ledger.Frontier(p)
}

func (l pictureLogs) Replay(span frontier.Span, yield func(frontier.Span, logstore.Things) error) error {
	return l.store.ledger.Replay(span, yield)
}

func (s *Store) noteSpoiled(p record.Partition, why error) {
	if errors.Is(why, picture.ErrWrong) {
		s.Alarms.Note(alarmPictureWrong, "picture", "In partition %d, %v. %s has rebuilt it from its own logs, but may have given wrong answers. "+
			"Check the memory of that partition's stores, and that they run one release.", p, why, s.name)
	} else {
		s.Log.Warn("rebuilding a partition's picture from the logs", "partition", p, "why", why)
	}
}

// tendPicture keeps the picture's runs few, and saves them. It tidies when writes
// have paused, and otherwise once in a while.
func (s *Store) tendPicture() {
	const quiet, inAMerge, tidyEvery = 2 * time.Second, 20 * time.Second, 5 * time.Minute
	var arrived int64
	lastArrival, tended, tidied, due := time.Now(), time.Now(), time.Now(), true
	for rest := time.Duration(0); host.Pause(s.ctx, rest, nil); {
		if n := s.activity.appended.Load() + s.activity.imported.Load(); n != arrived || s.activity.merging() {
			arrived, lastArrival, due = n, time.Now(), true
		}
		tidy := !s.activity.merging() && (due && time.Since(lastArrival) > quiet || time.Since(tidied) > tidyEvery)
		if rest = quiet / 4; tidy {
			tidied, due = time.Now(), false
		} else if !due {
			rest = 2 * quiet
		}
		if s.activity.merging() && time.Since(tended) < inAMerge {
			continue
		}
		tended = time.Now()
		if tidy { // a status would wait for verdicts, and nobody waits for the rest
			_ = s.eachUntended(tidy, func(part *picture.Partition) error { part.Settle(); return nil })
		}
		if err := s.eachUntended(tidy, func(part *picture.Partition) error { return part.Tend(tidy && !s.activity.merging()) }); err != nil {
			s.Log.Warn("the picture is not saved, so a restart will be slow", "why", err)
			rest = 5 * quiet
		}
	}
}

func (s *Store) eachUntended(tidy bool, tend func(*picture.Partition) error) error {
	var g errgroup.Group
	g.SetLimit(s.packCores())
	for _, p := range record.AllPartitions() {
		if part := s.picture.Partition(p); !s.defers(p) && part.Untended(tidy) && s.ctx.Err() == nil {
			g.Go(func() error {
				defer s.reserve(joinBytes)() // a merge of runs is made in memory too
				defer s.activity.packing()()
				return tend(part)
			})
		}
	}
	return g.Wait()
}

// auditEvery is the wait before each partition's audit at a store that holds them all, so that all have had one within an hour.
const auditEvery = threshold.AuditEvery

// auditPicture checks against this store's own logs the layers that are picture.Partition.Unchecked.
func (s *Store) auditPicture() {
	// A store of a large network has few, and would otherwise check them all while the others still merge.
	every := func() time.Duration {
		l := s.layout()
		held := len(record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(s.name, p) }))
		return auditEvery * time.Duration(record.Partitions/cmp.Or(held, record.Partitions))
	}
	for next := record.Partition(0); host.Pause(s.ctx, every(), nil); {
		for range record.Partitions {
			part := s.picture.Partition(next)
			if next++; part.Unchecked() {
				done := s.busy()
				_ = part.Audit() // it stays unchecked, and has another turn
				done()
				break
			}
		}
	}
}
