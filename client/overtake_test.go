package client

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/treaty"
)

func exampleTreaty() string {
	return string(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "n"}, {Name: "tessaly", RootKey: "t"}}))
}

func routine(n int) (all []Observation) {
	for i := range n {
		all = append(all, Observation{Thing: fmt.Sprint("gauge/", i), Attribute: "water_depth_cm", Value: Number(3, 0)})
	}
	return all
}

// anyReport draws one that is routine as a rule.
func anyReport(random *rand.Rand) Observation {
	o := Observation{Thing: fmt.Sprint("bridge/", random.IntN(150)), Attribute: "status", Value: Text("open")}
	switch random.IntN(30) {
	case 0:
		o.Value = Text("closed")
	case 1:
		o.Attribute, o.Value = "load_limit_t", Number(random.Int64N(40), 0)
	case 2:
		o.Value, o.Bulletin = Text("closed"), "police:17"
	}
	if rare := random.IntN(600); rare == 0 {
		o.HomeOnly = true
	} else if rare == 1 {
		o.Value, o.Withdrawn = Value{}, true
	}
	return o
}

func TestWarningsGoFirstAndPassNothingThatTheyMustFollow(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			_, c := newNetwork(t)
			d, err := NewDevice(c, DeviceConfig{Treaty: exampleTreaty, MaxBatch: 20 + random.IntN(1000)})
			must(t, err)
			var made []Observation
			for i := range 400 {
				o := anyReport(random)
				o.Note, made = fmt.Sprint(i), append(made, o)
				must(t, d.Observe(o))
			}
			turn := map[int]int{}
			must(t, d.Flush(t.Context(), func(e *Entry, _ Result) { turn[int(e.Seq)-1] = len(turn) }))
			if len(turn) != len(made) {
				t.Fatalf("seed %d: %d of %d were sent", seed, len(turn), len(made))
			}
			sameFact := func(a, b Observation) bool { return a.Thing == b.Thing && a.Attribute == b.Attribute }
			speaks := func(o Observation) bool { return o.Withdrawn || o.Bulletin != "" }
			presses := func(o Observation) bool { return o.Value == Text("closed") || o.Attribute == "load_limit_t" }
			for j, later := range made {
				free := later.Value == Text("closed") && !slices.ContainsFunc(made[:j+1], func(o Observation) bool { return sameFact(o, later) && speaks(o) })
				for i, other := range made {
					if mustLead := sameFact(other, later) || speaks(later) && (other.HomeOnly || speaks(other)); i < j && mustLead && turn[j] < turn[i] {
						t.Fatalf("seed %d: %+v passed %+v", seed, later, other)
					}
					if free && turn[i] < turn[j] && !slices.ContainsFunc(made[i:], func(o Observation) bool { return sameFact(o, other) && presses(o) }) {
						t.Fatalf("seed %d: %+v waited for %+v", seed, later, other)
					}
				}
			}
		})
	}
}

func TestAClosureThatIsMadeWhileTheStoresRefuseAnUploadPassesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newNetwork(t)
		began, fetches := time.Now(), 0
		d := detour{n, func(w http.ResponseWriter, r *http.Request) (bool, error) {
			w.Header().Set("Content-Type", "application/problem+json")
			switch {
			case r.URL.Path == "/v1/vocabulary":
				fetches++
				w.Header().Set("Content-Type", "application/json")
				_, err := fmt.Fprintf(w, `{"digest":"d","treaty":%q}`, exampleTreaty())
				return true, err
			case r.ContentLength > 8<<10 && time.Since(began) < 15*time.Second:
				w.Header().Set("Retry-After", "1")
				w.WriteHeader(http.StatusTooManyRequests)
				return true, nil
			}
			return false, nil
		}}.device(t)
		must(t, d.Observe(routine(500)...))
		time.AfterFunc(time.Second/2, func() { must(t, d.Observe(sample("bridge/1"))) })
		var waited time.Duration
		saved := 0
		for tries := 0; saved < 501 && tries < 3; tries++ {
			_ = d.Flush(t.Context(), func(e *Entry, _ Result) {
				if saved++; e.Thing == "bridge/1" {
					waited = time.Since(began)
				}
			})
		}
		if saved != 501 || waited > 3*time.Second || fetches != 1 {
			t.Errorf("%d were saved, and the closure after %v; the treaty was fetched %d times", saved, waited, fetches)
		}
	})
}
