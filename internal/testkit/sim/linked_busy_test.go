package sim

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/store"
)

// Readers of a busy fact under two ids share their answers, while the stores are in trouble.
// Each report has a new source, so an answer must have an input for each that was saved before it was asked for.
func TestReadsOfABusyLinkedFactUnderFaults(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		const reportsBefore, readers = 20, 4
		r := w.random
		w.runs = tinyRuns
		w.build(pair, oneOf(r, small, shape{5, 3, 1}))
		s, n, ids := &linkStory{world: w}, w.networks[0], []string{"road/nv-1", "road/tg-7"}
		var sources int
		var saved atomic.Int64
		report := func() {
			sources++
			if s.send(n, fmt.Sprint("crew-", sources), client.Observation{Thing: oneOf(r, ids...), Attribute: "status", Value: client.Text("closed")}) == nil {
				saved.Add(1)
			}
		}
		s.say(w.networks, "same", ids[0], ids[1])
		for range reportsBefore {
			report()
		}
		w.must(w.await(promised, w.sameDigests))

		var reading sync.WaitGroup
		var ended atomic.Bool
		var answers atomic.Int64
		for range readers {
			r := w.fork()
			reading.Go(func() {
				for !ended.Load() && w.sleep(between(r, 0, 20*time.Millisecond)) {
					owed := saved.Load()
					f, err := n.reader(n.allStores()[:2]...).Fact(w.ctx, ids[0], "status", client.Limit(1))
					if err != nil || f.Unconfirmed {
						continue
					}
					if answers.Add(1); int64(f.InputCount) < owed {
						w.history.broke("P1", "%s has %d inputs, and %d were saved before it was read", ids[0], f.InputCount, owed)
					}
				}
			})
		}
		busy := w.fork()
		reading.Go(func() {
			for !ended.Load() && w.sleep(between(busy, 0, 20*time.Millisecond)) {
				n.allStores()[busy.IntN(2)].takeAllTurns(between(busy, 0, 100*time.Millisecond))
			}
		})
		for step := 0; step < 6 && !w.t.Failed(); step++ {
			w.inflict(oneOf(r, fault{"lossy home", allStores, lossyHome}, oneOf(r, faults...)), n, between(r, 0, time.Second))
			for range 10 {
				report()
			}
		}
		ended.Store(true)
		reading.Wait()
		if w.faults.Wait(); answers.Load() == 0 {
			w.t.Error("no read was answered")
		}
	})
}

// takeAllTurns stands for other large reads, since work takes no simulated time.
func (m *machine) takeAllTurns(lasts time.Duration) {
	running := m.running()
	if running == nil || running.Store == nil {
		return
	}
	for range min(runtime.GOMAXPROCS(0), runtime.NumCPU()) {
		defer store.TakeTurn(running.Store)()
	}
	m.w.sleep(lasts)
}
