package webhook_test

import (
	"slices"
	"testing"
	"time"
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
				time.Sleep(time.Minute)
				f.catchUp(c)
				fault(c)
				time.Sleep(30 * time.Second)
				c.say("closed", inWest, fresh...)
				c.say("closed", inEast, leaves)
				var news []string
				for more := true; more; {
					page := f.page(c)
					for _, fact := range page.Facts {
						if slices.Contains(far, fact.Thing) {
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
