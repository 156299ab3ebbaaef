package picture

import (
	"maps"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Members are those that have been gathered from their partitions, under one policy. Once no more are added, they are safe for concurrent use.
type Members struct {
	policy *verdict.Policy
	now    timeline.Instant // by which verdicts are overdue
	byID   map[string]*Member
	odd    map[string][]*Member // those with odd names, by the folded forms that have yet to be added
}

// NewMembers returns none, with room for so many.
func NewMembers(policy *verdict.Policy, now timeline.Instant, room int) *Members {
	return &Members{policy: policy, now: now, byID: make(map[string]*Member, room)}
}

// SetNow moves the time by which verdicts are overdue.
func (all *Members) SetNow(now timeline.Instant) { all.now = now }

// Add takes a member over.
func (all *Members) Add(m *Member) { all.add(m, nil) }

// add takes room for the member's statements.
func (all *Members) add(m *Member, room []sameas.Statement) {
	all.derive(m, room)
	all.addDerived(m)
}

func (all *Members) addDerived(m *Member) {
	all.byID[m.Thing] = m
	all.matchSpelling(m)
}

// matchSpelling has an odd name lead to its folded form only until that is known to have no twins.
func (all *Members) matchSpelling(added *Member) {
	folded := added.Thing
	if added.Twins == nil && added.node.Twins != nil {
		if all.odd == nil {
			all.odd = map[string][]*Member{}
		}
		folded = added.node.Twins[0]
		all.odd[folded] = append(all.odd[folded], added)
	}
	if odd := all.odd[folded]; odd != nil && all.byID[folded] != nil {
		for i := 0; i < len(odd) && len(all.byID[folded].Twins) == 0; i++ {
			odd[i].node.Twins, odd[i].shared.node.Twins = nil, nil
		}
		delete(all.odd, folded)
	}
}

func (all *Members) derive(m *Member, room []sameas.Statement) {
	m.node, m.oddAttributes = sameas.Node{Statements: room[:0], Heavy: m.Heavy()}, oddAttributesOf(m.Facts)
	for _, e := range m.Links {
		claims := e.Claims
		if slices.ContainsFunc(claims, isHomeOnlyWord) {
			claims = slices.DeleteFunc(slices.Clone(claims), isHomeOnlyWord)
		}
		m.node.Statements = sameas.Add(m.node.Statements, all.policy, m.Thing, e.Key.Attribute, len(claims), func(i int) *verdict.Claim { return &claims[i].Claim })
		for i := 0; i < len(claims) && len(all.policy.Earlier) > 1; i++ {
			m.node.Revived = m.node.Revived || sameas.Revived(all.policy, record.KindOf(m.Thing), claims[i].Teller)
		}
	}
	if m.node.Twins = m.Twins; record.IsOdd(m.Thing) {
		m.node.Twins = []string{record.FoldThing(m.Thing)} // see Missing
	}
	m.node.Retells = m.retells(all.policy)
	m.node.Govern(all.policy, record.KindOf(m.Thing), m.Reporters)
	if m.shared = m; !m.HomeOnly && len(m.Reporters) == len(m.SharedReporters) {
		return
	}
	m.shared = &Member{Thing: m.Thing, Place: m.SharedPlace, SharedPlace: m.SharedPlace, Reporters: m.SharedReporters, node: m.node}
	m.shared.Load, m.shared.Abridged = m.Load, m.Abridged
	m.shared.PlaceClass, m.shared.SharedPlaceClass = m.SharedPlaceClass, m.SharedPlaceClass
	m.shared.node.Govern(all.policy, record.KindOf(m.Thing), m.SharedReporters)
	for _, e := range m.Facts {
		if e.Claims = slices.DeleteFunc(slices.Clone(e.Claims), isHomeOnly); len(e.Claims) > 0 {
			m.shared.Facts = append(m.shared.Facts, e)
		}
	}
	m.shared.oddAttributes = oddAttributesOf(m.shared.Facts)
}

func isHomeOnly(c run.Claim) bool { return c.HomeOnly }

// isHomeOnlyWord leaves out the doubt of a lost word, which stays at home if its kind is restricted, and must still warn there.
func isHomeOnlyWord(c run.Claim) bool { return c.HomeOnly && c.Lineage != verdict.Doubt }

func oddAttributesOf(facts Entries) (odd map[string][]string) {
	for _, e := range facts {
		if folded := record.FoldName(e.Key.Attribute); folded != e.Key.Attribute {
			if odd == nil {
				odd = map[string][]string{}
			}
			odd[folded] = append(odd[folded], e.Key.Attribute)
		}
	}
	return odd
}

// Supposing returns the members as they would be with those of some unsaved records that are under their ids.
func (all *Members) Supposing(records []record.Record) *Members {
	return all.again(all.policy, records)
}

// Under returns the members as they would be under another policy.
func (all *Members) Under(policy *verdict.Policy) *Members { return all.again(policy, nil) }

func (all *Members) again(policy *verdict.Policy, records []record.Record) *Members {
	then := NewMembers(policy, all.now, len(all.byID))
	for id, m := range all.byID {
		then.byID[id] = new(*m)
	}
	var t run.Table
	for i := range records {
		if all.byID[records[i].Thing] != nil {
			t.Add(records[i:i+1], 0)
		}
	}
	for row := range t.Rows() {
		if m := then.byID[row.Key.Thing]; row.Key.Fact {
			m.Facts, m.Links = slices.Clone(m.Facts), slices.Clone(m.Links)
			m.Reporters, m.SharedReporters = slices.Clip(m.Reporters), slices.Clip(m.SharedReporters)
			m.add(row.Key, row.Claims, Wanted{})
		}
	}
	for _, m := range then.byID {
		if !m.node.Unread {
			then.Add(m)
		}
	}
	for _, id := range then.Missing(slices.Collect(maps.Keys(then.byID)), false) { // past the end of a chain that was too long
		then.AddUnread(id)
	}
	return then
}

// AddUnread stands in for a member that cannot be had. Nothing that leads to it is clear.
func (all *Members) AddUnread(id string) {
	m := &Member{Thing: id, node: sameas.Node{Unread: true}}
	m.shared, all.byID[id] = m, m
	all.matchSpelling(m)
}

// Node returns what is known under an id, or nil if it has not been added.
func (all *Members) Node(id string) *sameas.Node {
	if m := all.byID[id]; m != nil {
		return &m.node
	}
	return nil
}

// Member returns that of an id, or nil if it has not been added.
func (all *Members) Member(id string) *Member { return all.byID[id] }

// Reach is sameas.Reach among the members.
func (all *Members) Reach(id string, judging bool) []string {
	return sameas.Reach(id, judging, all.Node)
}

// Missing returns the next ids that are needed to judge some, perhaps more than once each.
func (all *Members) Missing(ids []string, judging bool) []string {
	_, missing := all.Unfinished(ids, judging)
	return missing
}

// Unfinished returns those of some ids for which any is Missing, and the missing.
func (all *Members) Unfinished(ids []string, judging bool) (unfinished, missing []string) {
	for _, id := range ids {
		before := len(missing)
		for _, other := range all.Reach(id, judging) {
			if all.byID[other] == nil {
				missing = append(missing, other)
			}
		}
		if len(missing) > before {
			unfinished = append(unfinished, id)
		}
	}
	return unfinished, missing
}

// Group returns the group of an id for which nothing is Missing: at home, or as a partner has it.
func (all *Members) Group(id string, abroad bool) *Group { return new(Group).reset(all, id, abroad) }

// reset is Members.Group, in the room of a group that is no longer needed.
func (g *Group) reset(all *Members, id string, abroad bool) *Group {
	g.policy, g.isAbroad, g.asAbroad, g.family, g.receded = all.policy, abroad, nil, family{}, false
	if abroad {
		g.policy = g.policy.Abroad()
	}
	return g.gather(all, id, func(id string) *Member { return all.seen(id, abroad) })
}

// seen returns a member as it is at home, or as a partner has it.
func (all *Members) seen(id string, abroad bool) *Member {
	if abroad {
		return all.byID[id].shared
	}
	return all.byID[id]
}

// gather gives a group that has its policy the members that an id leads to.
func (g *Group) gather(all *Members, id string, member func(id string) *Member) *Group {
	g.all, g.members, g.rivals = all, g.members[:0], g.rivals[:0]
	g.graph.Reset(id, func(id string) *sameas.Node { return &member(id).node })
	for i, other := range g.graph.IDs {
		if g.members = append(g.members, member(other)); other == id {
			g.place = i
		}
	}
	g.joint = g.graph.Joint(g.place)
	g.findKin(func(other string) *Member { return member(other).seenByOthers() })
	return g
}

// Gather returns all that an id's links have ever led to, from a picture that has every partition.
func (p *Picture) Gather(id string, now timeline.Instant) *Members {
	all := NewMembers(p.Policy(), now, 0)
	for missing := []string{id}; len(missing) > 0; missing = all.Missing([]string{id}, true) {
		if found := p.Partition(record.PartitionOf(missing[0])).Members(missing[:1], Wanted{}, 1); len(found) > 0 {
			all.Add(found[0])
		} else {
			all.AddUnread(missing[0])
		}
	}
	return all
}
