package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
)

// Ids are linked and parted on both sides of cuts, and a third network joins. The model is what the network's lists said at the time.
func TestThePastHasTheLinksAndMembersOfItsTime(t *testing.T) {
	t.Parallel()
	for seed := range *pastSeeds - 1 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 46))
				a, b := w.found("norvale", 3), w.found("tessaly", 1)
				w.link(a, b)
				w.boot()
				roads := slices.DeleteFunc(slices.Clone(crowdedThings), func(thing string) bool { return thing[0] != 'r' })
				officers := map[*network]*client.Client{a: a.officer(), b: b.officer()}
				work := func(networks ...*network) {
					for range 12 {
						n := networks[rng.IntN(len(networks))]
						n.save(n.report(fmt.Sprint("crew-", rng.IntN(2)), 2+rng.IntN(2), roads[rng.IntN(6)], []string{"open", "closed"}[rng.IntN(2)]))
					}
					for range 2 {
						pair, word := roads[rng.IntN(5):][:2], []string{"same", "same", "same", "apart", "undo"}[rng.IntN(5)]
						for _, n := range networks[rng.IntN(4)/3:] {
							_, err := officers[n].Same(w.Context(), client.Statement{Say: word, Pairs: [][]string{pair}})
							w.must(err)
						}
					}
				}
				known, changes := map[time.Time]map[string]answer.State{}, map[string][2]map[string]answer.State{}
				note := func() map[string]answer.State {
					time.Sleep(8 * time.Second)
					list, err := a.api().Facts(w.Context())
					w.must(err)
					states := map[string]answer.State{}
					for _, f := range list.Facts {
						states[f.Thing] = f.State()
					}
					known[a.now()] = states
					time.Sleep(2 * time.Second)
					return states
				}
				for round := range 3 {
					work(w.networks...)
					note()
					partner := b
					if round == 1 {
						partner = w.found("aldmoor", 1)
						w.link(partner, a)
						w.agree(nil, w.networks...)
					}
					if w.cut(a, partner, memnet.Reset); round == 1 {
						partner.start()
						officers[partner] = partner.officer()
					}
					time.Sleep(10 * time.Second)
					work(w.networks...)
					partner.save(partner.report("crew", 2, roads[6+round], "closed"))
					a.restart(a.stores[rng.IntN(3)], asItIs)
					before, healed := note(), a.now()
					w.cut(a, partner, memnet.Whole)
					m, _ := a.lastMerge(healed)
					changes[m.ID] = [2]map[string]answer.State{before, note()}
				}
				api := a.at(a.stores[rng.IntN(3)])
				for _, at := range slices.SortedFunc(maps.Keys(known), time.Time.Compare) {
					checkKnownAt(w, api, at, known[at], roads[6], true, false)
				}
				for id, want := range changes {
					checkChanges(w, api, id, want[0], want[1])
				}
			})
		})
	}
}

// One thing had reports before the merge, and one had none. If most of their replicas are down at the cut, the change of the first is unsure.
func TestAMergeListsAThingWithTwoIDsOnce(t *testing.T) {
	for _, whose := range []string{"", "another", "road"} {
		t.Run("down:"+whose, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(5)
				down, p := a.storesToStop(whose)
				ours, theirs := thingsOfPartition(p+1, "road/nv", 2), thingsOfPartition(p, "road/tg", 2)
				for _, n := range []*network{a, b} {
					officer := n.officer()
					for i := range ours {
						n.sayOf(officer, "same", ours[i], theirs[i])
					}
				}
				time.Sleep(10 * time.Second)
				b.useUpCheckpoints(p)
				b.save(b.report("crew", 2, theirs[0], "open"))
				time.Sleep(2 * time.Second)
				stopAndWait(down)
				changes := a.mergeUnrecorded(b, down, func() {
					b.save(b.report("crew", 2, theirs[0], "closed"), b.report("crew", 2, theirs[1], "closed"))
				})
				for i := range ours {
					if c := changes[ours[i]]; len(changes) != len(ours) || c.Change != answer.ChangeHazardBegan || !slices.Equal(c.SameAs, theirs[i:i+1]) || c.Unsure != (i == 0 && whose == "road") {
						w.Errorf("the merge changed %+v", changes)
					}
				}
			})
		})
	}
}
