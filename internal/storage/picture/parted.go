package picture

import (
	"encoding/json"
	"math/bits"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Ids that were judged as one may be parted. A ruling on them lies under one, and cites the rest. This file finds
// what such ids still owe to each other, so that a parting ends no warning. journal/parted-ids.md has the reasons.

// findKin follows the graph's making. It leaves out the former ids that have not been gathered.
func (g *Group) findKin(member func(id string) *Member) {
	g.kinIDs, g.kinCutShort = sameas.KinIn(g.kinIDs, g.graph.IDs[g.place], g.all.Node)
	g.kinIDs = slices.DeleteFunc(g.kinIDs, func(id string) bool {
		return slices.Contains(g.graph.IDs, id) || g.all.byID[id] == nil
	})
	slices.Sort(g.kinIDs)
	g.kin = append(g.kin[:0], g.members...)
	for _, id := range g.kinIDs {
		g.kin = append(g.kin, member(id))
	}
	g.kinIDs = slices.Insert(g.kinIDs, 0, g.graph.IDs...)
}

// ruledWith returns the other ids on which a ruling that cites this was made.
func ruledWith(cites string) []string {
	var made answer.RuledWith
	if !strings.Contains(cites, "same_as") || json.Unmarshal([]byte(cites), &made) != nil {
		return nil
	}
	return made.SameAs
}

func (g *Group) isAmong(ids sameas.Set, id string) bool {
	place, found := slices.BinarySearch(g.graph.IDs, id)
	return found && ids.Has(place)
}

// rulingsOver returns the rulings under other ids that were made on one of some ids too.
func (g *Group) rulingsOver(ids sameas.Set, attribute string) (rulings []run.Claim) {
	for place, m := range g.kin {
		if ids.Has(place) {
			continue
		}
		for _, c := range m.Facts.on(attribute) {
			if c.Lineage != verdict.Ruling {
				continue
			}
			if slices.ContainsFunc(ruledWith(c.Extra.Cites), func(id string) bool { return g.isAmong(ids, id) }) {
				c.Under = uint8(place)
				rulings = append(rulings, c)
			}
		}
	}
	return rulings
}

// inherit adds to some ids' own claims the withdrawals of rulingsOver, and those of its warnings and limits that loosen nothing.
func (g *Group) inherit(b *workspace, ids sameas.Set) {
	key := b.entry.Key
	rulings, own := g.rulingsOver(ids, key.Attribute), len(b.entry.Claims)
	if len(rulings) == 0 {
		return
	}
	rule := g.policy.Rule(key.Thing, key.Attribute)
	for _, c := range rulings {
		if c.Value.Kind == record.Withdrawn {
			b.entry.Claims = append(b.entry.Claims, c)
		}
	}
	shown, before := rule.Read(b.weigh(g.policy).Value), len(b.entry.Claims)
	for _, c := range rulings {
		ruled := rule.Read(c.Value)
		cautions := warnsOrLimits(rule, c.Value) || restricts(rule, c.Value, shown.Value)
		if cautions && (shown.Sense == treaty.NoValue || ruled.Compare(&shown) <= 0) {
			b.entry.Claims = append(b.entry.Claims, c)
		}
	}
	if own == 0 && len(b.entry.Claims) == before {
		b.entry.Claims = b.entry.Claims[:0] // there is nothing to withdraw
	}
}

func warnsOrLimits(rule *treaty.Rule, value record.Value) bool {
	said := rule.Read(value)
	return rule.Graded() && (said.Sense.Warns() || rule.IsLimit(&said) || rule.IsListedRestriction(&said))
}

// formerly returns the places of the other ids that may once have been judged as one with some. With
// suspended, it follows only the links that still warn, which the networks have not all given up.
func (g *Group) formerly(ids sameas.Set, suspended bool) []int {
	places := slices.Collect(ids.All)
	own := len(places)
	for i := 0; i < len(places); i++ {
		for other, id := range g.kinIDs {
			if agreed, warns := g.kin[places[i]].node.Formerly(id); agreed && (warns || !suspended) && !slices.Contains(places, other) {
				places = append(places, other)
			}
		}
	}
	return places[own:]
}

// hasFormer reports whether formerly has any, and does not follow a chain of them.
func (g *Group) hasFormer(ids sameas.Set) bool {
	for place := range ids.All {
		for other, id := range g.kinIDs {
			if agreed, _ := g.kin[place].node.Formerly(id); agreed && (other >= len(g.members) || !ids.Has(other)) {
				return true
			}
		}
	}
	return false
}

// recallWarnings adds doubts to a fact that has no value, so that it is queued and not gone. They are each warning or limit
// that leads or queues the fact under an id whose link is suspended, and each ruling of a summary under a former id.
// An id that is judged alone only for its group's size gets those that are graver than its own value.
func (g *Group) recallWarnings(b *workspace, ids sameas.Set) {
	if len(g.kin) == bits.OnesCount16(uint16(ids)) {
		return
	}
	if !g.hasFormer(ids) {
		return
	}
	key, own := b.entry.Key, b.weigh(g.policy)
	if own.Status != verdict.Unknown && !g.graph.Oversize {
		return
	}
	rule, other := g.policy.Rule(key.Thing, key.Attribute), takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(other)
	recall := func(place int, c run.Claim) {
		cautions := warnsOrLimits(rule, c.Value) || isSummarysRuling(c)
		if own.Status != verdict.Unknown {
			cautions = cautions && rule.Lifts(own.Value, c.Value)
		}
		if cautions && rule.Sense(c.Value) != treaty.Unlisted { // as a name is
			b.addUnder(place, asDoubt(c))
		}
	}
	for _, place := range g.formerly(ids, true) {
		g.clearWorkspace(other, place, key.Attribute)
		other.addUnder(place, g.kin[place].Facts.on(key.Attribute)...)
		if place < len(g.members) {
			g.inherit(other, sameas.Only(place))
		}
		for _, c := range other.leadingOrQueuing(new(other.weigh(g.policy))) {
			if !isSummarysRuling(c) {
				recall(int(c.Place()), c)
			}
		}
	}
	for _, place := range g.formerly(ids, false) {
		for _, c := range g.kin[place].Facts.on(key.Attribute) {
			if isSummarysRuling(c) {
				recall(place, c)
			}
		}
	}
}

// leadingOrQueuing returns the claims that lead the fact which the workspace has just weighed, or that queue it.
func (b *workspace) leadingOrQueuing(f *finding) (claims []run.Claim) {
	for i, c := range b.entry.Claims {
		in, leads := f.Inputs[i], f.Status != verdict.Unknown && i == f.leadClaim
		queues := f.Rank > 0 && (in.Flags&verdict.Unanswered != 0 && c.Lineage != verdict.Repeat || in.Role == verdict.RolePending)
		queues = queues || f.Reasons&verdict.ReasonIncompleteSummary != 0 && c.Lineage == verdict.Ruling // it may hold once the records come
		if leads || queues {
			claims = append(claims, c)
		}
	}
	return claims
}

func asDoubt(c run.Claim) run.Claim {
	c.Lineage, c.Ref, c.Marks = verdict.Doubt, "", c.Marks&verdict.IsEntry
	return c
}

func isSummarysRuling(c run.Claim) bool { return c.Lineage == verdict.Ruling && c.Marks != 0 }

// withoutSplitRulings judges some ids without those rulings that may have loosened a fact to the value shown, and that were
// made on ids which are no longer judged as one. It returns false if there are none.
func (g *Group) withoutSplitRulings(ids sameas.Set, attribute string, shown record.Value) (_ gist, split bool) {
	isSplit := func(c run.Claim) bool {
		return c.Lineage == verdict.Ruling && c.Value.Kind != record.Withdrawn && g.hasSplitSince(c.Place(), c.Extra.Cites) &&
			!restricts(g.policy.Rule(g.kinIDs[g.place], attribute), c.Value, shown)
	}
	for place := range ids.All {
		split = split || slices.ContainsFunc(g.members[place].Facts.on(attribute), func(c run.Claim) bool {
			c.Under = uint8(place)
			return isSplit(c)
		})
	}
	if !split && len(g.rulingsOver(ids, attribute)) == 0 {
		return gist{}, false
	}
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.poolOwn(b, ids, attribute)
	g.inherit(b, ids)
	if !slices.ContainsFunc(b.entry.Claims, isSplit) {
		return gist{}, false
	}
	b.entry.Claims = slices.DeleteFunc(b.entry.Claims, isSplit)
	return b.gist(new(b.weigh(g.policy))), true
}

// hasSplitSince reports whether a ruling under one place, which cites this, was made on some id that is no longer judged as one with that place.
func (g *Group) hasSplitSince(place uint8, cites string) bool {
	return slices.ContainsFunc(ruledWith(cites), func(id string) bool {
		return int(place) >= len(g.members) || !g.isAmong(g.graph.Joint(int(place)), id)
	})
}

// mayHaveSplitRulings reports whether the ids or their rivals may have been parted from others, and they have both a ruling and a summary's entry.
// A summary says neither what a ruling cites, nor what it has replaced or weighed.
func (g *Group) mayHaveSplitRulings(attribute string) bool {
	var ruled, summarised bool
	for _, m := range g.kin {
		for _, c := range m.Facts.on(attribute) {
			ruled, summarised = ruled || c.Lineage == verdict.Ruling, summarised || c.Marks != 0
		}
	}
	return ruled && summarised && g.hasParted()
}

// hasParted reports whether any id of the graph may once have been judged as one with another, and is no longer, or is also judged as it was before a treaty or a revocation.
func (g *Group) hasParted() bool {
	for place, m := range g.members {
		if g.graph.Firm(place) != g.graph.Joint(place) {
			return true
		}
		for other, id := range g.kinIDs {
			if agreed, _ := m.node.Formerly(id); agreed && (other >= len(g.members) || !g.graph.Joint(place).Has(other)) {
				return true
			}
		}
	}
	return false
}
