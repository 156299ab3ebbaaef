package main

import (
	"fmt"
	"maps"
	"net/url"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.org/entente/internal/testkit/ownprocess"
)

// Its lab stops and starts again on the same ports, which another test could take meanwhile.
func TestContractUpAndFault(t *testing.T) { ownprocess.WithOwnPorts(t, func() { upAndFault(t) }) }

func upAndFault(t *testing.T) {
	dir := t.TempDir() + "/not yet there"
	flags := []string{"--empty", "--networks", "east,west,north", "--stores", "3", "--gateways", "1"}
	l, err := startLab(t.Context(), binary(t), dir, flags...)
	must(t, err)
	defer func() { l.stop() }()
	east, west, north := meet(t, l, "east", 0), meet(t, l, "west", 0), meet(t, l, "north", 0)

	var file object
	must(t, readJSON(dir+"/cluster.json", &file))
	east.equal("the networks", slices.Sorted(maps.Keys(l.Networks)), []string{"east", "north", "west"})
	for name, n := range file["networks"].(object) {
		east.has(n, "urls", "operator_token", "levels")
		if ca, has := n.(object)["ca"]; has {
			t.Errorf("plain HTTP has the ca %v", ca)
		}
		east.equal("the nodes of "+name, []int{len(l.nodes(name, "store")), len(l.nodes(name, "gateway")), len(l.Networks[name].URLs)}, []int{3, 1, 3})
	}
	east.equal("the first node", []string{l.Nodes[0].Name, l.Nodes[0].URL}, []string{"east-store-1", east.store})
	_, err = os.Stat(l.Nodes[0].Dir)
	must(t, err)

	for _, wrong := range [][]string{{"explode"}, {"kill"}, {"kill", "nobody"}, {"cut", "east"}, {"cut", "east", "south"},
		{"skew", "east", "soon"}, {"drift", "east", "fast"}, {"advance", "-1h"}, {"freeze", "east-store-1"}} {
		if l.fault(wrong...) == nil {
			t.Errorf("fault %v succeeded", wrong)
		}
	}

	link := func(s stranger, other, want string) {
		s.eventually(fmt.Sprint(s.name, "'s link to ", other, " ", want), func() bool {
			return s.status()["imports"].(object)[other].(object)["link"] == want
		})
	}
	answers := func(limit time.Duration) bool {
		r, err := east.call(t.Context(), limit, east.store+"/v1/status", east.Operator, "")
		return err == nil && r.code == 200
	}
	crew := east.source("crew")
	must(t, l.fault("cut"))
	link(east, "north", "down")
	east.has(east.report(crew, says(1, "road/1", "open"))[0], "id")
	must(t, l.fault("heal"))
	must(t, l.fault("cut", "east", "west"))
	link(west, "east", "down")
	link(west, "north", "up")
	east.report(crew, says(2, "road/2", "open"))
	east.meets(west)
	must(t, l.fault("heal", "west", "east"))
	link(west, "east", "up")

	for _, pair := range [][2][]string{
		{{"kill", "east-store-1"}, {"start", "east-store-1"}},
		{{"pause", "east-store-1"}, {"resume", "east-store-1"}},
		{{"freeze", "east-store-1", "1h"}, {"advance", "1h"}},
	} {
		must(t, l.fault(pair[0]...))
		if answers(300 * time.Millisecond) {
			t.Errorf("the store answers after %v", pair[0])
		}
		must(t, l.fault(pair[1]...))
		east.eventually(fmt.Sprint("an answer after ", pair[1]), func() bool { return answers(time.Minute) })
	}
	must(t, l.fault("freeze", "east-store-1", "200ms"))
	east.eventually("the end of a freeze", func() bool { return answers(time.Minute) })

	// Skew moves no timeline. An advance moves it, by more where clocks gain.
	now := func(s stranger) time.Time { return s.time(s.ok("/v1/time", s.Operator, "")["latest"]) }
	before := now(north)
	for _, action := range [][]string{{"skew", "north", "-40m"}, {"skew", "west-store-2", "40m"}, {"drift", "west-gateway-1", "-50"}, {"drift", "north", "100"}, {"advance", "10000h"}} {
		must(t, l.fault(action...))
	}
	if gained := now(north).Sub(before) - 10000*time.Hour; gained < time.Hour-time.Second || gained > time.Hour+10*time.Minute {
		t.Errorf("clocks 100 ppm fast gained %v in 10,000 hours", gained)
	}

	// Run again, up resumes with the same addresses, tokens and data.
	first, held := l.cluster, east.status()
	l.stop()
	if !l.up.ProcessState.Success() || answers(time.Second) || l.fault("cut") == nil {
		t.Errorf("after an interrupt, up ended with %v, or its nodes ran on", l.up.ProcessState)
	}
	resumed, err := startLab(t.Context(), l.binary, dir)
	must(t, err)
	l = resumed
	east.equal("the resumed cluster", l.cluster, first)
	for _, field := range []string{"observations", "holdings_digest"} {
		east.equal("the resumed "+field, east.status()[field], held[field])
	}
	east.has(east.report(crew, says(3, "road/3", "open"))[0], "id")
	east.meets(north)

	// The ports that were just in use are the likeliest to be free.
	l.stop()
	address, err := url.Parse(east.store)
	must(t, err)
	port, err := strconv.Atoi(address.Port())
	must(t, err)
	small, err := startLab(t.Context(), l.binary, t.TempDir()+"/lab", "--empty", "--stores", "1", "--gateways", "1", "--port", fmt.Sprint(port+1))
	must(t, err)
	l = small
	east.equal("the urls from --port", l.Networks["norvale"].URLs, []string{fmt.Sprint("http://127.0.0.1:", port+1)})
}
