package query

import (
	"context"
	"maps"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/storage/picture"
)

// thingsAtOnce is how many twins are worth a read of their own.
const thingsAtOnce = 2048

// readAllKin reads the facts of all twins, a few whole buckets at a time and in their order, so that twins which agree take no memory.
// It returns all the doubts, and the shared facts among which there is any. Of the other facts it has those that thin leaves in each part, or none.
func (r *Reader) readAllKin(ctx context.Context, twins []string, prefer func(record.Partition) string, stale bool, fresh *answer.Freshness, thin func(part kin)) (kin, error) {
	var byBucket [buckets][]string
	for _, thing := range twins {
		b := bucketOf(answer.Key{Thing: thing})
		byBucket[b] = append(byBucket[b], thing)
	}
	all := kin{
		facts: map[answer.Key][]answer.Summary{}, shared: map[answer.Key][]answer.Summary{},
		doubts: doubts{}, names: map[sighting]names{}, marks: map[record.Partition]picture.Mark{},
	}
	var things []string
	for b, some := range byBucket {
		if things = append(things, some...); len(things) < thingsAtOnce && b < buckets-1 {
			continue
		}
		part, err := r.readKin(ctx, things, prefer, stale, fresh)
		if err != nil {
			return all, err
		}
		things = nil
		maps.Copy(all.doubts, part.doubts)
		maps.Copy(all.names, part.names)
		r.eachDoubt(part, true, func(s, _ *answer.Summary) {
			folded := spelling.Folded(s.Key)
			all.shared[folded] = part.shared[folded]
		})
		for p, mark := range part.marks {
			if earlier, was := all.marks[p]; was && earlier.Life != mark.Life {
				mark = picture.Mark{} // no one replica's
			}
			all.marks[p] = mark
		}
		if thin != nil {
			thin(part)
			maps.Copy(all.facts, part.facts)
		}
	}
	return all, nil
}
