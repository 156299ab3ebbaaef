package lab_test

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/lab/sample"
	"example.org/entente/internal/testkit/ownprocess"
)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func TestActions(t *testing.T) {
	ctx, l := t.Context(), labtest.Start(t, 1, 1, "norvale", "tessaly", "ormond")
	state := func() machine.Meter {
		meter, _, _ := l.Measure(ctx)
		return meter
	}
	send := func(verb string, args ...string) error {
		return lab.Send(ctx, l.Dir, lab.Action{Verb: verb, Args: args})
	}

	if err := send("cut", "ormond", "norvale"); err != nil {
		t.Fatal(err)
	}
	for _, link := range l.Links {
		if up := state().Links[link.Name].Up; up == (link.Networks == [2]string{"norvale", "ormond"}) {
			t.Errorf("link %s: up is %v", link.Name, up)
		}
	}
	l.Do("heal")

	const store = "norvale-store-1"
	before := must(l.Operator("norvale").Time(ctx))(t)
	l.Do("advance", "36h")
	if passed := must(l.Operator("norvale").Time(ctx))(t).Latest.Sub(before.Earliest); passed < 36*time.Hour || passed > 37*time.Hour {
		t.Errorf("%v passed on the network's timeline, want 36 hours", passed)
	}
	for _, step := range []struct {
		action []string
		want   machine.State
	}{
		{[]string{"pause", store}, machine.Paused},
		{[]string{"resume", store}, machine.Running},
		{[]string{"freeze", store, "1h"}, machine.Paused},
		{[]string{"kill", store}, machine.Stopped},
		{[]string{"start", store}, machine.Running},
		{[]string{"freeze", store, "1h"}, machine.Paused},
	} {
		if l.Do(step.action[0], step.action[1:]...); state().Nodes[store].State != step.want {
			t.Fatalf("after %v the store is %s, want %s", step.action, state().Nodes[store].State, step.want)
		}
	}
	l.Do("advance", "1h") // ends the freeze
	l.Settle()

	for words, want := range map[string]string{
		"explode": "no action", "cut norvale": "wrong number", "cut norvale nowhere": "no link joins", "kill norvale": "choose from",
		"skew norvale soon": "not a duration", "advance -1h": "backward", "drift tessaly -1000000": "not a rate",
	} {
		action := strings.Fields(words)
		if err := send(action[0], action[1:]...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", words, err, want)
		}
	}
	resp := must(http.Post(l.Control.URL+"/fault", "text/plain", strings.NewReader(`{"action":"cut"}`)))(t) //nolint:bodyclose // closed below
	if resp.Body.Close(); resp.StatusCode != http.StatusUnauthorized || !state().Links[l.Links[0].Name].Up {
		t.Errorf("an action with no token got %s", resp.Status)
	}
}

// Its lab stops and starts again on the same ports, which another test could take meanwhile.
func TestResume(t *testing.T) { ownprocess.WithOwnPorts(t, func() { resume(t) }) }

func resume(t *testing.T) {
	ctx, l := t.Context(), labtest.Start(t, 3, 1, "norvale", "tessaly")
	must(sample.New(ctx, l.Cluster, true))(t)
	before := l.Settle()
	if before.Observations["tessaly"] == 0 || before.Contested == 0 {
		t.Errorf("the sample is dull: %+v", before)
	}
	config := lab.Config{Dir: l.Dir, Layout: lab.Layout{Networks: []string{"other"}, Stores: 1, Gateways: 1}}
	if _, err := lab.Open(ctx, config); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second lab in one directory: %v", err)
	}

	l.Do("pause", l.Nodes[0].Name)
	l.Close()
	for _, n := range l.Nodes {
		if c, err := net.Dial("tcp", n.Address); err == nil {
			c.Close()
			t.Errorf("%s outlived its lab", n.Name)
		}
	}
	again := must(lab.Up(ctx, config))(t)
	defer again.Close()
	after := must(must(client.New(again.Networks["tessaly"].Access()))(t).Status(ctx))(t)
	if !again.Resumed || after.HoldingsDigest != before.HoldingsDigest {
		t.Errorf("resumed with %v, want %v", after.Observations, before.Observations)
	}
}
