package past

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
)

const (
	// stalledAfter is the age of an import point at which a partner's reports have stopped coming, even if its link seems up.
	stalledAfter = time.Minute
	// standsAfter is how many looks must find a point unmoved, for the same to hold. On a healthy path it moves with each heartbeat.
	standsAfter = int(2 * watch.Heartbeat / lookEvery)
	// relayDelay is how many more a relay may add.
	relayDelay = int(watch.Heartbeat / lookEvery)
)

// An inflow is what a store's looks have shown of one partner's reports.
type inflow struct {
	point                   watermark.Point
	cutOff, stalled, stands bool
	unmoved                 int  // looks since the point moved
	moved, inReach          Time // when it last did, and when the partner was last not cut off
}

func cutOff(i answer.Import) bool { return i.Link != route.Up && !i.Relayed }

// pointOf takes what this store has just labelled.
func pointOf(shown answer.Import) watermark.Point {
	point, _ := watermark.Parse(shown.AsOf, shown.Era)
	point.Carried = shown.Carried
	return point
}

// inflowOf adds a look to those before.
func (s *Service) inflowOf(network string, shown answer.Import, was inflow) inflow {
	is, now := was, s.lately()
	is.point, is.cutOff = pointOf(shown), cutOff(shown)
	theirs, related := s.store.Keeper.Order().Floor(s.Instant(now).EraKey, now.MS, timeline.EraKey{Network: network, Era: is.point.Era})
	is.stalled = !related || theirs-is.point.MS > stalledAfter.Milliseconds()
	if is.unmoved++; is.point != was.point || is.moved == (Time{}) {
		is.unmoved, is.moved = 0, now
	}
	if is.stands = is.unmoved >= standsAfter; shown.Relayed {
		is.stands = is.unmoved >= standsAfter+relayDelay
	}
	if !is.cutOff || is.inReach == (Time{}) {
		is.inReach = now
	}
	return is
}

func (f inflow) stopped() bool { return f.cutOff || f.stalled || f.stands }

func (f inflow) movedFrom(was inflow) bool {
	return was.point != watermark.Point{} && f.point != was.point
}

// leaptFrom reports whether the point has made up for a cut. A relay goes on passing older points as a cut begins, so
// the leap can be longer than the stand. After no stand at all, a short leap is only a step of the clocks.
func (f inflow) leaptFrom(was inflow) bool {
	leap := time.Duration(f.point.MS-was.point.MS) * time.Millisecond
	late := time.Duration(was.unmoved)*lookEvery > watch.Heartbeat
	return f.movedFrom(was) && (f.point.Era != was.point.Era || leap > stalledAfter || late && leap > 3*watch.Heartbeat)
}

// comeAgain reports whether the reports of a merge have begun to come. A link that stays up shows nothing, since the stores behind it
// may be dead. Nor does a point that moves, unless it passes the merge's beginning: what was under way at a cut still moves it.
func (s *Service) comeAgain(m *Merge, was, is inflow) bool {
	ours, related := s.store.Keeper.Order().Floor(timeline.EraKey{Network: m.Network, Era: is.point.Era}, is.point.MS, s.Instant(m.Began).EraKey)
	return was.cutOff && !is.cutOff || related && ours > m.Began.MS || is.leaptFrom(was) || is.movedFrom(was) && (is.point.Carried || !is.cutOff)
}

// longSince reports whether more than a flap or a delay has followed a time.
func (s *Service) longSince(t Time) bool {
	now := s.lately()
	return now.Era > t.Era || now.MS-t.MS > stalledAfter.Milliseconds()
}

// linked returns the partners whose links are up.
func (s *Service) linked() []string {
	return slices.DeleteFunc(slices.Clone(s.store.Board.State().Partners()), func(p string) bool { return s.store.Routes.Link(p) != route.Up })
}

// awaitLook waits for the next look, and reports whether ctx is still live. A link that goes down is looked at at once,
// so that even a short cut gets checkpoints of its moment. linked is how many were up at the last look.
func (s *Service) awaitLook(ctx context.Context, linked *int) bool {
	for due := time.After(lookEvery); ; {
		changed, were := s.store.Routes.Changed(), *linked
		if *linked = len(s.linked()); *linked < were {
			return ctx.Err() == nil
		}
		select {
		case <-changed:
		case <-due:
			return ctx.Err() == nil
		case <-ctx.Done():
			return false
		}
	}
}
