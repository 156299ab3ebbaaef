package query

import (
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/storage/picture"
)

// A twin casts no doubt on a fact that is settled by a ruling which names every input of the twin.
// Its author has then seen them. The twin's next input brings the doubt back.

// A sighting is a fact as it is at home, or without home-only reports.
type sighting struct {
	answer.Key
	Shared bool
}

// names is what a fact's inputs are called, and what each ruling that settles it names.
type names struct {
	Of      sighting
	Inputs  []record.ID
	Whole   bool // those are all its inputs, and none is of a summary
	Rulings [][]record.ID
}

func namesIn(of sighting, v *answer.Verdict) names {
	n := names{Of: of, Whole: len(v.Inputs) == v.InputCount}
	for _, in := range v.Inputs {
		n.Inputs, n.Whole = append(n.Inputs, in.ID), n.Whole && !in.FromSummary
		if isRuled(&v.Summary) && in.Role == verdict.RoleRuling.String() {
			n.Rulings = append(n.Rulings, in.Ruling.Weighed)
		}
	}
	return n
}

func isRuled(s *answer.Summary) bool { return s.Rule == verdict.Ruled.String() }

// weighs reports whether the rulings that settle a fact have all weighed a twin.
func (n names) weighs(twin names) bool {
	return twin.Whole && len(n.Rulings) > 0 && !slices.ContainsFunc(n.Rulings, func(weighed []record.ID) bool {
		named := make(map[record.ID]bool, len(weighed))
		for _, id := range weighed {
			named[id] = true
		}
		return slices.ContainsFunc(twin.Inputs, func(id record.ID) bool { return !named[id] })
	})
}

// A family is some twins, and the names of those that have been read.
type family struct {
	facts  []answer.Summary
	shared bool
	names  map[sighting]names
}

// unweighedBy returns the twins of a fact that its rulings have not weighed.
func (f family) unweighedBy(own names) []answer.Summary {
	return slices.DeleteFunc(slices.Clone(f.facts), func(twin answer.Summary) bool {
		return twin.Key == own.Of.Key || own.weighs(f.names[sighting{twin.Key, f.shared}])
	})
}

// readNames reads those of every fact of some families.
func (r *Reader) readNames(ctx context.Context, families []family, prefer func(record.Partition) string, stale bool, fresh *answer.Freshness) (map[sighting]names, error) {
	ask, all := namesAsk{}, map[sighting]names{}
	for _, f := range families {
		for _, s := range f.facts {
			p := record.PartitionOf(s.Thing)
			ask[p] = append(ask[p], sighting{s.Key, f.shared})
		}
	}
	if len(ask) == 0 {
		return nil, nil
	}
	parts, theirs, err := namesQuery.AskAt(ctx, r.store, prefer, slices.Sorted(maps.Keys(ask)), stale, ask)
	fresh.Stale = fresh.Stale || theirs.Stale
	for _, n := range slices.Concat(parts...) {
		all[n.Of] = n
	}
	return all, err
}

// ruledFamilies returns those in which a twin would put a ruled fact in doubt.
func (r *Reader) ruledFamilies(facts map[answer.Key][]answer.Summary, shared bool) (found []family) {
	for folded, twins := range facts {
		if slices.ContainsFunc(twins, func(s answer.Summary) bool { return isRuled(&s) && r.against(folded, twins)(&s) != nil }) {
			found = append(found, family{facts: twins, shared: shared})
		}
	}
	return found
}

// TwinInputs returns the inputs of a fact's twins, for a ruling to name.
func (r *Reader) TwinInputs(ctx context.Context, of answer.Key) (inputs []answer.Input, _ error) {
	k, err := r.kinOf(ctx, []answer.Summary{{Key: of}}, true, new(answer.Freshness))
	for _, twin := range k.facts[spelling.Folded(of)] {
		if twin.Key != of && err == nil {
			var fact answer.Fact
			fact, err = r.Fact(ctx, FactRequest{Thing: twin.Thing, Attribute: twin.Attribute, Limit: MaxLimit, Alone: true, Stale: true})
			inputs = append(inputs, fact.Inputs...)
		}
	}
	return inputs, err
}

type namesAsk map[record.Partition][]sighting

// Share keeps a request to one store's partitions.
func (ask namesAsk) Share(parts []record.Partition) namesAsk { return store.ShareOf(ask, parts) }

type namesPart []names

// ShowsHomeOnly implements store.Discreet. Names only end doubts, and the kin that they go with have said.
func (namesPart) ShowsHomeOnly() bool { return false }

var namesQuery = store.Query[namesAsk, namesPart]{
	Name: "twin-names",
	Run: func(_ context.Context, shards []store.Shard, ask namesAsk) (part namesPart, _ error) {
		for _, shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				for _, of := range ask[shard.Partition] {
					for row := range v.Facts(picture.Filter{Key: of.Key}) {
						if whole, ok := row.Verdict(of.Shared, MaxLimit); ok && row.Key() == of.Key {
							part = append(part, namesIn(of, &whole))
						}
					}
				}
			})
		}
		return part, nil
	},
}
