package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
)

// A recallRequest has, for some things of each partition, the home-only reports of which their shareable records may speak.
type recallRequest map[record.Partition]map[string][]homeonly.Citation

// Share keeps each store from being sent the things of all the others.
func (req recallRequest) Share(parts []record.Partition) recallRequest {
	return store.ShareOf(req, parts)
}

// An outcome is how a thing stands after a recall.
type outcome struct {
	Exposed bool `cbor:",omitempty"` // a shareable record of it still gives one of those reports away
	Pending bool `cbor:",omitempty"` // and may yet be recalled
}

// recall recalls what some notes lead to, whose originals are home-only. With an error it returns the outcomes of the other things.
func (s *Service) recall(ctx context.Context, notes []earlyNote) (map[string]outcome, error) {
	if len(notes) == 0 {
		return nil, nil
	}
	req := recallRequest{}
	for _, note := range notes {
		p := record.PartitionOf(note.Thing)
		if req[p] == nil {
			req[p] = map[string][]homeonly.Citation{}
		}
		req[p][note.Thing] = append(req[p][note.Thing], note.original())
	}
	replies, err := s.recallQuery().AskFirst(ctx, s.store, slices.Sorted(maps.Keys(req)), req)
	outcomes := map[string]outcome{}
	for _, reply := range replies {
		maps.Copy(outcomes, reply)
	}
	return outcomes, err
}

func (s *Service) recallQuery() store.Query[recallRequest, map[string]outcome] {
	return store.Query[recallRequest, map[string]outcome]{
		Name: "recall",
		Run: func(ctx context.Context, shards []store.Shard, req recallRequest) (map[string]outcome, error) {
			outcomes := map[string]outcome{}
			// What is recalled is a secret in its turn.
			for len(shards) > 0 {
				var found []logstore.Placed
				for _, shard := range shards {
					some, err := s.findRecallable(shard, req[shard.Partition], outcomes)
					if found = append(found, some...); err != nil {
						return nil, err
					}
				}
				changed, err := s.recallUncrossed(ctx, shards, found, outcomes)
				if err != nil {
					return nil, err
				}
				shards = slices.DeleteFunc(slices.Clone(shards), func(shard store.Shard) bool { return !changed[shard.Partition] })
			}
			return outcomes, nil
		},
	}
}

func (s *Service) findRecallable(shard store.Shard, things map[string][]homeonly.Citation, outcomes map[string]outcome) ([]logstore.Placed, error) {
	histories, err := shard.Histories(slices.Sorted(maps.Keys(things)))
	if err != nil {
		return nil, err
	}
	wanted := map[string][]record.ID{}
	for thing, originals := range things {
		ids, exposed := homeonly.Exposing(s.store.Policy(), s.home, histories[thing], originals)
		if outcomes[thing] = (outcome{Exposed: exposed}); ids != nil {
			wanted[thing] = ids
		}
	}
	return shard.Recallable(wanted)
}

// recallUncrossed returns the partitions in which it has recalled any of some records. Each is then as if a store had kept it at home
// from the start. No receipt waits for what its source's all-clears are then owed, so that is saved first, with its note of keeping.
func (s *Service) recallUncrossed(ctx context.Context, shards []store.Shard, found []logstore.Placed, outcomes map[string]outcome) (changed record.PartitionSet, _ error) {
	found, err := store.RecallerOf(s.store).Uncrossed(ctx, found)
	if err != nil || found == nil {
		return changed, err
	}
	for _, at := range found {
		outcomes[at.Record.Thing] = outcome{Exposed: true, Pending: true}
	}
	things, err := s.markInTurn(ctx, shards, found)
	if err != nil {
		return changed, err
	}
	for _, thing := range things {
		changed[record.PartitionOf(thing)] = true
	}
	_, _ = s.sendOwed(ctx, things) // for an all-clear that has come meanwhile; SendDebts tries again
	return changed, nil
}

// markInTurn recalls as many of some records as may be now, and returns their things.
func (s *Service) markInTurn(ctx context.Context, shards []store.Shard, found []logstore.Placed) ([]string, error) {
	recaller := store.RecallerOf(s.store)
	defer recaller.Turn(found)()
	marks := recaller.Twins(found)
	notes, things := make([]record.Record, len(marks)), make([]string, len(marks))
	for i, twin := range marks {
		notes[i], things[i] = noteOfKeeping(&twin.Record), twin.Record.Thing
	}
	for _, shard := range shards {
		owed, err := owedOnRecall(shard, s.store.Policy(), marks)
		if notes = append(notes, owed...); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(s.store.Save(ctx, notes)...); err != nil {
		return nil, err
	}
	return things, recaller.Writer.Mark(marks)
}

// noteReinstated has the lookout watch some records anew. Its notes of them may have grown old in the cut, while they passed for recalled.
func (s *Service) noteReinstated(ctx context.Context, records []record.Record) error {
	now, err := s.store.Keeper.Now(ctx) // import points go by the like of this, which a store's wall clock may trail
	if err != nil {
		return err
	}
	minute := now.Era.Label(time.Duration(now.Latest)*time.Millisecond).Unix() / 60
	var notes []record.Record
	for i := range records {
		for _, c := range homeonly.Citations(&records[i], true) {
			if note := newEarlyNote(records[i].Thing, c); c.Source != "" {
				note.Minute = max(note.Minute, minute)
				notes = append(notes, note.record(records[i].Teller))
			}
		}
	}
	return cmp.Or(s.store.Save(ctx, notes)...)
}

// owedOnRecall returns the notices and withdrawals that a shard's things will be owed once some twins have taken their records' places.
func owedOnRecall(shard store.Shard, policy *verdict.Policy, marks []logstore.Placed) (owed []record.Record, _ error) {
	twins, isTwin := map[record.ID]record.Record{}, map[record.ID]bool{}
	var things []string
	for _, at := range marks {
		if at.Span.Log.Partition == shard.Partition {
			twins[at.Record.ShareableID()], isTwin[at.Record.ID()], things = at.Record, true, append(things, at.Record.Thing)
		}
	}
	histories, err := shard.Histories(slices.Compact(slices.Sorted(slices.Values(things))))
	for thing, history := range histories {
		notes, err := shard.History(keepingsOf(thing))
		if err != nil {
			return nil, err
		}
		for i := range history {
			if twin, is := twins[history[i].ID()]; is {
				history[i] = twin
			}
		}
		kept := keptBy(notes)
		owed = append(owed, homeonly.NewThing(policy, record.Distinct(history)).Owed(func(r *record.Record) bool {
			return isTwin[r.ID()] || kept.has(r) && !kept[r.ID().String()]
		})...)
	}
	return owed, err
}
