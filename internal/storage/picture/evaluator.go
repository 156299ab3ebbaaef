package picture

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// Twins returns the odd spellings of a folded name, and whether it is twinned. It is nil if no name is.
type Twins func(name string) (odd []string, twinned bool)

// A groupEvaluator judges the groups of packed members, one at a time.
type groupEvaluator struct {
	drafter
	unpacker
	guest   func(id string) *Packed // or nil, for one that the partition lacks
	twins   Twins
	group   *Members
	members []*Member           // room for the group's
	added   int                 // of those
	hubs    map[*Packed]*Member // each is decoded once, since thousands of groups may lead to it
	inHand  Group
	reach   []string // of the group in hand, as far as is known
	row     row
	plain   plainness

	// These are for the ids that are read in place. It leaves out no claim unless it has limits.
	inPlace   func(*Packed, *Live) (*Member, error)
	limits    *Limits
	firstLive Live
	failure   error
}

func newGroupEvaluator(policy *verdict.Policy, twins Twins, guest func(id string) *Packed) *groupEvaluator {
	return &groupEvaluator{
		drafter: drafter{workspace: takeFrom(&poolingWorkspaces)}, guest: guest, twins: twins,
		hubs: map[*Packed]*Member{}, group: NewMembers(policy, timeline.Instant{}, 0),
	}
}

func (e *groupEvaluator) close() { poolingWorkspaces.GiveBack(e.workspace) }

// judge returns Group.Amendments for a member, or nil if it lacks some guest, and whether a crossing may change them.
// They are valid until Reset. Nothing counts unless Err then returns nil.
func (e *groupEvaluator) judge(first *Packed) (amendments []Amendment, spansEras bool) {
	if e.limits == nil || !first.isBusy(e.limits) {
		if amendments, spansEras = e.judgePlain(first); amendments != nil {
			return amendments, spansEras
		}
	}
	var live *Live
	if e.limits != nil {
		live = &e.firstLive
	}
	for counts := false; !counts; {
		if !e.gatherAny(first, live) {
			return nil, false
		}
		g := e.inHand.reset(e.group, first.Thing, false)
		live, counts = g.Within(live, func() { amendments, spansEras = e.draft(g, e.reach), g.spansEras() })
	}
	return amendments, spansEras
}

// gatherAny adds the members that one leads to, and reports whether it has them all.
func (e *groupEvaluator) gatherAny(first *Packed, live *Live) bool {
	clear(e.group.byID)
	clear(e.group.odd)
	e.claims, e.added = e.claims[:0], 0
	e.add(first, live)
	for had := 0; had < len(e.group.byID); {
		had, e.reach = len(e.group.byID), sameas.ReachIn(e.reach, first.Thing, true, e.group.Node)
		lacking := false
		for _, id := range e.reach[1:] {
			if e.group.Member(id) != nil {
				continue
			} else if packed := e.guest(id); packed != nil {
				e.add(packed, live)
			} else {
				lacking = true
			}
		}
		if lacking || e.failure != nil {
			return false
		}
	}
	return true
}

// nextMember returns room for one of the group in hand.
func (e *groupEvaluator) nextMember() *Member {
	if e.added++; e.added > len(e.members) {
		e.members = append(e.members, new(Member))
	}
	return e.members[e.added-1]
}

func (e *groupEvaluator) add(packed *Packed, live *Live) {
	if packed.isSpent() || e.added == 0 && live != nil && packed.isBusy(e.limits) {
		m := e.nextMember()
		m.reset(packed.Thing)
		if read, err := e.inPlace(packed, live); err != nil {
			e.failure = err
		} else {
			*m = *read
		}
		e.relate(m, nil)
		e.group.addDerived(m)
		return
	}
	if len(packed.parts()) > 4*sameas.MaxIDs && e.added > 0 {
		e.group.addDerived(e.hub(packed))
		return
	}
	m := e.nextMember()
	e.derive(m, packed, m.node.Statements)
	e.group.addDerived(m)
}

// derive takes room for the member's statements.
func (e *groupEvaluator) derive(m *Member, packed *Packed, room []sameas.Statement) {
	e.unpack(m, packed)
	place, _ := choose(e.group.policy, e.sightings)
	m.situate(place)
	e.relate(m, room)
}

// relate is derive for a member that has been read.
func (e *groupEvaluator) relate(m *Member, room []sameas.Statement) {
	if e.twins != nil {
		m.Twins, _ = e.twins(m.Thing)
	}
	if e.group.derive(m, room); m.Twins == nil && m.node.Twins != nil && len(e.twins.ofFolded(m.Thing)) == 0 {
		m.node.Twins, m.shared.node.Twins = nil, nil // its folded name has nothing to add
	}
}

func (t Twins) ofFolded(id string) (odd []string) {
	if t != nil {
		odd, _ = t(record.FoldThing(id))
	}
	return odd
}

func (e *groupEvaluator) hub(packed *Packed) *Member {
	const most = 4 * sameas.MaxIDs
	m := e.hubs[packed]
	if m == nil {
		if len(e.hubs) == most {
			clear(e.hubs)
		}
		room := e.claims
		m, e.claims = new(Member), nil
		e.derive(m, packed, nil)
		e.hubs[packed], e.claims = m, room
	}
	return m
}

// touchedBy reports whether a copy has a claim or sighting of a source or era that has shifted.
func (e *groupEvaluator) touchedBy(s *shift, m *Packed) bool {
	e.claims, e.sightings = e.claims[:0], e.sightings[:0]
	for i := range m.parts() {
		e.decode(m.batch, &m.parts()[i])
	}
	return s.touches(e.claims, e.sightings)
}
