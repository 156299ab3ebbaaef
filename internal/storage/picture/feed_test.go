package picture

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
)

func TestAnInventedFactIsTakenBackOnlyFromThoseWhoMayHoldIt(t *testing.T) {
	var truths []record.Record
	for _, thing := range neighbours {
		truths = append(truths, report(tellerOf(1, 1, 3), 1, 0, "closed"))
		truths[len(truths)-1].Thing, truths[len(truths)-1].Attribute = thing, "power"
	}
	p := filled(policyWith(t, "v1", inStep()), truths...)
	follow := func(mark Mark) (_ Mark, told map[answer.Key]answer.Summary) {
		told = map[answer.Key]answer.Summary{}
		for more := true; more; {
			p.Read(func(v View) {
				var facts []answer.Summary
				facts, mark, more = v.Changes(mark, 1)
				for _, s := range facts {
					told[s.Key] = s
				}
			})
		}
		return mark, told
	}
	summarize(t, p, summary.All, nil, []record.Record{report(tellerOf(1, 2, 3), 1, 60, "open")}, nil)
	mark, told := follow(Mark{})
	if !told[bridge].Clear {
		t.Fatalf("the lie was not told: %+v", told)
	}
	p.Retire(partner)
	for name, from := range map[string]Mark{"here": mark, "at another replica": {Life: mark.Life + 1, State: mark.State}} {
		if _, told := follow(from); told[bridge].Status != "unknown" || told[bridge].InputCount != 0 {
			t.Errorf("one who followed %s is told %+v", name, told)
		}
	}
	if _, told := follow(Mark{}); len(told) != len(truths) {
		t.Errorf("a new follower is told %+v", told)
	}
}

func TestNoFollowerKeepsTheMarkOfASummaryThatHasEnded(t *testing.T) {
	policy := policyWith(t, "v1", inStep())
	for seed := range uint64(100) {
		records := storyOf(rand.New(rand.NewPCG(seed, 1)))
		p, marked, mark := filled(policy, of(networks[0], records)...), map[answer.Key]bool{}, Mark{}
		follow := func() {
			p.Read(func(v View) {
				var facts []answer.Summary
				facts, mark, _ = v.Changes(mark, 1000)
				for _, s := range facts {
					marked[s.Key] = s.FromSummary
				}
			})
		}
		summarize(t, p, summary.All, nil, records, wanting(t, p))
		for _, run := range runs(shareable(of(partner, records))) {
			p.Apply(run)
		}
		follow()
		p.Retire(partner)
		follow()
		for key, still := range marked {
			if still {
				t.Errorf("seed %d: %v still rests on the summary", seed, key)
			}
		}
	}
}

func TestALaterSummaryHidesNoFactThatAnEarlierOneInvented(t *testing.T) {
	policy := policyWith(t, "v1", inStep())
	invented, later := report(tellerOf(1, 2, 3), 1, 60, "open"), report(tellerOf(1, 2, 3), 2, 70, "closed")
	later.Attribute = "power"
	for name, next := range map[string]func(*Partition) *Partition{
		"the same picture": func(p *Partition) *Partition { return p },
		"a rebuilt one":    func(p *Partition) *Partition { p.reset(p.generation.Load()); return p },
		"another":          func(*Partition) *Partition { return filled(policy) },
	} {
		p := filled(policy)
		summarize(t, p, summary.All, nil, []record.Record{invented}, nil)
		var mark Mark
		p.Read(func(v View) { _, mark, _ = v.Changes(mark, 10) })
		p.Retire(partner)
		p = next(p)
		summarize(t, p, summary.All, nil, []record.Record{later}, nil)
		p.Read(func(v View) {
			facts, _, _ := v.Changes(mark, 10)
			takenBack := slices.ContainsFunc(facts, func(s answer.Summary) bool { return s.Key == bridge && s.InputCount == 0 })
			if v.Continues(mark) != takenBack || takenBack != (name == "the same picture") {
				t.Errorf("%s tells %+v, and says that the follower may go on: %t", name, facts, v.Continues(mark))
			}
		})
	}
}
