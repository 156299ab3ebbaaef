package spelling

import (
	"context"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"entente/internal/answer"
	"entente/internal/host"
	"entente/internal/record"
	"entente/internal/storage/picture"
	"entente/internal/store"
)

// turnOfEachStore paces Run, so that a store makes as many calls a second in a network of any size.
const turnOfEachStore = 300 * time.Millisecond

// Run follows the names of every partition, until ctx ends.
func (s *Speller) Run(ctx context.Context) {
	for stores := 1; host.Sleep(ctx, time.Duration(stores)*turnOfEachStore); {
		state := s.store.Board.State()
		if m := state.Map(state.Home()); m != nil {
			stores = max(len(m.Stores), 1)
			s.hastened.SetLimit(rate.Limit(hastenedCalls / float64(stores*stores)))
			s.CatchUp(ctx)
		}
	}
}

const (
	// A round may call every store, so this many calls a second are shared by a whole network's reads.
	hastenedCalls = 300
	hastenedBurst = 16
	hastenedWait  = 250 * time.Millisecond
)

// Hasten is CatchUp for a read of one thing, which must stay cheap. It does nothing
// unless a name may have come that makes a twin, or once reads have had their share of rounds.
func (s *Speller) Hasten(ctx context.Context) {
	was, now := s.gains.Load(), s.store.Gains()
	if (now.Odd != was.Odd || s.names.used.Load() && (now.All != was.All || !s.holdsAll())) && s.hastened.Allow() {
		ctx, cancel := context.WithTimeout(ctx, hastenedWait)
		defer cancel()
		s.CatchUp(ctx)
	}
}

// holdsAll reports whether every name that comes to the network comes to this store.
func (s *Speller) holdsAll() bool {
	state := s.store.Board.State()
	m := state.Map(state.Home())
	return m == nil || len(m.Stores) <= m.Copies
}

// CatchUp learns the names that the partitions in reach held when it was called.
// Callers that wait together share one round. What a failure leaves out, the next round brings.
func (s *Speller) CatchUp(ctx context.Context) {
	before := s.begun.Load()
	if s.turn.Acquire(ctx, 1) != nil {
		return
	}
	defer s.turn.Release(1)
	if s.ended.Load() > before {
		return
	}
	round, gains := s.begun.Add(1), s.store.Gains()
	for more := true; more; {
		pages, _ := s.oddQuery().Glance(ctx, s.store, nil, maps.Clone(s.read))
		more = false
		for _, page := range pages {
			if s.learn(ctx, page.Keys) == nil {
				maps.Copy(s.read, page.Read)
				more = more || page.More
			}
		}
	}
	if ctx.Err() == nil {
		s.ended.Store(round)
		s.gains.Store(&gains)
	}
}

// learn notes keys that are held. Once for each odd one, it looks for the plain forms.
// Any that come after that are found by oddQuery.
func (s *Speller) learn(ctx context.Context, keys []answer.Key) error {
	var odd []answer.Key
	var asked []search
	for _, key := range keys {
		if unchecked := s.names.note(key); !unchecked {
			continue
		}
		odd = append(odd, key)
		thing, fact := plainForms(key)
		if thing.Thing != key.Thing {
			asked = append(asked, search{key, thing})
		}
		if fact != key {
			asked = append(asked, search{key, fact})
		}
	}
	found, err := ask(ctx, s.store, s.searchQuery(), asked, func(q search) string { return q.Plain.Thing })
	if err != nil {
		return err
	}
	for _, key := range found {
		s.names.note(key)
	}
	for _, key := range odd {
		s.names.check(key)
	}
	return nil
}

// A search is for a plain form of an odd key.
type search struct{ Odd, Plain answer.Key }

// searchQuery returns the plain forms that are held. The replica watches for the others from then on.
func (s *Speller) searchQuery() store.Query[questions[search], []answer.Key] {
	return store.Query[questions[search], []answer.Key]{
		Name: "plain-forms",
		Run: func(_ context.Context, shards []store.Shard, asked questions[search]) (held []answer.Key, _ error) {
			for _, shard := range shards {
				for _, q := range asked[shard.Partition] {
					if s.names.note(q.Odd); shard.Picture.Holds(q.Plain) {
						held = append(held, q.Plain)
					}
				}
			}
			return held, nil
		},
	}
}

// Kin returns every spelling of those of some held keys' things that may have twins, or twin attributes.
func (s *Speller) Kin(ctx context.Context, keys []answer.Key) ([]string, error) {
	if s.ended.Load() == 0 {
		s.CatchUp(ctx) // the store has just started
	}
	err := s.learn(ctx, keys)
	return s.names.kin(keys), err
}

// AllKin is Kin of every thing.
func (s *Speller) AllKin(ctx context.Context) []string {
	s.CatchUp(ctx)
	return s.names.allKin()
}

type bookmarks map[record.Partition]picture.Bookmark

// Share keeps a request to one store's partitions.
func (b bookmarks) Share(parts []record.Partition) bookmarks { return store.ShareOf(b, parts) }

type oddPage struct {
	Keys []answer.Key
	Read bookmarks // those that moved
	More bool
}

// ShowsHomeOnly implements store.Discreet. No reader is shown these names.
func (oddPage) ShowsHomeOnly() bool { return false }

// oddQuery returns the new keys that are odd, and the plain ones that the replica knows an odd twin of.
func (s *Speller) oddQuery() store.Query[bookmarks, oddPage] {
	return store.Query[bookmarks, oddPage]{
		Name: "odd-names",
		Run: func(_ context.Context, shards []store.Shard, from bookmarks) (oddPage, error) {
			const fullPage = 50_000
			page := oddPage{Read: bookmarks{}}
			for _, shard := range shards {
				var concerns func(answer.Key) bool
				if s.names.watched[shard.Partition].Load() {
					concerns = s.names.concerns
				}
				keys, next := shard.Picture.OddNames(from[shard.Partition], concerns)
				if page.Keys = append(page.Keys, keys...); next != from[shard.Partition] {
					page.Read[shard.Partition], page.More = next, page.More || next.Thing != ""
				}
				if len(page.Keys) > fullPage {
					page.More = true
					break
				}
			}
			return page, nil
		},
	}
}
