package past

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
)

// Only its origin knows where in a block each record is. A replica that was refilled can have, in one block, records that had
// come apart. If as many of them are stamped after some time as came after it, those are the ones.

const lacksRecords = "it lacks some of those records, or cannot tell them from later ones"

// Roughly makes a read of the past. If no replica can tell that time's records from later ones, it makes it again, and
// has them guess by the stamps. Whatever then rests on a guess is unsure.
func Roughly(w When, read func(When) error) error {
	err := read(w)
	if w.Rough = true; errors.Is(err, rpc.ErrUnavailable) && strings.Contains(err.Error(), lacksRecords) {
		err = read(w)
	}
	return err
}

// A stamped is one copy of a report.
type stamped struct {
	sum   record.Sum
	stamp record.Stamp
}

// excerptsByStamps is Shard.Excerpts for a frontier that falls inside some blocks. It also returns, in order, the things for which it has guessed.
func (s *Service) excerptsByStamps(shard store.Shard, w When, held frontier.Frontier, things []string) (all []logstore.Excerpt, guessed []string, _ error) {
	for _, entry := range held {
		log := frontier.Frontier{entry}
		excerpts, err := shard.Excerpts(log, things)
		if errors.Is(err, logstore.ErrInexact) {
			var unsure []string
			excerpts, unsure, err = s.logByStamps(shard, w, log, things)
			guessed = append(guessed, unsure...)
		}
		if err != nil {
			return nil, nil, err
		}
		all = append(all, excerpts...)
	}
	return all, sorted.Union(guessed, nil), nil
}

func (s *Service) logByStamps(shard store.Shard, w When, held frontier.Frontier, things []string) (excerpts []logstore.Excerpt, guessed []string, _ error) {
	around, err := shard.Around(held)
	if err != nil {
		return nil, nil, err
	}
	extra := around.Minus(held)
	blurred, err := shard.Around(frontier.Of(extra))
	if err != nil {
		return nil, nil, err
	}
	origin, order := held[0].Log.Origin, s.store.Keeper.Order()
	by, later, doubtful := s.heldBy(w, origin), map[stamped]bool{}, map[stamped]Time{}
	if err := checkpoints.EachRecord(shard, blurred, nil, func(r *record.Record) {
		if savedAfter(order, origin, r, by) {
			later[stamped{r.Sum(), r.Stamp}] = true
			return
		}
		doubtful[stamped{r.Sum(), r.Stamp}] = checkpoints.TimeOf(r)
		if _, wanted := slices.BinarySearch(things, r.Thing); wanted || things == nil {
			guessed = append(guessed, strings.Clone(r.Thing))
		}
	}); err != nil {
		return nil, nil, err
	}
	untold := frontier.Count(extra) - len(later)
	switch {
	case untold == 0:
		guessed = nil
	case !w.Rough:
		return nil, nil, logstore.ErrInexact
	}
	newestFirst := slices.SortedFunc(maps.Keys(doubtful), func(a, b stamped) int {
		return cmp.Or(doubtful[b].Compare(doubtful[a]), cmp.Compare(a.sum.Hi, b.sum.Hi))
	})
	for _, r := range newestFirst[:min(max(untold, 0), len(newestFirst))] {
		later[r] = true
	}
	excerpts, err = shard.Excerpts(around, things)
	for i, e := range excerpts {
		excerpts[i] = checkpoints.Only(e, func(r *record.Record) bool { return !later[stamped{r.Sum(), r.Stamp}] })
	}
	return excerpts, guessed, err
}

// heldBy returns the time by which all that a When has of an origin had come.
func (s *Service) heldBy(w When, origin string) timeline.Instant {
	by := w.At
	for _, since := range w.Without {
		if since.Network == origin && since.After.Compare(by) < 0 {
			by = since.After
		}
	}
	return s.Instant(by)
}
