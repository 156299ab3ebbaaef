// Package spelling keeps the way in which a report is spelt from deciding where it lands.
//
// A name that is already held is used as it is. Otherwise its kind and attribute take the
// treaty's spelling, and a thing of a kind that the treaty names joins a held one from which it
// differs only invisibly. Other things that are spelt almost alike are never joined, since some
// registers tell things apart by capitals: they are twins, and writers and readers are told of
// them. journal/spelling.md has the reasons.
//
// Twins hash to different partitions, so they are found through a secondary index. A name is odd if
// it differs from its folded form. Its pointer is a private record in the partition of that form.
//
// The invariant is that a name's pointer is saved before any record or summary's row under that name
// (pointers.go). A backfill establishes it for older names (backfill.go). So one partition knows
// every spelling of a name. Its replicas cache that (index.go) for reads (kin.go) and writes (screen.go, and Land).
package spelling

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/store"
)

// A Speller finds the names under which a network holds things. It is safe for concurrent use.
type Speller struct {
	store    *store.Store
	indexes  [record.Partitions]index
	pointed  pointedCache
	backfill backfill
	lists    lists

	plainUntil              [record.Partitions]atomic.Pointer[time.Time] // see notePlain
	oddAt                   [record.Partitions]atomic.Pointer[time.Time] // when that last heard of an odd name
	sweptPlain, learntPlain refresher
	sent                    sentAttributes
}

// mostSpellings bounds the spellings that a write looks for, and so the work that one name can cause.
const mostSpellings = 8

// New returns the Speller of a store.
func New(s *store.Store) *Speller {
	speller := &Speller{store: s}
	for p := range speller.indexes {
		speller.indexes[p].updating, speller.indexes[p].names = make(chan struct{}, 1), newNames()
	}
	speller.backfill.open(s.Disk)
	return speller
}

// Run keeps this store's own indexes up to date for Screen, until ctx ends. It calls other stores only for a backfill.
func (s *Speller) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.keepIndexed(ctx) })
	tasks.Go(func() { s.noteFounding(ctx) })
	tasks.Go(func() { s.followLists(ctx) })
	for host.Sleep(ctx, schedlag.Stretch(time.Second, 8*time.Second)) {
		for shard := range s.store.Held() {
			_ = s.indexes[shard.Partition].update(ctx, shard) // a write then asks a replica
		}
	}
}

// Register lets other stores ask this one.
func (s *Speller) Register(home *http.ServeMux) {
	callBackfill.Handle(home, peers.FromStore(s.serveBackfill))
	callPlain.Handle(home, peers.FromStore(s.servePlain))
	s.plainQuery().Register(s.store, home)
	s.twinnedQuery().Register(s.store, home)
	s.spellingsQuery().Register(s.store, home)
	s.unpointedQuery().Register(s.store, home)
	s.unindexedQuery().Register(s.store, home)
	s.backfillQuery().Register(s.store, home)
	unlistedQuery.Register(s.store, home)
	holdsQuery.Register(s.store, home)
	savedQuery.Register(s.store, home)
	spokenQuery.Register(s.store, home)
}

// A Landing is where a report on some key belongs.
type Landing struct {
	answer.Key
	Twins   []answer.Key // other held things, and other facts of this one, that are spelt almost alike
	earlier []answer.Key // where else it may have landed, when fewer names were held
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

// Land returns a Landing for each key, which may have no attribute. With exact, every key stays as it is.
// It fails if a store that it has to ask is down, or if a key is new and the first backfill is under way.
func (s *Speller) Land(ctx context.Context, terms *treaty.Treaty, keys []answer.Key, exact bool) (map[answer.Key]Landing, error) {
	unread := s.unread(ctx)
	h, err := s.holdingsNear(ctx, terms, keys)
	if err != nil {
		return nil, err
	}
	landings := map[answer.Key]Landing{}
	for _, key := range keys {
		own, folded := spell(terms, key), Folded(key)
		things := choiceOf(folded.Thing, key.Thing, own.Thing, h.things[folded.Thing])
		thing, twins := things.choose(exact, func(a, b string) bool { return looksSame(terms, a, b) },
			func(thing string) bool { return h.held[answer.Key{Thing: thing}] })
		l := Landing{Key: answer.Key{Thing: thing}}
		for _, twin := range twins {
			l.Twins = append(l.Twins, answer.Key{Thing: twin, Attribute: key.Attribute})
		}
		h.addThing(thing) // what follows in the same batch is to find it
		attributes := choiceOf(folded.Attribute, key.Attribute, own.Attribute, h.attributes[folded])
		attributes.spellings = slices.DeleteFunc(attributes.spellings, record.IsLink) // or a report would sign a link
		l.Attribute, twins = attributes.choose(exact, func(_, _ string) bool { return true },
			func(attribute string) bool { return h.held[answer.Key{Thing: thing, Attribute: attribute}] })
		for _, twin := range twins {
			l.Twins = append(l.Twins, answer.Key{Thing: thing, Attribute: twin})
		}
		if !exact {
			l.earlier = alternatives(terms, key, l, attributes.spellings, len(twins) > 0)
		}
		if landings[key] = l; l.Attribute != folded.Attribute {
			s.sent.add(strings.Clone(folded.Attribute))
		}
		if thing != folded.Thing {
			s.notePlain(record.PartitionOf(folded.Thing), false)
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

func choiceOf(folded, sent, own string, odd []string) *choice {
	spellings := append([]string{folded, sent, own}, odd[:min(len(odd), mostSpellings)]...)
	spellings = slices.DeleteFunc(spellings, func(name string) bool { return name == "" && sent != "" }) // spaces alone fold to no name
	slices.Sort(spellings)
	return &choice{sent, own, slices.Compact(spellings)}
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
