package spelling

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/store"
)

// writePatience is how long a write waits for the first backfill.
const writePatience = 2 * time.Second

// A Screen picks out the keys that need Land. It waits for no disk that hangs, and is for one batch.
//
// A key that it lets by is saved as it was sent. If that makes a twin, its sender gets no warning, but every read still finds it.
type Screen struct {
	speller *Speller
	terms   *treaty.Treaty
	began   time.Time
	unread  bool        // any name may be held in another spelling
	plain   [][2]string // kinds and attributes that need no Land, of which a batch has few
	parts   [record.Partitions]knowledge
	unknown int    // of those
	learn   func() // about them all
}

// A knowledge is what a store knows of the odd names in a partition.
type knowledge uint8

const (
	unasked  knowledge = iota
	unknown            // it may have any
	allPlain           // it has none
	indexed            // this store's index has them
)

// Screen returns a Screen under a treaty, which may be nil.
func (s *Speller) Screen(ctx context.Context, terms *treaty.Treaty) Screen {
	return Screen{speller: s, terms: terms, unread: s.unread(ctx), began: time.Now(), learn: func() { s.learnPlain(ctx) }}
}

// unread reports whether the first backfill is still under way. One that fails for want of a partition stops no write.
func (s *Speller) unread(ctx context.Context) bool {
	return !s.backfill.tried.Load() && errors.Is(s.awaitIndexed(ctx, nil, writePatience), ErrBehind)
}

// Doubtful reports whether a key needs Land.
func (s *Screen) Doubtful(key answer.Key) bool {
	if s.unread || !s.isPlain(key) {
		return true
	}
	folded := record.FoldThing(key.Thing)
	x, known := s.indexOf(key.Thing)
	switch {
	case !known:
		return true
	case folded == key.Thing && x == nil:
		return false
	case folded == key.Thing:
		things, attributes := x.odd(key)
		return things != nil || attributes != nil
	case x != nil && x.hasOddAttributes(key):
		return true
	}
	// An odd name that is the only one of its kind stays as it is.
	x, _ = s.indexOf(folded)
	return x == nil || !x.hasOnly(key.Thing, folded) || key.Thing != record.Tidy(key.Thing)
}

// isPlain reports whether a key's kind is spelt as the treaty has it, and its attribute is in its folded form.
func (s *Screen) isPlain(key answer.Key) bool {
	const remembered = 16
	pair := [2]string{record.KindOf(key.Thing), key.Attribute}
	if slices.Contains(s.plain, pair) {
		return true
	}
	if key.Attribute != record.FoldName(key.Attribute) || s.speller.sent.has(key.Attribute) || spell(s.terms, key) != key {
		return false
	}
	if len(s.plain) < remembered {
		s.plain = append(s.plain, pair)
	}
	return true
}

// indexOf returns that of a thing's partition, or nil if that has no odd name or this store does not know.
func (s *Screen) indexOf(thing string) (x *index, known bool) {
	p := record.PartitionOf(thing)
	if s.parts[p] == unasked {
		const many = 3
		if s.parts[p] = s.speller.knowledgeOf(p, s.began, s.unknown < many); s.parts[p] == unknown {
			if s.unknown++; s.unknown == many {
				s.learn()
				s.parts[p] = s.speller.knowledgeOf(p, s.began, false)
			}
		}
	}
	if s.parts[p] == indexed {
		x = &s.speller.indexes[p]
	}
	return x, s.parts[p] != unknown
}

func (s *Speller) knowledgeOf(p record.Partition, now time.Time, mayRead bool) knowledge {
	// A busy store would otherwise look at a partition's logs for nearly every report.
	const ownLasts = 20 * time.Millisecond
	if until := s.plainUntil[p].Load(); until != nil && now.Before(*until) {
		return allPlain
	}
	switch private, held := store.HeldPrivately(s.store, p); {
	case !held || !s.indexes[p].hasRead(private) && (!mayRead || !s.takePointers(p)):
		return unknown
	case s.indexes[p].empty():
		s.plainUntil[p].Store(new(now.Add(ownLasts)))
		return allPlain
	}
	return indexed
}

func (s *Speller) takePointers(p record.Partition) bool {
	shard, held := store.HeldShard(s.store, p)
	return held && s.indexes[p].takePointers(shard)
}

// notePlain takes a replica's word on whether a partition has any odd name. It lasts longer
// in a larger network, so that the calls which each replica gets for it do not grow.
func (s *Speller) notePlain(p record.Partition, plain bool) {
	var until *time.Time
	if plain {
		until = new(time.Now().Add(s.plainLasts()))
	} else {
		s.oddAt[p].Store(new(time.Now()))
	}
	s.plainUntil[p].Store(until)
}

func (s *Speller) plainLasts() time.Duration {
	const forEachStore = 300 * time.Millisecond
	return time.Duration(len(store.Peers(s.store).Layout().Now.Stores)) * forEachStore
}

// sentAttributes has the folded forms of the last odd attributes that this store has landed, which its indexes may have yet to see.
type sentAttributes struct {
	mu     sync.Mutex
	folded []string
}

func (a *sentAttributes) add(folded string) {
	const most = 256
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Contains(a.folded, folded) {
		a.folded = append(a.folded[max(len(a.folded)-most, 0):], folded)
	}
}

func (a *sentAttributes) has(folded string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Contains(a.folded, folded)
}
