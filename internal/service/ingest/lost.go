package ingest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/store"
)

// A repeat whose original has yet to come crosses. But after a loss, an original that is not held may have been saved as
// home-only, and read. Such a repeat is held: it stays at home until an officer releases it, or its original comes and is shareable.

var alarmRepeatHeld = alarm.Declare("repeat_held", alarm.Ticket)

// lastLoss returns the date of a partition's latest declared loss, or the zero time.
func (s *Service) lastLoss(p record.Partition) time.Time { return store.LastLoss(s.store, p) }

// A missing report is the original of a repeat, and is not known to be held on the repeat's thing.
type missing struct {
	Name homeonly.Citation
	Loss int64 // when its partition last lost data, in Unix milliseconds
}

// mayRepeatALoss returns the rows whose originals may have gone in a declared loss.
func (s *Service) mayRepeatALoss(ctx context.Context, citations []citing) (map[*Row]bool, error) {
	var repeats rows
	var originals []missing
	for _, c := range citations {
		if loss := s.lastLoss(c.Partition); !loss.IsZero() && !c.Flags.Has(writes.Vouched) {
			if name, is := homeonly.OriginalOf(&c.Record); is && slices.Contains(c.cited, name) {
				repeats, originals = append(repeats, c.Row), append(originals, missing{name, loss.UnixMilli()})
			}
		}
	}
	if repeats == nil {
		return nil, nil
	}
	spared, _, err := sparedQuery.Ask(ctx, s.store, nil, false, originals)
	doubtful := map[*Row]bool{}
	for _, row := range repeats {
		doubtful[row] = true
	}
	for _, i := range slices.Concat(spared...) {
		delete(doubtful, repeats[i])
	}
	return doubtful, err
}

// sparedQuery returns the indexes of the reports that no loss has taken. Either one is held, under
// another id of its thing, or its boot made a report with a lower number after the loss.
var sparedQuery = store.Query[[]missing, []int]{
	Name: "spared",
	Run: func(_ context.Context, shards []store.Shard, asked []missing) (spared []int, _ error) {
		upTo, byBoot := map[string]uint64{}, map[[2]string][]int{}
		for i, m := range asked {
			boot := [2]string{m.Name.Source, m.Name.Boot}
			upTo[boot[0]], byBoot[boot] = max(upTo[boot[0]], m.Name.Seq), append(byBoot[boot], i)
		}
		look := func(run []record.Record) {
			for _, r := range run {
				if boot := [2]string{r.Teller.Source, r.Teller.Boot}; len(byBoot[boot]) > 0 {
					byBoot[boot] = slices.DeleteFunc(byBoot[boot], func(i int) bool {
						shows := asked[i].isSparedBy(&r)
						if shows {
							spared = append(spared, i)
						}
						return shows
					})
				}
			}
		}
		for i := 0; i < len(shards) && len(spared) < len(asked); i++ {
			if err := shards[i].LatelyFrom(upTo, look); err != nil {
				return nil, err
			}
		}
		return spared, nil
	},
}

// isSparedBy takes a record of the missing report's boot.
func (m missing) isSparedBy(r *record.Record) bool {
	at := r.Stamp
	return r.Seq == m.Name.Seq || r.Seq < m.Name.Seq && at.Bounded() && at.Era.LabelMS(at.Earliest) > m.Loss
}

// apartFromHeld parts a thing's history into its held repeats and withdrawals, and the rest. Such a report is no known secret, so it keeps nothing else at home.
func apartFromHeld(shard store.Shard, history []record.Record) (held, rest []record.Record, _ error) {
	if !slices.ContainsFunc(history, mayAwait) {
		return nil, history, nil
	}
	notes, err := shard.History(keepingsOf(history[0].Thing))
	awaits := keptBy(notes)
	for _, r := range history {
		if mayAwait(r) && awaits[r.ID().String()] && !homeonly.HasSecretOriginal(&r, history) {
			held = append(held, r)
		} else {
			rest = append(rest, r)
		}
	}
	return held, rest, err
}

func mayAwait(r record.Record) bool {
	return r.HomeOnly && (r.Extra != nil && (r.Extra.Repeats != "" || r.Extra.Bulletin != "" || r.Extra.Cites != "") || homeonly.Withdraws(&r))
}

// heldRepeats names those of a partition.
func heldRepeats(shard store.Shard) (names homeonly.Index, unread error) {
	err := eachHeldThing(shard, func(history []record.Record) {
		held, _, err := apartFromHeld(shard, history)
		unread = cmp.Or(unread, err)
		for i := range held {
			names.Add(&held[i])
		}
	})
	return names, cmp.Or(err, unread)
}

// tellOfHeldRepeats raises the alarm, or ends it. The alarm names no thing, since that may be the secret.
func (s *Service) tellOfHeldRepeats(some bool) {
	const subject = "repeats"
	if !some {
		s.store.Alarms.Clear(alarmRepeatHeld, subject)
		return
	}
	s.store.Alarms.Raise(alarmRepeatHeld, subject,
		"A repeat is held at home, or a withdrawal, since its original may have been a home-only report that was lost. Read 'entente held-back list', and release each or rule on its fact.")
}
