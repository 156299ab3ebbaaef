package picture

import (
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// A GroupEvaluator judges the groups of packed members, one at a time, for a mirror. Several may share the members.
type GroupEvaluator struct {
	drafter
	unpacker
	find           func(id string) *Packed
	group          *Members
	members        []*Member           // room for the group's
	packed         []*Packed           // the group's
	hubs           map[*Packed]*Member // each is decoded once, since thousands of groups may lead to it
	inHand         Group
	reach, missing []string
}

// NewGroupEvaluator returns an evaluator that gets members from find, or nil for one that has not been fetched. Close it.
func NewGroupEvaluator(policy *verdict.Policy, find func(id string) *Packed) *GroupEvaluator {
	return &GroupEvaluator{drafter: drafter{workspace: takeFrom(&poolingWorkspaces)}, find: find, hubs: map[*Packed]*Member{}, group: NewMembers(policy, timeline.Instant{}, 0)}
}

// Reset ends the use of all the members and Amendments so far.
func (c *GroupEvaluator) Reset() {
	c.drafter.Reset()
	clear(c.hubs)
}

// Close ends the evaluator's work.
func (c *GroupEvaluator) Close() { poolingWorkspaces.GiveBack(c.workspace) }

// Judge returns Group.Amendments for a member, which are valid until Reset, and all the members that those rest on.
// If it lacks some, it returns their ids instead. Those two lists are valid until the next call.
// Nothing counts unless Err then returns nil.
func (c *GroupEvaluator) Judge(first *Packed) (amendments []Amendment, basis []*Packed, missing []string) {
	clear(c.group.byID)
	clear(c.group.odd)
	c.claims, c.packed, c.missing = c.claims[:0], c.packed[:0], c.missing[:0]
	c.add(first)
	for had := 0; had < len(c.packed); {
		had, c.reach = len(c.packed), sameas.ReachIn(c.reach, first.Thing, true, c.group.Node)
		for _, id := range c.reach[1:] {
			c.need(id)
		}
		if len(c.missing) > 0 {
			return nil, nil, c.missing
		}
	}
	amendments = c.draft(c.inHand.reset(c.group, first.Thing, false), c.reach)
	for i := range amendments {
		for _, m := range c.packed {
			if m.Thing == amendments[i].Thing {
				amendments[i].Handle = m.Handle
				m.amended.Store(true)
			}
		}
	}
	return amendments, c.packed, nil
}

func (c *GroupEvaluator) need(id string) {
	if c.group.Member(id) != nil {
		return
	} else if packed := c.find(id); packed != nil {
		c.add(packed)
	} else {
		c.missing = append(c.missing, id)
	}
}

func (c *GroupEvaluator) add(packed *Packed) {
	if len(c.packed) == len(c.members) {
		c.members = append(c.members, new(Member))
	}
	if packed.isHub() && len(c.packed) > 0 {
		c.packed = append(c.packed, packed)
		c.group.addDerived(c.hub(packed))
		return
	}
	m := c.members[len(c.packed)]
	c.packed = append(c.packed, packed)
	statements := m.node.Statements
	c.unpack(m, packed)
	c.group.add(m, statements)
}

func (c *GroupEvaluator) hub(packed *Packed) *Member {
	const most = 4 * sameas.MaxIDs
	m := c.hubs[packed]
	if m == nil {
		if len(c.hubs) == most {
			clear(c.hubs)
		}
		room := c.claims
		m, c.claims = new(Member), nil
		c.unpack(m, packed)
		c.group.derive(m, nil)
		c.hubs[packed], c.claims = m, room
	}
	return m
}
