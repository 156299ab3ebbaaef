package sameas

import (
	"math/bits"
	"slices"
	"sort"
	"strings"
)

// MaxIDs is the most ids that are followed from one. With more, each is judged alone and none is clear.
const MaxIDs = 16

// A Node is what is known under one id.
type Node struct {
	Statements []Statement // in order of Other
	Reporters  []string    // the members that have reports under it, and a level that may sign
	Twins      []string    // names that are spelt like it, or that lead to those
	Unread     bool        // its partition could not be read, so it may have anything
	Heavy      bool        // its reports are too large to be judged with those of another id
	NoPartners bool        // the treaty has one member
	Retells    bool        // it has a repeated warning or limit, whose original may be under another id

	// The rest is of earlier treaties.
	Departed              []string // those that have reports under it, and could once sign
	WasAlone, HadPartners bool     // some treaty has had one member, and an earlier one several
	Revived               bool     // one of its statements may have lapsed, and count again
}

// A Set is some of a Graph's ids, with a bit for the place of each.
type Set uint16

// Only returns the set of one place.
func Only(place int) Set { return 1 << place }

// Has reports whether a place is in the set.
func (s Set) Has(place int) bool { return s&Only(place) != 0 }

// First returns the least place in a set that is not empty.
func (s Set) First() int { return bits.TrailingZeros16(uint16(s)) }

// All yields the places in order.
func (s Set) All(yield func(place int) bool) {
	for ; s != 0 && yield(s.First()); s &= s - 1 {
		continue
	}
}

// Reach returns the ids that one leads to, itself first, and stops at one more than MaxIDs. It does not go on from an id
// for which node gives nil. With judging, it has all that the id's verdicts may rest on: its kin, its relatives and theirs.
func Reach(id string, judging bool, node func(id string) *Node) []string {
	return ReachIn(make([]string, 0, 2), id, judging, node)
}

// ReachIn is Reach, in the room of a list that is no longer needed.
func ReachIn(room []string, id string, judging bool, node func(id string) *Node) []string {
	ids, related, _ := reach(room, id, judging, node)
	if related && judging {
		return addRelatives(ids, node)
	}
	return ids
}

// KinIn is ReachIn, but leaves out the relatives. It also reports whether it has left out an id that may once have been judged as one with this.
func KinIn(room []string, id string, node func(id string) *Node) (ids []string, cutShort bool) {
	ids, _, cutShort = reach(room, id, true, node)
	return ids, cutShort
}

func reach(room []string, id string, former bool, node func(id string) *Node) (_ []string, related, cutShort bool) {
	ids := append(room[:0], id)
	var nodes [2 * MaxIDs]*Node
	nodeAt := func(ids []string, i int) *Node {
		if i >= len(nodes) {
			return node(ids[i])
		} else if nodes[i] == nil {
			nodes[i] = node(ids[i])
		}
		return nodes[i]
	}
	// follow takes the pairs that have been given up only from the first few ids.
	follow := func(says Say, most, few int) {
		for i := 0; i < len(ids) && len(ids) < most; i++ {
			n := nodeAt(ids, i)
			n.eachNeighbour(says, func(other string) bool {
				if len(ids) < most && !slices.Contains(ids, other) && (i < few || !n.isGivenUp(other) || slices.Contains(n.Twins, other)) {
					ids = append(ids, other)
				}
				return len(ids) < most
			})
		}
	}
	if follow(Same|Lapsed, MaxIDs+1, MaxIDs+1); former {
		related = slices.ContainsFunc(nodes[:len(ids)], (*Node).HasRelatives)
		ids, cutShort = addFormer(ids, nodeAt)
		// Release 0.4.0 joined a road with each of its segments, so one more step is taken. No more are, or an undone crosswalk would be one chain.
		few := len(ids)
		follow(^(Part | Whole), len(nodes), few) // first, since a road's segments could crowd them out
		follow(^Say(0), len(nodes), few)
	}
	return ids, related, cutShort
}

func (n *Node) eachNeighbour(says Say, yield func(string) bool) {
	if n == nil {
		return
	}
	for _, s := range n.Statements {
		if s.Says&says != 0 && !yield(s.Other) {
			return
		}
	}
	for _, twin := range n.Twins {
		if !yield(twin) {
			return
		}
	}
}

// Of returns a network's statement on the pair with another id, or the zero Statement.
func (n *Node) Of(other, network string) Statement { return by(n.on(other), network) }

// Sign has a node say that some networks link its id with another. It is for a preview.
func (n *Node) Sign(networks []string, other string) {
	n.Statements = slices.DeleteFunc(n.Statements, func(s Statement) bool { return s.Other == other && slices.Contains(networks, s.Network) })
	at := sort.Search(len(n.Statements), func(i int) bool { return n.Statements[i].Other >= other })
	for _, network := range networks {
		n.Statements = slices.Insert(n.Statements, at, Statement{Other: other, Network: network, Says: Same})
	}
}

func by(statements []Statement, network string) Statement {
	for _, s := range statements {
		if s.Network == network {
			return s
		}
	}
	return Statement{}
}

func (n *Node) on(other string) []Statement {
	from, _ := slices.BinarySearchFunc(n.Statements, other, func(s Statement, other string) int { return strings.Compare(s.Other, other) })
	to := from
	for to < len(n.Statements) && n.Statements[to].Other == other {
		to++
	}
	return n.Statements[from:to]
}

