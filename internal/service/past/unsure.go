package past

import (
	"context"
	"errors"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
)

// A partition may have no checkpoint of the moment at which a merge began: the cut was short, or was only a stall, or some
// partition had no majority. Records of its next checkpoint are then *unsure*: they came with the merge, or up to ten minutes before.
// So are the revocations of the journal's next entry.

// UnsureRecords returns those of a When's merges, about some things or for nil about all.
func (s *Service) UnsureRecords(shard store.Shard, w When, things []string) (all []logstore.Excerpt, _ error) {
	for _, cut := range w.Cuts {
		before, err := s.Find(shard, cut.After)
		if err != nil {
			return nil, err
		}
		began := s.lastRunning(cut.After)
		unsure := frontier.Of(before.Maybe).Only(func(log frontier.Log) bool { return log.Origin == cut.Network })
		if s.Instant(before.At) == began || len(unsure) == 0 {
			continue
		}
		end, err := s.End(shard, w)
		if err != nil {
			return nil, err
		}
		if len(before.MaybeSummarised) == 0 { // what had not come by the end did not come before the cut
			unsure = frontier.Of(unsure.Minus(frontier.Of(unsure.Minus(end.Held))))
		} else if _, unsure, err = checkpoints.Without(shard, end.Held, []Since{cut}); err != nil { // a summary may end inside a block, so only the stamps tell
			return nil, err
		}
		excerpts, err := shard.Excerpts(unsure, things)
		if errors.Is(err, logstore.ErrInexact) {
			excerpts, err = s.unsureAround(shard, w, before.Held, unsure, began, things)
		}
		if err != nil {
			return nil, WhyInexact(shard, nil, err)
		}
		for _, e := range excerpts {
			all = append(all, s.savedBy(e, began))
		}
	}
	return all, nil
}

// unsureAround returns the unsure records of a replica whose blocks mix them with others, as after it was refilled.
// So that a merge's changes are the same whoever gives them, it doubts more than those only if no replica can do better.
func (s *Service) unsureAround(shard store.Shard, w When, before, unsure frontier.Frontier, began timeline.Instant, things []string) ([]logstore.Excerpt, error) {
	around, err := shard.Around(unsure)
	if err != nil {
		return nil, err
	}
	earlier, _, err := s.excerptsByStamps(shard, w, frontier.Of(around.Minus(frontier.Of(around.Minus(before)))), things)
	had := map[stamped]bool{}
	if err == nil {
		err = checkpoints.EachIn(earlier, func(r *record.Record) { had[stamped{r.Sum(), r.Stamp}] = true })
	}
	if err != nil {
		return nil, err
	}
	excerpts, err := shard.Excerpts(around, things)
	for i := range excerpts {
		excerpts[i] = s.savedBy(checkpoints.Only(excerpts[i], func(r *record.Record) bool { return !had[stamped{r.Sum(), r.Stamp}] }), began)
	}
	if err != nil || w.Rough {
		return excerpts, err
	}
	left, err := checkpoints.ThingsOf(excerpts)
	if len(left) > 0 {
		err = logstore.ErrInexact
	}
	return nil, err
}

// savedBy leaves out the records whose stamps show that they had not been saved by some time, even at their origin.
func (s *Service) savedBy(e logstore.Excerpt, t timeline.Instant) logstore.Excerpt {
	order := s.store.Keeper.Order()
	return checkpoints.Only(e, func(r *record.Record) bool { return !savedAfter(order, e.Log.Origin, r, t) })
}

// savedAfter reports whether a record's stamp shows that. A stamp ends no later than the report's arrival at its origin.
func savedAfter(order *timeline.Order, origin string, r *record.Record, t timeline.Instant) bool {
	saved, related := order.Floor(timeline.EraKey{Network: origin, Era: r.Stamp.Era}, checkpoints.TimeOf(r).MS, t.EraKey)
	return related && saved > t.MS+checkpoints.LookEvery.Milliseconds() && r.Stamp.Latest != record.NoLatest
}

// mayHaveCome reports whether any of some records that no checkpoint dates may have come by a time. Unless things is nil, it looks only at theirs.
func (s *Service) mayHaveCome(shard store.Shard, undated []frontier.Span, things []string, t Time) (may bool) {
	excerpts, err := s.unlessSavedAfter(shard, frontier.Of(undated), things, t)
	for i := 0; i < len(excerpts) && err == nil && !may; i++ {
		err = excerpts[i].Things(func([]record.Record) bool {
			may = true
			return false
		})
	}
	return may || err != nil
}

// unlessSavedAfter returns some records, and any that cannot be told from them, but for those that savedBy leaves out.
func (s *Service) unlessSavedAfter(shard store.Shard, some frontier.Frontier, things []string, t Time) ([]logstore.Excerpt, error) {
	around, err := shard.Around(some)
	if err != nil {
		return nil, err
	}
	excerpts, err := shard.Excerpts(around, things)
	for i := range excerpts {
		excerpts[i] = s.savedBy(excerpts[i], s.Instant(t))
	}
	return excerpts, err
}

// UnsureRevocations returns the sources that a When's policy trusts, though they may have been revoked before its merges.
func (s *Service) UnsureRevocations(ctx context.Context, w When, former *verdict.Policy) (map[verdict.Source]bool, error) {
	unsure := map[verdict.Source]bool{}
	for _, cut := range w.Cuts {
		var next *record.Record
		if _, err := readJournal(ctx, s.store, documentsThing, documentsFormat, w.Stale, func(_ documentsEntry, r *record.Record) {
			if next == nil && checkpoints.TimeOf(r).Compare(cut.After) > 0 {
				next = r
			}
		}); err != nil {
			return nil, err
		}
		if next == nil || !checkpoints.MayPrecede(next, cut.After) {
			continue
		}
		then, err := s.charterAt(ctx, checkpoints.TimeOf(next), w.Stale, new(answer.Known))
		if err != nil {
			return nil, err
		}
		for _, source := range then.Policy.Revoked {
			if source.Network == cut.Network {
				unsure[source] = true
			}
		}
	}
	for _, source := range former.Revoked {
		delete(unsure, source)
	}
	return unsure, nil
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
