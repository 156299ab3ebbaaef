package linking

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A replica knows only of the hazards that its own groups have shown, and a follower of the change feed may have been shown others by another.
// No bookmark says which, since a row rests on several partitions. But a verdict's value is some record's. So a hazard can have ended
// only in a group that has changed since, and has a record of one.

// recallSlack is how far a replica may have been behind its partition's checkpoints, as it is while a backlog is merged.
const recallSlack = 10 * time.Minute

// A period is milliseconds of one era in which a follower last read. The zero period is none.
type period struct {
	era      record.Era
	from, to int64
}

const always = math.MinInt64

func (p period) covers(q period) bool { return p.era == q.era && p.from <= q.from && q.to <= p.to }

// A recollection is how far the changes in one partition have been recalled, and for which of the store's own. The others' rows may have been behind.
type recollection struct {
	period
	held *[record.Partitions]*picture.Partition
}

func (r recollection) covers(wanted period, shards []store.Shard) bool {
	return r.held != nil && r.period.covers(wanted) && !slices.ContainsFunc(shards, func(s store.Shard) bool { return r.held[s.Partition] == nil })
}

// periodOf returns that of some marks. It has always begun if more than records may have changed since.
func periodOf(now *picture.Partition, era record.Era, marks []picture.Mark) period {
	const rounding = 2000 // of a mark's clock, and between two stores' estimates
	p := period{era: era, from: math.MaxInt64}
	for _, m := range marks {
		if m.Aged.Era == era {
			p.from, p.to = min(p.from, m.Aged.MS-recallSlack.Milliseconds()), max(p.to, m.Aged.MS+rounding)
		}
		if m.Aged.Era != era || m.OnSummary || !now.SamePolicy(m) {
			p.from = always
		}
	}
	return p
}

// Recall has the groups, which have just caught up for a read of some shards, tell of each hazard that may have ended since
// some marks of another picture. What it has done by the time that it fails stays done.
func (s *Service) Recall(ctx context.Context, shards []store.Shard, marks []picture.Mark, stale bool) error {
	learnt := s.vetting.learnt()
	err := s.recall(ctx, shards, marks, stale)
	if err == nil { // the shards hold their rows anew
		err = s.vet(ctx, &cut{Began: answer.Freshness{Stale: stale}}, shards, func(*picture.Partition) {})
	}
	if err == nil && s.vetting.learnt() != learnt {
		err = errors.New("some have just got twins")
	}
	return outOfDate(err)
}

func (s *Service) recall(ctx context.Context, shards []store.Shard, marks []picture.Mark, stale bool) error {
	const partitionsAtOnce = 32
	done, err := s.claims.turn.take(ctx)
	if err != nil {
		return err
	}
	defer done()
	now, _ := s.store.Keeper.Estimate()
	wanted, policy := periodOf(shards[0].Picture, now.Era, marks), shards[0].Picture.Policy()
	var since past.Time
	if wanted.from != always {
		since = past.Time{Era: now.Era, MS: wanted.from}
	}
	var due []record.Partition
	for p := range s.recalled {
		if !s.recalled[p].covers(wanted, shards) {
			due = append(due, record.Partition(p))
		}
	}
	held, began := new([record.Partitions]*picture.Partition), answer.Freshness{Stale: stale, PolicyVersion: policy.Version}
	for _, shard := range shards {
		held[shard.Partition] = shards[0].Picture.Beside(shard.Partition)
	}
	for parts := range slices.Chunk(due, partitionsAtOnce) {
		asked := byPartition[past.Time]{}
		for _, p := range parts {
			asked[p] = since
		}
		replies, _, err := ask(ctx, s.store, s.hazardsQuery(), began, asked)
		if err != nil {
			return err
		}
		begin := func(count int) *Gathering { return &Gathering{Members: s.NewMembers(policy, 2*count), list: &began} }
		recall := func(g *Gathering, changed []changedID) error { return s.recallGroups(ctx, g, changed, held) }
		if err := inParts(s, slices.Concat(slices.Collect(maps.Values(replies))...), begin, recall); err != nil {
			return err
		}
		for _, p := range parts {
			s.recalled[p] = recollection{period{now.Era, wanted.from, now.MS}, held}
		}
	}
	for i := 0; err == nil && i < len(shards); i++ {
		err = shards[i].Picture.HoldGroups()
	}
	return err
}

func (s *Service) recallGroups(ctx context.Context, g *Gathering, changed []changedID, held *[record.Partitions]*picture.Partition) error {
	ids := make([]string, len(changed))
	for i := range changed {
		ids[i] = changed[i].ID
	}
	err := s.Gather(ctx, g, ids...)
	if err != nil {
		return err
	}
	facts := byPartition[[]answer.Key]{}
	for _, c := range changed {
		group := g.Reach(c.ID, true)
		for _, id := range group {
			c.Hazards = append(c.Hazards, g.Hazards(id)...)
		}
		for _, id := range group {
			for _, attribute := range c.Hazards {
				p := record.PartitionOf(id)
				facts[p] = append(facts[p], answer.Key{Thing: id, Attribute: attribute})
			}
		}
	}
	for p, keys := range facts {
		if held[p] != nil {
			slices.SortFunc(keys, func(a, b answer.Key) int {
				return cmp.Or(cmp.Compare(a.Thing, b.Thing), cmp.Compare(a.Attribute, b.Attribute))
			})
			err = cmp.Or(err, held[p].Recall(slices.Compact(keys)))
		}
	}
	return err
}

// A changedID may be in a group, and may have changed. It has had a record of a hazard on some attributes.
type changedID struct {
	_       struct{} `cbor:",toarray"`
	ID      string
	Hazards []string
}

func (s *Service) hazardsQuery() store.Query[byPartition[past.Time], byPartition[[]changedID]] {
	return eachPartition("hazards", func(ctx context.Context, shard store.Shard, since past.Time) ([]changedID, error) {
		things, known := differences.ThingsSince(s.store, shard, since)
		if known && len(things) == 0 {
			return nil, nil
		}
		ids, err := s.mayBeGrouped(ctx, shard)
		ids = slices.DeleteFunc(ids, func(id string) bool { _, changed := slices.BinarySearch(things, id); return known && !changed })
		if err != nil || len(ids) == 0 {
			return nil, err
		}
		return hazardsInLogs(shard, ids)
	})
}

// mayBeGrouped returns, in order, a partition's ids that have ever been linked, or may have a twin.
func (s *Service) mayBeGrouped(ctx context.Context, shard store.Shard) ([]string, error) {
	twins, err := s.speller.Twins(ctx, shard)
	ids := slices.AppendSeq(shard.Picture.Linked(), maps.Keys(twins.All()))
	shard.Picture.Read(func(v picture.View) {
		if !twins.HoldsOddNames() {
			return
		}
		for row := range v.Facts(picture.Filter{}) {
			if thing := row.Key().Thing; record.IsOdd(thing) {
				ids = append(ids, strings.Clone(thing))
			}
		}
	})
	slices.Sort(ids)
	return slices.Compact(ids), err
}

func hazardsInLogs(shard store.Shard, ids []string) ([]changedID, error) {
	changed, hazards := make([]changedID, len(ids)), map[answer.Key]answer.State{}
	err := differences.AddHazards(hazards, shard, ids)
	for i, id := range ids {
		changed[i].ID = id
	}
	for key := range hazards {
		if at, asked := slices.BinarySearch(ids, key.Thing); asked {
			changed[at].Hazards = append(changed[at].Hazards, key.Attribute)
		}
	}
	return changed, err
}
