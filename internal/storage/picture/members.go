package picture

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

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

// Add takes a member over.
func (all *Members) Add(m *Member) {
	all.derive(m)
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

// AddLists is Add for each member of some lists. It works on long ones at once.
func (all *Members) AddLists(lists [][]*Member) {
	const long = 32
	var deriving sync.WaitGroup
	for _, list := range lists {
		derive := func() {
			for _, m := range list {
				all.derive(m)
			}
		}
		if len(list) < long {
			derive()
		} else {
			deriving.Go(derive)
		}
		for _, m := range list {
			all.byID[m.Thing] = m
		}
	}
	deriving.Wait()
	for _, list := range lists {
		for _, m := range list {
			all.matchSpelling(m)
		}
	}
}

func (all *Members) derive(m *Member) {
	m.node, m.oddAttributes = sameas.Node{NoPartners: all.policy.Treaty != nil && len(all.policy.Treaty.Members) == 1}, oddAttributesOf(m.Facts)
	for _, e := range m.Links {
		for i := range e.Claims {
			if c := &e.Claims[i]; !c.HomeOnly {
				m.node.Statements = sameas.Add(m.node.Statements, all.policy, m.Thing, e.Key.Attribute, &c.Claim)
			}
		}
	}
	if m.node.Twins = m.Twins; record.IsOdd(m.Thing) {
		m.node.Twins = []string{record.FoldThing(m.Thing)} // see Missing
	}
	hasLeft := func(network string) bool { return all.policy.Treaty.Member(network) == nil }
	m.node.Reporters, m.shared, m.amended = slices.DeleteFunc(slices.Clone(m.Reporters), hasLeft), m, new(atomic.Bool)
	if !m.HomeOnly && len(m.Reporters) == len(m.SharedReporters) {
		return
	}
	m.shared = &Member{Thing: m.Thing, Place: m.SharedPlace, SharedPlace: m.SharedPlace, Reporters: m.SharedReporters, node: m.node}
	m.shared.node.Reporters = slices.DeleteFunc(slices.Clone(m.SharedReporters), hasLeft)
	for _, e := range m.Facts {
		if e.Claims = slices.DeleteFunc(slices.Clone(e.Claims), func(c run.Claim) bool { return c.HomeOnly }); len(e.Claims) > 0 {
			m.shared.Facts = append(m.shared.Facts, e)
		}
	}
	m.shared.oddAttributes = oddAttributesOf(m.shared.Facts)
}

func oddAttributesOf(facts Entries) (odd map[string][]string) {
	for _, e := range facts {
		if folded := record.Fold(e.Key.Attribute); folded != e.Key.Attribute {
			if odd == nil {
				odd = map[string][]string{}
			}
			odd[folded] = append(odd[folded], e.Key.Attribute)
		}
	}
	return odd
}

// Supposing returns the members as they would be with some unsaved records, each under the id of one of them.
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
		t.Add(records[i:i+1], 0)
	}
	for row := range t.Rows() {
		if m := then.byID[row.Key.Thing]; row.Key.Fact {
			m.Facts, m.Links = slices.Clone(m.Facts), slices.Clone(m.Links)
			m.add(row.Key, row.Claims, Wanted{}, new(slab[run.Claim]))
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
	m := &Member{Thing: id, node: sameas.Node{Unread: true}, amended: new(atomic.Bool)}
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
func (all *Members) Reach(id string, former bool) []string {
	return sameas.Reach(id, former, all.Node)
}

// Missing returns the next ids that are needed to judge some, perhaps more than once each.
func (all *Members) Missing(ids []string, former bool) []string {
	_, missing := all.Unfinished(ids, former)
	return missing
}

// Unfinished returns those of some ids for which any is Missing, and the missing.
func (all *Members) Unfinished(ids []string, former bool) (unfinished, missing []string) {
	for _, id := range ids {
		before := len(missing)
		for _, other := range all.Reach(id, former) {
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
func (all *Members) Group(id string, abroad bool) *Group {
	g := &Group{all: all, policy: all.policy}
	member := func(id string) *Member { return all.byID[id] }
	if abroad {
		g.policy, member = g.policy.Abroad(), func(id string) *Member { return all.byID[id].shared }
	}
	g.graph = sameas.NewGraph(id, func(id string) *sameas.Node { return &member(id).node })
	g.members = make([]*Member, len(g.graph.IDs))
	for i, other := range g.graph.IDs {
		if g.members[i] = member(other); other == id {
			g.place = i
		}
	}
	g.joint = g.graph.Joint(g.place)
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
