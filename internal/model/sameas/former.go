package sameas

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// Ids are joined by signatures, after a preview. A revocation, a treaty or a new reporter
// can also change which are judged as one. This file says what they may have been before.

// Formerly reports whether the pair with another id may ever have been agreed, and whether some network's link of it still warns.
func (n *Node) Formerly(other string) (agreed, warns bool) {
	signatures := 0
	for _, s := range n.on(other) {
		stands := s.Says&(Same|Lapsed) != 0
		if warns = warns || stands; stands || s.Generation > 1 {
			signatures++
		}
	}
	return signatures > 1 || signatures == 1 && n.WasAlone, warns
}

// Firm returns the part of an id's Joint that no change of treaty, and no revocation, can have joined to it.
func (g *Graph) Firm(place int) Set { return g.firm.component(place) & g.Joint(place) }

// Govern gives a node what follows from the treaties, and from the networks that have reports under its id.
func (n *Node) Govern(policy *verdict.Policy, reporters []string) {
	n.NoPartners = policy.Treaty != nil && len(policy.Treaty.Members) == 1
	n.Reporters, n.Departed, n.WasAlone, n.HadPartners = reporters, nil, n.NoPartners, false
	for _, t := range policy.Earlier {
		n.WasAlone, n.HadPartners = n.WasAlone || len(t.Members) == 1, n.HadPartners || len(t.Members) > 1
	}
	hasLeft := func(network string) bool { return policy.Treaty.Member(network) == nil }
	if slices.ContainsFunc(reporters, hasLeft) {
		n.Reporters = slices.DeleteFunc(slices.Clone(reporters), hasLeft)
		n.Departed = slices.DeleteFunc(slices.Clone(reporters), func(network string) bool { return !hasLeft(network) })
	}
}

// Revived reports whether one treaty took from a teller the power to link things of a kind, which an earlier one gave.
func Revived(policy *verdict.Policy, kind string, teller *record.Teller) bool {
	had := false
	for _, t := range policy.Earlier {
		has := empowers(t, kind, teller)
		if had && !has {
			return true
		}
		had = has
	}
	return false
}

// strict returns the node as the most demanding of the treaties had it, before any of its links lapsed, or nil if that is how it is.
// A link that lapses can take a reporter out of a chain, and so complete the agreement on the rest.
func (n *Node) strict() *Node {
	statements := n.Statements
	wasSame := func(s Statement) bool { return s.Says == Lapsed && !s.wasApart }
	lapsed := slices.ContainsFunc(statements, wasSame)
	if lapsed {
		statements = slices.Clone(statements)
		for i, s := range statements {
			if wasSame(s) {
				statements[i].Says = Same
			}
		}
	}
	if !lapsed && n.Departed == nil && !n.Revived && (!n.NoPartners || !n.HadPartners) {
		return nil
	}
	return &Node{Statements: statements, Reporters: slices.Concat(n.Reporters, n.Departed), Unread: n.Unread || n.Revived, NoPartners: n.NoPartners && !n.HadPartners}
}

// agreeFirmly follows agree.
func (g *Graph) agreeFirmly() {
	var nodes []*Node
	for i, n := range g.nodes {
		if strict := n.strict(); strict != nil {
			if nodes == nil {
				nodes = slices.Clone(g.nodes)
			}
			nodes[i] = strict
		}
	}
	if g.firm = g.joint; nodes != nil {
		then := Graph{IDs: g.IDs, nodes: nodes}
		then.agree()
		g.firm = then.joint
	}
}

func empowers(t *treaty.Treaty, kind string, teller *record.Teller) bool {
	least, anyone := LeastClass(t, kind)
	class, mapped := t.Member(teller.Network).Class(teller.Level)
	return anyone && mapped && class >= least
}
