package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
)

// An alertFollower holds what the feed has told it: every fact, and by one cursor each the hazards that began and ended.
type alertFollower struct {
	*network
	cursors map[string]string
	facts   map[answer.Key]answer.Summary
}

// poll returns the facts that were sent.
func (f *alertFollower) poll(on string) map[answer.Key]answer.Summary {
	sent := map[answer.Key]answer.Summary{}
	for more := true; more; {
		page, err := f.at(f.stores[0]).Changes(f.Context(), client.Cursor(f.cursors[on]), client.Param("on", on), client.Limit(5))
		f.must(err)
		for _, fact := range page.Facts {
			sent[fact.Key] = fact
		}
		f.cursors[on], more = page.Cursor, page.More
	}
	return sent
}

// check fails unless the follower is told of all that has changed since the last check. It returns the facts that had alerts.
func (f *alertFollower) check(when string) (alerts int) {
	began, cleared, changed := f.poll("hazard"), f.poll("cleared"), f.poll("")
	list, err := f.api().Facts(f.Context(), client.Limit(1000))
	f.must(err)
	now := map[answer.Key]answer.Summary{}
	for key := range f.facts {
		now[key] = answer.Summary{}
	}
	for _, fact := range list.Facts {
		now[fact.Key] = fact
	}
	for key, is := range now {
		was := f.facts[key]
		if _, told := changed[key]; !told && is.InputCount != was.InputCount {
			f.Errorf("%s: the whole feed has missed that %v went from %d inputs to %d", when, key, was.InputCount, is.InputCount)
		}
		if _, told := map[bool]map[answer.Key]answer.Summary{true: began, false: cleared}[is.Hazard][key]; !told && is.Hazard != was.Hazard {
			f.Errorf("%s: no alert says that the hazard of %v is now %t", when, key, is.Hazard)
		}
	}
	f.facts = now
	return len(began) + len(cleared)
}

func (n *network) sayOf(officer *client.Client, word, a, b string) {
	stated, err := officer.Same(n.Context(), client.Statement{Say: word, Pairs: [][]string{{a, b}}})
	if n.must(err); stated.Results[0].Error != "" {
		n.Fatal(stated.Results[0].Error)
	}
}

func TestAFirstLinkAlertsOfWhatItChangesAndNoMore(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		f := alertFollower{network: a, cursors: map[string]string{}}
		a.save(a.report("crew", 2, "road/1", "closed"), a.report("crew", 2, "road/2", "open"), a.report("crew", 2, "road/3", "closed"), a.report("crew", 2, "road/4", "closed"))
		f.check("at first")
		a.save(a.report("crew", 2, "road/1", "open"))
		for _, n := range []*network{a, b} {
			officer := n.officer()
			n.sayOf(officer, "same", "road/1", "road/2")
			n.sayOf(officer, "same", "road/3", "road/4")
		}
		time.Sleep(5 * time.Second)
		if alerts := f.check("once linked"); alerts != 1 {
			w.Errorf("one hazard has ended, and %d alerts were sent", alerts)
		}
	})
}

func TestAlertsFollowLinksThroughCutsAndDeaths(t *testing.T) {
	t.Parallel()
	for seed := range *linkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b, c := w.found("norvale", 3), w.found("tessaly", 1), w.found("third", 1)
				w.link(a, b)
				w.link(b, c)
				w.boot()
				s := linkStory{world: w, Rand: rand.New(rand.NewPCG(seed, 47)), officers: []*client.Client{a.officer(), b.officer(), c.officer()}}
				f := alertFollower{network: a, cursors: map[string]string{}}
				for round := range 8 {
					for range 30 {
						s.stirPairs()
					}
					if round%3 == 1 {
						s.toggleCut()
					}
					time.Sleep(3 * time.Second)
					m := a.stores[s.IntN(2)]
					if round%2 == 1 {
						m.stop()
						m.disk = memdisk.New(2, time.Millisecond) // so that it has seen no hazard end
						a.launch(m, a.operator.State.Documents())
						time.Sleep(8 * time.Second)
					}
					f.check(fmt.Sprint("round ", round))
				}
			})
		})
	}
}

// stirPairs reports on one of a few pairs, or has every network link or unlink it.
func (s *linkStory) stirPairs() {
	n := s.IntN(12)
	pair := [2]string{fmt.Sprint("road/a-", n), fmt.Sprint("road/b-", n)}
	if end, by := s.IntN(2), s.networks[n%3]; s.IntN(5) > 0 {
		r := by.report("crew", 2, pair[end], []string{"open", "closed"}[s.IntN(2)])
		if n%4 == 0 {
			r.Thing = pair[0] // the other has a verdict only while they are linked
		}
		by.save(r)
		return
	}
	word := []string{"same", "undo"}[s.IntN(2)]
	for i, network := range s.networks {
		network.sayOf(s.officers[i], word, pair[0], pair[1])
	}
}

// Nothing is linked here. Each mishap leaves a picture that has never seen the closure which the follower holds.
func TestAnEndedHazardIsToldByAPictureThatNeverSawIt(t *testing.T) {
	t.Parallel()
	refill := func(a *network) {
		m := a.stores[0]
		m.stop()
		m.disk = memdisk.New(2, time.Millisecond)
		a.launch(m, a.operator.State.Documents())
	}
	for name, mishap := range map[string]func(*network){
		"rebuilt": func(a *network) {
			for p := range record.Partition(3) {
				shard, _ := store.HeldShard(a.stores[0].Store, p)
				shard.Picture.Discard("as a test")
			}
		},
		"refilled": refill,
		"refilled under another policy": func(a *network) {
			a.must(a.stores[0].Store.Revoke(a.Context(), "stranger", true, true))
			refill(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, _ := w.pair(3)
				f := alertFollower{network: a, cursors: map[string]string{}}
				say := func(value string) {
					for _, thing := range crowdedThings {
						a.save(a.report("crew", 2, thing, value))
					}
				}
				say("closed")
				a.save(a.report("crew", 2, "road/never-closed", "open"))
				time.Sleep(3 * time.Second)
				f.check("at first")
				say("open")
				mishap(a)
				time.Sleep(8 * time.Second)
				if alerts, later := f.check("then"), f.check("later"); alerts != len(crowdedThings) || later != 0 {
					w.Errorf("%d hazards have ended, and %d alerts were sent, and then %d", len(crowdedThings), alerts, later)
				}
			})
		})
	}
}
