package spelling

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/store"
)

// Where a name lands depends on what is held, and that grows. So that a retry keeps its id, and a
// correction or a withdrawal meets what it is meant for, a report follows its witness's earlier ones.

// Place returns the landing of each of some home records, as they were sent. Of the held names that could stand
// for the one sent, it takes that under which the report has been saved, or else one on which its witness has spoken.
func (s *Speller) Place(ctx context.Context, records []*record.Record, landings map[answer.Key]Landing) ([]Landing, error) {
	placed, starts := make([]Landing, len(records)), make([]int, len(records)+1)
	var candidates []record.Record
	for i, r := range records {
		if placed[i] = landings[answer.Key{Thing: r.Thing, Attribute: r.Attribute}]; len(placed[i].earlier) > 0 {
			for _, key := range slices.Concat([]answer.Key{placed[i].Key}, placed[i].earlier) {
				candidate := *r
				candidate.Thing, candidate.Attribute = key.Thing, key.Attribute
				candidates = append(candidates, candidate)
			}
		}
		starts[i+1] = len(candidates)
	}
	saved, err := s.Saved(ctx, candidates)
	if err != nil {
		return nil, err
	}
	spoken, err := s.which(ctx, spokenQuery, candidates)
	if err != nil {
		return nil, err
	}
	for i := range records {
		own, l := candidates[starts[i]:starts[i+1]], &placed[i]
		at := slices.IndexFunc(own, func(c record.Record) bool { return saved[c.ID()] })
		if at < 0 {
			at = slices.IndexFunc(own, func(c record.Record) bool { return spoken[c.ID()] })
		}
		if at > 0 {
			key := answer.Key{Thing: own[at].Thing, Attribute: own[at].Attribute}
			l.Twins = append(slices.DeleteFunc(slices.Clone(l.Twins), func(twin answer.Key) bool { return twin == key }), l.Key)
			l.Key = key
		}
	}
	return placed, nil
}

// alternatives returns the other facts on which a key may have landed before its landing was held.
func alternatives(terms *treaty.Treaty, sent answer.Key, l Landing, attributes []string, twinAttribute bool) (others []answer.Key) {
	var things []string
	for _, twin := range l.Twins {
		if twin.Thing != l.Thing && (twin.Thing == spell(terms, sent).Thing || looksSame(terms, twin.Thing, sent.Thing)) {
			things = append(things, twin.Thing)
		}
	}
	if twinAttribute {
		things = append(things, l.Thing)
	}
	for _, thing := range things {
		for _, attribute := range attributes {
			if key := (answer.Key{Thing: thing, Attribute: attribute}); key != l.Key {
				others = append(others, key)
			}
		}
	}
	return others
}

// spokenQuery returns the ids of the reports whose witnesses already have a claim on their facts.
var spokenQuery = newRecordQuery("spoken", func(shard store.Shard, records []record.Record) (ids []record.ID, _ error) {
	type slot struct {
		fact    answer.Key
		witness uint32
	}
	known := map[slot]bool{}
	for _, r := range records {
		of := slot{answer.Key{Thing: r.Thing, Attribute: r.Attribute}, r.Teller.Witness}
		if _, ok := known[of]; !ok {
			known[of] = shard.Picture.HasWitness(of.fact, r.Teller)
		}
		if known[of] {
			ids = append(ids, r.ID())
		}
	}
	return ids, nil
})
