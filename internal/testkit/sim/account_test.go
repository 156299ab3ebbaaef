package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/testkit/memnet"
)

// One network's account for the first is full. It and the last must still get each closure and each report on a bridge, and no point may claim the rest.
func TestAFullAccountUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		r := w.random
		w.build(oneOf(r, pair, ring, chain), small)
		origin, full, last := w.networks[0], oneOf(r, w.networks[1:]...), w.networks[len(w.networks)-1]
		limit := func(limits quota.Amount) {
			doc := full.operator.State.NewLimits(full.operator.Root, origin.name, limits)
			var err error
			full.operator.State, err = full.operator.State.Add(doc)
			w.must(err)
			w.must(w.await(time.Minute, func() error { return full.operatorClient().Publish(w.ctx, doc) }))
		}
		d := origin.enrol(true)
		d.invent(20)
		w.must(w.await(time.Minute, d.flush))
		limit(quota.Amount{Bytes: 1})
		w.sleep(10 * time.Second)
		for range 12 {
			w.inflict(oneOf(r, faults...), oneOf(r, origin, full), between(r, 0, oneOf(r, time.Second, 8*time.Second)))
			d.invent(10)
			_ = d.flush() // what fails stays in the outbox
			w.sleep(between(r, 0, 3*time.Second))
		}
		w.faults.Wait()
		w.must(w.await(time.Minute, d.flush))
		if err := w.await(2*time.Minute, func() error { return cmp.Or(full.holdsWarnings(), last.holdsWarnings()) }); err != nil {
			w.history.broke("P2", "%v", err)
		}
		w.readEverything()
		limit(quota.Amount{})
		w.converge()
	})
}

// holdsWarnings says which shareable closure, or report on a bridge, a network lacks.
func (n *network) holdsWarnings() error {
	held, h := map[client.ID]bool{}, n.w.history
	if err := n.reader(n.allStores()...).Observations(n.w.ctx, func(o *client.Saved) error { held[o.ID] = true; return nil }); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	i := slices.IndexFunc(h.reports, func(r *report) bool {
		return !r.HomeOnly && !held[r.id] && (r.Value.Text == "closed" || strings.HasPrefix(r.Thing, "bridge/"))
	})
	if i >= 0 {
		return fmt.Errorf("%s lacks %v", n.name, h.reports[i].key)
	}
	return nil
}

// A summary stands when its origin restricts roads, so their records never come. Under faults, none may become less cautious outside the queue.
func TestALostSummaryUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		r := w.random
		w.summariseAlways(time.Hour)
		w.build(pair, small)
		origin, n := w.networks[0], w.networks[1]
		roads := []string{"road/a", "road/b", "road/c", "road/d", "road/e", "road/f"}
		read := func() (facts []client.Fact, summary bool) {
			w.must(w.await(time.Minute, func() error {
				facts, summary = nil, false
				for _, road := range roads {
					f, err := n.reader(n.allStores()...).Fact(w.ctx, road, "water_depth_cm")
					if err != nil {
						return err
					}
					facts, summary = append(facts, *f), summary || f.Imports[origin.name].Summary
				}
				return nil
			}))
			return facts, summary
		}
		d := origin.enrol(true)
		gauge := func(least int64) {
			for _, road := range roads {
				d.observe(client.Observation{Thing: road, Attribute: "water_depth_cm", Value: client.Number(least+r.Int64N(1+3*least), 0)})
			}
			w.must(w.await(time.Minute, d.flush))
			w.sleep(15 * time.Second)
		}
		gauge(0)
		read()
		w.cutLinks(memnet.Reset)
		gauge(10)
		w.cutLinks(memnet.Whole)
		w.sleep(30 * time.Second)
		before, stands := read()
		if !stands {
			w.t.Fatal("no summary stands")
		}
		rule := metadata.NewShareRule(origin.operator.Root, (*sharing.Rules)(nil).Next(origin.name, "road", false, nil))
		w.must(w.await(time.Minute, func() error { return origin.operatorClient().Publish(w.ctx, rule) }))
		for began := time.Now(); stands || time.Since(began) < time.Minute; w.sleep(5 * time.Second) {
			if time.Since(began) < 30*time.Second {
				w.inflict(oneOf(r, faults...), n, between(r, 0, 8*time.Second))
			} else if time.Since(began) > promised {
				w.t.Fatal("the summary still stands")
			}
			var after []client.Fact
			after, stands = read()
			for i, f := range after {
				if f.Rank == 0 && !f.Unconfirmed && exampleTreaty.Rule("road", f.Attribute).Lifts(f.Value, before[i].Value) {
					w.history.broke("P6", "%s showed %v on a summary, and now: %s", f.Thing, before[i].Value, f.Sentence)
				}
			}
		}
		w.faults.Wait()
	})
}
