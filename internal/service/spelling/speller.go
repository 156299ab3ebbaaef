// Package spelling keeps the way in which a report is spelt from deciding where it lands.
//
// A name that is already held is used as it is. Otherwise its kind and attribute take the
// treaty's spelling, and a thing of a kind that the treaty names joins a held one from which it
// differs only invisibly. Other things that are spelt almost alike are never joined, since some
// registers tell things apart by capitals: they are twins, and writers and readers are told of
// them. journal/spelling.md has the reasons.
package spelling

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A Speller finds the names under which a network holds things. It is safe for concurrent use.
type Speller struct {
	store *store.Store
	names *directory

	turn  *semaphore.Weighted // is held for a round
	begun atomic.Uint64       // rounds
	last  atomic.Pointer[round]
	read  bookmarks

	whole  atomic.Bool // some round has missed nothing
	behind atomic.Bool // the last page left more to read
}

// New returns the Speller of a store.
func New(s *store.Store) *Speller {
	speller := &Speller{store: s, names: newDirectory(), turn: semaphore.NewWeighted(1), read: bookmarks{}}
	speller.last.Store(new(round))
	return speller
}

// Register lets other stores ask this one.
func (s *Speller) Register(home *http.ServeMux) {
	s.oddQuery().Register(s.store, home)
	s.searchQuery().Register(s.store, home)
	callAnnounce.Handle(home, s.serveAnnounce)
	holdsQuery.Register(s.store, home)
	savedQuery.Register(s.store, home)
	spokenQuery.Register(s.store, home)
}

// A Landing is where a report on some key belongs.
type Landing struct {
	answer.Key
	Twins   []answer.Key // other held things, and other facts of this one, that are spelt almost alike
	fresh   bool         // it is odd or has twins, and may not be held yet
	earlier []answer.Key // where else it may have landed, when fewer names were held
}

// A Screen picks out the keys that need Land. It asks no other store, and is for one batch.
type Screen struct {
	speller *Speller
	terms   *treaty.Treaty
	unread  bool        // any name may be held in another spelling
	plain   [][2]string // kinds and attributes that need no Land, of which a batch has few
}

// Screen returns a Screen under a treaty, which may be nil.
func (s *Speller) Screen(ctx context.Context, terms *treaty.Treaty) Screen {
	return Screen{speller: s, terms: terms, unread: s.refresh(ctx)}
}

// Doubtful reports whether a key needs Land.
func (s *Screen) Doubtful(key answer.Key) bool {
	const remembered = 16
	if s.unread || !s.speller.names.lone(key.Thing) {
		return true
	}
	pair := [2]string{record.KindOf(key.Thing), key.Attribute}
	if slices.Contains(s.plain, pair) {
		return false
	}
	if _, odd := s.speller.names.odd(key); key.Attribute != record.Fold(key.Attribute) || odd != nil || spell(s.terms, key) != key {
		return true
	}
	if len(s.plain) < remembered {
		s.plain = append(s.plain, pair)
	}
	return false
}

// spell returns a key with its kind and attribute as the treaty, which may be nil, has them.
func spell(terms *treaty.Treaty, key answer.Key) answer.Key {
	if terms == nil {
		return key
	}
	key.Attribute, _ = terms.SpellAttribute(key.Attribute)
	kind := record.KindOf(key.Thing)
	if own, _ := terms.SpellKind(kind); own != kind && len(key.Thing)+len(own)-len(kind) <= intake.MaxThing {
		key.Thing = own + key.Thing[len(kind):]
	}
	return key
}

// Expect tells the speller of a key that is about to be saved, sooner than Run would.
func (s *Speller) Expect(terms *treaty.Treaty, key answer.Key) {
	s.names.note(spell(terms, key))
}

