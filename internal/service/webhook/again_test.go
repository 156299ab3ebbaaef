package webhook_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
)

func TestOldAlertsThatComeAgainAreMarkedAndNoOtherAreas(t *testing.T) {
	for name, fault := range map[string]func(*county){
		"one store at a time": func(c *county) {
			for _, m := range c.Stores {
				c.restart(m)
			}
		},
		"all stores": func(c *county) {
			for _, m := range c.Stores {
				m.Stop()
			}
			for _, m := range c.Stores {
				c.Start(m)
				m.Host.Serve("2", m.API)
			}
			c.AwaitReady()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCounty(t, 3, func(c *county) {
				ids, f := neighbours("road/", 12), &follower{on: "hazard,cleared", area: "West", held: facts{}}
				old, far, fresh, leaves := ids[:4], ids[4:8], ids[8:11], ids[11]
				c.say("closed", inWest, append([]string{leaves}, old...)...)
				c.say("closed", inEast, far...)
				c.link("same", old[0], old[1])
				c.link("same", far[0], "road/far")
				time.Sleep(time.Minute)
				f.catchUp(c)
				fault(c)
				time.Sleep(30 * time.Second)
				f.limit = 2
				c.say("closed", inWest, fresh...)
				c.say("closed", inEast, leaves)
				var news []string
				for more := true; more; {
					page := f.page(c)
					for _, fact := range page.Facts {
						if slices.Contains(far, fact.Thing) || fact.Thing == "road/far" {
							c.Errorf("%s was never in the area", fact.Thing)
						} else if !fact.Again {
							news = append(news, fact.Thing)
						}
					}
					more = page.More
				}
				if want := slices.Sorted(slices.Values(ids[8:])); !slices.Equal(slices.Sorted(slices.Values(news)), want) {
					c.Errorf("the news is %q, want %q", news, want)
				}
			})
		})
	}
}

func TestAClosureSinceTheCursorIsNeverMarkedAsOld(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		ids, f := neighbours("road/", 12), &follower{on: "hazard,cleared", limit: 2, held: facts{}}
		c.say("open", inWest, ids...)
		time.Sleep(time.Minute)
		f.catchUp(c)
		c.say("closed", inWest, ids...)
		time.Sleep(2 * time.Minute)
		for _, m := range c.Stores {
			m.Stop()
		}
		for _, m := range c.Stores {
			c.Start(m)
			m.Host.Serve("2", m.API)
		}
		c.AwaitReady()
		time.Sleep(30 * time.Second)
		news := map[string]bool{}
		for more := true; more; {
			page := f.page(c)
			for _, fact := range page.Facts {
				news[fact.Thing] = news[fact.Thing] || !fact.Again
			}
			more = page.More
		}
		if old := slices.DeleteFunc(ids, func(id string) bool { return news[id] }); len(old) > 0 {
			c.Errorf("%q came only as old alerts", old)
		}
	})
}

func TestAClosureWithNoReportUnderItsIDIsNotMarkedAsOld(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	for name, cause := range map[string]func(*county){
		"a revocation": func(c *county) { c.Check(c.Stores[0].Store.Revoke(c.Context(), "chief", true, true)) },
		"a linked id":  func(c *county) { c.say("closed", nowhere, "road/other") },
	} {
		t.Run(name, func(t *testing.T) {
			inCounty(t, 3, func(c *county) {
				f := &follower{on: "hazard,cleared", held: facts{}}
				if name == "a linked id" {
					c.link("same", "road/1", "road/other")
				} else {
					c.say("closed", inWest, "road/1")
				}
				time.Sleep(2 * time.Minute)
				if name == "a revocation" {
					closed, err := c.officer.Fact(c.Context(), "road/1", "status")
					c.Check(err)
					_, err = c.officer.Rule(c.Context(), client.Decision{Thing: "road/1", Attribute: "status", Value: new(client.Text("open")), Reason: "seen", Seen: closed.InputsDigest})
					c.Check(err)
				} else {
					c.say("open", inWest, "road/1")
				}
				time.Sleep(2 * time.Minute)
				if f.catchUp(c); len(hazardsOf(f.held)) > 0 {
					c.Fatalf("at first the follower holds %+v", f.held)
				}
				cause(c)
				for _, m := range c.Stores {
					c.restart(m)
				}
				time.Sleep(30 * time.Second)
				f.catchUp(c)
				if got := f.held[answer.Key{Thing: "road/1", Attribute: "status"}]; !got.Hazard || got.Again {
					c.Errorf("the follower was sent %+v", got)
				}
			})
		})
	}
}
