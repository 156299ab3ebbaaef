package linking

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/progress"
	"example.org/entente/internal/storage/picture"
)

// A courier keeps one cargo of a store's guests up to date. It knows which partitions have a copy of each id, and how far it
// has followed that id's own. All that it knows comes from those copies, so it saves nothing. Its user has its turn.
type courier struct {
	cargo   picture.Cargo
	turn    turn
	meter   progress.Meter // of whoever has that
	homes   [record.Partitions]home
	sources [record.Partitions]source
}

// A home is one of the store's partitions, as a keeper of guests.
type home struct {
	*picture.Partition // a read of it for the round in hand, or nil
	generation         uint64
	adopted            bool // the copies of that generation are all watched
}

// A source is a partition whose ids have been copied.
type source struct {
	watches watchTable
	others  map[uint64][]record.Partition // the holders after the first, of those that have any
	wanted  []string                      // ids whose copies are lacking or out of date

	// Every copy but those is as new as the mark, and is just what the partition had at the version, unless that is zero.
	mark    picture.Watermark
	version uint64
	// They came from a replica that may have forgotten reports, so every round asks again.
	unconfirmed bool
}

var keySeed = maphash.MakeSeed()

// keyOf is never zero.
func keyOf(id string) uint64 { return max(maphash.String(keySeed, id), 1) }

// watch notes that a partition has a copy with some label.
func (s *source) watch(key, label uint64, holder record.Partition) {
	w, known := s.watches.get(key)
	switch {
	case !known:
		if w = (watch{label, holder}); s.others == nil {
			s.others = map[uint64][]record.Partition{}
		}
	case w.holder != holder && !slices.Contains(s.others[key], holder):
		s.others[key] = append(s.others[key], holder)
	}
	if w.label != label {
		w.label = unknownLabel
	}
	s.watches.put(key, w)
}

// unwatch notes that it has none.
func (s *source) unwatch(key uint64, holder record.Partition) {
	w, known := s.watches.get(key)
	others := slices.DeleteFunc(s.others[key], func(p record.Partition) bool { return p == holder })
	if known && w.holder == holder && len(others) == 0 {
		s.watches.remove(key)
	} else if known && w.holder == holder {
		s.watches.put(key, watch{w.label, others[0]})
		others = others[1:]
	}
	if delete(s.others, key); len(others) > 0 {
		s.others[key] = others
	}
}

func (s *source) eachHolder(key uint64, visit func(record.Partition)) {
	if w, known := s.watches.get(key); known {
		visit(w.holder)
		for _, p := range s.others[key] {
			visit(p)
		}
	}
}

func (c *courier) watching() (ids int) {
	for p := range c.sources {
		ids += c.sources[p].watches.count
	}
	return ids
}

// unconfirmed reports whether some copies are.
func (c *courier) unconfirmed() bool {
	for p := range c.sources {
		if s := &c.sources[p]; s.unconfirmed && s.watches.count > 0 {
			return true
		}
	}
	return false
}

// A mention is of an id's copy in one of the store's partitions.
type mention struct {
	id     string
	label  uint64
	holder record.Partition
}

// bySource is some mentions, by the partitions of their ids.
type bySource [record.Partitions][]mention

func (all *bySource) add(m mention) {
	p := record.PartitionOf(m.id)
	all[p] = append(all[p], m)
}

// shuffle has some workers find mentions in each of the store's partitions, and then gives each source its own.
func (c *courier) shuffle(find func(p record.Partition, found *bySource) error, take func(*source, mention)) error {
	found := make([]bySource, workers())
	err := inTeam(func(worker int, p record.Partition) error {
		defer c.meter.Step()
		return find(p, &found[worker])
	})
	_ = inTeam(func(_ int, p record.Partition) error {
		for i := range found {
			for _, m := range found[i][p] {
				take(&c.sources[p], m)
			}
		}
		return nil
	})
	return err
}

// adopt takes up a round's partitions, and watches the copies of those that are new or have been rebuilt. It returns those.
func (c *courier) adopt(r *round) (fresh []record.Partition, _ error) {
	for p := range c.homes {
		h := &c.homes[p]
		if h.Partition = r.held[p]; h.Partition != nil && (!h.adopted || h.generation != h.Generation()) {
			h.generation, h.adopted, fresh = h.Generation(), false, append(fresh, record.Partition(p))
		}
	}
	if fresh == nil {
		return nil, nil
	}
	return fresh, c.shuffle(func(p record.Partition, found *bySource) (err error) {
		if h := &c.homes[p]; h.Partition != nil && !h.adopted {
			err = h.Guests(h.generation, c.cargo, func(id string, label uint64) { found.add(mention{id, label, p}) })
			h.adopted = err == nil
		}
		return err
	}, func(s *source, m mention) {
		s.watch(keyOf(m.id), m.label, m.holder)
		s.mark, s.version = picture.Watermark{}, 0
	})
}

