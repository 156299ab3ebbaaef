package linking

import (
	"context"
	"slices"
	"sort"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
)

// idsAtOnce is how many ids are judged from one gathering, whose claims are all in memory.
const idsAtOnce = 16 << 10

// batchFor is that for a mirror, in a store with so much memory. The ids that a batch leads to may be
// anywhere in any partition, so a larger one gets more from each page that it reads or writes.
func batchFor(memory int64) int {
	const bytesOfAGroup, share = 8 << 10, 8
	return int(min(max(memory/share/bytesOfAGroup, idsAtOnce/4), 8*idsAtOnce))
}

// amendDirty judges the dirty ids again. What it has done by the time that it fails stays done.
func (s *Service) amendDirty(ctx context.Context, c *cut, held map[record.Partition]*picture.Partition, atOnce int) error {
	for {
		batch, more := s.someDirty(atOnce)
		if len(batch) == 0 {
			return s.unlessOverflowed()
		} else if more && s.policy != s.store.Policy() {
			return errFormerPolicy
		}
		var ids []string
		for p := range record.Partitions {
			ids = append(ids, batch[record.Partition(p)]...)
		}
		var read [record.Partitions][]*picture.Member
		g := Gathering{Members: s.NewMembers(s.policy, 2*len(ids)), mirror: &c.Began, from: func(p record.Partition, reply membersReply) {
			s.gatheredAt(p, reply.Mark)
			read[p] = append(read[p], reply.Members...)
		}}
		if err := s.fetch(ctx, &g, batch); err != nil {
			return err
		}
		if err := s.Gather(ctx, &g, ids...); err != nil {
			return err
		}
		inShares(record.Partitions, sharesOf(len(ids)), func(_, from, to int) {
			for p := from; p < to; p++ {
				for _, m := range read[p] {
					m.Handle = uint32(s.parts[p].intern(m.Thing))
				}
			}
		})
		if err := s.unlessOverflowed(); err != nil {
			return err
		}
		if err := s.amend(g.Members, ids, held); err != nil {
			return err
		}
	}
}

// someDirty returns about so many own ids at most, and whether there are more. They are the least of all, since
// an id leads only to others of its kind: those then lie in one stretch of each partition, and not all over it.
func (f *follower) someDirty(most int) (batch byPartition[[]string], more bool) {
	var parts []*followed
	var queued int
	for p := range f.parts {
		if part := &f.parts[p]; len(part.queue) > 0 {
			parts, queued = append(parts, part), queued+len(part.queue)
		}
	}
	each, heads := most+1, make([][]handle, len(parts))
	if queued > most {
		each = 1 + most/len(parts)
	}
	inShares(len(parts), sharesOf(queued), func(_, from, to int) {
		for i := from; i < to; i++ {
			heads[i] = parts[i].firstDirty(each)
		}
	})
	var last string
	for i, head := range heads {
		if len(head) == each && (!more || parts[i].id(head[each-1]) < last) {
			last, more = parts[i].id(head[each-1]), true
		}
	}
	batch = byPartition[[]string]{}
	for i, head := range heads {
		if n := sort.Search(len(head), func(k int) bool { return more && parts[i].id(head[k]) > last }); n > 0 {
			batch[parts[i].partition] = parts[i].ids(head[:n])
		}
	}
	return batch, more
}

// judged is what some groups gave one partition.
type judged struct {
	amendments []*picture.Amendment
	amended    []handle
	rests      []rest
}

// A rest is an id on which the rows of some dependents have been made, with its label then.
type rest struct {
	id         handle
	label      uint64
	dependents []handle
}

func (f *follower) amend(members *picture.Members, ids []string, held map[record.Partition]*picture.Partition) error {
	shares := make([][record.Partitions]judged, sharesOf(len(ids)))
	inShares(len(ids), len(shares), func(share, from, to int) {
		for id, amendments := range members.Amendments(ids[from:to]) {
			f.deal(members, id, amendments, &shares[share])
		}
	})
	g := workGroup()
	for p := range record.Partitions {
		var given []*judged
		for i := range shares {
			if j := &shares[i][p]; len(j.rests)+len(j.amendments) > 0 {
				given = append(given, j)
			}
		}
		if given != nil {
			g.Go(func() error { return f.apply(&f.parts[p], given, held[record.Partition(p)]) })
		}
	}
	if err := g.Wait(); err != nil {
		return err
	}
	for p := range f.parts {
		for i := range shares {
			for _, h := range shares[i][p].amended {
				f.parts[p].at(h).dirty = false
			}
		}
	}
	return nil
}

// deal gives each partition its part of what an id's group gave.
func (f *follower) deal(members *picture.Members, id string, amendments []picture.Amendment, into *[record.Partitions]judged) {
	dependents := make([]handle, 0, len(amendments))
	for i := range amendments {
		if h := handle(members.Member(amendments[i].Thing).Handle); f.parts[h.partition()].own {
			j := &into[h.partition()]
			j.amendments, j.amended, dependents = append(j.amendments, &amendments[i]), append(j.amended, h), append(dependents, h)
		}
	}
	for _, id := range members.Reach(id, true) {
		m := members.Member(id)
		j := &into[handle(m.Handle).partition()]
		j.rests = append(j.rests, rest{handle(m.Handle), m.Stored.Label, dependents})
	}
}

// apply changes nothing of any other partition's.
func (f *follower) apply(part *followed, given []*judged, held *picture.Partition) error {
	var amendments []*picture.Amendment
	for _, j := range given {
		amendments = append(amendments, j.amendments...)
		for _, now := range j.rests {
			// If other rows rest on the label before, the next look must find that changed.
			if !slices.ContainsFunc(part.dependents(now.id), func(other handle) bool { return !slices.Contains(now.dependents, other) && f.isClean(other) }) {
				part.at(now.id).label = now.label
			}
			for _, dependent := range now.dependents {
				part.addDependent(now.id, dependent)
			}
		}
	}
	if len(amendments) == 0 {
		return nil
	}
	f.unaudited[part.partition].Store(true)
	slices.SortFunc(amendments, func(a, b *picture.Amendment) int { return strings.Compare(a.Thing, b.Thing) })
	return held.Amend(part.generation, slices.CompactFunc(amendments, func(a, b *picture.Amendment) bool { return a.Thing == b.Thing }), f.policy, false)
}
