package webhook_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
)

func TestAHazardThatLeavesTheAreaHasNotEnded(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		c.say("closed", nowhere, "bridge/1")
		c.expect("bridge/1")
		c.say("named", inEast, "bridge/1")
		if m := c.expect(); m.Closed+len(m.Ended)+m.Open > 0 || m.Moved != 1 || strings.Contains(m.Text, "Hazard ended") {
			c.Errorf("the message is %+v", m)
		}
	})
}

func TestAHookOutlivesItsAreasName(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		c.draw("West", inEast+1)
		c.draw("Westshire", westsEdge)
		c.say("closed", inEast, "bridge/1")
		c.say("closed", inEast+2, "bridge/2")
		m := c.expect("bridge/1")
		hooks, err := c.operator.Webhooks(c.Context())
		if c.Check(err); !strings.Contains(m.Text, "renamed") || len(hooks.Webhooks[0].Warnings) != 1 {
			c.Errorf("the message says %q, and the list %+v", m.Text, hooks)
		}
	})
}

func TestAHazardIsEndedUnderEachIdThatNamedIt(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		c.say("closed", nowhere, "bridge/1", "bridge/2", "bridge/4")
		c.expect("bridge/1", "bridge/2", "bridge/4")
		c.link("same", "bridge/1", "bridge/2")
		c.link("same", "bridge/3", "bridge/4")
		if m := c.expect("bridge/1", "bridge/2", "bridge/3", "bridge/4"); m.Open != 2 || m.Closed != 0 {
			c.Errorf("once they are linked: %+v", m)
		}
		c.say("open", nowhere, "bridge/2")
		c.link("undo", "bridge/1", "bridge/2")
		c.link("undo", "bridge/3", "bridge/4")
		c.expect("bridge/1", "bridge/4")
	})
}

func TestAHazardThatIsBackOnlyWhileAMessageIsComposedIsEnded(t *testing.T) {
	inCounty(t, 5, func(c *county) {
		var roads []string
		for i := range 20 {
			roads = append(roads, fmt.Sprintf("road/%02d", i))
		}
		c.say("closed", nowhere, roads...)
		c.expect(roads...)
		var once atomic.Bool
		composing, back := make(chan bool), make(chan bool)
		for _, m := range c.Stores {
			m.Refuse(func(_, method string) bool {
				if strings.Contains(method, "watched-facts") {
					if !once.Swap(true) {
						close(composing)
					}
					<-back
				}
				return false
			})
		}
		c.say("open", nowhere, roads...)
		<-composing
		c.say("closed", nowhere, roads...)
		close(back)
		time.Sleep(500 * time.Millisecond)
		c.say("open", nowhere, roads...)
		c.expect()
	})
}

func TestBeforeIsNeverAnOlderValue(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		for _, value := range []string{"restricted", "restricted", "open"} {
			for range 13 { // so that the partition gets few checkpoints
				c.say(value, nowhere, "road/1")
				time.Sleep(time.Second)
			}
		}
		c.say("closed", nowhere, "road/1")
		if was := c.expect("road/1").Began[0].Before; was != nil && was.Value != client.Text("open") {
			c.Errorf("the road was open, and not %+v", was)
		}
	})
}

func TestAMisspeltKindIsWarnedOf(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		c.say("open", nowhere, "road/1")
		for kind, want := range map[string]int{"road": 0, "roads": 1, "road,brigde": 1} {
			hook := c.hook()
			hook.Kind = kind
			warnings, err := c.operator.AddWebhook(c.Context(), hook)
			c.Check(err)
			page, err := c.operator.Changes(c.Context(), client.Param("kind", kind), client.Param("on", "hazard"))
			if c.Check(err); len(warnings) != want || len(page.Warnings) != want {
				c.Errorf("of %q, a webhook warns %q and the feed %q", kind, warnings, page.Warnings)
			}
		}
	})
}

func TestAnotherStoreTakesOverFromOneThatCannotCallItsPeers(t *testing.T) {
	t.Parallel()
	for mute := range 3 {
		t.Run(fmt.Sprint(mute), func(t *testing.T) {
			inCounty(t, 3, func(c *county) {
				time.Sleep(10 * time.Second)
				c.say("closed", nowhere, "bridge/1")
				c.Stores[mute].Refuse(func(string, string) bool { return true })
				time.Sleep(10 * time.Second)
				c.expect("bridge/1")
			})
		})
	}
}