// order notes what some partitions lack.
func (c *courier) order(needs *[record.Partitions]picture.Needs) {
	_ = c.shuffle(func(p record.Partition, found *bySource) error {
		for _, id := range needs[p].Lacking[c.cargo] {
			found.add(mention{id, unknownLabel, p})
		}
		return nil
	}, func(s *source, m mention) {
		if s.watches.count == 0 {
			s.mark, s.unconfirmed = unwatched, false
		}
		s.watch(keyOf(m.id), m.label, m.holder)
		s.wanted = append(s.wanted, m.id)
	})
}

// unwatched is the mark of a source whose first copies have yet to come. Nothing before them matters.
var unwatched = picture.Watermark{Count: 1}

// forget notes that a partition has no copies of some ids.
func (c *courier) forget(holder record.Partition, ids []string) {
	for _, id := range ids {
		c.sources[record.PartitionOf(id)].unwatch(keyOf(id), holder)
	}
}

// follow has each copy that differs from its id's at some version fetched, and asks no partition that it has seen at that.
func (c *courier) follow(ctx context.Context, r *round, isDue func(p record.Partition, seen uint64) bool) error {
	// A partition with no mark names all its ids, and after a backlog any names most. Only those at other stores are worth that risk, to save calls.
	const largeAtOnce = 32
	asked, large := byPartition[labelsAsk]{}, 0
	for _, p := range record.AllPartitions() {
		if s := &c.sources[p]; s.watches.count > 0 && s.mark != unwatched && !r.passesOver(p) && (s.unconfirmed || isDue(p, s.version)) {
			if asked[p] = (labelsAsk{c.cargo, s.mark}); s.mark.Life == 0 || r.near[p] {
				large++
			}
		}
		if isLast := p == record.Partitions-1; large == largeAtOnce || isLast {
			err := c.followSome(ctx, r, asked)
			if err == nil && (isLast || c.wanting()*usualBytes >= roomFor(r.memory)) {
				err = c.fetch(ctx, r)
			}
			if err != nil {
				return err
			}
			asked, large = byPartition[labelsAsk]{}, 0
		}
	}
	return nil
}

// wanting returns how many ids are to be fetched.
func (c *courier) wanting() (ids int) {
	for p := range c.sources {
		ids += len(c.sources[p].wanted)
	}
	return ids
}

func (c *courier) followSome(ctx context.Context, r *round, asked byPartition[labelsAsk]) error {
	replies, unconfirmed, err := askFor(ctx, r, c, labelsQuery, asked)
	if err != nil || len(replies) == 0 {
		return err
	}
	return inTeam(func(_ int, p record.Partition) error {
		now, replied := replies[p]
		if !replied {
			return nil
		}
		s := &c.sources[p]
		if err := c.compare(p, &now); err != nil {
			return err
		}
		s.mark, s.version = now.Next, r.versionOf(c.cargo, &now)
		s.unconfirmed = unconfirmed
		return nil
	})
}

// compare wants the ids of a source whose labels are not those of their copies.
func (c *courier) compare(p record.Partition, now *picture.Labels) error {
	s, unnamed := &c.sources[p], 0
	if now.All {
		for _, w := range s.watches.all {
			if w.label != 0 {
				unnamed++
			}
		}
	}
	for id, label := range now.Each {
		if w, watched := s.watches.get(keyOf(id)); watched {
			if w.label != 0 {
				unnamed--
			}
			if w.label != label {
				s.wanted = append(s.wanted, id)
			}
		}
	}
	if !now.All || unnamed == 0 {
		return nil
	}
	// Some have nothing left, as when a summary has gone. Only their holders know their names.
	named, holders := map[uint64]bool{}, map[record.Partition]bool{}
	for id := range now.Each {
		named[keyOf(id)] = true
	}
	for key, w := range s.watches.all {
		if w.label != 0 && !named[key] {
			s.eachHolder(key, func(holder record.Partition) { holders[holder] = true })
		}
	}
	for holder := range holders {
		if h := &c.homes[holder]; h.Partition != nil {
			if err := h.Guests(h.generation, c.cargo, func(id string, _ uint64) {
				if w, _ := s.watches.get(keyOf(id)); w.label != 0 && !named[keyOf(id)] {
					s.wanted = append(s.wanted, strings.Clone(id))
				}
			}); err != nil {
				return err
			}
		}
	}
	return nil
}
