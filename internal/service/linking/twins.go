package linking

import (
	"context"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A twinTable is every twinned name of the network. Any partition may know of a store's ids' twins, and few names have one.
type twinTable struct {
	parts [record.Partitions]twinsOfPartition
	names int
	// A partition is told of all the twins when it is adopted, and after that of those that change.
	told  [record.Partitions]bool
	stirs [record.Partitions]uint64 // how often some of its own ids' have
}

type twinsOfPartition struct {
	Names  map[string][]string // with their odd spellings
	Digest uint64
	due    bool // they may be newer than any cut says; see vetting
	// They came from a replica that may have forgotten some, so every round asks again.
	unconfirmed bool
}

// lookup returns the twins as they are now.
func (t *twinTable) lookup() picture.Twins {
	if t.names == 0 {
		return nil
	}
	parts := t.parts // whose maps are replaced, and never changed
	return func(name string) ([]string, bool) {
		odd, twinned := parts[record.PartitionOf(name)].Names[name]
		return odd, twinned
	}
}

func (t *twinTable) unconfirmed() bool {
	return slices.ContainsFunc(t.parts[:], func(part twinsOfPartition) bool { return part.unconfirmed })
}

// followTwins brings the table up to a round's cut, and tells the store's partitions what has changed.
func (s *Service) followTwins(ctx context.Context, r *round) error {
	t, asked := &s.twins, byPartition[struct{}]{}
	for p, v := range r.Versions {
		part := &t.parts[p]
		if part.due = s.vetting.takeNews(p) || part.due; !r.passesOver(record.Partition(p)) && (part.due || part.unconfirmed || v.Picture != 0 && v.Twins != part.Digest) {
			asked[record.Partition(p)] = struct{}{}
		}
	}
	replies, unconfirmed, err := ask(ctx, s.store, s.twinsQuery(), r.Began, asked)
	if err != nil {
		return err
	}
	var changed []string
	for p, now := range replies {
		changed = appendChanged(appendChanged(changed, now.Names, t.parts[p].Names), t.parts[p].Names, now.Names)
		now.unconfirmed = unconfirmed
		t.names, t.parts[p] = t.names+len(now.Names)-len(t.parts[p].Names), now
	}
	if changed != nil {
		s.followed = nil
	}
	r.held[r.asked[0]].KnowTwins(t.lookup())
	news, all := s.concerned(changed, true), new([record.Partitions][]string)
	if untold := record.PartitionsWhere(func(p record.Partition) bool { return r.held[p] != nil && !t.told[p] }); len(untold) > 0 {
		for p := range t.parts {
			changed = appendChanged(changed, t.parts[p].Names, nil)
		}
		all = s.concerned(changed, false)
	}
	return inTeam(func(_ int, p record.Partition) (err error) {
		switch h := &s.claims.homes[p]; {
		case h.Partition == nil:
			t.told[p] = t.told[p] && len(news[p]) == 0
			return nil
		case !t.told[p]:
			err = h.Retwin(h.generation, all[p], true)
		case len(news[p]) > 0:
			err = h.Retwin(h.generation, news[p], false)
		}
		t.told[p] = err == nil
		return err
	})
}

// appendChanged adds the spellings of each of some names that has others elsewhere.
func appendChanged(ids []string, names, elsewhere map[string][]string) []string {
	for name, odd := range names {
		if other, known := elsewhere[name]; !known || !slices.Equal(odd, other) {
			ids = append(append(ids, name), odd...)
		}
	}
	return ids
}

// concerned returns, in order, those of some ids that each partition has as its own or as guests.
func (s *Service) concerned(ids []string, isNews bool) *[record.Partitions][]string {
	all := new([record.Partitions][]string)
	slices.Sort(ids)
	for _, id := range slices.Compact(slices.Clone(ids)) {
		own := record.PartitionOf(id)
		if all[own] = append(all[own], id); isNews {
			s.twins.stirs[own]++
		}
		s.claims.sources[own].eachHolder(keyOf(id), func(p record.Partition) {
			if p != own {
				all[p] = append(all[p], id)
			}
		})
	}
	return all
}

func (s *Service) twinsQuery() store.Query[byPartition[struct{}], byPartition[twinsOfPartition]] {
	return eachPartition("twins", func(ctx context.Context, shard store.Shard, _ struct{}) (all twinsOfPartition, _ error) {
		twins, err := s.speller.Twins(ctx, shard)
		all.Digest, all.Names = twins.Digest(), twins.All()
		for name, odd := range all.Names {
			all.Names[name] = slices.Sorted(slices.Values(odd))
		}
		return all, err
	})
}
