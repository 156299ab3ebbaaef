package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/testkit/memnet"
)

func thingsOfPartition(p record.Partition, kind string, n int) (things []string) {
	for i := 0; len(things) < n; i++ {
		if thing := fmt.Sprint(kind, "/", i); record.PartitionOf(thing) == p {
			things = append(things, thing)
		}
	}
	return things
}

// useUpCheckpoints leaves a partition of a partner with none due for a minute.
func (n *network) useUpCheckpoints(p record.Partition) {
	for range 10 {
		n.save(n.report("crew", 2, thingsOfPartition(p, "bridge", 1)[0], "open"))
		time.Sleep(1500 * time.Millisecond)
	}
}

// mergeUnrecorded has a cut while some stores are down, so that a partition of which they are the majority gets no checkpoint of it. It returns the merge's changes by thing.
func (n *network) mergeUnrecorded(partner *network, down []*machine, during func()) map[string]answer.Change {
	n.cut(n, partner, memnet.Reset)
	time.Sleep(10 * time.Second)
	during()
	healed := partner.now()
	n.cut(n, partner, memnet.Whole)
	time.Sleep(30 * time.Second)
	for _, m := range down {
		n.launch(m, n.operator.State.Documents())
	}
	time.Sleep(15 * time.Second)
	m, _ := n.lastMerge(healed)
	page, err := n.api().MergeChanges(n.Context(), m.ID, nil)
	n.must(err)
	changes := map[string]answer.Change{}
	for _, c := range page.Facts {
		changes[c.Thing] = c
	}
	return changes
}

func stopAndWait(down []*machine) {
	for _, m := range down {
		m.stop()
	}
	time.Sleep(3 * time.Second)
}

// Values change back and forth just before a cut that has no checkpoint, some of them too often for every subset to be tried.
func TestAMergeWithNoCheckpointOfItsCutLeavesNoChangeOut(t *testing.T) {
	t.Parallel()
	for seed := range *pastSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 48))
				a, b := w.pair(5)
				down, p := a.storesToStop([]string{"journal", "another", "road"}[seed%3])
				things := append(thingsOfPartition(p, "road", 30), thingsOfPartition(p, "depot", 30)...)
				var held []record.Record
				write := func(often func(i int) bool) {
					from := len(held)
					for i, thing := range things {
						if often(i) {
							held = append(held, b.report(fmt.Sprint("crew-", rng.IntN(1+i%2)), 2, thing, []string{"open", "open", "closed", "flooded"}[rng.IntN(4)]))
						}
					}
					b.save(held[from:]...)
					time.Sleep(time.Second)
				}
				time.Sleep(10 * time.Second)
				write(func(int) bool { return rng.IntN(8) > 0 })
				b.useUpCheckpoints(p)
				for range 12 {
					write(func(i int) bool { return rng.IntN(12) < []int{0, 1, 3, 6, 12}[i%5] })
				}
				time.Sleep(2 * time.Second)
				policy := a.stores[0].Store.Policy()
				before := plainPicture(policy, held)
				stopAndWait(down)
				changes := a.mergeUnrecorded(b, down, func() { write(func(int) bool { return rng.IntN(4) > 0 }) })
				for thing, now := range plainPicture(policy, held) {
					was, reported := before[thing]
					if !reported {
						was = answer.Unreported
					}
					c, listed := changes[thing]
					want := differences.KindOfChange(policy.Rule(thing, "status"), was, now)
					exact := !listed && want == "" || c.Change == want && c.Before == was
					if listed && c.After != now || !exact && (!c.Unsure || gravity(c.Change) < gravity(want)) || c.Unsure && slices.Index(things, thing)%5 == 0 {
						w.Errorf("%s went from %+v to %+v, and is listed as %+v", thing, was, now, c)
					}
				}
			})
		})
	}
}

func gravity(change string) int {
	if change == "" {
		return 0
	}
	return len(answer.ChangeKinds) - slices.Index(answer.ChangeKinds[:], change)
}

// The report that changes it back is saved as the link goes, so its stamp does not tell it from the one that came.
func TestAMergeListsAValueThatItChangedBack(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		down, p := a.storesToStop("road")
		depots := thingsOfPartition(p, "depot", 2)
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, depots[0], "stocked"), b.report("crew", 2, depots[1], "stocked"))
		b.useUpCheckpoints(p)
		b.save(b.report("crew", 2, depots[0], "restocking"))
		for range 9 {
			b.save(b.report("crew", 2, depots[1], "stocked"))
		}
		time.Sleep(2 * time.Second)
		stopAndWait(down)
		w.cut(a, b, memnet.Reset)
		b.save(b.report("crew", 2, depots[0], "stocked"))
		changes := a.mergeUnrecorded(b, down, func() {})
		if c := changes[depots[0]]; c.Change != answer.ChangeValue || c.Before.Value.Text != "restocking" || !c.Unsure {
			w.Errorf("the depot that was restocking is listed as %+v", c)
		}
		if c := changes[depots[1]]; c.Change != answer.ChangeUnsure {
			w.Errorf("the depot with too many reports to try is listed as %+v", c)
		}
	})
}

func TestAMergeListsTheLiftingOfAClosureThatAnUnrecordedRevocationRestored(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		down, p := a.storesToStop("journal")
		road := thingsOfPartition(p, "road", 1)[0]
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, road, "closed"))
		w.leap(6 * time.Hour)
		time.Sleep(20 * time.Second)
		b.save(b.report("rogue", 3, road, "open"))
		time.Sleep(5 * time.Second)
		if f := a.fact(road); f.Hazard {
			w.Fatalf("the road has not been opened: %+v", f)
		}
		stopAndWait(down)
		w.must(b.stores[0].Store.Revoke(w.Context(), "rogue", true, true))
		time.Sleep(5 * time.Second)
		if c := a.mergeUnrecorded(b, down, func() { b.save(b.report("crew", 2, road, "open")) })[road]; c.Change != answer.ChangeHazardEnded {
			w.Errorf("the road is listed as %+v", c)
		}
	})
}

func TestAMergeListsAHazardThatWentWithALink(t *testing.T) {
	for _, whose := range []string{"", "another", "road"} {
		t.Run("down:"+whose, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(5)
				down, p := a.storesToStop(whose)
				other := p + 1
				pair := []string{thingsOfPartition(p, "road", 1)[0], thingsOfPartition(other, "road", 1)[0]}
				officers := map[*network]*client.Client{a: a.officer(), b: b.officer()}
				say := func(n *network, word string) {
					_, err := officers[n].Same(w.Context(), client.Statement{Say: word, Pairs: [][]string{pair}})
					w.must(err)
				}
				time.Sleep(10 * time.Second)
				b.save(b.report("crew", 2, pair[1], "closed"))
				say(a, "same")
				b.useUpCheckpoints(p)
				b.useUpCheckpoints(other)
				say(b, "same")
				time.Sleep(2 * time.Second)
				if !a.fact(pair[0]).Hazard {
					w.Fatal("the link has not come")
				}
				say(a, "undo") // the hazard stays while either network's link does
				stopAndWait(down)
				changes := a.mergeUnrecorded(b, down, func() { say(b, "apart") })
				if c := changes[pair[0]]; c.Change != answer.ChangeHazardEnded || c.After != answer.Unreported || c.Unsure != (whose == "road") {
					w.Errorf("the merge changed %+v", changes)
				}
			})
		})
	}
}