// Land returns a Landing for each key, which may have no attribute. With exact, every key stays as it is.
// It fails if a store that it has to ask is down, or if a key is new and the store has yet to read the names.
func (s *Speller) Land(ctx context.Context, terms *treaty.Treaty, keys []answer.Key, exact bool) (map[answer.Key]Landing, error) {
	unread := s.learnWhatItCan(ctx)
	things, attributes := map[string]*choice{}, map[string]*choice{}
	var asked []answer.Key
	for _, key := range keys {
		own, folded := spell(terms, key), Folded(key)
		oddThings, oddAttributes := s.names.odd(folded)
		if things[key.Thing] == nil {
			things[key.Thing] = choiceOf(folded.Thing, key.Thing, own.Thing, oddThings)
			for _, thing := range things[key.Thing].spellings {
				asked = append(asked, answer.Key{Thing: thing})
			}
		}
		if attributes[key.Attribute] == nil {
			attributes[key.Attribute] = choiceOf(folded.Attribute, key.Attribute, own.Attribute, oddAttributes)
		}
	}
	held := map[answer.Key]bool{}
	if err := s.findHeld(ctx, asked, held); err != nil {
		return nil, err
	}
	landings, asked := map[answer.Key]Landing{}, nil
	for _, key := range keys {
		thing, twins := things[key.Thing].choose(exact, func(a, b string) bool { return looksSame(terms, a, b) },
			func(thing string) bool { return held[answer.Key{Thing: thing}] })
		l := Landing{Key: answer.Key{Thing: thing}, fresh: !held[answer.Key{Thing: thing}] && (len(twins) > 0 || thing != record.FoldThing(thing))}
		for _, twin := range twins {
			l.Twins = append(l.Twins, answer.Key{Thing: twin, Attribute: key.Attribute})
		}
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
		var twins []string
		l.Attribute, twins = attributes[key.Attribute].choose(exact, func(_, _ string) bool { return true },
			func(attribute string) bool { return held[answer.Key{Thing: l.Thing, Attribute: attribute}] })
		for _, twin := range twins {
			l.Twins = append(l.Twins, answer.Key{Thing: l.Thing, Attribute: twin})
		}
		l.fresh = l.fresh || len(twins) > 0 && !held[l.Key]
		if !exact {
			l.earlier = alternatives(terms, key, l, attributes[key.Attribute].spellings, len(twins) > 0)
		}
		if landings[key] = l; len(l.Twins) > 0 {
			for _, twin := range append(slices.Clip(l.Twins), l.Key) {
				s.names.note(twin)
			}
		}
	}
	if unread && !exact {
		if err := s.requireHeld(ctx, landings); err != nil {
			return nil, err
		}
	}
	return landings, nil
}

// requireHeld fails with ErrBehind if a landing is new, since an earlier try may have landed on a name that is unread.
func (s *Speller) requireHeld(ctx context.Context, landings map[answer.Key]Landing) error {
	keys, held := make([]answer.Key, 0, len(landings)), map[answer.Key]bool{}
	for _, l := range landings {
		keys = append(keys, l.Key)
	}
	err := s.findHeld(ctx, keys, held)
	if err == nil && slices.ContainsFunc(keys, func(key answer.Key) bool { return !held[key] }) {
		return ErrBehind
	}
	return err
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
func looksSame(terms *treaty.Treaty, a, b string) bool {
	kind, a, _ := strings.Cut(a, "/")
	_, b, _ = strings.Cut(b, "/")
	if terms == nil || a == "" {
		return false
	}
	_, named := terms.SpellKind(kind)
	return named && slices.Equal(strings.Fields(record.Tidy(a)), strings.Fields(record.Tidy(b)))
}

// Warnings returns what the sender of a report on a key is to be told.
func (l *Landing) Warnings(sent answer.Key) (warnings []string) {
	if l.Thing != sent.Thing {
		warnings = append(warnings, fmt.Sprintf("thing: saved as %.200q", l.Thing))
	}
	if l.Thing != record.Tidy(l.Thing) {
		warnings = append(warnings, fmt.Sprintf("thing: %+.200q has a space at an end, an invisible mark or a split accent, which others will not type", l.Thing))
	}
	if l.Attribute != sent.Attribute {
		warnings = append(warnings, fmt.Sprintf("attribute: saved as %q", l.Attribute))
	}
	for _, twin := range l.Twins {
		field, name := "thing", twin.Thing
		if name == l.Thing {
			field, name = "attribute", twin.Attribute
		}
		warnings = append(warnings, fmt.Sprintf("%s: %+.200q differs only in spelling, and this report does not count there", field, name))
	}
	return warnings
}
