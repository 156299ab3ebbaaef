package spelling

import (
	"context"
	"fmt"
	"maps"
	"time"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

const (
	// These pace the rounds, by the number of stores, since each round may call them all.
	turnOfEachStore = 300 * time.Millisecond // between those of Run
	restOfEachStore = 2 * time.Millisecond   // between any two, for each store past the replicas of one partition

	pageTimeout = 10 * time.Second
	// patience is how long a partition must have been out of reach before callers do without it.
	patience = 2 * time.Second
	// glance is how long they wait for a store that is known to be behind.
	glance = 500 * time.Millisecond
)

// A care is how much a round makes sure of. Each includes those before it.
type care int

const (
	glancing care = iota // it takes the pictures as they are, and leaves a rush of records to be pulled in bulk
	exact                // they first pull all that the logs hold
	moved                // the stores also catch up with the imports that a reader has seen elsewhere
)

// A round is one look at the new names of every partition.
type round struct {
	number       uint64
	began, ended time.Time
	care         care
	imports      map[string]answer.Import // of the partitions that answered
	err          error                    // why some names may be missing
	failingSince time.Time                // if err is not nil
}

func (s *Speller) stores() (n, copies int) {
	state := s.store.Board.State()
	if m := state.Map(state.Home()); m != nil {
		return max(len(m.Stores), 1), m.Copies
	}
	return 1, 1
}

// Run follows the names of every partition, until ctx ends.
func (s *Speller) Run(ctx context.Context) {
	for stores := 1; host.Sleep(ctx, time.Duration(stores)*turnOfEachStore); stores, _ = s.stores() {
		_, _ = s.roundAfter(ctx, s.begun.Load(), glancing) // what one round leaves out, the next brings
	}
}

// refresh is learnWhatItCan for a store that has just started or woken, and otherwise does nothing.
func (s *Speller) refresh(ctx context.Context) (unread bool) {
	stores, _ := s.stores()
	return time.Since(s.last.Load().began) > 2*time.Duration(stores)*turnOfEachStore+time.Second && s.learnWhatItCan(ctx)
}

// learnWhatItCan is CatchUp for a write, which must not wait long for any partition but its own.
// It reports whether the store has yet to read the names that were held when it started.
func (s *Speller) learnWhatItCan(ctx context.Context) (unread bool) {
	wait := patience
	if !s.whole.Load() && s.behind.Load() {
		wait = glance
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	_, _ = s.CatchUp(ctx, true)
	return ctx.Err() != nil && !s.whole.Load()
}

// ErrBehind means that a store has many names still to read. It wraps rpc.ErrUnavailable.
var ErrBehind = fmt.Errorf("%w: this store is still reading the network's names, to find those that are spelt alike", rpc.ErrUnavailable)

// CatchUpUnlessBehind is CatchUp, but fails with ErrBehind where that would be slow for the number of names.
func (s *Speller) CatchUpUnlessBehind(ctx context.Context, hasty bool) (map[string]answer.Import, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for host.Sleep(ctx, glance) {
			if s.behind.Load() {
				cancel(ErrBehind)
			}
		}
	}()
	imports, err := s.CatchUp(ctx, hasty)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return imports, err
}

// CatchUp learns every name that was saved at home before it was called, or abroad before the points that it returns. If a partition has
// no majority, it learns what it can, and fails: at once with hasty, and otherwise once that has lasted. Callers that wait together share a round.
func (s *Speller) CatchUp(ctx context.Context, hasty bool) (map[string]answer.Import, error) {
	needed := exact
	if _, hasSeen := store.SeeingAs(ctx, ctx); hasSeen {
		needed = moved
	}
	for {
		r, err := s.roundAfter(ctx, s.begun.Load(), needed)
		if err != nil {
			return nil, err
		}
		if r.err == nil || hasty || time.Since(r.failingSince) > patience {
			return r.imports, r.err
		}
		host.Sleep(ctx, patience/20)
	}
}

func (s *Speller) roundAfter(ctx context.Context, before uint64, needed care) (*round, error) {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.turn.Release(1)
	last := s.last.Load()
	if last.number > before && last.care >= needed {
		return last, nil
	}
	stores, copies := s.stores()
	if rest := time.Duration(stores-copies) * restOfEachStore; time.Since(last.ended) < rest {
		host.Sleep(ctx, rest-time.Since(last.ended))
	}
	r := &round{number: s.begun.Add(1), began: time.Now(), care: needed, failingSince: last.failingSince}
	if last.err == nil {
		r.failingSince = r.began
	}
	for more := true; more && ctx.Err() == nil; {
		if more, r.imports, r.err = s.readPage(ctx, needed); ctx.Err() == nil {
			s.behind.Store(more)
		}
	}
	if r.ended = time.Now(); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if s.last.Store(r); r.err == nil {
		s.whole.Store(true)
	}
	return r, nil
}

// readPage serves every caller that waits, so of the one that runs it, it heeds only the end, and what it has seen.
func (s *Speller) readPage(caller context.Context, needed care) (more bool, _ map[string]answer.Import, _ error) {
	ctx, _ := store.SeeingAs(context.Background(), caller)
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	defer context.AfterFunc(caller, cancel)()
	from := make(bookmarks, record.Partitions)
	for i := range record.Partitions {
		p := record.Partition(i)
		from[p] = bookmark{s.read[p].Bookmark, s.names.watched[p].Load(), needed >= exact}
	}
	pages, imports, missed := s.oddQuery().Sweep(ctx, s.store, from)
	var lacks []finding
	for _, page := range pages {
		odd, lacking, err := s.learn(ctx, page.Keys)
		if err != nil {
			missed = err
			continue
		}
		lacks = append(lacks, lacking...)
		// Only here: every later page is asked for with these among the watched.
		for _, key := range odd {
			s.names.check(key)
		}
		maps.Copy(s.read, page.Read)
		more = more || page.More
	}
	// A replica that lacks a plain form may be behind the one whose bookmark has already passed it.
	for _, f := range lacks {
		if p := record.PartitionOf(f.Plain.Thing); s.read[p].Life != 0 && s.read[p].Life != f.Life {
			s.read[p], more = bookmark{}, true
		}
	}
	if missed != nil {
		missed = fmt.Errorf("%w: names that are spelt alike could not be looked for: %s", rpc.ErrUnavailable, missed.Error())
	}
	return more, imports, missed
}

// learn notes keys that are held. It looks for the plain forms of the odd ones that are unchecked, and returns those, and some forms that it did not find.
// Any plain form that comes after that is found by oddQuery.
func (s *Speller) learn(ctx context.Context, keys []answer.Key) (odd []answer.Key, lacking []finding, _ error) {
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
	findings, err := ask(ctx, s.store, s.searchQuery(), asked, func(q search) string { return q.Plain.Thing })
	for _, f := range findings {
		if f.Held {
			s.names.note(f.Plain)
		} else {
			lacking = append(lacking, f)
		}
	}
	return odd, lacking, err
}

// A search is for a plain form of an odd key.
type search struct{ Odd, Plain answer.Key }

// A finding is whether one replica holds a plain form.
type finding struct {
	Plain answer.Key
	Held  bool
	Life  uint64 // as in that replica's bookmarks
}

// searchQuery looks for plain forms. The replica watches for those that it lacks from then on, and names only
// one of them for each partition, so that its answer is small.
func (s *Speller) searchQuery() store.Query[questions[search], found[finding]] {
	return store.Query[questions[search], found[finding]]{
		Name: "plain-forms",
		Run: func(_ context.Context, shards []store.Shard, asked questions[search]) (findings found[finding], _ error) {
			for _, shard := range shards {
				lacked := false
				for _, q := range asked[shard.Partition] {
					s.names.note(q.Odd)
					if held := shard.Picture.Holds(q.Plain); held || !lacked {
						findings, lacked = append(findings, finding{q.Plain, held, shard.Picture.Life()}), lacked || !held
					}
				}
			}
			return findings, nil
		},
	}
}

// Kin returns every spelling of those of some held keys' things that may have twins, or twin attributes.
// It knows of those that CatchUp has learnt.
func (s *Speller) Kin(ctx context.Context, keys []answer.Key) ([]string, error) {
	_, _, err := s.learn(ctx, keys)
	return s.names.kin(keys), err
}

// AllKin is Kin of every thing.
func (s *Speller) AllKin() []string { return s.names.allKin() }

// A bookmark is how far a store has read a partition's names, and the sum of those that it watches for there.
type bookmark struct {
	picture.Bookmark
	Watched uint64 `cbor:",omitempty"`
	Pull    bool   `cbor:",omitempty"`
}

type bookmarks map[record.Partition]bookmark

// Share keeps a request to one store's partitions.
func (b bookmarks) Share(parts []record.Partition) bookmarks { return store.ShareOf(b, parts) }

type oddPage struct {
	Keys []answer.Key
	Read bookmarks // those that moved
	More bool
}

// ShowsHomeOnly implements store.Discreet. No reader is shown these names.
func (oddPage) ShowsHomeOnly() bool { return false }

// oddQuery returns the new keys that are odd, and the plain ones that the caller watches for.
// A replica that watches for other names than the caller cannot tell which those are, and returns every new key.
func (s *Speller) oddQuery() store.Query[bookmarks, oddPage] {
	return store.Query[bookmarks, oddPage]{
		Name: "odd-names",
		Run: func(ctx context.Context, shards []store.Shard, from bookmarks) (oddPage, error) {
			const fullPage = 50_000
			page := oddPage{Read: bookmarks{}}
			for _, shard := range shards {
				mark := from[shard.Partition]
				if mark.Pull {
					if shard.Picture.Pull(); ctx.Err() != nil {
						return page, ctx.Err()
					}
				}
				var concerns func(answer.Key) bool
				switch mark.Watched {
				case 0:
				case s.names.watched[shard.Partition].Load():
					concerns = s.names.concerns
				default:
					concerns = func(answer.Key) bool { return true }
				}
				keys, next := shard.Picture.OddNames(mark.Bookmark, concerns)
				if page.Keys = append(page.Keys, keys...); next != mark.Bookmark {
					// A stretch that an earlier round began ends before this one's.
					page.Read[shard.Partition], page.More = bookmark{Bookmark: next}, page.More || next.Thing != "" || mark.Thing != ""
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
