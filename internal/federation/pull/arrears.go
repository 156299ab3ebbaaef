package pull

import (
	"sync/atomic"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// arrears notices that a relayed origin's inventories keep coming, and the records that they list do not, whatever the cause.
// It is no stall while some long wait is getting shorter, or a relay has offered the records: its own importer then watches them.
type arrears struct {
	waits   map[record.Partition]wait
	moved   time.Time
	stalled atomic.Int64 // the partitions that stand still
}

// A wait is that of one partition for its oldest goal.
type wait struct {
	goal    watermark.Point
	since   time.Time
	lacking int
	chain   *summarysync.Chain
}

func (pl *Puller) noteArrears(r *relaying, origin string, led []record.Partition) {
	const long = stallAfter / 3
	a, now := &r.arrears, time.Now()
	if state := pl.Board.State(); !pl.Catalog.IsRelayed(origin) || state.Paused(origin) || state.Withholds(origin, pl.home) {
		led = nil
	}
	waits := map[record.Partition]wait{}
	var overdue []record.Partition
	for _, p := range led {
		was, waited := a.waits[p]
		oldest := r.debts[p].oldest
		if !waited && oldest.at == (watermark.Point{}) {
			continue
		}
		is := wait{oldest.at, was.since, frontier.Count(oldest.needs), pl.Summaries.Chain(summarysync.Key{Origin: origin, Partition: p})}
		if waited && is != was && now.Sub(was.since) >= long {
			a.moved = now
		}
		if is.goal != was.goal {
			is.since = now
		}
		if is.goal == (watermark.Point{}) {
			continue
		}
		if waits[p] = is; now.Sub(is.since) >= stallAfter && now.Sub(a.moved) >= stallAfter {
			overdue = append(overdue, p)
		}
	}
	var stalled int64
	if a.waits = waits; len(overdue) > 0 {
		offered := pl.offeredBy(origin)
		for _, p := range overdue {
			if offered[p] == 0 {
				stalled++
			}
		}
	}
	a.stalled.Store(stalled)
}
