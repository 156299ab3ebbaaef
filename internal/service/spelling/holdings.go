package spelling

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/store"
)

// holdings are the names that a network holds, of those that are spelt like some keys.
type holdings struct {
	held       map[answer.Key]bool     // facts, and with no attribute things
	things     map[string][]string     // odd spellings that may be held, by folded name
	attributes map[answer.Key][]string // held spellings, by folded key
}

func (h holdings) addThing(thing string) {
	folded := record.FoldThing(thing)
	if h.held[answer.Key{Thing: thing}] = true; thing != folded && len(h.things[folded]) < mostSpellings && !slices.Contains(h.things[folded], thing) {
		h.things[folded] = append(slices.Clip(h.things[folded]), thing)
	}
}

// holdingsNear asks after the spellings that the keys themselves suggest, and then after any others that pointers name.
func (s *Speller) holdingsNear(ctx context.Context, terms *treaty.Treaty, keys []answer.Key) (holdings, error) {
	h, asked := holdings{map[answer.Key]bool{}, map[string][]string{}, map[answer.Key][]string{}}, map[answer.Key]bool{}
	for range 2 {
		var questions []answer.Key
		for _, key := range keys {
			folded := Folded(key)
			for _, thing := range choiceOf(folded.Thing, key.Thing, spell(terms, key).Thing, h.things[folded.Thing]).spellings {
				if q := (answer.Key{Thing: thing, Attribute: folded.Attribute}); !asked[q] {
					asked[q], questions = true, append(questions, q)
				}
			}
		}
		findings, err := ask(ctx, s.store, s.spellingsQuery(), questions, func(key answer.Key) string { return key.Thing })
		if err != nil {
			return h, err
		}
		for _, f := range findings {
			s.notePlain(record.PartitionOf(f.Key.Thing), f.AllPlain)
			if h.held[answer.Key{Thing: f.Key.Thing}] = f.Held; f.Things != nil {
				h.things[f.Key.Thing] = f.Things
			}
			for _, attribute := range f.Attributes {
				h.held[answer.Key{Thing: f.Key.Thing, Attribute: attribute}] = true
				h.attributes[Folded(f.Key)] = append(h.attributes[Folded(f.Key)], attribute)
			}
		}
	}
	return h, nil
}

// A finding is what a replica has of one thing and one folded attribute.
type finding struct {
	_          struct{} `cbor:",toarray"`
	Key        answer.Key
	Held       bool     // the thing is
	Things     []string // its odd spellings, if it is a folded name
	Attributes []string // the spellings that it has of the attribute
	AllPlain   bool     // the partition's index is empty
}

func (s *Speller) spellingsQuery() store.Query[questions[answer.Key], found[finding]] {
	return indexQuery(s, "spellings", func(shard store.Shard, x *index, keys []answer.Key) (findings []finding) {
		for _, key := range keys {
			things, attributes := x.odd(key)
			if key.Attribute != "" && shard.Picture.Holds(key) {
				attributes = append(slices.Clip(attributes), key.Attribute)
			}
			findings = append(findings, finding{
				Key: key, Held: attributes != nil || shard.Picture.Holds(answer.Key{Thing: key.Thing}),
				Things: things[:min(len(things), mostSpellings)], Attributes: attributes, AllPlain: x.empty(),
			})
		}
		return findings
	})
}
