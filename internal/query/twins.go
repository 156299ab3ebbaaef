package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/service/spelling"
	"entente/internal/storage/picture"
	"entente/internal/store"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

// Twins are facts whose names are spelt alike. They may be one fact or two, and lie in different
// partitions, so each is judged by itself. A read then queues one that shows less danger than its twin.

// A doubt is what a fact's twins hold against it.
type doubt struct {
	Twin     answer.Key
	Rank     int
	HomeOnly bool // only twins that rest on home-only reports do
}

type doubts map[answer.Key]doubt

// flag queues a fact that is in doubt.
func (all doubts) flag(s *answer.Summary) {
	d, ok := all[s.Key]
	if !ok || s.Hazard {
		return
	}
	if s.Rank == 0 {
		s.Rank, s.Case = d.Rank, s.CaseID().String()
	}
	s.Clear, s.Reasons, s.HomeOnly = false, append(slices.Clip(s.Reasons), answer.ReasonTwin), s.HomeOnly || d.HomeOnly
}

// raised yields the rows that pass a filter, and that only a doubt puts in the queue.
func (all doubts) raised(shard store.Shard, v picture.View, filter picture.Filter) iter.Seq[picture.Row] {
	return func(yield func(picture.Row) bool) {
		for key := range all {
			if record.PartitionOf(key.Thing) != shard.Partition {
				continue
			}
			filter.Key = key
			for row := range v.Facts(filter) {
				if row.Rank() == 0 && !row.Hazard() && !yield(row) {
					return
				}
			}
		}
	}
}

// queue yields the rows of a shard that pass a filter and are in the queue, each with its rank.
func (all doubts) queue(shard store.Shard, v picture.View, filter picture.Filter) iter.Seq2[picture.Row, int] {
	return func(yield func(picture.Row, int) bool) {
		for row := range v.Escalated(filter) {
			if !yield(row, row.Rank()) {
				return
			}
		}
		for row := range all.raised(shard, v, filter) {
			if !yield(row, all[row.Key()].Rank) {
				return
			}
		}
	}
}

// kin is the facts of some things that are spelt alike.
type kin struct {
	facts   map[answer.Key][]answer.Summary // by folded key
	doubts  doubts
	marks   map[record.Partition]picture.Mark // of the replicas that were read
	dangers map[string][]answer.Summary       // the facts that cast a doubt or leave room for danger, by folded thing
}

// excuse returns a failure to find every name, unless stale allows it. Then it says so in fresh.
func excuse(err error, stale bool, fresh *answer.Freshness) error {
	if err == nil || !stale {
		return err
	}
	fresh.Stale = true
	return nil
}

// spellingsOf returns the names under which the twins of some facts, which have just been read, may be held.
// Those may still be crossing, so it lowers the points in fresh to what every partition bears out.
func (r *Reader) spellingsOf(ctx context.Context, facts []answer.Summary, stale bool, fresh *answer.Freshness) (_ []string, err error) {
	everywhere, missed := r.Speller.CatchUp(ctx, stale)
	if missed == nil && slices.ContainsFunc(facts, r.mayClear) {
		if fresh.Imports, err = r.store.NoLaterThan(fresh.Imports, everywhere); err != nil {
			return nil, err
		}
	}
	keys := make([]answer.Key, len(facts))
	for i := range facts {
		keys[i] = facts[i].Key
	}
	things, err := r.Speller.Kin(ctx, keys)
	return things, excuse(cmp.Or(missed, err), stale, fresh)
}

// kinOf reads the twins of some facts, which have just been read.
func (r *Reader) kinOf(ctx context.Context, facts []answer.Summary, stale bool, fresh *answer.Freshness) (kin, error) {
	things, err := r.spellingsOf(ctx, facts, stale, fresh)
	if err != nil {
		return kin{}, err
	}
	return r.readKin(ctx, things, nil, stale, fresh)
}

// allDoubts returns the doubts about every fact.
func (r *Reader) allDoubts(ctx context.Context, stale bool, fresh *answer.Freshness) (doubts, error) {
	if _, err := r.Speller.CatchUp(ctx, stale); excuse(err, stale, fresh) != nil {
		return nil, err
	}
	k, err := r.readKin(ctx, r.Speller.AllKin(), nil, stale, fresh)
	return k.doubts, err
}

