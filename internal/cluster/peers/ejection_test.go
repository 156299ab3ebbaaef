package peers

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/placement"
)

func TestAStoreIsPassedOverOnlyByAQuarterOfItsSenders(t *testing.T) {
	var m placement.Map
	for i := range 144 {
		m.Stores = append(m.Stores, placement.Node{Name: fmt.Sprint(i)})
	}
	for _, c := range []struct {
		senders, telling int
		want             bool
	}{{0, 2, false}, {12, 3, true}, {100, 3, false}, {100, 25, true}} {
		table := &Table{Config: Config{Layout: func() Layout { return Layout{Now: &m} }}}
		for _, node := range m.Stores[:c.senders] {
			table.Get(node.Name).speed.writes.add(time.Minute)
		}
		for _, node := range m.Stores[:c.telling] {
			table.Get(node.Name).speed.told = time.Now().Add(time.Minute)
		}
		if table.PassedOver() != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestOneOfManyStoresPassesOverFewWritersAndTheSlowestAmongThem(t *testing.T) {
	t.Parallel()
	var m placement.Map
	for i := range 144 {
		m.Stores = append(m.Stores, placement.Node{Name: fmt.Sprint(i)})
	}
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			table, start := &Table{Config: Config{Layout: func() Layout { return Layout{Now: &m} }, Ejected: func(*Peer) {}}}, time.Now()
			writers := m.Stores[:12+rand.New(rand.NewPCG(seed, 0)).IntN(60)]
			var calls sync.WaitGroup
			defer calls.Wait()
			for i, node := range writers {
				calls.Go(func() {
					// A third are slow, and after a while the first is far slower still.
					for rng := rand.New(rand.NewPCG(seed, uint64(i))); time.Since(start) < time.Minute; {
						took := time.Duration(80+rng.IntN(40)) * time.Millisecond
						if i%3 == 1 {
							took *= 5
						} else if i == 0 && time.Since(start) > 20*time.Second {
							took *= 30
						}
						done := table.Get(node.Name).TimeWrite()
						time.Sleep(took)
						done(true)
					}
				})
			}
			for second := range 50 {
				time.Sleep(time.Second)
				ejected := 0
				for _, node := range writers {
					if table.Get(node.Name).speed.lag() > 0 {
						ejected++
					}
				}
				if slowest := table.Get("0").speed.lag(); ejected > max(2, len(writers)/(ejectedShare-1)) || second > 30 && slowest == 0 {
					t.Fatalf("seed %d, second %d: %d of %d are passed over, and the slowest for %v", seed, second, ejected, len(writers), slowest)
				}
			}
		})
	}
}

func TestOneOfFewWritersIsPassedOverForSlownessAndNotForAHiccup(t *testing.T) {
	t.Parallel()
	m := placement.Map{Stores: []placement.Node{{Name: "0"}, {Name: "1"}, {Name: "2"}}}
	synctest.Test(t, func(t *testing.T) {
		table := &Table{Config: Config{Layout: func() Layout { return Layout{Now: &m} }, Ejected: func(*Peer) {}}}
		// writes has all three called for a time, and reports whether the first is then passed over.
		writes := func(lasting, firstTakes time.Duration) bool {
			var calls sync.WaitGroup
			for i, each := range []time.Duration{firstTakes, 20 * time.Millisecond, 20 * time.Millisecond} {
				calls.Go(func() {
					for range lasting / each {
						done := table.Get(fmt.Sprint(i)).TimeWrite()
						time.Sleep(each)
						done(true)
					}
				})
			}
			calls.Wait()
			return table.Get("0").speed.lag() > 0
		}
		const quick, slow = 20 * time.Millisecond, 400 * time.Millisecond
		if writes(time.Second, quick) || writes(2*time.Second, 2*time.Second) || writes(time.Second, quick) {
			t.Error("one long call has it passed over")
		}
		if !writes(5*time.Second, slow) {
			t.Error("it is kept though it stays slow")
		}
		if writes(6*time.Second, quick) || writes(slow, slow) {
			t.Error("one slow call has it passed over again")
		}
	})
}
