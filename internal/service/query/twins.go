package query

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/storage/picture"
)

// Twins are facts whose names are spelt alike. They may be one fact or two, and lie in different
// partitions, so each is judged by itself. A read then queues one that shows less danger than its twin.

type doubts map[answer.Key]answer.Doubt

// flag queues a fact that is in doubt.
func (all doubts) flag(s *answer.Summary) {
	if d, ok := all[s.Key]; ok {
		d.Flag(s)
	}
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
	names   map[sighting]names                // where a ruling may have weighed a twin
	shared  map[answer.Key][]answer.Summary   // facts, as they are without home-only reports
}

// eachDoubt visits each fact that a twin puts in doubt: at home, or as they are without home-only reports.
func (r *Reader) eachDoubt(k kin, shared bool, visit func(s, twin *answer.Summary)) {
	for folded, twins := range k.sighted(shared) {
		against := r.against(folded, twins)
		for i := range twins {
			s := &twins[i]
			twin := against(s)
			if own, read := k.names[sighting{s.Key, shared}]; read && twin != nil && isRuled(s) {
				twin = r.against(folded, family{twins, shared, k.names}.unweighedBy(own))(s)
			}
			if twin != nil {
				visit(s, twin)
			}
		}
	}
}

func (k kin) sighted(shared bool) map[answer.Key][]answer.Summary {
	if shared {
		return k.shared
	}
	return k.facts
}

// doubtsAbroad returns the doubts that a partner has, and as home-only those that only readers here have.
func (r *Reader) doubtsAbroad(k kin) doubts {
	all := doubts{}
	for key, d := range k.doubts {
		d.HomeOnly = true
		all[key] = d
	}
	r.eachDoubt(k, true, func(s, twin *answer.Summary) { all[s.Key] = r.doubtOf(twin) })
	return all
}