// readKin says in fresh if it was answered without a majority, as stale allows.
func (r *Reader) readKin(ctx context.Context, things []string, prefer func(record.Partition) string, stale bool, fresh *answer.Freshness) (kin, error) {
	if len(things) == 0 {
		return kin{}, nil
	}
	ask := kinAsk{}
	for _, thing := range things {
		p := record.PartitionOf(thing)
		ask[p] = append(ask[p], thing)
	}
	parts, theirs, err := kinQuery.AskAt(ctx, r.store, prefer, slices.Sorted(maps.Keys(ask)), stale, ask)
	fresh.Stale = fresh.Stale || theirs.Stale
	k := kin{map[answer.Key][]answer.Summary{}, doubts{}, map[record.Partition]picture.Mark{}, map[string][]answer.Summary{}}
	var all []answer.Summary
	for _, part := range parts {
		all = append(all, part.Facts...)
		maps.Copy(k.marks, part.Marks)
		for _, i := range part.Unsafe {
			folded := record.FoldThing(part.Facts[i].Thing)
			k.dangers[folded] = append(k.dangers[folded], part.Facts[i])
		}
	}
	slices.SortFunc(all, func(a, b answer.Summary) int { return compareKeys(a.Key, b.Key) })
	for _, s := range all {
		folded := spelling.Folded(s.Key)
		k.facts[folded] = append(k.facts[folded], s)
	}
	for folded, twins := range k.facts {
		rank := r.rankOfTwins(folded.Thing)
		hazard := warningAmong(twins, func(s *answer.Summary) bool { return s.Hazard })
		unclear := warningAmong(twins, func(s *answer.Summary) bool {
			return s.Rank > 0 || !s.Clear && s.Status == verdict.Settled.String()
		})
		rule := r.store.Policy().Rule(folded.Thing, folded.Attribute)
		uncertain := warningAmong(twins, func(s *answer.Summary) bool { return s.Rank > 0 || rule.Sense(s.Value).Warns() })
		for _, s := range twins {
			var twin *answer.Summary
			if s.Clear {
				twin = unclear
			} else if s.Rank == 0 && rule.Sense(s.Value) == treaty.Clear {
				twin = uncertain
			}
			if hazard != nil && (twin == nil || !hazard.HomeOnly) {
				twin = hazard
			}
			if twin != nil && !s.Hazard {
				k.doubts[s.Key] = doubt{twin.Key, rank, twin.HomeOnly}
				k.dangers[folded.Thing] = append(k.dangers[folded.Thing], *twin)
			}
		}
	}
	return k, err
}

// warningAmong returns a twin that warns, if it can a shareable one.
func warningAmong(twins []answer.Summary, warns func(*answer.Summary) bool) (found *answer.Summary) {
	for i := range twins {
		if warns(&twins[i]) && (found == nil || found.HomeOnly) {
			found = &twins[i]
		}
	}
	return found
}

// flagTwins flags facts. If each stands for its thing, none is clear while any fact of a twin shows danger.
func (r *Reader) flagTwins(ctx context.Context, facts []answer.Summary, things, stale bool, fresh *answer.Freshness) error {
	k, err := r.kinOf(ctx, facts, stale, fresh)
	for i := 0; i < len(facts) && k.facts != nil; i++ {
		s := &facts[i]
		k.doubts.flag(s)
		if dangers := k.dangers[record.FoldThing(s.Thing)]; things && s.Clear && dangers != nil {
			s.Clear, s.HomeOnly = false, s.HomeOnly || anyHomeOnly(dangers)
		}
	}
	return err
}

// flagVerdicts flags the verdicts of one thing. A twin may lie in any partition. While one cannot
// be read, the thing's own is still answered for, but whatever could be an all-clear is queued.
func (r *Reader) flagVerdicts(ctx context.Context, verdicts []answer.Verdict, stale bool, fresh *answer.Freshness) error {
	var facts []answer.Summary
	for i := range verdicts {
		if !verdicts[i].Hazard {
			facts = append(facts, verdicts[i].Summary)
		}
	}
	if len(facts) == 0 {
		return nil
	}
	k, err := r.kinOf(ctx, facts, stale, fresh)
	if err != nil && (stale || ctx.Err() != nil || !errors.Is(err, rpc.ErrUnavailable)) {
		return err
	}
	for i := range verdicts {
		v := &verdicts[i]
		switch d, doubted := k.doubts[v.Key]; {
		case v.Hazard:
		case doubted:
			k.doubts.flag(&v.Summary)
			v.Sentence += fmt.Sprintf(" It is queued while %+.200q of %+.200q shows more danger.", d.Twin.Attribute, d.Twin.Thing)
		case err != nil && r.mayClear(v.Summary):
			doubts{v.Key: {Rank: r.rankOfTwins(v.Thing)}}.flag(&v.Summary)
			v.Sentence += " It is queued while part of the network cannot be read, since a name that is spelt alike may show danger there."
		}
	}
	return nil
}

// mayClear reports whether a fact shows a value that the treaty takes for harmless.
func (r *Reader) mayClear(s answer.Summary) bool {
	return !s.Hazard && r.store.Policy().Rule(s.Thing, s.Attribute).Sense(s.Value) == treaty.Clear
}

func (r *Reader) rankOfTwins(thing string) int {
	return verdict.RankOfDanger(r.store.Policy().Treaty, record.KindOf(record.FoldThing(thing)))
}

type kinAsk map[record.Partition][]string

// Share keeps a request to one store's partitions.
func (ask kinAsk) Share(parts []record.Partition) kinAsk { return store.ShareOf(ask, parts) }

type kinPart struct {
	Facts  []answer.Summary
	Unsafe []int // those of them that leave room for danger
	Marks  map[record.Partition]picture.Mark
}

var kinQuery = store.Query[kinAsk, kinPart]{
	Name: "kin",
	Run: func(_ context.Context, shards []store.Shard, ask kinAsk) (kinPart, error) {
		part := kinPart{Marks: map[record.Partition]picture.Mark{}}
		for _, shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				part.Marks[shard.Partition] = v.Now()
				for _, thing := range ask[shard.Partition] {
					for row := range v.Facts(picture.Filter{Key: answer.Key{Thing: thing}}) {
						if row.Unsafe() {
							part.Unsafe = append(part.Unsafe, len(part.Facts))
						}
						part.Facts = append(part.Facts, row.Summary())
					}
				}
			})
		}
		return part, nil
	},
}
