package ingest

import (
	"context"
	"slices"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// A warning that cannot be checked for want of a majority is held at home. SendDebts checks it later, and saves a shareable twin.

// awaitsCheck is the attribute of a second note that such a warning gets.
const awaitsCheck = "unchecked"

func (s *Service) holdUnchecked(row *Row) {
	s.keep(row)
	row.Awaits, row.unchecked = true, true
}

// uncheckedBy returns a test for those warnings, given their thing's notes.
func uncheckedBy(notes []record.Record) func(record.Record) bool {
	ids := map[string]bool{}
	for _, note := range notes {
		if note.Attribute == awaitsCheck {
			ids[note.Value.Text] = true
		}
	}
	return func(r record.Record) bool { return r.HomeOnly && len(ids) > 0 && ids[r.ID().String()] }
}

// keepWithdrawalsOfUnchecked keeps at home a withdrawal that takes back such a warning and nothing shareable, since the warning may be a secret.
func (all *decisions) keepWithdrawalsOfUnchecked(held replica, rows []*writes.Row) error {
	for i, row := range rows {
		if row.HomeOnly || !homeonly.Withdraws(&row.Record) || row.Flags.Has(writes.Vouched) {
			continue
		}
		notes, err := held.shard.History(keepingsOf(row.Thing))
		if err != nil {
			return err
		} else if !slices.ContainsFunc(notes, func(note record.Record) bool { return note.Attribute == awaitsCheck }) {
			continue
		}
		history, err := held.shard.History(row.Thing)
		if err != nil {
			return err
		}
		isUnchecked := uncheckedBy(notes)
		if slices.ContainsFunc(history, func(r record.Record) bool {
			return r.Attribute == row.Attribute && r.Teller.Source == row.Teller.Source && isUnchecked(r)
		}) && !homeonly.NewThing(held.shard.Picture.Policy(), history).TakesBackShareable(&row.Record) {
			all.of(i).Kept = true
		}
	}
	return nil
}

// uncheckedQuery returns those of some things' held warnings that their own things would now let cross.
var uncheckedQuery = store.Query[[]string, []heldRecord]{
	Name: "unchecked",
	Run: func(_ context.Context, shards []store.Shard, things []string) (all []heldRecord, _ error) {
		for _, thing := range things {
			notes, err := shards[0].History(keepingsOf(thing))
			if err != nil {
				return nil, err
			}
			history, err := shards[0].History(thing)
			if err != nil {
				return nil, err
			}
			all = append(all, heldBackOf(shards[0], history, nil, uncheckedBy(notes))...)
		}
		return all, nil
	},
}

// releaseUnchecked checks the held warnings of some things of one partition, and shares those that pass. What fails is found again next time.
// It reports whether one repeats a report that may since have been lost, and so needs an officer.
func (s *Service) releaseUnchecked(ctx context.Context, p record.Partition, things []string) (waiting bool) {
	if len(things) == 0 || s.store.Lost(p) != nil {
		return false
	}
	replies, fresh, err := uncheckedQuery.Ask(ctx, s.store, []record.Partition{p}, false, things)
	if err != nil || fresh.Unconfirmed {
		return false
	}
	var twins rows
	var citations []citing
	var cited []homeonly.Citation
	for _, h := range slices.Concat(replies...) {
		one, err := h.Record.Unpack()
		if err != nil {
			return false
		}
		twin := new(Row)
		twin.Record, twin.Partition = one[0].Shareable(), p
		twins, citations, cited = append(twins, twin), append(citations, citing{twin, h.Elsewhere}), append(cited, h.Elsewhere...)
	}
	home, unconfirmed, unread := s.findCited(ctx, cited)
	lost, err := s.mayRepeatALoss(ctx, citations)
	for _, c := range citations {
		if len(c.cited) > 0 && (unread != nil || err != nil || unconfirmed) {
			c.Err = errUnconfirmed
		} else if c.Kept = slices.ContainsFunc(c.cited, func(name homeonly.Citation) bool { return home[name] }); !c.Kept && lost[c.Row] {
			c.Kept, waiting = true, true
		}
	}
	isFree := func(row *Row) bool { return !row.Kept }
	s.keepRetold(ctx, nil, twins.where(isFree).where(mayRetell))
	var free []record.Record
	for _, twin := range twins.where(isFree) {
		free = append(free, twin.Record)
	}
	s.store.Save(ctx, free)
	return waiting
}
