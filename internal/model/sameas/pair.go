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
	Disputed               // some say same, and some apart
	KeptApart              // some say apart, and none same
	Ambiguous              // its signers have paired one of its ids with several, so it joins nothing
)

// String returns the state as the API spells it.
func (s State) String() string {
	return [...]string{"unlinked", "proposed", "agreed", "disputed", "apart", "ambiguous"}[s]
}

// A Pair is what the networks say of one id and another.
type Pair struct {
	_           struct{} `cbor:",toarray"`
	Other       string
	State       State
	Same, Apart []string // the networks that say so
	// Listed means that a list of all pairs takes it from this id: the lesser, unless only the other has it.
	Listed bool
}

// Awaits reports whether an officer of a network has something to decide about the pair.
func (p Pair) Awaits(network string) bool {
	return p.State == Ambiguous || p.State == Proposed && !slices.Contains(p.Same, network)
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
		here, there := pair.take(g.nodes[place], other), pair.take(node(other), id)
		switch says := here | there; {
		case g.Joint(place)&g.setOf(other) != 0:
			pair.State = Agreed
		case says == Apart:
			pair.State = KeptApart
		case says&Apart != 0:
			pair.State = Disputed
		case g.ambiguous[place]&g.setOf(other) != 0:
			pair.State = Ambiguous
		default:
			pair.State = Proposed
		}
		pair.Listed = id < other || there == 0
		pairs = append(pairs, pair)
	}
	return pairs
}

// take notes the statements under one end of the pair, and returns all that they say.
func (p *Pair) take(n *Node, other string) (says Say) {
	if n == nil {
		return 0
	}
	add := func(networks *[]string, network string) {
		if at, known := slices.BinarySearch(*networks, network); !known {
			*networks = slices.Insert(*networks, at, network)
		}
	}
	for _, s := range n.on(other) {
		if says |= s.Says &^ Undo; s.Says&Same != 0 {
			add(&p.Same, s.Network)
		}
		if s.Says&Apart != 0 {
			add(&p.Apart, s.Network)
		}
	}
	return says
}
