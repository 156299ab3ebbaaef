package sameas

import (
	"iter"
	"slices"
)

// A member that reports under a linked id, and has not signed the link, suspends it. That must lift no warning,
// so the ids are also judged as their signers have them. This file finds those sets of ids.

// mostSignings bounds the sets of signers that are tried on one graph. A graph with no chain has one.
const mostSignings = 16

// A Suspension is some ids that would be judged as one, but for the reports of the Awaited members.
type Suspension struct {
	IDs     Set
	Awaited []string // in order
}

// signers returns, in order, the networks that say under both ids of a pair that they are the same.
func (g *Graph) signers(a, b int) (networks []string) {
	there := g.nodes[b].on(g.IDs[a])
	for _, s := range g.nodes[a].on(g.IDs[b]) {
		if s.Says == Same && by(there, s.Network).Says == Same {
			networks = append(networks, s.Network)
		}
	}
	slices.Sort(networks)
	return networks
}

// signings returns the signers of each pair that is not judged as one, and those that such sets have in common.
func (g *Graph) signings() (sets [][]string) {
	add := func(set []string) {
		if len(sets) < mostSignings && !slices.ContainsFunc(sets, func(held []string) bool { return slices.Equal(held, set) }) {
			sets = append(sets, set)
		}
	}
	for a, b := range g.pairs {
		if g.joint[a].Has(b) || g.Joint(a).Has(b) {
			continue
		} else if signers := g.signers(a, b); g.nodes[a].suffice(len(signers)) {
			add(signers)
		}
	}
	for i := 0; i < len(sets); i++ {
		for _, other := range sets[:i] {
			add(slices.DeleteFunc(slices.Clone(other), func(network string) bool { return !slices.Contains(sets[i], network) }))
		}
	}
	return sets
}

// findSuspensions follows agree. A signature that has lapsed counts here, so that no revocation ends a warning that a suspension keeps.
func (g *Graph) findSuspensions() {
	once := Graph{IDs: g.IDs, nodes: g.nodes, joint: g.joint}
	for i, n := range g.nodes {
		if statements, lapsed := n.beforeLapsing(); lapsed {
			once.nodes = slices.Clone(once.nodes)
			once.nodes[i] = new(*n)
			once.nodes[i].Statements = statements
		}
	}
	for _, signers := range once.signings() {
		var awaited []string
		then := Graph{IDs: g.IDs}
		for _, n := range once.nodes {
			signed := *n
			signed.Reporters = slices.DeleteFunc(slices.Clone(n.Reporters), func(network string) bool { return !slices.Contains(signers, network) })
			then.nodes = append(then.nodes, &signed)
			awaited = append(awaited, n.Reporters...)
		}
		awaited = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(awaited))), func(network string) bool { return slices.Contains(signers, network) })
		if len(awaited) == 0 {
			continue
		}
		then.agree()
		for place := range g.IDs {
			if ids := then.Joint(place); ids.First() == place && ids&^g.Joint(place) != 0 {
				g.suspensions = append(g.suspensions, Suspension{ids, awaited})
			}
		}
	}
}

// Suspensions yields those that have any of some ids.
func (g *Graph) Suspensions(ids Set) iter.Seq[*Suspension] {
	return func(yield func(*Suspension) bool) {
		for i := range g.suspensions {
			if s := &g.suspensions[i]; s.IDs&ids != 0 && !yield(s) {
				return
			}
		}
	}
}

// Signed returns the Joint of a place, and the ids that only suspensions keep from it.
func (g *Graph) Signed(place int) Set {
	all := g.Joint(place)
	for before := Set(0); all != before && g.suspensions != nil; {
		before = all
		for s := range g.Suspensions(before) {
			for i := range s.IDs.All {
				all |= g.Joint(i)
			}
		}
	}
	return all
}

// awaited returns, in order, the members whose reports suspend a pair that they have not signed.
func (g *Graph) awaited(a, b int) (networks []string) {
	for s := range g.Suspensions(Only(a)) {
		if s.IDs.Has(b) {
			networks = append(networks, s.Awaited...)
		}
	}
	signers := g.signers(a, b)
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(networks))), func(network string) bool { return slices.Contains(signers, network) })
}
