package sameas

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// One id may be a part of another, as a segment is of a road. The two are never judged as one, so a whole
// may have many more parts than a Graph has ids. This file finds which ids bear on each other in that way.

// MaxRelatives is the most ids that are followed down from a whole, or up from a part. With more, the id is not clear.
const MaxRelatives = 256

// A Relative is a thing that is a part of an id's, or a whole that the id is a part of, at any remove. Other parts of that whole are none.
type Relative struct {
	ID     string // the first of those that are judged as one
	IsPart bool
	// Linked means that the way to it passes no twin, and Sure that it passes no link that only warns either.
	Linked, Sure bool
	// Counted means that totals count it in place of the id. Of things that are said to be parts of each other, that is only the last.
	Counted bool
}

// A Family is the relatives of one id.
type Family struct {
	Relatives []Relative
	TooMany   bool // some have been left out
	Unread    bool // some have not been gathered
}

// HasRelatives reports whether the id is said to be a part or a whole.
func (n *Node) HasRelatives() bool {
	return n != nil && slices.ContainsFunc(n.Statements, func(s Statement) bool { return s.Says&(Part|Whole) != 0 })
}

// HasRelatives reports whether any of the graph's ids is said to be a part or a whole.
func (g *Graph) HasRelatives() bool { return slices.ContainsFunc(g.nodes, (*Node).HasRelatives) }

// mayBe returns, in order, an id and those that may be the same thing. If they are too many, it is alone.
func mayBe(id string, node func(id string) *Node) []string {
	ids := Reach(id, false, node)
	if len(ids) > MaxIDs {
		return ids[:1]
	}
	slices.Sort(ids)
	return ids
}

// follow returns an id's own, and after them those of each thing that statements of one kind lead to. idsOf gives a thing's.
func follow(id string, says Say, node func(id string) *Node, idsOf func(id string) []string) (ids []string, own int, tooMany bool) {
	ids = idsOf(id)
	own = len(ids)
	for i := 0; i < len(ids); i++ {
		n := node(ids[i])
		for k := 0; n != nil && k < len(n.Statements); k++ {
			if s := &n.Statements[k]; s.Says&says == 0 || slices.Contains(ids, s.Other) {
				continue
			} else if len(ids)-own >= MaxRelatives {
				return ids, own, true
			}
			for _, other := range idsOf(n.Statements[k].Other) {
				if !slices.Contains(ids, other) {
					ids = append(ids, other)
				}
			}
		}
	}
	return ids, own, false
}

// addRelatives adds to what an id leads to all that is needed to judge each thing that may be its relative.
func addRelatives(reach []string, node func(id string) *Node) []string {
	has := make(map[string]bool, len(reach))
	for _, id := range reach {
		has[id] = true
	}
	var kin []string
	for _, says := range [...]Say{Whole, Part} {
		ids, _, _ := follow(reach[0], says, node, func(id string) []string { return mayBe(id, node) })
		for _, id := range ids {
			kin = KinIn(kin, id, node)
			for _, other := range kin {
				if !has[other] {
					has[other], reach = true, append(reach, other)
				}
			}
		}
	}
	return reach
}

// graphs has those that have been made, by id. It has nil for one whose ids have not all been gathered.
type graphs struct {
	byID map[string]*Graph
	node func(id string) *Node
}

// idsOf returns those of a set that an id's graph gives it, or nil if there is no graph.
func (all graphs) idsOf(id string, set func(g *Graph, place int) Set) (ids []string) {
	g, known := all.byID[id]
	if !known && !slices.ContainsFunc(Reach(id, false, all.node), func(id string) bool { return all.node(id) == nil }) {
		g = new(NewGraph(id, all.node))
	}
	if all.byID[id] = g; g == nil {
		return nil
	}
	for place := range set(g, g.setOf(id).First()).All {
		ids = append(ids, g.IDs[place])
	}
	return ids
}

// FamilyOf returns that of an id. node must know the ids of its graph.
func FamilyOf(id string, node func(id string) *Node) (f Family) {
	all := graphs{map[string]*Graph{}, node}
	first := all.idsOf(id, (*Graph).Joint)[0]
	for _, says := range [...]Say{Whole, Part} {
		possible, own, tooMany := follow(id, says, node, func(id string) []string { return mayBe(id, node) })
		through := func(set func(*Graph, int) Set) []string {
			ids, _, _ := follow(id, says, node, func(id string) []string {
				if !slices.Contains(possible, id) {
					return nil
				}
				return all.idsOf(id, set)
			})
			return ids
		}
		linked, sure := through((*Graph).Linked), through((*Graph).Joint)
		f.TooMany = f.TooMany || tooMany
		for i, other := range possible {
			r := Relative{ID: other, IsPart: says == Whole, Sure: slices.Contains(sure, other)}
			if joint := all.idsOf(other, (*Graph).Joint); joint == nil {
				f.Unread = true
			} else if joint[0] == other && other != first && (r.Sure || i >= own) {
				r.Linked, r.Counted = r.Sure || slices.Contains(linked, other), r.IsPart && r.Sure
				f.Relatives = append(f.Relatives, r)
			}
		}
	}
	for _, whole := range f.Relatives {
		if !whole.IsPart && whole.Sure && whole.ID < first {
			if at := slices.IndexFunc(f.Relatives, func(r Relative) bool { return r.ID == whole.ID }); at >= 0 {
				f.Relatives[at].Counted = false
			}
		}
	}
	return f
}

// A Coverage tells totals whether to count a part or a whole. Its attributes are folded.
type Coverage struct {
	_        struct{} `cbor:",toarray"`
	Own      []string // those on which it has a verdict of its own, and not only a relative's hazard
	InParts  []string // those on which its parts have one
	HomeOnly bool     // some of its parts' are
}

// Counts reports whether the thing is counted by a question about some attributes, or for none about all.
// A whole is counted only if none of its parts is. Any thing with no Coverage is.
func (c *Coverage) Counts(asked []string) bool {
	isAsked := func(attribute string) bool { return len(asked) == 0 || slices.Contains(asked, attribute) }
	return c == nil || slices.ContainsFunc(c.Own, isAsked) && !slices.ContainsFunc(c.InParts, isAsked)
}

// Owns reports whether the thing's value of an attribute may be added to a sum.
func (c *Coverage) Owns(attribute string) bool {
	return c == nil || slices.Contains(c.Own, record.Fold(attribute))
}