func TestAHookWhoseFilterChangesCarriesOn(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		c.say("closed", inWest, "bridge/1", "bridge/2", "road/1")
		c.say("closed", inEast, "road/2")
		before := c.expect("bridge/1", "bridge/2", "road/1")
		hook := c.hook()
		hook.EverySeconds = 3600
		c.Check(c.operator.SetWebhook(c.Context(), hook))
		time.Sleep(10 * time.Second)
		c.say("open", nowhere, "bridge/1", "road/1")
		hook.EverySeconds, hook.Area, hook.Kind = 1, "", "road"
		c.Check(c.operator.SetWebhook(c.Context(), hook))
		if m := c.expect("road/2"); m.Number != before.Number+1 || len(m.Ended) != 2 || len(m.Outside) != 1 || m.Outside[0].Thing != "bridge/2" {
			c.Errorf("the message is %+v", m)
		}
	})
}

func TestAWithdrawnClosureEndsBesideAHomeOnlyReport(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		say := func(seq uint64, boot string, o client.Observation) {
			o.Seq, o.Thing, o.Attribute = seq, "road/1", "status"
			_, err := c.officer.Report(c.Context(), &client.Batch{Header: client.Header{Boot: boot}, Observations: []client.Observation{o}})
			c.Check(err)
		}
		say(1, "radio", client.Observation{Witness: "crew", Value: client.Text("closed")})
		c.expect("road/1")
		say(1, "desk", client.Observation{Value: client.Text("open"), HomeOnly: true})
		say(2, "radio", client.Observation{Witness: "crew", Withdrawn: true, Shareable: true})
		if m := c.expect(); len(m.Ended) != 1 || m.Ended[0].Value == client.Text("open") {
			c.Errorf("the message is %+v", m)
		}
	})
}

// report has the officer say something of road/1.
func (c *county) report(all ...client.Observation) {
	for i := range all {
		all[i].Seq, all[i].Thing, all[i].Attribute = c.seq.Add(1), "road/1", "status"
	}
	_, err := c.officer.Report(c.Context(), &client.Batch{Header: client.Header{Boot: "radio"}, Observations: all})
	c.Check(err)
}

func TestAWebhookGivesNoAllClearThatHomeLacks(t *testing.T) {
	for on, atHome := range map[string]string{"hazard": "restricted", "overdue": "closed"} {
		t.Run(on, func(t *testing.T) {
			inCounty(t, 3, func(c *county) {
				hook, first := c.hook(), client.Observation{Value: client.Text("closed")}
				if hook.On, hook.EverySeconds = on, 5; on == "overdue" {
					first = client.Observation{Value: client.Text("open"), Until: time.Now().Add(time.Second)}
				}
				c.Check(c.operator.SetWebhook(c.Context(), hook))
				c.report(first)
				before := c.expect("road/1")
				c.report(client.Observation{Value: client.Text("open")}, client.Observation{Value: client.Text(atHome), HomeOnly: true})
				if m := c.expect("road/1"); m.Number != before.Number+1 || m.Closed != 1 || len(m.Ended) > 0 {
					c.Errorf("the message is %+v", m)
				}
				c.report(client.Observation{Value: client.Text("open"), Shareable: true})
				c.expect()
			})
		})
	}
}

func TestAHomeOnlyHazardThatEndsWhileUnconfirmedIsNamedLater(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		hook := c.hook()
		hook.HomeOnly = true
		c.Check(c.operator.SetWebhook(c.Context(), hook))
		c.report(client.Observation{Value: client.Text("closed"), HomeOnly: true})
		c.expect("road/1")
		c.Stores[2].Stop()
		c.Stores[1].Stop()
		c.Start(c.Stores[1])
		time.Sleep(30 * time.Second)
		c.report(client.Observation{Value: client.Text("open"), HomeOnly: true})
		c.expect("road/1")
		c.Start(c.Stores[2])
		time.Sleep(30 * time.Second)
		c.expect()
	})
}
