package api_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"entente/client"
	"entente/internal/lab/labtest"
)

// Tries of one request go to each store in turn, a moment apart, while a crew keeps changing the fact's inputs.
func TestOverlappingTriesOfOneRequestMakeOneRuling(t *testing.T) {
	t.Parallel()
	f := newFleet(t, labtest.Start(t, 3, 1, "norvale"), 1, "chief")
	crew := f.Reporter("norvale", "crew", "Roads")
	for i := range 60 {
		thing := fmt.Sprint("bridge/", i)
		crew.Say(client.Observation{Thing: thing, Value: client.Text("open")})
		var tries sync.WaitGroup
		var told [3]*client.Ruled
		for n, store := range f.stores["chief"] {
			tries.Go(func() {
				time.Sleep(time.Duration(n*i) * 100 * time.Microsecond)
				if ruled, err := store.Rule(t.Context(), decision(thing, "closed")); err == nil {
					told[n] = ruled
				}
			})
		}
		for range 3 {
			crew.Say(client.Observation{Thing: thing, Value: client.Text("open"), HomeOnly: i%2 == 0})
		}
		tries.Wait()
		last, err := f.stores["chief"][0].Rule(t.Context(), decision(thing, "closed"))
		must(t, err)
		for _, ruled := range told {
			if ruled != nil && (ruled.ID != last.ID || ruled.Shares != last.Shares) {
				t.Errorf("on %s, tries were told %+v and %+v", thing, ruled, last)
			}
		}
		byBoot := map[string]int{}
		for _, in := range (court{Lab: f.Lab}).fact(t, "norvale", thing).Inputs {
			if in.Ruling != nil {
				if byBoot[in.Boot]++; byBoot[in.Boot] > 1 {
					t.Errorf("%s has a second ruling, number %d of %q", thing, in.Seq, in.Boot)
				}
			}
		}
	}
}

func (c court) retryAfterAHomeOnlyInput(t *testing.T) {
	for thing, request := range map[string]func(*testing.T, string, string) client.Decision{
		"bridge/90": c.seen, "bridge/91": c.weighing, "bridge/92": func(_ *testing.T, thing, value string) client.Decision { return decision(thing, value) },
	} {
		c.home.Say(client.Observation{Thing: thing, Value: client.Text("open")})
		d := request(t, thing, "closed")
		first := rule(t, c.chief, d, "by a ruling")
		c.home.Say(client.Observation{Thing: thing, Value: client.Text("closed"), HomeOnly: true})
		if again, err := c.chief.Rule(t.Context(), d); err != nil || again.ID != first.ID || again.Shares != client.SharesAll {
			t.Errorf("on %s, %+v was followed by %+v, %v", thing, first, again, err)
		}
	}
}
