package sameas

import "slices"

// One id may be a part of another, as a segment is of a road. The two are never judged as one, so a whole
// may have many more parts than a Graph has ids. This file finds which ids bear on each other in that way.

// MaxRelatives is the most ids that are followed down from a whole, or up from a part. With more, the id is not clear.
const MaxRelatives = 256

// A Relative is a thing that is a part of an id's, a whole that the id is a part of, or another whole of one of its parts, at any remove.
// Other parts of those wholes are none.
type Relative struct {
	ID     string // the first of those that are judged as one
	IsPart bool
	// Linked means that the way to it passes no twin, and Sure that it passes no link that only warns either, unless that is suspended.
	Linked, Sure bool
	// Through has the parts that it shares with the id, if it is neither a part nor a whole of that.
	Through []string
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
	ids, tooMany = followOn(ids, says, node, idsOf)
	return ids, own, tooMany
}

// followOn adds to some ids those of each thing that statements of one kind lead to.
func followOn(ids []string, says Say, node func(id string) *Node, idsOf func(id string) []string) (_ []string, tooMany bool) {
	own := len(ids)
	for i := 0; i < len(ids); i++ {
		n := node(ids[i])
		for k := 0; n != nil && k < len(n.Statements); k++ {
			if s := &n.Statements[k]; s.Says&says == 0 || slices.Contains(ids, s.Other) {
				continue
			} else if len(ids)-own >= MaxRelatives {
				return ids, true
			}
			for _, other := range idsOf(n.Statements[k].Other) {
				if !slices.Contains(ids, other) {
					ids = append(ids, other)
				}
			}
		}
	}
	return ids, false
}

// A pedigree is the ids that lie down from one and up from it, each after its own, and those that lie up from the ones below.
type pedigree struct {
	down, up, across []string
	own              int
	tooMany          bool
}

func pedigreeOf(id string, node func(id string) *Node, idsOf func(id string) []string) (p pedigree) {
	var tooMany [3]bool
	p.down, p.own, tooMany[0] = follow(id, Whole, node, idsOf)
	p.up, _, tooMany[1] = follow(id, Part, node, idsOf)
	if both := slices.Concat(p.down, p.up[p.own:]); len(p.down) > p.own {
		p.across, tooMany[2] = followOn(both, Part, node, idsOf)
		p.across = p.across[len(both):]
	}
	p.tooMany = tooMany != [3]bool{}
	return p
}

// Related returns the ids that may be one's own or a relative's, some more than once.
func Related(id string, node func(id string) *Node) []string {
	p := pedigreeOf(id, node, func(id string) []string { return mayBe(id, node) })
	return slices.Concat(p.down, p.up[p.own:], p.across)
}

// Wholes returns the ids of which one may be a part.
func Wholes(id string, node func(id string) *Node) []string {
	p := pedigreeOf(id, node, func(id string) []string { return mayBe(id, node) })
	return p.up[p.own:]
}

// addRelatives adds to what an id leads to all that is needed to judge each thing that may be its relative.
// If one of those Retells, that includes its own relatives, which may have the original.
func addRelatives(reach []string, node func(id string) *Node) []string {
	has := make(map[string]bool, len(reach))
	for _, id := range reach {
		has[id] = true
	}
	add := func(ids []string) {
		for _, id := range ids {
			if !has[id] {
				has[id], reach = true, append(reach, id)
			}
		}
	}
	var kin []string
	for _, id := range Related(reach[0], node) {
		kin, _ = KinIn(kin, id, node)
		if add(kin); node(id) != nil && node(id).Retells {
			add(Related(id, node))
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
	first, anyIDs := all.idsOf(id, (*Graph).Joint)[0], func(id string) []string { return mayBe(id, node) }
	possible := pedigreeOf(id, node, anyIDs)
	known := slices.Concat(possible.down, possible.up, possible.across)
	through := func(set func(*Graph, int) Set) pedigree {
		return pedigreeOf(id, node, func(id string) []string {
			if !slices.Contains(known, id) {
				return nil
			}
			return all.idsOf(id, set)
		})
	}
	linked, signed, agreed := through((*Graph).Linked), through((*Graph).Signed), through((*Graph).Joint)
	leads := func(other string) bool { // the ids that are judged as one with it
		joint := all.idsOf(other, (*Graph).Joint)
		f.Unread = f.Unread || joint == nil
		return joint != nil && joint[0] == other && other != first
	}
	take := func(isPart bool, way func(*pedigree) []string) {
		for i, other := range way(&possible) {
			if isAgreed := slices.Contains(way(&agreed), other); leads(other) && (isAgreed || i >= possible.own) {
				r := Relative{ID: other, IsPart: isPart, Sure: isAgreed || slices.Contains(way(&signed), other), Counted: isPart && isAgreed}
				r.Linked = r.Sure || slices.Contains(way(&linked), other)
				f.Relatives = append(f.Relatives, r)
			}
		}
	}
	take(true, func(p *pedigree) []string { return p.down })
	parts := len(f.Relatives)
	take(false, func(p *pedigree) []string { return p.up })
	f.TooMany = possible.tooMany
	across := len(f.Relatives)
	for _, other := range slices.Concat(possible.across, agreed.across) { // the first lack any that only may be the id, a part or a whole
		if leads(other) && !slices.ContainsFunc(f.Relatives, func(r Relative) bool { return r.ID == other }) {
			f.Relatives = append(f.Relatives, Relative{ID: other, Linked: slices.Contains(linked.across, other) || slices.Contains(agreed.across, other)})
		}
	}
	for i := 0; i < parts && across < len(f.Relatives); i++ {
		wholes, _, _ := follow(f.Relatives[i].ID, Part, node, anyIDs)
		for k := across; k < len(f.Relatives); k++ {
			if r := &f.Relatives[k]; slices.Contains(wholes, r.ID) {
				r.Through = append(r.Through, f.Relatives[i].ID)
			}
		}
	}
	for _, whole := range f.Relatives {
		if !whole.IsPart && slices.Contains(agreed.up, whole.ID) && whole.ID < first {
			if at := slices.IndexFunc(f.Relatives, func(r Relative) bool { return r.ID == whole.ID }); at >= 0 {
				f.Relatives[at].Counted = false
			}
		}
	}
	return f
}
