package httpapi_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// Tries of one request go to each store in turn, a moment apart, while a crew keeps changing the fact's inputs.
func TestOverlappingTriesOfOneRequestMakeOneRuling(t *testing.T) {
	t.Parallel()
	f := newFleet(t, labtest.Start(t, 3, 1, "norvale"), 1, "chief")
	crew := f.Reporter("norvale", "crew", "Roads")
	answered := 0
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
			if ruled == nil {
				continue
			}
			if answered++; ruled.ID != last.ID || ruled.Shares != last.Shares {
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
		if len(byBoot) == 0 {
			t.Errorf("%s has no ruling", thing)
		}
	}
	if answered <= 60 {
		t.Errorf("only %d tries were answered, so perhaps no two of one request", answered)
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

// A request that weighs more than the first did is no retry of it.
func (c court) sameWordsOnASecret(t *testing.T) {
	c.home.Say(client.Observation{Thing: "bridge/93", Value: client.Text("open")})
	d := c.weighing(t, "bridge/93", "closed")
	first := rule(t, c.chief, d, "by a ruling")
	c.Reporter("norvale", "scout", "Roads").Say(client.Observation{Thing: "bridge/93", Value: client.Text("open"), HomeOnly: true})
	all := c.weighing(t, "bridge/93", "closed")
	d.Weighed = slices.DeleteFunc(slices.Clone(all.Weighed), func(id client.ID) bool { return id == first.ID })
	refused(t, c.chief, d, 409, first.ID.String())
	rule(t, c.chief, all, `Settled as "closed" by a ruling`)
}

// The reason cannot cross, and need not once the fact has a home-only input.
func (c court) requestAfterItsRefusal(t *testing.T) {
	c.home.Say(client.Observation{Thing: "depot/94", Value: client.Text("closed"), HomeOnly: true}, client.Observation{Thing: "bridge/94", Value: client.Text("open")})
	d := decision("bridge/94", "closed")
	d.Reason = "see " + c.fact(t, "norvale", "depot/94").Inputs[0].ID.String()
	refused(t, c.chief, d, 400, "reason: has the id of a home-only report")
	c.home.Say(client.Observation{Thing: "bridge/94", Value: client.Text("closed"), HomeOnly: true})
	if ruled := rule(t, c.chief, d, `Settled as "closed" by a ruling`); ruled.Shares != client.SharesNothing {
		t.Errorf("it gave %+v", ruled)
	}
}

// By the time of each retry, a new request would send something abroad.
func (c court) retriesAtHome(t *testing.T) {
	retry := func(d client.Decision, by *labtest.Reporter, between client.Observation) {
		first := rule(t, c.chief, d, "by a ruling")
		by.Say(between)
		before := c.fact(t, "norvale", d.Thing).InputsDigest
		if again, err := c.chief.Rule(t.Context(), d); err != nil || again.ID != first.ID || again.Shares != client.SharesNothing {
			t.Errorf("on %s, %+v was followed by %+v, %v", d.Thing, first, again, err)
		}
		if c.fact(t, "norvale", d.Thing).InputsDigest != before {
			t.Errorf("the retry on %s saved something", d.Thing)
		}
	}
	weak := c.passerBy(t, "norvale", "walker")
	for n, request := range []func(*testing.T, string, string) client.Decision{c.seen, c.weighing} {
		thing := fmt.Sprint("bridge/", 300+n)
		c.home.Say(client.Observation{Thing: thing, Value: client.Text("open")})
		rule(t, c.chief, request(t, thing, "open"), "by a ruling")
		weak.Say(client.Observation{Thing: thing, Value: client.Text("closed")})
		d := request(t, thing, "closed")
		d.HomeOnly = new(true)
		retry(d, weak, client.Observation{Thing: thing, Withdrawn: true})

		thing = fmt.Sprint("bridge/", 310+n)
		c.home.Say(client.Observation{Thing: thing, Value: client.Text("closed"), HomeOnly: true})
		retry(request(t, thing, "closed"), weak, client.Observation{Thing: thing, Value: client.Text("closed")})
	}

	// The same words with leave to share are no retry.
	c.home.Say(client.Observation{Thing: "bridge/320", Value: client.Text("closed")})
	d := decision("bridge/320", "closed")
	d.HomeOnly = new(true)
	rule(t, c.chief, d, "by a ruling")
	for _, d.HomeOnly = range []*bool{nil, new(false)} {
		refused(t, c.chief, d, 409, "replace your ruling")
	}
}
