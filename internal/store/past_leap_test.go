package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
)

// Two ids are linked and a road is closed, just before every machine is suspended. The stores see the cut before that, or after it.
func TestAMergeBeginsWithWhatWasHeldWhenTheClocksLeapt(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *pastSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 68))
				wait := func(most time.Duration) { time.Sleep(time.Duration(rng.Int64N(int64(most)))) }
				a, b := w.found("norvale", 3), w.found("tessaly", 1)
				w.link(a, b)
				w.boot()
				a.sayOf(a.officer(), "same", "road/nv", "road/tg")
				b.save(b.report("crew", 2, "road/tg", "open"))
				officer := b.officer()
				time.Sleep(20 * time.Second)
				wait(time.Second)
				b.sayOf(officer, "same", "road/nv", "road/tg")
				b.save(b.report("crew", 2, "road/shut", "closed"))
				for a.status().Observations[b.name] < 4 {
					time.Sleep(time.Millisecond)
				}
				time.Sleep(20 * time.Millisecond) // for the third replica
				wait(500 * time.Millisecond)
				before, leap := a.now(), []time.Duration{time.Minute, 6 * time.Hour}[rng.IntN(2)]
				if seed%3 == 0 {
					w.cut(a, b, memnet.Reset)
					wait(5 * time.Millisecond)
				} else {
					w.cut(a, b, memnet.Silent)
				}
				w.leapt.Add(int64(leap))
				wait(time.Duration(1+seed%3*600) * time.Millisecond)
				w.cut(a, b, memnet.Reset)
				a.save(a.report("crew", 2, "road/nv", "open"))
				b.save(b.report("crew", 2, "road/tg", "closed"), b.report("crew", 2, "road/shut", "open"))
				healed := a.now()
				w.cut(a, b, memnet.Whole)
				m, changes := a.lastMerge(healed)
				if len(changes) != 2 || changes["road/nv"] != answer.ChangeHazardBegan || changes["road/shut"] != answer.ChangeCleared || m.Began.After(before.Add(time.Second)) {
					w.Errorf("after a cut at %s, the merge %+v changed %v", before, m, changes)
				}
				for _, after := range []time.Duration{leap / 2, leap - time.Second} { // the second may be too near the next report to be sure
					f, err := a.api().Fact(w.Context(), "road/shut", "status", client.KnownAt(before.Add(after)))
					if w.must(err); !f.Hazard || f.Known.Unsure && after == leap/2 || f.Imports[b.name].AsOf.After(before.Add(time.Second)) {
						w.Errorf("%s after a cut at %s, the past is %s, %+v, %+v", after, before, f.Value, f.Known, f.Imports)
					}
				}
			})
		})
	}
}
