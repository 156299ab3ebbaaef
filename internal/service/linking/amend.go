package linking

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
)

// idsAtOnce is how many ids are judged from one gathering, whose claims are all in memory.
const idsAtOnce = 16 << 10

// batchFor is that for a mirror, in a store with so much memory. The ids that a batch leads to may be
// anywhere in any partition, so a larger one gets more from each page that it reads or writes.
// The claims of partitions that the store does not hold come decoded, and take more room.
func batchFor(memory int64, held int) int {
	const packedGroup, decodedGroup, share = 2 << 10, 8 << 10, 8
	bytes := (held*packedGroup + (record.Partitions-held)*decodedGroup) / record.Partitions
	return int(min(max((memory-smallestStore)/share/int64(bytes), idsAtOnce/4), 8*idsAtOnce))
}

// smallestStore is the memory that a store needs for its other work.
const smallestStore = 256 << 20

// roomFor is the most bytes of claims that such a batch may have. It is well above what usual ids take.
func roomFor(memory int64) int {
	return int(min(max(memory/4-smallestStore/8, smallestStore/8), 1<<30))
}

// amendDirty judges the dirty ids again. What it has done by the time that it fails stays done.
func (s *Service) amendDirty(ctx context.Context, c *cut, held map[record.Partition]*picture.Partition, memory int64) error {
	var team []*worker
	defer func() {
		for _, w := range team {
			w.Close()
		}
	}()
	b, pace := new(batch), paceFor(batchFor(memory, len(held)), roomFor(memory))
	amend := func(ids byPartition[[]string], count int, whole bool) (heavy []string, err error) {
		for b.load = pace.loadOf(count); len(team) < sharesOf(count); {
			team = append(team, &worker{GroupEvaluator: picture.NewGroupEvaluator(s.policy, b.find)})
		}
		if heavy, err = s.judge(ctx, b, team, c.Began, ids, whole); err == nil {
			return heavy, s.amend(b, team, held)
		}
		b.empty(team)
		return nil, err
	}
	for {
		ids, count, more := s.someDirty(pace.atOnce)
		if count == 0 {
			return s.unlessOverflowed()
		} else if more && s.policy != s.store.Policy() {
			return errFormerPolicy
		}
		heavy, err := amend(ids, count, false)
		err = pace.heed(count, b.load, err)
		for i := 0; err == nil && i < len(heavy); i++ {
			_, err = amend(sorted(heavy[i:i+1]), 1, true)
		}
		if err != nil {
			return err
		}
	}
}

// A worker keeps what one goroutine has found, by partition.
type worker struct {
	*picture.GroupEvaluator
	wishes     wishes
	amendments [record.Partitions][]*picture.Amendment
	rests      [record.Partitions][]rest
	dependents []handle // of those
	err        error
}

// inTeam has some workers share the partitions.
func inTeam(team []*worker, work func(w *worker, p int)) {
	var taken atomic.Int32
	inShares(len(team), len(team), func(share, _, _ int) {
		for p := taken.Add(1); p <= record.Partitions; p = taken.Add(1) {
			work(team[share], int(p-1))
		}
	})
}

// judge leaves the amendments of some ids' groups with the workers. Without whole, it passes over the heavy ids, and returns them.
func (s *Service) judge(ctx context.Context, b *batch, team []*worker, began answer.Freshness, ids byPartition[[]string], whole bool) (heavy []string, _ error) {
	due, err := s.pack(ctx, b, team, began, ids, whole)
	if err != nil {
		return nil, err
	}
	for p := range due {
		due[p] = slices.DeleteFunc(due[p], func(m *picture.Packed) bool {
			if m.Abridged() {
				heavy = append(heavy, m.Thing)
			}
			return m.Abridged()
		})
	}
	inTeam(team, func(w *worker, p int) {
		for _, m := range due[p] {
			for id := range m.Leads() {
				w.wishes.add(id)
			}
		}
	})
	for ids = b.lacking(team); ; {
		if _, err := s.pack(ctx, b, team, began, ids, false); err != nil {
			return nil, err
		}
		inTeam(team, func(w *worker, p int) {
			due[p] = slices.DeleteFunc(due[p], func(m *picture.Packed) bool { return m.Amended() || s.judgeGroup(w, m) })
		})
		if ids = b.lacking(team); len(ids) == 0 {
			return heavy, firstError(team)
		}
	}
}