// A Graph is the ids that one leads to, and which of them are agreed to be one thing.
type Graph struct {
	IDs       []string // in order
	Oversize  bool     // the id leads to more than MaxIDs, or one of them is Heavy, so it is the only one here
	nodes     []*Node
	joint     edges
	firm      edges // see Firm
	ambiguous edges // see splitAmbiguous

	suspensions []Suspension
	ended       []Suspension // see EndedSuspensions
}

// edges has the neighbours of each place.
type edges [MaxIDs]Set

func (e *edges) join(a, b int) { e[a], e[b] = e[a]|Only(b), e[b]|Only(a) }

func (e *edges) component(place int) Set {
	for all, before := Only(place), Set(0); ; {
		for i := range all.All {
			all |= e[i]
		}
		if all == before {
			return all
		}
		before = all
	}
}

// NewGraph returns the graph of an id. node must know every id that it leads to.
func NewGraph(id string, node func(id string) *Node) Graph {
	g := Graph{IDs: make([]string, 0, 2), nodes: make([]*Node, 0, 2)}
	g.Reset(id, node)
	return g
}

// Reset is NewGraph, in the room of a graph that is no longer needed.
func (g *Graph) Reset(id string, node func(id string) *Node) {
	*g = Graph{IDs: ReachIn(g.IDs, id, false, node), nodes: g.nodes[:0]}
	heavy := func(id string) bool { return node(id).Heavy }
	if g.Oversize = len(g.IDs) > MaxIDs || len(g.IDs) > 1 && slices.ContainsFunc(g.IDs, heavy); g.Oversize {
		g.IDs = g.IDs[:1]
	}
	slices.Sort(g.IDs)
	for _, id := range g.IDs {
		g.nodes = append(g.nodes, node(id))
	}
	g.agree()
	g.agreeFirmly()
	g.findSuspensions()
}

func (g *Graph) pairs(yield func(a, b int) bool) {
	for b := range g.IDs {
		for a := range b {
			if !yield(a, b) {
				return
			}
		}
	}
}

// agree keeps the pairs on which their own reporters agree. It then drops those on which the other reporters of their chain do not, until all that are left hold.
func (g *Graph) agree() {
	for a, b := range g.pairs {
		if g.agreed(a, b, Only(a)|Only(b)) {
			g.joint.join(a, b)
		}
	}
	for before := (edges{}); len(g.IDs) > 2 && before != g.joint; {
		before, g.joint = g.joint, edges{}
		for a, b := range g.pairs {
			if before[a].Has(b) && g.agreed(a, b, before.component(a)) {
				g.joint.join(a, b)
			}
		}
	}
	if len(g.IDs) > 2 {
		g.splitAmbiguous()
	}
}

// agreed reports whether a pair may be judged as one, within a chain. A lapsed statement may be an "apart", or have replaced one.
func (g *Graph) agreed(a, b int, chain Set) bool {
	here, there := g.nodes[a].on(g.IDs[b]), g.nodes[b].on(g.IDs[a])
	signed := func(network string) bool { return by(here, network).Says == Same && by(there, network).Says == Same }
	for i := range chain.All {
		if n := g.nodes[i]; n.Unread || slices.ContainsFunc(n.Reporters, func(network string) bool { return !signed(network) }) ||
			slices.ContainsFunc(n.Statements, func(s Statement) bool { return s.Says&(Apart|Lapsed|Part|Whole) != 0 && chain&g.setOf(s.Other) != 0 }) {
			return false
		}
	}
	signatures := 0
	for _, s := range here {
		if signed(s.Network) {
			signatures++
		}
	}
	return g.nodes[a].suffice(signatures)
}

// suffice reports whether so many networks can agree a link. Every member reads the verdict, so none may open anything for the others by its word alone.
func (n *Node) suffice(signatures int) bool { return signatures > 1 || signatures == 1 && n.NoPartners }

func (g *Graph) setOf(id string) Set {
	if place, found := slices.BinarySearch(g.IDs, id); found {
		return Only(place)
	}
	return 0
}

// Joint returns the ids that are judged as one with that at a place, itself among them.
func (g *Graph) Joint(place int) Set { return g.joint.component(place) }

// linked returns the ids that one network's links lead to from a place, or for "" anyone's.
func (g *Graph) linked(place int, network string) Set {
	e := g.joint
	for a, n := range g.nodes {
		for _, s := range n.Statements {
			if b := g.setOf(s.Other); b != 0 && s.Says&(Same|Lapsed) != 0 && (network == "" || s.Network == network) {
				e.join(a, b.First())
			}
		}
	}
	return e.component(place)
}

// Linked returns the ids that links lead to from a place, agreed or not.
func (g *Graph) Linked(place int) Set { return g.linked(place, "") }

// Proposals returns the larger sets that the id at a place would be judged in, if links that are not
// agreed were right: with each other thing, by each network's own links, and by everyone's.
func (g *Graph) Proposals(place int) []Set {
	own, all := g.Joint(place), g.Linked(place)
	if own == all {
		return nil
	}
	sets := []Set{all}
	var networks []string
	for i := range all.All {
		sets = append(sets, own|g.Joint(i))
		for _, s := range g.nodes[i].Statements {
			if !slices.Contains(networks, s.Network) {
				networks, sets = append(networks, s.Network), append(sets, g.linked(place, s.Network))
			}
		}
	}
	slices.Sort(sets)
	return slices.DeleteFunc(slices.Compact(sets), func(s Set) bool { return s == own })
}
