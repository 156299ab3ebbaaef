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

// A road's segments are paired with it, made its parts and parted from it, on both sides of cuts. The model is what reads of one thing said at the time.
func TestListsThePastAndEvidenceAgreeOnARoadAndItsSegments(t *testing.T) {
	t.Parallel()
	for seed := range *linkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.found("norvale", 3+2*int(seed%2)), w.found("tessaly", 1)
				w.link(a, b)
				w.boot()
				s := linkStory{world: w, Rand: rand.New(rand.NewPCG(seed, 67)), officers: []*client.Client{a.officer(), b.officer()}, followed: map[answer.Key]answer.Summary{}}
				roads := slices.DeleteFunc(slices.Clone(crowdedThings), func(thing string) bool { return thing[0] != 'r' })[:8]
				known, changes := map[time.Time]map[string]answer.State{}, map[string][2]map[string]answer.State{}
				note := func() map[string]answer.State {
					time.Sleep(8 * time.Second)
					states := s.readAndList(a.at(a.stores[s.IntN(len(a.stores))]), roads)
					known[a.now()] = states
					time.Sleep(2 * time.Second)
					return states
				}
				for round := range 3 {
					s.workOnSegments(roads[:5])
					note()
					w.cut(a, b, memnet.Reset)
					time.Sleep(10 * time.Second)
					s.workOnSegments(roads[:5])
					b.save(b.report("crew", 2, roads[5+round], "closed")) // so that each merge changes something
					a.restart(a.stores[s.IntN(3)], asItIs)
					before, healed := note(), a.now()
					w.cut(a, b, memnet.Whole)
					m, _ := a.lastMerge(healed)
					changes[m.ID] = [2]map[string]answer.State{before, note()}
				}
				for i, at := range slices.SortedFunc(maps.Keys(known), time.Time.Compare) {
					checkKnownAt(w, a.api(), at, known[at], roads[i%2*s.IntN(5)], true, false)
				}
				for id, want := range changes {
					checkChanges(w, a.api(), id, want[0], want[1])
				}
			})
		})
	}
}

func (s *linkStory) workOnSegments(roads []string) {
	for range 8 {
		n := s.networks[s.IntN(2)]
		n.save(n.report("crew", 3, roads[s.IntN(len(roads))], []string{"open", "open", "open", "closed"}[s.IntN(4)]))
	}
	for range 2 {
		segment, word := roads[1+s.IntN(len(roads)-1)], []string{"part", "part", "same", "same", "undo"}[s.IntN(5)]
		for who := s.IntN(4) / 3; who < 2; who++ {
			s.networks[who].sayOf(s.officers[who], word, segment, roads[0])
		}
	}
}

// readAndList returns the state of some things, and checks that every list agrees.
func (s *linkStory) readAndList(reader *client.Client, things []string) map[string]answer.State {
	states, read, queue := map[string]answer.State{}, map[answer.Key]answer.Summary{}, map[answer.Key]answer.Summary{}
	for _, thing := range things {
		f, err := reader.Fact(s.Context(), thing, "status", client.Param("exact_names", "true"))
		if client.NotFound(err) {
			continue
		}
		s.must(err)
		if states[thing], read[f.Key] = f.State(), f.Summary; f.Rank > 0 && f.FirstID() == thing {
			queue[f.Key] = f.Summary
		}
	}
	s.checkLists(reader, read, queue)
	return states
}

func TestPartsAndAmbiguousPairsThatCrossInASummaryClearNothing(t *testing.T) {
	for _, word := range []string{"part", "same"} {
		t.Run(word, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, importer := w.closedInABacklog()
				importer.save(importer.report("crew", 3, "bridge/whole", "open"))
				origin.save(origin.report("engineer", 4, "bridge/b", "open"))
				officer, ours := origin.officer(), importer.officer()
				for _, span := range []string{"bridge/a", "bridge/b"} {
					origin.sayOf(officer, "same", span, "bridge/whole")
					origin.sayOf(officer, word, span, "bridge/whole")
					importer.sayOf(ours, word, span, "bridge/whole")
				}
				time.Sleep(10 * time.Second)
				w.cut(origin, importer, memnet.Whole)
				w.await(time.Minute, func() error {
					other, err := importer.api().Fact(w.Context(), "bridge/b", "status")
					if err != nil {
						return err
					}
					whole := importer.fact("bridge/whole")
					if isPart := word == "part"; whole.Clear || whole.Hazard != isPart || other.Rank > 0 == isPart {
						return fmt.Errorf("the whole is %q, and the other span %q", whole.Sentence, other.Sentence)
					}
					return w.closedBySummary(importer.api())
				})
			})
		})
	}
}

func TestTotalsCountAWholeOnlyIfNoneOfItsPartsIsCounted(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.found("norvale", 3)
		w.boot()
		beds := func(thing string, n int64) {
			r := a.report("warden", 3, thing, "")
			r.Attribute, r.Value = "free_beds", client.Number(n, 0)
			a.save(r)
		}
		check := func(things int64, sum string) {
			t.Helper()
			time.Sleep(3 * time.Second)
			totals, err := a.api().Totals(w.Context(), client.Param("sum", "free_beds"))
			if w.must(err); totals.All.Settled.Things != things || fmt.Sprint(totals.All.Settled.Sum) != sum || totals.All.Contested.Things+totals.All.Unknown.Things > 0 {
				t.Errorf("the totals are %+v, want %d things with %s beds", totals.All, things, sum)
			}
		}
		officer := a.officer()
		for _, wing := range []string{"shelter/gym", "shelter/hall"} {
			a.sayOf(officer, "part", wing, "shelter/school")
		}
		beds("shelter/school", 100)
		check(1, "100")
		beds("shelter/school", 0) // its parts are warned, and have no beds of their own to count
		check(1, "0")
		beds("shelter/school", 100)
		beds("shelter/gym", 60)
		beds("shelter/hall", 35)
		check(2, "95")
		beds("shelter/gym", 0)
		check(2, "35")
	})
}