func firstError(team []*worker) (err error) {
	for _, w := range team {
		err = cmp.Or(err, w.Err(), w.err)
	}
	return err
}

// someDirty returns about so many own ids at most, and whether there are more. They are the least of all, since
// an id leads only to others of its kind: those then lie in one stretch of each partition, and not all over it.
func (f *follower) someDirty(most int) (batch byPartition[[]string], count int, more bool) {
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
			batch[parts[i].partition], count = parts[i].ids(head[:n]), count+n
		}
	}
	return batch, count, more
}

// A rest is an id on which the rows of some dependents have been made, with its label then.
type rest struct {
	id         handle
	label      uint64
	dependents []handle
}

// judgeGroup gives each partition its part of what a member's group gives. It reports false if more must be fetched first.
func (f *follower) judgeGroup(w *worker, m *picture.Packed) bool {
	amendments, basis, missing := w.Judge(m)
	for _, id := range missing {
		w.wishes.add(id)
	}
	from := len(w.dependents)
	for i := range amendments {
		if h := handle(amendments[i].Handle); f.parts[h.partition()].own {
			w.amendments[h.partition()], w.dependents = append(w.amendments[h.partition()], &amendments[i]), append(w.dependents, h)
		}
	}
	for _, m := range basis {
		h := handle(m.Handle)
		w.rests[h.partition()] = append(w.rests[h.partition()], rest{h, m.Label, w.dependents[from:]})
	}
	return missing == nil
}

// amend puts what the workers have found in the mirrors, and leaves them and the batch empty.
func (f *follower) amend(b *batch, team []*worker, held map[record.Partition]*picture.Partition) error {
	inTeam(team, func(w *worker, p int) {
		w.err = cmp.Or(w.err, f.apply(&f.parts[p], team, held[record.Partition(p)]))
	})
	if err := firstError(team); err != nil {
		return err
	}
	inTeam(team, func(_ *worker, p int) {
		for _, w := range team {
			for _, a := range w.amendments[p] {
				watch := f.parts[p].at(handle(a.Handle))
				watch.dirty, watch.spansEras = false, a.SpansEras
			}
		}
	})
	b.empty(team)
	return nil
}

// empty forgets the batch, and all that some workers have made of it.
func (b *batch) empty(team []*worker) {
	inTeam(team, func(_ *worker, p int) {
		for _, w := range team {
			w.amendments[p], w.rests[p], w.wishes[p] = w.amendments[p][:0], w.rests[p][:0], w.wishes[p][:0]
		}
		clear(b.byID[p])
	})
	for _, w := range team {
		w.Reset()
		w.dependents = w.dependents[:0]
	}
}

// apply changes nothing of any other partition's.
func (f *follower) apply(part *followed, team []*worker, held *picture.Partition) error {
	var amendments []*picture.Amendment
	hubs := map[handle]bool{} // whose many dependents have been gone through
	for _, w := range team {
		amendments = append(amendments, w.amendments[part.partition]...)
		for _, now := range w.rests[part.partition] {
			// If other rows rest on the label before, the next look must find that changed.
			others := part.dependents(now.id)
			if !hubs[now.id] && !slices.ContainsFunc(others, func(other handle) bool { return !slices.Contains(now.dependents, other) && f.isClean(other) }) {
				part.at(now.id).label = now.label
			}
			if len(others) > manyDependents {
				hubs[now.id] = true
			}
			for _, dependent := range now.dependents {
				part.addDependent(now.id, dependent)
			}
		}
	}
	if len(amendments) == 0 {
		return nil
	}
	slices.SortFunc(amendments, func(a, b *picture.Amendment) int { return strings.Compare(a.Thing, b.Thing) })
	return held.AmendIn(part.generation, slices.CompactFunc(amendments, func(a, b *picture.Amendment) bool { return a.Thing == b.Thing }))
}
