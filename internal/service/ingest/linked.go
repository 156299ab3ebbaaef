package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/linking"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A warning that is kept under one id may take back its source's all-clear under an agreed one, in another partition.
// So the kept warning's side looks there: at its write, and then in SendDebts, which also finds later links and all-clears.

// Links says which ids are judged as one.
type Links interface {
	Agreed(ctx context.Context, stale bool, ids ...string) ([][]string, answer.Freshness, error)
	NewMembers(policy *verdict.Policy, room int) *picture.Members
	Gather(ctx context.Context, g *linking.Gathering, ids ...string) error
}

// sendOwedAcrossLinks saves the notices that some things' kept warnings call for under other ids.
// It passes over a thing whose group is as paid has it, and enters there each that owes nothing.
func (s *Service) sendOwedAcrossLinks(ctx context.Context, things []string, paid map[string]debtMark) error {
	if len(things) == 0 {
		return nil
	}
	groups, _, missed := s.links.Agreed(ctx, false, things...)
	labels, err := s.filesOf(ctx, slices.Concat(groups...), false)
	missed = cmp.Or(missed, err)
	policy, marks := s.store.Policy(), make([]debtMark, len(things))
	var changed []string
	for i, group := range groups {
		marks[i].policy = policy.Version
		for _, id := range group {
			marks[i].label += labels[id].Label
		}
		if marks[i] == paid[things[i]] || len(group) == 1 {
			groups[i] = nil
		}
		changed = append(changed, groups[i]...)
	}
	files, err := s.filesOf(ctx, changed, true)
	missed = cmp.Or(missed, err)
	held := map[string]*homeonly.Thing{}
	for id, f := range files {
		records, err := f.Records.Unpack()
		held[id], missed = homeonly.NewThing(policy, records), cmp.Or(missed, err)
	}
	var owed []record.Record
	for i, thing := range things {
		before := len(owed)
		for _, id := range groups[i] {
			if id != thing && held[id] != nil && held[thing] != nil {
				owed = append(owed, held[id].OwedFor(held[thing], files[thing].Kept.has)...)
			}
		}
		if missed == nil && len(owed) == before {
			paid[thing] = marks[i]
		}
	}
	return cmp.Or(cmp.Or(s.store.Save(ctx, record.Distinct(owed))...), missed)
}

// A file is what a replica holds of one id. Unless it is whole, it has only the label.
type file struct {
	Label   uint64
	Records record.Packed // this network's
	Kept    keptIDs
}

type filesAsk struct {
	IDs   owedAsk
	Whole bool
}

// filesOf returns those files that could be had, even with an error.
func (s *Service) filesOf(ctx context.Context, ids []string, whole bool) (map[string]file, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	ask, files := byPartition(ids), map[string]file{}
	replies, err := s.filesQuery().AskEach(ctx, s.store, slices.Sorted(maps.Keys(ask)), filesAsk{ask, whole})
	for _, some := range replies {
		maps.Copy(files, some)
	}
	return files, err
}

func (s *Service) filesQuery() store.Query[filesAsk, map[string]file] {
	return store.Query[filesAsk, map[string]file]{
		Name: "owed-across-links",
		Run: func(_ context.Context, shards []store.Shard, ask filesAsk) (map[string]file, error) {
			files := map[string]file{}
			for _, shard := range shards {
				for _, id := range ask.IDs[shard.Partition] {
					f := file{Label: shard.Picture.Label(id)}
					if ask.Whole {
						history, err := shard.History(id)
						notes, why := shard.History(keepingsOf(id))
						if err = cmp.Or(err, why); err != nil {
							return nil, err
						}
						if history = madeBy(s.home, history); len(history) == 0 {
							continue
						}
						f.Records, f.Kept = record.Pack(history), keptBy(notes)
					}
					files[id] = f
				}
			}
			return files, nil
		},
	}
}
