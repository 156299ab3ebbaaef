package pull

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// stragglersOf gives a backlog's passes to two replicas, each of which works on several at once. It returns all that were ever found slow.
func stragglersOf(random *rand.Rand, slowness map[string]float64) (found []string) {
	const passes, atOnce, cores, records, pass = 40, 12, 4, 200_000, 1500 * time.Millisecond
	var s Stragglers
	var puts sync.WaitGroup
	room, busy := make(chan struct{}, atOnce), map[string]chan struct{}{"a": make(chan struct{}, cores), "b": make(chan struct{}, cores)}
	for range passes {
		for len(room) == atOnce {
			time.Sleep(50 * time.Millisecond)
			found = append(found, s.names()...)
		}
		room <- struct{}{}
		put, answered := s.Begin(records, pass), new(sync.WaitGroup)
		for _, name := range []string{"a", "b"} {
			done, takes := put.Time(name), time.Duration(slowness[name]*(0.5+1.5*random.Float64())*float64(pass))
			answered.Go(func() {
				busy[name] <- struct{}{}
				time.Sleep(takes)
				<-busy[name]
				done(true)
			})
		}
		puts.Go(func() { answered.Wait(); <-room })
	}
	puts.Wait()
	slices.Sort(found)
	return slices.Compact(found)
}

func TestOnlyAFarSlowerReplicaIsAStraggler(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			if found := stragglersOf(random, map[string]float64{"a": 1, "b": 1}); found != nil {
				t.Errorf("seed %d: of two equal replicas, %v straggled", seed, found)
			}
			if found := stragglersOf(random, map[string]float64{"a": 1, "b": 20}); !slices.Equal(found, []string{"b"}) {
				t.Errorf("seed %d: b was twenty times as slow, and %v straggled", seed, found)
			}
		})
	}
}
