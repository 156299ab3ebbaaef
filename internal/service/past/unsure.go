package past

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
)

// A partition may have no checkpoint of the moment at which a merge began: the cut was short, or was only a stall, or some
// partition had no majority. Records of its next checkpoint are then *unsure*: they came with the merge, or up to ten minutes before.
// So the merge's end is compared with several earlier pictures, and each fact is listed with the gravest of its changes.

// An Assumption says which unsure records had come before a merge.
type Assumption uint8

const (
	noneHadCome Assumption = iota
	allHadCome
	hazardsHadCome // so that one unsure record cannot hide another that it lifts
)

// assumed returns the unsure records that a When takes to have come, about some things or for nil about all.
func (s *Service) assumed(shard store.Shard, w When, policy *verdict.Policy, things []string) (all []logstore.Excerpt, _ error) {
	for i := 0; i < len(w.Cuts) && w.Assume != noneHadCome; i++ {
		cut := w.Cuts[i]
		before, err := s.find(shard, cut.After)
		if err != nil {
			return nil, err
		}
		order, began := s.store.Keeper.Order(), s.lastRunning(cut.After)
		if s.Instant(before.at) == began {
			continue
		}
		unsure := frontier.Of(before.maybe).Only(func(log frontier.Log) bool { return log.Origin == cut.Network })
		excerpts, err := excerptsOf(shard, frontier.Of(unsure.Minus(frontier.Of(before.maybeSummarised))), things, nil)
		if err != nil {
			return nil, err
		}
		for _, e := range excerpts {
			all = append(all, only(e, func(r *record.Record) bool {
				saved, related := order.Floor(timeline.EraKey{Network: cut.Network, Era: r.Stamp.Era}, timeOf(r).MS, began.EraKey)
				return (!related || saved <= began.MS+lookEvery.Milliseconds()) &&
					(w.Assume == allHadCome || policy.Rule(r.Thing, r.Attribute).Sense(r.Value).Warns())
			}))
		}
	}
	return all, nil
}

// lastRunning returns a time, or if the network resumed then, the end of its run before.
func (s *Service) lastRunning(t Time) timeline.Instant {
	for _, gap := range s.store.Keeper.Order().Gaps(s.store.Identity.Network) {
		if t.MS == 0 && gap.To.Era == t.Era {
			return gap.From
		}
	}
	return s.Instant(t)
}

func only(e logstore.Excerpt, wanted func(*record.Record) bool) logstore.Excerpt {
	things := e.Things
	e.Things = func(yield func([]record.Record) bool) error {
		return things(func(run []record.Record) bool {
			run = slices.DeleteFunc(slices.Clone(run), func(r record.Record) bool { return !wanted(&r) })
			return len(run) == 0 || yield(run)
		})
	}
	return e
}

// allowForUnsure adds to a partition's changes those that other assumptions give. It takes the statesOf the merge's end.
func (s *Service) allowForUnsure(ctx context.Context, shard store.Shard, w When, policy *verdict.Policy, grouped []string, end, changes []Change) ([]Change, error) {
	w.Assume = allHadCome
	excerpts, err := s.assumed(shard, w, policy, nil)
	if err != nil {
		return nil, err
	}
	things, err := thingsOf(excerpts)
	if things = union(things, grouped); err != nil || len(things) == 0 || len(w.Cuts) == 0 {
		return changes, err
	}
	end = slices.DeleteFunc(end, func(c Change) bool {
		_, wanted := slices.BinarySearch(things, c.Key.Thing)
		return !wanted
	})
	for _, w.Assume = range []Assumption{allHadCome, hazardsHadCome} {
		before, _, err := s.rebuild(ctx, shard, w, things, grouped)
		if err != nil {
			return nil, err
		}
		was, err := statesOf(before, things)
		if err != nil {
			return nil, err
		}
		changes = append(changes, differences(policy, was, end)...)
	}
	slices.SortStableFunc(changes, func(a, b Change) int { return a.Compare(b.Position) })
	listed := map[answer.Key]bool{}
	return slices.DeleteFunc(changes, func(c Change) bool {
		again := listed[c.Key]
		listed[c.Key] = true
		return again
	}), nil
}
