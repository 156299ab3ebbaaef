package clones_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/clones"
	"example.org/entente/internal/testkit/memcluster"
)

func report(boot, thing string, seq uint64, value string) clones.Report {
	by := record.Intern("norvale", "crew", boot, "Roads", treaty.ExampleLevel("norvale", 1))
	return clones.Report{Record: &record.Record{Thing: thing, Attribute: "status", Teller: by, Seq: seq, Value: record.TextValue(value), Stamp: record.Stamp{Era: 1, Latest: 4}}}
}

// look has a store check a machine's first report on a thing, which then stays on its way.
func look(c *memcluster.Cluster, through int, boot, thing string, seq uint64, value string) clones.Report {
	return check(c.Context(), guardOf(c.Stores[through]), report(boot, thing, seq, value))
}

func guardOf(m *memcluster.Machine) *clones.Guard { return m.Store.Looks.(*clones.Guard) }

func check(ctx context.Context, g *clones.Guard, r clones.Report) clones.Report {
	reports := []clones.Report{r}
	g.Check(ctx, reports)
	return reports[0]
}

func TestAClosureMeetsAReportThatIsStillOnItsWay(t *testing.T) {
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		for seed := range map[bool]uint64{true: 4, false: 16}[testing.Short()] {
			random := rand.New(rand.NewPCG(seed, 0))
			thing, values := fmt.Sprint("bridge/", seed), []string{"open", []string{"closed", "restricted"}[random.IntN(2)]}
			random.Shuffle(2, func(i, j int) { values[i], values[j] = values[j], values[i] })
			boot := func() string { return []string{"b", "b.2", "b.3"}[random.IntN(3)] }
			first, firstSeq, second := boot(), 1+random.Uint64N(3), boot()
			if r := look(c, random.IntN(3), first, thing, firstSeq, values[0]); r.Refusal != "" {
				t.Fatalf("seed %d: the first report is refused: %s", seed, r.Refusal)
			}
			story := fmt.Sprint(first, " says ", values[0])
			for range random.IntN(3) {
				if m := c.Stores[random.IntN(3)]; random.IntN(3) > 0 {
					m.Stop()
					c.Start(m)
					c.AwaitReady()
					story += ", " + m.Name + " restarts"
				} else {
					time.Sleep(61 * time.Second)
					story += ", a minute passes"
				}
			}
			if seed%4 == 0 && look(c, random.IntN(3), first, thing, firstSeq, values[0]).Refusal != "" {
				t.Errorf("seed %d: %s, and its retry is refused", seed, story)
			}
			if r := look(c, random.IntN(3), second, thing, 1+random.Uint64N(3), values[1]); r.Refusal == "" {
				t.Errorf("seed %d: %s, and %s may say %s", seed, story, second, values[1])
			}
		}
	})
}

func TestAClosureMeetsALaterReportOfAnotherBootThatItsNumbersCover(t *testing.T) {
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		for i, earliest := range []int32{4, 5} {
			open, closure := report("b.2", fmt.Sprint("bridge/", i), 5, "open"), report("b", fmt.Sprint("bridge/", i), 8, "closed")
			open.Stamp.Earliest, open.Stamp.Latest, closure.Follows = earliest, 9, 7
			check(c.Context(), guardOf(c.Stores[0]), open)
			if r := check(c.Context(), guardOf(c.Stores[1]), closure); passes(r) != (earliest == closure.Stamp.Latest) {
				t.Errorf("beside an all-clear from %d on, the closure gets %q, %v", earliest, r.Refusal, r.Unchecked)
			}
		}
	})
}

func TestAClosureThatWasSavedUncheckedIsNotTakenForARetry(t *testing.T) {
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		front := c.Stores[0]
		save := func(r clones.Report) {
			c.Check(errors.Join(front.Store.Save(c.Context(), []record.Record{*r.Record})...))
		}
		for i, checked := range []bool{true, false} {
			thing := fmt.Sprint("bridge/", i)
			front.Refuse(func(_, method string) bool { return !checked && strings.HasSuffix(method, "clones/look") })
			closure := look(c, 0, "b", thing, 1, "closed")
			if front.Refuse(nil); (closure.Unchecked == nil) != checked {
				t.Fatalf("the look ended with %v", closure.Unchecked)
			}
			save(closure)
			// After a closure that was checked, only a machine that knows of it can have said this.
			save(report("b", thing, 2, "open"))
			if again := look(c, 0, "b", thing, 1, "closed"); (again.Refusal == "") != checked {
				t.Errorf("checked %v: its sender is told %q", checked, again.Refusal)
			}
		}
	})
}
