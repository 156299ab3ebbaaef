package store

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"example.org/entente/internal/model/record"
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

// TakesAnothersWord reports whether the store's picture holds claims that it has not unpacked itself.
func (s *Store) TakesAnothersWord() bool {
	return len(record.PartitionsWhere(func(p record.Partition) bool { return s.picture.Partition(p).Unchecked() })) > 0
}

// NoteSpoiled is how the picture tells its store why it rebuilds a partition.
func (s *Store) NoteSpoiled(why error) { noteSpoiled(s.Config, 0, why) }

// Imagine puts into the store's picture a claim that is in no log.
func (s *Store) Imagine(r record.Record) {
	s.picture.Partition(record.PartitionOf(r.Thing)).Apply([]record.Record{r})
}
