package sim

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/testkit/memnet"
)

// storm cuts the links for some hours, in which every network reports on every thing. Half of the things are then left still.
func (w *world) storm() {
	w.cutLinks(memnet.Reset)
	for range 4 {
		w.advance(between(w.random, 0, oneOf(w.random, time.Minute, time.Hour)))
		for _, n := range w.networks {
			for len(n.devices) < 3 {
				n.enrol(len(n.devices) > 0)
			}
			for _, d := range n.devices {
				d.report(1)
				d.report(60)
			}
		}
	}
	w.sleep(10 * time.Second) // or the last would cross as news
	w.still = len(w.things) / 2
}

// readEverything reads each thing's status from each store.
func (w *world) readEverything() {
	for _, n := range w.networks {
		for _, m := range n.allStores() {
			for _, thing := range w.things {
				w.must(n.readFact(w.ctx, thing, m))
			}
		}
	}
}

func (w *world) tally() (t tally) {
	w.history.count(func(now *tally) { t = *now })
	return t
}

func TestThePictureCrossesFirst(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.summariseAlways(30 * time.Second)
		w.build(pair, small)
		w.storm()
		stop := w.load()
		w.links[0].set(memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 20 << 10})
		w.cutLinks(memnet.Whole)
		// The pieces come one by one in the first seconds, and patches after that.
		for _, pause := range slices.Concat(slices.Repeat([]time.Duration{150 * time.Millisecond}, 50), slices.Repeat([]time.Duration{time.Second}, 12)) {
			w.sleep(pause)
			w.readEverything()
		}
		stop()
		if w.converge(); w.tally().SummariesCompared == 0 {
			w.t.Errorf("no summary was put to the test: %+v", w.tally())
		}
	})
}

func (w *world) summariesUnderFaults(federations ...topology) {
	r := w.random
	w.runs = tinyRuns
	w.summariseAlways(between(r, 5*time.Second, 30*time.Second))
	w.build(oneOf(r, federations...), oneOf(r, small, small, shape{4, 3, 2}))
	w.storm()
	stop := w.load()
	w.cutLinks(memnet.Whole)
	for range 12 {
		w.inflict(oneOf(r, faults...), oneOf(r, w.networks...), between(r, 0, oneOf(r, time.Second, 8*time.Second)))
		w.sleep(between(r, 0, 3*time.Second))
	}
	stop()
	w.converge()
}

func TestSummariesUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) { w.summariesUnderFaults(pair, pair, pair, ring, chain) })
}

func TestRelayedSummariesUnderFaults(t *testing.T) {
	eachSeed(t, "1", func(w *world) { w.summariesUnderFaults(chain) })
}

func TestSpoiledRunsChangeNoAnswer(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.runs = tinyRuns
		w.build(pair, small)
		w.storm()
		w.cutLinks(memnet.Whole)
		for _, name := range []string{"spoiled runs", "restart on spoiled runs", "spoiled runs"} {
			w.converge()
			w.sleep(10 * time.Second) // for the runs to be saved
			for _, n := range w.networks {
				n.suffer(name, time.Second)
			}
			w.readEverything()
		}
		if w.converge(); w.tally().FilesSpoiled < 10 {
			w.t.Errorf("too little was spoiled: %+v", w.tally())
		}
	})
}

// foundOut has the first network report that every bridge and road is closed, and lets a meddler tell the
// second that they are open. That must raise an alarm, and leave every store as if nobody had meddled.
func (w *world) foundOut(alarm string, reports int, meddle func(f *forgery, m *machine, n *node.Node) http.Handler) {
	f := new(forgery)
	w.history.deserved, w.meddler = alarm, func(m *machine, n *node.Node) http.Handler { return meddle(f, m, n) }
	w.build(pair, small)
	origin, importer := w.networks[0], w.networks[1]
	w.cutLinks(memnet.Reset)
	d := origin.enrol(true)
	for _, thing := range w.things[:2] {
		d.observe(slices.Repeat([]client.Observation{{Thing: thing, Attribute: "status", Value: client.Text("closed")}}, reports)...)
	}
	w.must(d.flush())
	w.sleep(time.Minute)
	records, err := origin.stamps(origin.stores[0])
	w.must(err)
	f.turn(records, client.Text("open"))
	w.cutLinks(memnet.Whole)
	w.must(w.await(time.Hour, func() error {
		w.history.mu.Lock()
		defer w.history.mu.Unlock()
		if w.history.accusations[alarm] == 0 {
			return fmt.Errorf("%s was told %d lies, and has not raised %s", importer.name, f.told.Load(), alarm)
		}
		return nil
	}))
	w.sleep(time.Minute) // for the other thing's turn
	w.converge()
}

func TestAFalseSummaryIsFoundOut(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.summariseAlways(10 * time.Second)
		w.foundOut(summaryFalse, 100, (*forgery).summarise)
	})
}
