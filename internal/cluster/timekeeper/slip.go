package timekeeper

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// An era keeps the labels of its founding, though the wall clocks were slow then, as they often are after a power cut.

// A slip is a timeline.Slip of the statement's era.
type slip struct{ At, MS int64 }

const (
	// slipStep is the least change worth recording, since each has every fact judged again.
	slipStep = 2 * time.Minute
	// slipRest is how long a member whose wall clock is alone in differing leaves the others unasked.
	slipRest = 30 * time.Second
)

// watchWallClocks publishes what most members' wall clocks show, whenever that is news. It makes no call
// unless this member's own suggests some, and none for a while after the others have not borne that out.
func (k *Keeper) watchWallClocks(ctx context.Context, suggests func(era) bool, measure func(context.Context, era) (news *statement, measured bool)) {
	for await(ctx, 0, k.tended.Wait(), nil) {
		e, _ := k.currentEra()
		if !slices.Contains(e.Members, k.c.Identity.Node) || !suggests(e) {
			continue
		}
		switch news, measured := measure(ctx, e); {
		case !measured:
		case news == nil:
			host.Sleep(ctx, slipRest)
		default:
			if err := k.publish(ctx, *news); err != nil {
				k.c.Log.Debug("record what the wall clocks show", "error", err)
			}
		}
	}
}

// watchLabels records the era's slip whenever it has changed.
func (k *Keeper) watchLabels(ctx context.Context) {
	k.watchWallClocks(ctx, func(e era) bool {
		now, known := k.ExactEstimate()
		return known && now.Era == e.ID && k.slipDiffers(e, k.c.Clock.Wall().Sub(now.Label()))
	}, func(ctx context.Context, e era) (*statement, bool) {
		found, measured := k.measureSlip(ctx, e)
		if !k.slipDiffers(e, time.Duration(found.MS)*time.Millisecond) {
			return nil, measured
		}
		return &statement{Format: format, Era: e.ID, Slip: &found}, measured
	})
}

// noteStep follows each correction of this member's clock. The caller holds k.mu, as for gained.
func (k *Keeper) noteStep(in record.Era, step time.Duration) {
	if in > k.steeredIn {
		k.steeredIn, k.steered = in, 0
	}
	if in == k.steeredIn {
		k.steered += step
	}
}

// gained returns by how much this member's counter has run ahead of an era.
func (k *Keeper) gained(on record.Era) time.Duration {
	if on != k.steeredIn {
		return 0
	}
	return max(-k.steered, 0)
}

func (k *Keeper) slipDiffers(e era, ahead time.Duration) bool {
	return (max(ahead, 0) - time.Duration(k.Order().Slip(k.key(e.ID)))*time.Millisecond).Abs() > slipStep
}

// measureSlip returns by how much, at least, a majority of the members' wall clocks is ahead of the era's labels.
func (k *Keeper) measureSlip(ctx context.Context, e era) (_ slip, measured bool) {
	began, majority := k.c.Clock.Mono(), placement.Majority(len(e.Members))
	live := k.survey(ctx, e.Members, len(e.Members))
	r := k.read(ctx, e.ID, e.Members, style{patience: tight})
	if !r.ok() || len(live) < majority || k.c.Clock.Mono()-began > slipStep/4 {
		return slip{}, false
	}
	walls, now := make([]int64, len(live)), r.agreed().Hi
	for i, member := range live {
		walls[i] = member.resp.WallMS - member.resp.Gained.Milliseconds() // a counter that races takes its wall clock along
	}
	slices.Sort(walls)
	ahead := time.UnixMilli(walls[len(walls)-majority]).Sub(e.ID.Label(now))
	return slip{now.Milliseconds(), min(max(ahead, 0), maxHeadStart).Milliseconds()}, true
}
