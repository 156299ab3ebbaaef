package store

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
)

func withCores(n int) *Store {
	s := new(Store)
	s.cores.free, s.cores.reserve = n, func() func() { return func() {} }
	return s
}

func TestVerdictsGetACoreBeforeTheRestOfAnImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := withCores(1)
		done := s.busy()
		var got []precedence
		var wg sync.WaitGroup
		for _, work := range []precedence{bulkWork, verdictWork, urgentWork} {
			wg.Go(func() {
				defer s.cores.takeFor(work)()
				got = append(got, work)
			})
			synctest.Wait()
		}
		done()
		if wg.Wait(); !slices.Equal(got, []precedence{urgentWork, verdictWork, bulkWork}) {
			t.Errorf("the core went to %v", got)
		}
	})
}

func TestThoseWhoWantOnePartitionJudgedHoldOneCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := withCores(3)
		s.judging.turns[0] = make(chan struct{}, 1)
		part := picture.New(verdict.NewPolicy(verdict.Basis{})).Partition(0)
		done := s.coreIfBehind(0, part)
		var wg sync.WaitGroup
		for range 2 {
			wg.Go(func() { s.coreIfBehind(0, part)() })
		}
		if synctest.Wait(); s.cores.free != 2 {
			t.Errorf("%d of 3 cores are free", s.cores.free)
		}
		part.Settle()
		done()
		wg.Wait()
	})
}

func TestVerdictsWaitForABacklogAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Store)
		blocks := []block.Block{{Span: frontier.Span{Range: frontier.Range{To: logstore.SmallBlock}}}}
		deferredFor := func(unfinished, merging bool) time.Duration {
			start := time.Now()
			for s.judging.expect(consignment{blocks: blocks, unfinished: unfinished}); s.defers(0); time.Sleep(time.Second) {
				if merging {
					s.activity.bulk(logstore.SmallBlock)
				}
			}
			return time.Since(start)
		}
		got := []time.Duration{deferredFor(true, false), deferredFor(true, true), deferredFor(false, true)}
		if want := []time.Duration{leastDeferral, longestDeferral, 0}; !slices.Equal(got, want) {
			t.Errorf("they waited %v, want %v", got, want)
		}
	})
}

// TakesAnothersWord reports whether the store's picture holds claims that it has not unpacked itself.
func (s *Store) TakesAnothersWord() bool {
	return len(record.PartitionsWhere(func(p record.Partition) bool { return s.picture.Partition(p).Unchecked() })) > 0
}

// NoteSpoiled is how the picture tells its store why it rebuilds a partition.
func (s *Store) NoteSpoiled(why error) { s.noteSpoiled(0, why) }

// Imagine puts into the store's picture a claim that is in no log.
func (s *Store) Imagine(r record.Record) {
	s.picture.Partition(record.PartitionOf(r.Thing)).Apply([]record.Record{r})
}
