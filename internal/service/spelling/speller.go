// Package spelling keeps the way in which a report is spelt from deciding where it lands.
//
// A name that is already held is used as it is. Any other is given the treaty's
// spelling, or that of a held name from which it differs only invisibly. Things whose
// names differ in capitals are never joined, since some registers tell things apart so:
// they are twins, and writers and readers are told of them. journal/spelling.md has the reasons.
package spelling

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/store"
	"entente/internal/treaty"
)

// A Speller finds the names under which a network holds things. It is safe for concurrent use.
type Speller struct {
	store              *store.Store
	things, attributes directory
}

// New returns the Speller of a store.
func New(s *store.Store) *Speller { return &Speller{store: s} }

// Register lets other stores ask this one.
func (s *Speller) Register(home *http.ServeMux) {
	oddQuery.Register(s.store, home)
	holdsQuery.Register(s.store, home)
	savedQuery.Register(s.store, home)
}

// A Landing is where a report on some key belongs.
type Landing struct {
	answer.Key
	// Twins are other held things, and TwinAttributes other facts of this one, that are spelt almost alike.
	Twins, TwinAttributes []string
}

// Doubtful reports whether a key needs Land. It asks no other store, and is quick.
func (s *Speller) Doubtful(terms *treaty.Treaty, key answer.Key) bool {
	thing, attribute := record.FoldThing(key.Thing), record.Fold(key.Attribute)
	return thing != key.Thing || attribute != key.Attribute || s.things.has(thing) || s.attributes.has(attribute) || spell(terms, key) != key
}

// spell returns a key as the treaty, which may be nil, has it. Only a thing of
// a kind that the treaty names is tidied. The attribute may be empty.
func spell(terms *treaty.Treaty, key answer.Key) answer.Key {
	if terms == nil {
		return key
	}
	key.Attribute, _ = terms.SpellAttribute(key.Attribute)
	kind, id, _ := strings.Cut(key.Thing, "/")
	if own, named := terms.SpellKind(kind); named && id != "" {
		if tidy := record.Tidy(id); (own != kind || tidy != id) && intake.CheckThing(own+"/"+tidy) == nil {
			key.Thing = own + "/" + tidy
		}
	}
	return key
}

// Expect tells the speller of a key that is about to be saved, sooner than Run would.
func (s *Speller) Expect(terms *treaty.Treaty, key answer.Key) {
	key = spell(terms, key)
	s.things.add(record.FoldThing(key.Thing), key.Thing)
	s.attributes.add(record.Fold(key.Attribute), key.Attribute)
}

// Land returns a Landing for each key, which may have no attribute. With exact, every
// key stays as it is. If a store that it has to ask is down, it fails.
func (s *Speller) Land(ctx context.Context, terms *treaty.Treaty, keys []answer.Key, exact bool) (map[answer.Key]Landing, error) {
	things, attributes := map[string]*choice{}, map[string]*choice{}
	var asked []answer.Key
	for _, key := range keys {
		own := spell(terms, key)
		if things[key.Thing] == nil {
			things[key.Thing] = s.things.choice(record.FoldThing(key.Thing), key.Thing, own.Thing)
			for _, thing := range things[key.Thing].spellings {
				asked = append(asked, answer.Key{Thing: thing})
			}
		}
		if attributes[key.Attribute] == nil {
			attributes[key.Attribute] = s.attributes.choice(record.Fold(key.Attribute), key.Attribute, own.Attribute)
		}
	}
	held := map[answer.Key]bool{}
	if err := s.findHeld(ctx, asked, held); err != nil {
		return nil, err
	}
	landings, asked := map[answer.Key]Landing{}, nil
	for _, key := range keys {
		var l Landing
		l.Thing, l.Twins = things[key.Thing].choose(exact, looksSame, func(thing string) bool { return held[answer.Key{Thing: thing}] })
		// What follows in the same batch is to find it.
		held[answer.Key{Thing: l.Thing}], landings[key] = true, l
		if spellings := attributes[key.Attribute].spellings; len(spellings) > 1 {
			for _, attribute := range spellings {
				asked = append(asked, answer.Key{Thing: l.Thing, Attribute: attribute})
			}
		}
	}
	if err := s.findHeld(ctx, asked, held); err != nil {
		return nil, err
	}
	for key, l := range landings {
		l.Attribute, l.TwinAttributes = attributes[key.Attribute].choose(exact, func(_, _ string) bool { return true },
			func(attribute string) bool { return held[answer.Key{Thing: l.Thing, Attribute: attribute}] })
		landings[key] = l
	}
	return landings, nil
}

// A choice is a name as it was sent, as the treaty has it, and in every spelling that may be held.
type choice struct {
	sent, own string
	spellings []string
}

// choose returns the name to use, and the other spellings that are held.
// same says which spellings may stand for the one sent.
func (c *choice) choose(exact bool, same func(a, b string) bool, held func(string) bool) (name string, twins []string) {
	twins = slices.DeleteFunc(slices.Clone(c.spellings), func(name string) bool { return !held(name) })
	at := slices.IndexFunc(twins, func(twin string) bool { return same(twin, c.sent) })
	switch {
	case exact || held(c.sent):
		name = c.sent
	case held(c.own) || at < 0:
		name = c.own
	default:
		name = twins[at]
	}
	return name, slices.DeleteFunc(twins, func(twin string) bool { return twin == name })
}

// looksSame takes two things that fold alike.
func looksSame(a, b string) bool {
	if _, id, ok := strings.Cut(a, "/"); ok {
		a = id
	}
	if _, id, ok := strings.Cut(b, "/"); ok {
		b = id
	}
	return slices.Equal(strings.Fields(record.Tidy(a)), strings.Fields(record.Tidy(b)))
}

// Warnings returns what the sender of a report on a key is to be told.
func (l *Landing) Warnings(sent answer.Key) (warnings []string) {
	for _, part := range []struct {
		field, sent, used string
		twins             []string
	}{{"thing", sent.Thing, l.Thing, l.Twins}, {"attribute", sent.Attribute, l.Attribute, l.TwinAttributes}} {
		if part.used != part.sent {
			warnings = append(warnings, fmt.Sprintf("%s: saved as %.200q", part.field, part.used))
		}
		if len(part.twins) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s: %+.200q differs only in spelling, and this report does not count there", part.field, part.twins[0]))
		}
	}
	return warnings
}
