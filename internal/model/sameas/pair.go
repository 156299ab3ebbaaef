package sameas

import (
	"slices"
)

// A State says how a pair stands.
type State uint8

// The states.
const (
	Unlinked  State = iota // no statement stands
	Proposed               // some say same, and others have yet to
	Agreed                 // the ids are judged as one
	Disputed               // they say several things, and one of those warns
	KeptApart              // some say apart, and none same
	Ambiguous              // its signers have paired one of its ids with several, so it joins nothing
	PartOf                 // all that speak say that one id is a part of the other
)

// String returns the state as the API spells it.
func (s State) String() string {
	return [...]string{"unlinked", "proposed", "agreed", "disputed", "apart", "ambiguous", "part"}[s]
}

// A Pair is what the networks say of one id and another.
type Pair struct {
	_           struct{} `cbor:",toarray"`
	Other       string
	State       State
	Same, Apart []string // the networks that say so
	Part, Whole []string // those that say that this id is a part of the other, and the reverse
	Awaited     []string // those whose reports suspend the link until they sign it
	// Listed means that a list of all pairs takes it from this id: the part or else the lesser, unless only the other has it.
	Listed bool
}

// Awaits reports whether an officer of a network has something to decide about the pair.
func (p Pair) Awaits(network string) bool {
	saysSame := slices.Contains(p.Same, network)
	return p.State == Ambiguous || p.State == Proposed && !saysSame || saysSame && len(p.Part)+len(p.Whole) > 0
}

// Pairs returns the pairs of one of the graph's ids on which a statement stands under it, in order. node is as for Reach.
func (g *Graph) Pairs(place int, node func(id string) *Node) []Pair {
	return g.PairsIn(nil, place, node)
}

// PairsIn is Pairs, in the room of some that are no longer needed.
func (g *Graph) PairsIn(room []Pair, place int, node func(id string) *Node) []Pair {
	id, pairs := g.IDs[place], room[:0]
	for _, s := range g.nodes[place].Statements {
		other := s.Other
		if n := len(pairs); s.Says == Undo || n > 0 && pairs[n-1].Other == other {
			continue
		}
		pair := Pair{Other: other}
		if n := len(pairs); n < len(room) {
			pair.Same = room[n].Same[:0]
		}
		here, there := pair.take(g.nodes[place], other, false), pair.take(node(other), id, true)
		says := here | there
		switch {
		case g.Joint(place)&g.setOf(other) != 0:
			pair.State = Agreed
		case says == Apart:
			pair.State = KeptApart
		case says == Part || says == Whole:
			pair.State = PartOf
		case says&(Apart|Part|Whole) != 0:
			pair.State = Disputed
		case g.Signed(place)&g.setOf(other) != 0:
			pair.State, pair.Awaited = Proposed, g.awaited(place, g.setOf(other).First())
		case g.ambiguous[place]&g.setOf(other) != 0:
			pair.State = Ambiguous
		default:
			pair.State = Proposed
		}
		switch pair.Listed = id < other || there == 0; says & (Part | Whole) {
		case Part:
			pair.Listed = true
		case Whole:
			pair.Listed = there == 0 && node(other) != nil // a whole may have more parts than are gathered
		}
		pairs = append(pairs, pair)
	}
	return pairs
}

// Proposed returns the other ids that some network links with one of a set, where none says otherwise.
func (g *Graph) Proposed(ids Set) (others Set) {
	for a := range ids.All {
		for b, id := range g.IDs {
			if ids.Has(b) {
				continue
			}
			var says Say
			for _, s := range slices.Concat(g.nodes[a].on(id), g.nodes[b].on(g.IDs[a])) {
				says |= s.Says
			}
			if says&(Same|Lapsed) != 0 && says&(Apart|Part|Whole) == 0 {
				others |= Only(b)
			}
		}
	}
	return others
}

// take notes the statements under one end of the pair, and returns all that they say of the near end.
func (p *Pair) take(n *Node, other string, far bool) (says Say) {
	if n == nil {
		return 0
	}
	add := func(networks *[]string, network string) {
		if at, known := slices.BinarySearch(*networks, network); !known {
			*networks = slices.Insert(*networks, at, network)
		}
	}
	for _, s := range n.on(other) {
		if far {
			s.Says = s.Says.Reversed()
		}
		says |= s.Says &^ Undo
		for i, networks := range [...]*[]string{&p.Same, &p.Apart, &p.Part, &p.Whole} {
			if s.Says&[...]Say{Same, Apart, Part, Whole}[i] != 0 {
				add(networks, s.Network)
			}
		}
	}
	return says
}
