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
		if warns = warns || s.Says&(Same|Lapsed) != 0; s.mayHaveSigned() {
			signatures++
		}
	}
	return signatures > 1 || signatures == 1 && n.WasAlone, warns
}

// MaxKin is the most ids that are followed from one by the links that may once have been agreed. With more, it is not clear.
const MaxKin = 96

// addFormer adds to the ids of a graph those under which a ruling on them may lie, and reports whether it has left any out. Links that
// the same networks signed make no chain, so it goes on only from an id whose links have different signers.
func addFormer(ids []string, nodeAt func(ids []string, i int) *Node) (_ []string, cutShort bool) {
	for steps, i := 0, 0; steps < MaxIDs-1 && i < len(ids); steps++ {
		for end := len(ids); i < end; i++ {
			n := nodeAt(ids, i)
			if n == nil || steps > 0 && n.isSignedAlike() {
				continue
			}
			for k := range n.Statements {
				if s := &n.Statements[k]; s.Says&(Part|Whole) != 0 || slices.Contains(ids, s.Other) || !n.wasLinked(s.Other) {
					continue
				} else if len(ids) == MaxKin {
					return ids, true
				}
				ids = append(ids, n.Statements[k].Other)
			}
		}
	}
	return ids, false
}

func (n *Node) wasLinked(other string) bool {
	agreed, _ := n.Formerly(other)
	return agreed
}

// isGivenUp reports whether the pair with another id may once have been agreed, and now has no effect.
func (n *Node) isGivenUp(other string) bool {
	return !slices.ContainsFunc(n.on(other), func(s Statement) bool { return s.Says&^(Apart|Undo) != 0 }) && n.wasLinked(other)
}

// isSignedAlike reports whether the same networks may have signed each of the id's pairs that may once have been agreed.
func (n *Node) isSignedAlike() bool {
	var first []string
	for i, s := range n.Statements {
		if i > 0 && n.Statements[i-1].Other == s.Other || !n.wasLinked(s.Other) {
			continue
		} else if signers := n.onceSigners(s.Other); first == nil {
			first = signers
		} else if !slices.Equal(signers, first) {
			return false
		}
	}
	return true
}

// onceSigners returns, in order, the networks that may ever have signed the pair with another id.
func (n *Node) onceSigners(other string) (networks []string) {
	for _, s := range n.on(other) {
		if s.mayHaveSigned() {
			networks = append(networks, s.Network)
		}
	}
	slices.Sort(networks)
	return networks
}

func (s *Statement) mayHaveSigned() bool { return s.Says&(Same|Lapsed) != 0 || s.Generation > 1 }

// Firm returns the part of an id's Joint that no change of treaty, and no revocation, can have joined to it.
func (g *Graph) Firm(place int) Set { return g.firm.component(place) & g.Joint(place) }

// EndedSuspensions returns those that there would be, had no treaty or revocation completed an agreement.
func (g *Graph) EndedSuspensions() []Suspension { return g.ended }

// Govern gives a node what follows from the treaties, and from the networks that have reports under its id.
// No signature is asked of one that has no level which may give it.
func (n *Node) Govern(policy *verdict.Policy, kind string, reporters []string) {
	n.NoPartners = policy.Treaty != nil && len(policy.Treaty.Members) == 1
	n.Reporters, n.Departed, n.WasAlone, n.HadPartners = reporters, nil, n.NoPartners, false
	for _, t := range policy.Earlier {
		n.WasAlone, n.HadPartners = n.WasAlone || len(t.Members) == 1, n.HadPartners || len(t.Members) > 1
	}
	cannotSign := func(network string) bool { return !maySign(policy.Treaty, kind, network) }
	if slices.ContainsFunc(reporters, cannotSign) {
		n.Reporters = slices.DeleteFunc(slices.Clone(reporters), cannotSign)
		for _, network := range reporters {
			if cannotSign(network) && !neverCouldSign(policy, kind, network) {
				n.Departed = append(n.Departed, network)
			}
		}
	}
}

func maySign(t *treaty.Treaty, kind, network string) bool {
	least, anyone := LeastClass(t, kind)
	m := t.Member(network)
	return anyone && m != nil && slices.ContainsFunc(m.Levels, func(l treaty.Level) bool { return l.Class >= least })
}

// neverCouldSign reports whether some treaty has listed a network, and no earlier one has let it sign.
func neverCouldSign(policy *verdict.Policy, kind, network string) bool {
	listed := policy.Treaty.Member(network) != nil
	for _, t := range policy.Earlier {
		if listed = listed || t.Member(network) != nil; maySign(t, kind, network) {
			return false
		}
	}
	return listed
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
	statements, lapsed := n.beforeLapsing()
	if !lapsed && n.Departed == nil && !n.Revived && (!n.NoPartners || !n.HadPartners) {
		return nil
	}
	return &Node{Statements: statements, Reporters: slices.Concat(n.Reporters, n.Departed), Unread: n.Unread || n.Revived, NoPartners: n.NoPartners && !n.HadPartners}
}

// beforeLapsing returns the statements with each "same" that has lapsed as it was, and whether there is any.
func (n *Node) beforeLapsing() (_ []Statement, lapsed bool) {
	statements := n.Statements
	wasSame := func(s Statement) bool { return s.Says == Lapsed && !s.wasApart }
	if lapsed = slices.ContainsFunc(statements, wasSame); lapsed {
		statements = slices.Clone(statements)
		for i, s := range statements {
			if wasSame(s) {
				statements[i].Says = Same
			}
		}
	}
	return statements, lapsed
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
		if g.firm = then.joint; g.firm != g.joint {
			then.findSuspensions()
			g.ended = then.suspensions
		}
	}
}

func empowers(t *treaty.Treaty, kind string, teller *record.Teller) bool {
	least, anyone := LeastClass(t, kind)
	class, mapped := t.Member(teller.Network).Class(teller.Level)
	return anyone && mapped && class >= least
}
