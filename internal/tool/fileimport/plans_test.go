package fileimport_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fileimport"
)

// isDueWithin reports whether A shows a hazard, or falls due within some hours.
func (f feed) isDueWithin(reader *client.Client, hours int) (due, hazard bool) {
	f.Helper()
	fact, err := reader.Fact(f.Context(), f.thing("A"), "status")
	if err != nil {
		f.Fatal(err)
	}
	return fact.Due != nil && fact.Due.Before(hoursAgo(float64(-hours)).Add(time.Minute)), fact.Hazard
}

// Whatever a feed has said of a bridge, a crew's "open" lasts until the closure that its newest list plans, and longer if that plans none.
func TestAPlanBoundsEveryEarlierAllClear(t *testing.T) {
	t.Parallel()
	stories := map[string]func(feed){}
	for seed := range uint64(24) {
		stories[fmt.Sprint("seed ", seed)] = func(f feed) {
			rng := rand.New(rand.NewPCG(seed, 7))
			gone := []string{"", `gone = "open"`, `gone = "closed"`}[rng.IntN(3)]
			f = f.bridges().with(periodic...).with(`gone = "closed"`, gone)
			f.saw(f.chief, "open", 0.5)
			var story [][]string
			var begins int
			for _, age := range []int{9, 7, 5, 3}[rng.IntN(4):] {
				rows := [][]string{nil, nil, {"A,open"}, {"A,closed"}, {"A,"}, {"A,closed,,,," + ago(30) + "," + ago(8)}}[rng.IntN(6)]
				if begins = []int{0, 2, 2, 5}[rng.IntN(4)]; begins > 0 {
					rows = append(rows, "A,closed,,,,"+ago(-begins))
				}
				rows = append(rows, "B,closed")
				story = append(story, rows)
				loader := []*client.Client{f.day, f.night}[rng.IntN(2)]
				f.load(loader, ago(age), rows...)
				if again := f.load(loader, ago(age), rows...); again.Reports()+again.Planned > 0 {
					f.Errorf("after %q, the same list gave %+v", story, again)
				}
				for _, hours := range []int{1, 2, 5} {
					// An open row that goes, where that means open too, keeps the end that it stated.
					due, hazard := f.isDueWithin(f.here, hours)
					if want := begins > 0 && begins <= hours; !hazard && due != want && (want || gone != `gone = "open"`) {
						f.Fatalf("after %q, it is due within %d hours: %v", story, hours, due)
					}
				}
			}
			if f.crossed("A"); begins > 0 {
				if due, hazard := f.isDueWithin(f.there, begins); !due && !hazard {
					f.Errorf("after %q, the partner knows of no plan", story)
				}
			}
		}
	}
	newRoom(t).tell(t, stories)
}

func TestOnlyAWholeNewerListPutsAPlanOff(t *testing.T) {
	t.Parallel()
	planned := func(story func(feed)) func(feed) {
		return func(f feed) {
			f = f.bridges().with(periodic...).with(noGoneValue...)
			f.saw(f.chief, "open", 0.5)
			f.load(f.day, ago(3), "A,closed,,,,"+ago(-2), "B,closed", "C,closed,many")
			story(f)
			f.isDueBy(2, true)
		}
	}
	newRoom(t).tell(t, map[string]func(feed){
		"one with a wrong row": planned(func(f feed) { f.load(f.day, ago(1), "A,closed,,,,"+ago(-5), "B,closed,many") }),
		"an older one":         planned(func(f feed) { f.load(f.night, ago(6), "B,closed") }),
		"one of the same time": planned(func(f feed) { f.load(f.night, ago(3), "B,closed", "C,closed") }),
		"a passer-by's": planned(func(f feed) {
			f.load(f.person(f.T, "norvale", "v"+f.issuer[:1], volunteer), fileimport.Now, "B,closed")
		}),
		"a home-only one, for the partner": func(f feed) {
			planned(func(feed) {})(f)
			f = f.bridges().with(periodic...).with(noGoneValue...)
			f.with("note =", "home_only = true\nnote =").load(f.day, ago(1), "B,closed")
			f.crossed("A")
			if due, _ := f.isDueWithin(f.there, 2); !due {
				f.Error("the partner has lost the plan")
			}
		},
	})
}

func TestAPlanReachesAPartnerBeforeAnyReportOnItsThing(t *testing.T) {
	t.Parallel()
	newRoom(t).tell(t, map[string]func(feed){"plan": func(f feed) {
		f = f.bridges().with(periodic...)
		f.load(f.day, ago(3), "A,closed,,,,"+ago(-2), "B,closed")
		if f.crossed("A"); len(f.shared(f.there, "A")) == 0 {
			f.Fatal("the plan has stayed at home")
		}
		f.saw(f.partner, "open", 0.5)
		if due, _ := f.isDueWithin(f.there, 2); !due {
			f.Error("the partner's all-clear outlasts the plan")
		}
	}})
}
