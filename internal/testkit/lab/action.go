package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/linksim"
)

// An Action is a fault, or the end of one, in the words of `entente fault`.
type Action struct {
	Verb string   `json:"action"`
	Args []string `json:"args"`
}

// Usage lists the actions.
const Usage = `  cut [A B]             cut every link, or those between two networks
  silence A B           cut only what network A sends to B, telling neither
  heal [A B]            end either kind of cut
  kill NODE             end a node as a crash would
  start NODE            run it again
  pause NODE            stop it, while its clocks run on
  resume NODE           end a pause or a freeze
  freeze NODE DURATION  pause it with its clocks stopped, for that long
  skew WHO DURATION     make wall clocks wrong by that much; WHO is a node or a network
  drift WHO PPM         make clocks gain that many parts in a million
  advance DURATION      make that much time pass for every node, dead ones too`

var argCounts = map[string][]int{
	"cut": {0, 2}, "silence": {2}, "heal": {0, 2}, "kill": {1}, "start": {1}, "pause": {1}, "resume": {1},
	"freeze": {2}, "skew": {2}, "drift": {2}, "advance": {1},
}

// Fault carries out an action, and returns once it has taken effect.
func (l *Lab) Fault(ctx context.Context, verb string, args ...string) error {
	if counts, ok := argCounts[verb]; !ok {
		return fmt.Errorf("no action %q; the actions are:\n%s", verb, Usage)
	} else if !slices.Contains(counts, len(args)) {
		return fmt.Errorf("wrong number of arguments for %s; the actions are:\n%s", verb, Usage)
	}
	t := machine.Task{Verb: machine.Verb(verb)}
	if err := parseAmount(&t, args); err != nil {
		return fmt.Errorf("%s: %w", verb, err)
	}
	switch t.Verb {
	case machine.Advance:
		return l.Advance(ctx, t.Duration)
	case machine.Cut, machine.Silence, machine.Heal:
		links, err := l.Between(args...)
		if err != nil {
			return err
		}
		if len(args) > 0 && links[0].Networks[1] == args[0] {
			t.Side = linksim.B
		}
		return l.OnLinks(ctx, t, links...)
	}
	nodes, err := l.named(args[0], t.Verb == machine.Skew || t.Verb == machine.Drift)
	if err != nil {
		return err
	}
	if err := l.On(ctx, t, nodes...); err != nil || t.Verb != machine.Start {
		return err
	}
	// A store cannot become ready while too many of its peers are down, and
	// whoever asked may be about to start them.
	patience := 15 * time.Second
	if meter, _, _ := l.Measure(ctx); slices.ContainsFunc(l.Select(nodes[0].Network, Store), func(n Node) bool {
		return meter.Nodes[n.Name].State != machine.Running
	}) {
		patience = 3 * time.Second
	}
	wait, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = l.awaitReady(wait, nodes[0]) // it listens, which is all that is promised
	return ctx.Err()
}

// parseAmount reads the last argument of a verb that takes a duration or a rate.
func parseAmount(t *machine.Task, args []string) (err error) {
	const longest, million = 10 * 365 * 24 * time.Hour, 1_000_000
	switch t.Verb {
	case machine.Drift:
		if t.Number, err = strconv.ParseInt(args[1], 10, 64); err != nil || t.Number <= -million || t.Number > million {
			return fmt.Errorf("%q is not a rate: want whole parts per million, above -%d and at most %[2]d", args[1], million)
		}
	case machine.Freeze, machine.Skew, machine.Advance:
		text := args[len(args)-1]
		if t.Duration, err = time.ParseDuration(text); err != nil {
			return fmt.Errorf("%q is not a duration: want something like 90s, 40m or 36h", text)
		} else if t.Verb != machine.Skew && t.Duration < 0 {
			return errors.New("time cannot pass backward; to set a wall clock back, use skew")
		} else if t.Duration.Abs() > 10*longest || t.Verb != machine.Skew && t.Duration > longest {
			return fmt.Errorf("%s is too long: the limit is 10 years, or 100 for a skew", text)
		}
	}
	return nil
}

// Between returns the links between two networks, or all links if none is named.
func (c *Cluster) Between(networks ...string) (links []Link, err error) {
	for _, link := range c.Links {
		if len(networks) == 0 || slices.Contains(networks, link.Networks[0]) && slices.Contains(networks, link.Networks[1]) {
			links = append(links, link)
		}
	}
	if len(networks) > 0 && len(links) == 0 {
		return nil, fmt.Errorf("no link joins %q; the networks are %s", networks, strings.Join(c.Order, ", "))
	}
	return links, nil
}

func (c *Cluster) named(name string, orNetwork bool) (nodes []Node, err error) {
	var names []string
	if orNetwork {
		names = slices.Clone(c.Order)
	}
	for _, n := range c.Nodes {
		if names = append(names, n.Name); n.Name == name || orNetwork && n.Network == name {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("nothing is called %q; choose from %s", name, strings.Join(names, ", "))
	}
	return nodes, nil
}
