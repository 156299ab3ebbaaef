package httpapi_test

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestRulingsThatHaveAPartAtHome(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	c, guard := court{Lab: l, home: l.Reporter("norvale", "crew", "Roads")}, l.Reporter("norvale", "guard", "Roads")
	c.chief = c.member(t, "chief", 0)
	say := func(by *labtest.Reporter, thing, value string, homeOnly bool) {
		by.Say(client.Observation{Thing: thing, Value: client.Text(value), HomeOnly: homeOnly})
	}
	t.Run("one that was shared is no first try of one that shares nothing", func(t *testing.T) {
		say(c.home, "bridge/1", "closed", false)
		say(guard, "bridge/1", "closed", true)
		d := c.seen(t, "bridge/1", "open")
		d.Lasts = 36000
		if ruled := rule(t, c.chief, d, "by a ruling"); ruled.Shares != client.SharesValue {
			t.Fatalf("it gave %+v", ruled)
		}
		d.HomeOnly = new(true)
		refused(t, c.chief, d, 409, "read it again")
	})
	t.Run("a retry at home, under a shared ruling of the same value", func(t *testing.T) {
		say(c.home, "bridge/4", "open", false)
		rule(t, c.chief, decision("bridge/4", "open"), "by a ruling")
		weak := c.member(t, "passer-by", len(l.Networks["norvale"].Levels)-1)
		tell := func(o client.Observation) {
			o.Thing, o.Attribute = "bridge/4", "status"
			_, err := weak.Report(t.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{o}})
			must(t, err)
		}
		tell(client.Observation{Seq: 1, Value: client.Text("closed")})
		d := c.seen(t, "bridge/4", "open")
		d.Lasts, d.HomeOnly = 36000, new(true)
		first := rule(t, c.chief, d, "by a ruling")
		tell(client.Observation{Seq: 2, Withdrawn: true})
		if again, err := c.chief.Rule(t.Context(), d); err != nil || again.ID != first.ID || again.Shares != client.SharesNothing {
			t.Errorf("the retry of %+v gave %+v, %v", first, again, err)
		}
	})
	t.Run("a late retry renews nothing", func(t *testing.T) {
		say(c.home, "bridge/2", "open", false)
		d := decision("bridge/2", "closed")
		d.Lasts = 600
		first := rule(t, c.chief, d, "by a ruling")
		l.Do("advance", "30m")
		say(c.home, "bridge/2", "open", false)
		say(guard, "bridge/2", "open", true)
		refused(t, c.chief, d, 409, first.ID.String())
	})
	ruleAbroad := func(t *testing.T, d client.Decision) *client.Fact {
		d.HomeOnly = new(false)
		_, err := c.chief.Rule(t.Context(), d)
		must(t, err)
		l.Settle()
		return c.fact(t, "tessaly", d.Thing)
	}
	t.Run("a closure that only a secret has replaced", func(t *testing.T) {
		for thing, decide := range map[string]func(*testing.T, string, string) client.Decision{"bridge/3": c.weighing, "bridge/5": c.seen} {
			say(c.home, thing, "closed", false)
			say(c.home, thing, "closed", true)
			if f := ruleAbroad(t, decide(t, thing, "open")); !f.Clear {
				t.Errorf("abroad: %s", f.Sentence)
			}
		}
	})
	t.Run("a closure whose secret successor came after the officer had looked", func(t *testing.T) {
		say(guard, "bridge/6", "open", false)
		d := c.weighing(t, "bridge/6", "open")
		say(c.home, "bridge/6", "closed", false)
		say(c.home, "bridge/6", "closed", true)
		if f := ruleAbroad(t, d); !f.Hazard {
			t.Errorf("abroad: %s", f.Sentence)
		}
	})
}