func byFoldedKey(facts []answer.Summary) map[answer.Key][]answer.Summary {
	slices.SortFunc(facts, func(a, b answer.Summary) int { return compareKeys(a.Key, b.Key) })
	all := map[answer.Key][]answer.Summary{}
	for _, s := range facts {
		folded := spelling.Folded(s.Key)
		all[folded] = append(all[folded], s)
	}
	return all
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
// It lowers the points in fresh to those of the partitions that it reads.
func (r *Reader) spellingsOf(ctx context.Context, facts []answer.Summary, stale bool, fresh *answer.Freshness) ([]string, error) {
	names := make([]string, len(facts))
	for i := range facts {
		names[i] = facts[i].Thing
	}
	things, theirs, err := r.Speller.Kin(ctx, names, stale)
	if !slices.ContainsFunc(facts, r.mayClear) {
		theirs.Imports = nil
	}
	if err == nil {
		*fresh, err = r.heed(*fresh, theirs)
	}
	return things, excuse(err, stale, fresh)
}

// kinOf reads the twins of some facts, which have just been read.
func (r *Reader) kinOf(ctx context.Context, facts []answer.Summary, stale bool, fresh *answer.Freshness) (kin, error) {
	things, err := r.spellingsOf(ctx, facts, stale, fresh)
	if err != nil {
		return kin{}, err
	}
	return r.readKin(ctx, things, nil, stale, fresh)
}

// allDoubts returns the doubts about every fact, for a read that has yet to be made. That must then heed their freshness.
func (r *Reader) allDoubts(ctx context.Context, stale bool) (doubts, answer.Freshness, error) {
	k, fresh, err := r.allKin(ctx, stale)
	return k.doubts, fresh, err
}

// allKin is readAllKin, once the names are known.
func (r *Reader) allKin(ctx context.Context, stale bool) (k kin, fresh answer.Freshness, err error) {
	things, theirs, missed := r.Speller.AllKin(ctx, stale)
	if fresh.Imports, fresh.Stale = theirs.Imports, theirs.Stale; excuse(missed, stale, &fresh) != nil {
		return k, fresh, missed
	}
	k, err = r.readAllKin(ctx, things, nil, stale, &fresh, nil)
	return k, fresh, err
}

// heed returns the freshness of an answer that also rests on doubts which were read before it.
func (r *Reader) heed(fresh, twins answer.Freshness) (_ answer.Freshness, err error) {
	if fresh.Stale = fresh.Stale || twins.Stale; twins.Imports != nil {
		fresh.Imports, err = r.store.NoLaterThan(fresh.Imports, twins.Imports)
	}
	return fresh, err
}

// doubtsOfThings returns the doubts by which a fact comes to stand for its thing. A stale read
// goes on without any that cannot be had, since flagTwins has the last word on each fact that it shows.
func (r *Reader) doubtsOfThings(ctx context.Context, stale bool) (doubts, error) {
	all, _, err := r.allDoubts(ctx, stale)
	if stale {
		return all, nil
	}
	return all, err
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
	if fresh.Stale = fresh.Stale || theirs.Stale; err == nil && fresh.Imports != nil {
		*fresh, err = r.heed(*fresh, theirs)
	}
	k := kin{doubts: doubts{}, marks: map[record.Partition]picture.Mark{}, dangers: map[string][]answer.Summary{}}
	var all, shared []answer.Summary
	for _, part := range parts {
		all, shared = append(all, part.Facts...), append(shared, part.Shared...)
		maps.Copy(k.marks, part.Marks)
		for _, i := range part.Unsafe {
			folded := record.FoldThing(part.Facts[i].Thing)
			k.dangers[folded] = append(k.dangers[folded], part.Facts[i])
		}
	}
	for _, s := range all {
		if !s.HomeOnly {
			shared = append(shared, s)
		}
	}
	k.facts, k.shared = byFoldedKey(all), byFoldedKey(shared)
	if err == nil {
		k.names, err = r.readNames(ctx, slices.Concat(r.ruledFamilies(k.facts, false), r.ruledFamilies(k.shared, true)), prefer, stale, fresh)
	}
	r.eachDoubt(k, false, func(s, twin *answer.Summary) {
		folded := record.FoldThing(s.Thing)
		k.doubts[s.Key], k.dangers[folded] = r.doubtOf(twin), append(k.dangers[folded], *twin)
	})
	return k, err
}

// against returns a function that finds, among some twins, one that shows more danger than a fact of their folded name.
func (r *Reader) against(folded answer.Key, twins []answer.Summary) func(*answer.Summary) *answer.Summary {
	rule := r.store.Policy().Rule(folded.Thing, folded.Attribute)
	hazard := warningAmong(twins, func(s *answer.Summary) bool { return s.Hazard })
	unclear := warningAmong(twins, func(s *answer.Summary) bool {
		return s.Rank > 0 || !s.ClearButForAge() && s.Status == verdict.Settled.String()
	})
	uncertain := warningAmong(twins, func(s *answer.Summary) bool { return s.Rank > 0 || rule.Sense(s.Value).Warns() })
	return func(s *answer.Summary) (twin *answer.Summary) {
		switch {
		case s.Hazard:
			return nil
		case s.ClearButForAge():
			twin = unclear
		case s.Rank == 0 && rule.Sense(s.Value) == treaty.Clear:
			twin = uncertain
		}
		if hazard != nil && (twin == nil || !hazard.HomeOnly) {
			return hazard
		}
		return twin
	}
}

func (r *Reader) doubtOf(twin *answer.Summary) answer.Doubt {
	return answer.Doubt{Twin: twin.Key, Rank: r.rankOfTwins(twin.Thing), HomeOnly: twin.HomeOnly}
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

// flagVerdicts flags the verdicts of one thing.
func (r *Reader) flagVerdicts(ctx context.Context, verdicts []answer.Verdict, stale bool, fresh *answer.Freshness) error {
	all, err := r.Doubts(ctx, verdicts, false, stale, fresh)
	for i := range verdicts {
		if d, ok := all[verdicts[i].Attribute]; ok {
			d.Explain(&verdicts[i])
		}
	}
	return err
}

// Doubts returns, by attribute, what twins hold against some verdicts on one thing, which have just been
// reached, and amends their freshness. A twin may lie in any partition. While one cannot be read,
// it fails if a verdict could be an all-clear. Verdicts that are for abroad also get the doubts that a partner has, which come first.
func (r *Reader) Doubts(ctx context.Context, verdicts []answer.Verdict, abroad, stale bool, fresh *answer.Freshness) (map[string]answer.Doubt, error) {
	var facts []answer.Summary
	var own []names
	for i := range verdicts {
		if v := &verdicts[i]; !v.Hazard {
			facts, own = append(facts, v.Summary), append(own, namesIn(sighting{Key: v.Key}, v))
		}
	}
	if len(facts) == 0 {
		return map[string]answer.Doubt{}, nil
	}
	k, err := r.kinOf(ctx, facts, stale, fresh)
	if err != nil && (stale || !errors.Is(err, rpc.ErrUnavailable) || slices.ContainsFunc(facts, r.mayClear)) {
		return nil, err
	}
	all := map[string]answer.Doubt{}
	for i, s := range facts {
		// The verdict may not be the picture's, which is no twin of it.
		folded := spelling.Folded(s.Key)
		for _, shared := range []bool{false, true} {
			if shared && !abroad {
				break
			}
			twins, its := family{k.sighted(shared)[folded], shared, k.names}, own[i]
			if its.Of = (sighting{s.Key, shared}); !its.Whole && isRuled(&s) { // a page of its inputs may lack its rulings
				its.Rulings = k.names[its.Of].Rulings
			}
			if _, read := k.names[its.Of]; !read && len(its.Rulings) > 0 && len(twins.facts) > 1 {
				if twins.names, err = r.readNames(ctx, []family{twins}, nil, stale, fresh); err != nil {
					return nil, err
				}
			}
			if twin := r.against(folded, twins.unweighedBy(its))(&s); twin != nil {
				all[s.Attribute] = r.doubtOf(twin)
			}
		}
	}
	return all, nil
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
	Unsafe []int            // those of them that leave room for danger
	Shared []answer.Summary // the home-only ones again, as they are without home-only reports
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
						if part.Facts = append(part.Facts, row.Summary()); row.Shared() {
							continue
						}
						if s, exists, _ := row.Shareable(); exists {
							s.Geometry = ""
							part.Shared = append(part.Shared, s)
						}
					}
				}
			})
		}
		return part, nil
	},
}
