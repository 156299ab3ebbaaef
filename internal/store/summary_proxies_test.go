package store_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

func TestASummarysDoubtEndsOnceItsReportHasComeAndBeenReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(10 * time.Minute)
		n, origin, third := w.triangle()
		hears := func(source string) func() error {
			return func() error {
				if f := n.fact("road/1"); !slices.ContainsFunc(f.Inputs, func(in client.Input) bool { return in.Source == source }) {
					return fmt.Errorf("the closure rests on %+v", f.Inputs)
				} else if n.status().Imports[origin.name].Summary {
					return errors.New("a summary stands")
				}
				return nil
			}
		}
		w.await(time.Minute, n.imported(origin, time.Time{}))
		w.cutRow([]*network{origin, n, third, origin}, memnet.Reset)
		w.leap(time.Hour)
		origin.save(origin.report("crew", 3, "road/1", "closed"))
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		w.await(time.Minute, n.reflects(origin, origin.now()))

		origin.share("road", "nobody")
		w.await(2*time.Minute, hears("summary:"+origin.name))
		origin.share("road", "all")
		w.await(15*time.Minute, hears("crew"))
		time.Sleep(5 * time.Second) // only a report that is provably later than the doubt can end it
		origin.save(origin.report("crew", 3, "road/1", "open"))
		w.await(15*time.Minute, n.imported(origin, origin.now()))
		if f := n.fact("road/1"); f.Hazard || f.Rank > 0 {
			w.Errorf("after the reopening: %s", f.Sentence)
		}
	})
}

func TestARuleOnAnotherKindDuringASummaryLeavesNoDoubt(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(func(origin, _ *network) {
			origin.save(origin.report("crew", 3, "road/1", "closed"), origin.report("crew", 3, "road/2", "closed"))
		})
		w.cut(origin, n, memnet.Reset)
		origin.save(origin.report("crew", 3, "road/1", "open"))
		origin.share("shelter", "nobody")
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		merged := n.imported(origin, origin.now())
		w.await(30*time.Minute, func() error {
			if f := n.fact("road/2"); !f.Hazard {
				w.Fatalf("the road that is still closed shows: %s", f.Sentence)
			} else if n.status().Imports[origin.name].Summary {
				return errors.New("a summary stands")
			}
			return merged()
		})
		time.Sleep(time.Minute)
		if w.must(n.holds(counts{origin.name: 3})()); n.fact("road/1").Rank > 0 {
			w.Errorf("the reopened road shows: %s", n.fact("road/1").Sentence)
		}
	})
}

func TestTheDoubtsOfAnEntrustedKindReachNoMemberThatItsOriginExcludes(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(10 * time.Minute)
		trusted, origin, excluded := w.triangle()
		origin.share("substation", trusted.name)
		trusted.share("substation", origin.name)
		w.await(2*time.Minute, trusted.imported(origin, origin.now()))
		time.Sleep(time.Minute)
		w.cutRow([]*network{trusted, origin, excluded}, memnet.Reset)
		origin.confide("substation/1")
		time.Sleep(10 * time.Second)
		w.cut(origin, trusted, memnet.Whole)
		w.await(time.Minute, trusted.shows("substation/1"))
		origin.loseEveryDisk()
		w.await(time.Minute, func() error { return origin.api().AcceptLoss(w.Context()) })
		w.await(2*time.Minute, func() error {
			if inputs := trusted.fact("substation/1").Inputs; inputs[0].Source != "summary:"+origin.name {
				return fmt.Errorf("the inputs are %+v", inputs)
			}
			return nil
		})
		if excluded.shows("substation/1")() == nil {
			w.Fatal("it has crossed under both rules")
		}
		trusted.share("substation", "all")
		time.Sleep(time.Minute)
		if excluded.shows("substation/1")() == nil {
			w.Error("it has crossed once the trusted member has widened its own rule")
		}
		w.must(trusted.shows("substation/1")())
	})
}

// The ids in the middle have no reports, so only the link itself can keep the doubt. A restricted kind keeps it at home.
func TestALostPartingInAChainClearsNoRoad(t *testing.T) {
	for _, entrusted := range []bool{false, true} {
		t.Run(fmt.Sprint("entrusted ", entrusted), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.lingering(10 * time.Minute)
				n, origin, third := w.triangle()
				if entrusted {
					origin.share("road", n.name, third.name)
					n.share("road", origin.name, third.name)
					time.Sleep(time.Minute)
				}
				officers := map[*network]*client.Client{n: n.officer(), origin: origin.officer(), third: third.officer()}
				say := func(by *network, word string, pairs ...[]string) {
					_, err := officers[by].Same(w.Context(), client.Statement{Say: word, Pairs: pairs})
					w.must(err)
				}
				n.save(n.report("crew", 3, "road/1", "closed"))
				w.leap(time.Hour)
				n.save(n.report("patrol", 3, "road/4", "open"))
				for i, with := range []*network{third, origin, third} {
					pair := []string{fmt.Sprint("road/", i+1), fmt.Sprint("road/", i+2)}
					say(n, "same", pair)
					say(with, "same", pair)
				}
				w.await(15*time.Minute, n.imported(origin, origin.now()))
				w.await(15*time.Minute, n.imported(third, third.now()))
				if f := n.fact("road/1"); !f.Clear {
					w.Fatalf("the chain has opened nothing: %s", f.Sentence)
				}
				w.cutRow([]*network{origin, n, third, origin}, memnet.Reset)
				say(origin, "apart", []string{"road/2", "road/3"})
				time.Sleep(10 * time.Second)
				w.cut(origin, n, memnet.Whole)
				w.await(time.Minute, n.reflects(origin, origin.now()))
				origin.loseEveryDisk()
				w.await(time.Minute, func() error { return origin.api().AcceptLoss(w.Context()) })
				w.await(2*time.Minute, func() error {
					if f := n.fact("road/1"); !f.Hazard {
						w.Fatalf("the road shows: %s", f.Sentence)
					} else if n.status().Imports[origin.name].Summary {
						return errors.New("the summary stands")
					}
					return nil
				})
				if f := n.fact("road/1"); !f.Hazard {
					w.Errorf("once the summary has gone: %s", f.Sentence)
				}
			})
		})
	}
}
