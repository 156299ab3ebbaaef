package past

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/past/checkpoints"
)

// An era is labelled by the wall clocks at its founding. If those were behind the labels of the era before, both bore some labels.

// A stretch is the labels that an era bore, in Unix milliseconds.
type stretch struct {
	era      record.Era
	from, to int64
}

func (e stretch) timeOf(label time.Time) Time {
	return Time{Era: e.era, MS: label.UnixMilli() - e.era.LabelMS(0)}
}

// stretches are those of a network's eras, oldest first. The last ends at the present.
type stretches []stretch

func (s *Service) stretches(now timeline.Instant) (all stretches) {
	born, left := map[record.Era]int64{now.Era: min(now.MS, 0)}, map[record.Era]int64{now.Era: now.MS}
	for _, c := range s.store.Keeper.Evidence().Crossings {
		if !c.OneWay || c.A.Network != now.Network {
			continue
		}
		if last, known := left[c.A.Era]; c.A.Era != now.Era && (!known || c.Sent > last) {
			left[c.A.Era] = c.Sent
		}
		born[c.B.Era] = min(born[c.B.Era], c.Latest)
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.eras(now.EraKey)), func(a, b timeline.EraKey) int { return cmp.Compare(a.Era, b.Era) }) {
		zero := key.Era.LabelMS(0)
		e := stretch{key.Era, zero, math.MinInt64}
		if ms := born[key.Era]; ms < 0 {
			e.from += ms - checkpoints.CallTimeout.Milliseconds()
		}
		if ms, known := left[key.Era]; known {
			e.to = zero + ms
		}
		for i := range all {
			if all[i].to > e.from+checkpoints.LookEvery.Milliseconds() && all[i].to == all[i].era.LabelMS(0)+left[all[i].era] {
				all[i].to += checkpoints.CallTimeout.Milliseconds() // a store saves its time only every few seconds
			}
		}
		all = append(all, e)
	}
	return all
}

// first returns the first time that bore a label, and how many eras did. If none did, it is last.
func (all stretches) first(label time.Time) (t Time, bearers int) {
	t = all.last(label)
	for _, e := range slices.Backward(all) {
		if ms := label.UnixMilli(); e.from <= ms && ms <= e.to {
			t, bearers = e.timeOf(label), bearers+1
		}
	}
	return t, bearers
}

// last returns the time of a label in the last era that had begun by then, or zero.
func (all stretches) last(label time.Time) (t Time) {
	for _, e := range all {
		if e.from <= label.UnixMilli() {
			t = e.timeOf(label)
		}
	}
	return t
}

// onset returns a time before which no era had reached a label.
func (all stretches) onset(label time.Time) Time {
	last := all.last(label)
	for _, e := range all {
		if e.to >= label.UnixMilli() && e.era < last.Era {
			return e.timeOf(label)
		}
	}
	return last
}

// eras returns this network's own, among them one that is given.
func (s *Service) eras(now timeline.EraKey) map[timeline.EraKey]bool {
	eras := map[timeline.EraKey]bool{now: true}
	for _, crossing := range s.store.Keeper.Evidence().Crossings {
		for _, e := range []timeline.EraKey{crossing.A, crossing.B} {
			if e.Network == now.Network {
				eras[e] = true
			}
		}
	}
	return eras
}

// resumed returns the time since which the network has run with no stop, given the present.
func (s *Service) resumed(now Time) Time {
	present, first := s.Instant(now).EraKey, now.Era
	for e := range s.eras(present) {
		if _, measured := s.store.Keeper.Order().Floor(e, 0, present); measured {
			first = min(first, e.Era)
		}
	}
	for _, gap := range s.store.Keeper.Order().Gaps(present.Network) { // the eras on either side of one may be related, if it was measured
		if gap.To.Era <= now.Era {
			first = max(first, gap.To.Era)
		}
	}
	if first == now.Era && now.MS <= 0 { // an era begins below zero if the wall clocks were set back
		return Time{Era: first, MS: now.MS - checkpoints.CallTimeout.Milliseconds()}
	}
	return Time{Era: first}
}

// Since returns the time of a label for a follower of the change feed, and whether the policy is still that of then. Of two such times it is the first.
func (s *Service) Since(ctx context.Context, label time.Time, stale bool) (t Time, samePolicy bool, _ error) {
	s.store.Keeper.AwaitEstimate(ctx)
	now, timed := s.store.Keeper.Estimate()
	if !timed {
		return t, false, fmt.Errorf("%w: this store does not know the time", rpc.ErrUnavailable)
	}
	eras := s.stretches(now)
	if _, bearers := eras.first(label); bearers == 0 && label.After(now.Label()) {
		return t, false, fmt.Errorf("%w: since: is still to come; this network's time is %s", rpc.ErrRefused, now.Label().Format(time.RFC3339))
	}
	t, known := eras.onset(label), new(answer.Known)
	then, err := s.charterAt(ctx, t, stale, known)
	return t, err == nil && !known.Unsure && then.Policy.Version == s.store.Policy().Version, nil
}
