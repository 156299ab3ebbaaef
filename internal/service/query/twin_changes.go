package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/storage/picture"
)

// A doubt can come or go with no change to the fact that it is about: its twin is learnt of late, or a treaty
// moves its rank. So a cursor also has digests of the doubts that its follower holds, by the hash of their folded names.
type doubtDigests map[uint8]uint32

// mixed is the digest of a bucket of which only some doubts have been sent again.
const mixed = 1

const buckets = 64

func bucketOf(key answer.Key) uint8 {
	return uint8(xxh3.HashString(record.FoldThing(key.Thing)) % buckets)
}

func (all doubts) digests() doubtDigests {
	digests := doubtDigests{}
	for key, d := range all {
		digests[bucketOf(key)] += uint32(xxh3.HashString(fmt.Sprintf("%q %d %t", key, d.Rank, d.HomeOnly)))
	}
	return digests
}

// withTwins flags the facts of a stretch of the feed, and adds their twins, which may have entered or left the queue. The last stretch
// also has the twins whose doubts the follower lacks. They are read where the feed has counted their changes. Any other replica
// may be behind the follower, who is then sent that partition again.
func (r *Reader) withTwins(ctx context.Context, changes *answer.Changes, next *feed, held doubtDigests, req ChangesRequest) (doubtDigests, error) {
	last := !changes.More
	k, err := r.kinOfChanges(ctx, changes, func(p record.Partition) string { return next.Stores[p] }, held, req)
	if err != nil {
		return nil, err
	}
	now, due := doubtDigests{}, map[answer.Key]bool{}
	if maps.Copy(now, held); last {
		now = k.doubts.digests()
	}
	whole := maps.Clone(now)
	if last && !req.FromNow {
		waiting, room := map[uint8][]answer.Key{}, cmp.Or(req.Limit, MaxLimit)-len(changes.Facts)
		for folded := range k.facts {
			if b := bucketOf(folded); now[b] != held[b] {
				waiting[b] = append(waiting[b], folded)
			}
		}
		for i, b := range slices.Sorted(maps.Keys(waiting)) {
			if i > 0 && room <= 0 {
				now[b], changes.More = held[b], true
				continue
			}
			for _, folded := range waiting[b] {
				due[folded], room = true, room-len(k.facts[folded])
			}
		}
	}
	changes.Facts = slices.DeleteFunc(changes.Facts, func(s answer.Summary) bool {
		folded := spelling.Folded(s.Key)
		read := slices.ContainsFunc(k.facts[folded], func(twin answer.Summary) bool { return twin.Key == s.Key })
		if read {
			due[folded] = true
		}
		return read
	})
	for _, folded := range slices.SortedFunc(maps.Keys(due), compareKeys) {
		if b := bucketOf(folded); !last || now[b] != whole[b] {
			now[b] = mixed
		}
		for _, s := range k.facts[folded] {
			k.doubts.flag(&s)
			changes.Facts = append(changes.Facts, s)
			p := record.PartitionOf(s.Thing)
			if read, counted := k.marks[p], next.Marks[p]; read.Life != counted.Life && read.State != counted.State {
				next.Marks[p], changes.More = picture.Mark{}, true
			}
		}
	}
	return now, nil
}

// kinOfChanges reads the twins of a stretch's facts, and for the last stretch all twins.
func (r *Reader) kinOfChanges(ctx context.Context, changes *answer.Changes, prefer func(record.Partition) string, held doubtDigests, req ChangesRequest) (kin, error) {
	if changes.More {
		things, err := r.spellingsOf(ctx, changes.Facts, req.Stale, &changes.Freshness)
		if err != nil {
			return kin{}, err
		}
		return r.readKin(ctx, things, prefer, req.Stale, &changes.Freshness)
	}
	things, theirs, err := r.Speller.AllKin(ctx, req.Stale)
	if changes.Stale = changes.Stale || theirs.Stale; excuse(err, req.Stale, &changes.Freshness) != nil {
		return kin{}, err
	}
	return r.readAllKin(ctx, things, prefer, req.Stale, &changes.Freshness, thinnerFor(changes.Facts, held, req))
}

// thinnerFor returns what leaves, of all twins, those that the last stretch can send: the twins of its facts, and the
// buckets whose doubts have changed. Of such a bucket that no page has room for, it leaves enough to show that it is due.
func thinnerFor(facts []answer.Summary, held doubtDigests, req ChangesRequest) func(kin) {
	changed, room := map[answer.Key]bool{}, cmp.Or(req.Limit, MaxLimit)
	for i := range facts {
		changed[spelling.Folded(facts[i].Key)] = true
	}
	return func(part kin) {
		now, full, shown := part.doubts.digests(), room <= 0, map[uint8]bool{}
		maps.DeleteFunc(part.facts, func(folded answer.Key, twins []answer.Summary) bool {
			b := bucketOf(folded)
			if req.FromNow || now[b] == held[b] || full && shown[b] {
				return !changed[folded]
			}
			shown[b], room = true, room-len(twins)
			return false
		})
	}
}
