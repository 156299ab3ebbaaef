package sameas

import "slices"

// A crosswalk may pair a road with each of its segments. Judged as one, an "open" on one segment would end
// the closure of another. Ids have no owner, so only the signatures can tell such a group from three ids of one thing.

// splitAmbiguous follows the agreement on chains, and only ever parts ids.
func (g *Graph) splitAmbiguous() {
	var apart edges // the ids that must not be judged as one
	for hub := range g.IDs {
		for x, y := range g.pairs {
			if x != hub && y != hub && !g.joint[x].Has(y) && g.pairedAlike(hub, x, y) {
				g.ambiguous.join(hub, x)
				g.ambiguous.join(hub, y)
				apart.join(x, y)
			}
		}
	}
	for place := range g.IDs {
		g.joint[place] &^= g.ambiguous[place]
	}
	for place := range g.IDs {
		// A chain that other networks signed may lead round to them.
		if chain := g.Joint(place); chain&(apart[place]|g.ambiguous[place]) != 0 {
			for i := range chain.All {
				g.ambiguous[i], g.joint[i] = g.ambiguous[i]|g.joint[i], 0
			}
		}
	}
}

// pairedAlike reports whether the same networks, enough to agree a link, have paired one id with both of two others.
func (g *Graph) pairedAlike(hub, x, y int) bool {
	var room [2][4]string
	first := g.pairers(room[0][:0], hub, x)
	if len(first) == 0 {
		return false
	}
	both := slices.DeleteFunc(g.pairers(room[1][:0], hub, y), func(network string) bool { return !slices.Contains(first, network) })
	return g.nodes[hub].suffice(len(both))
}

// pairers adds to a list the networks that pair two ids under either. A lapsed word counts, so that no revocation joins the rest.
// So does one that makes them a part and a whole, while another network still says that they are the same.
func (g *Graph) pairers(networks []string, a, b int) []string {
	var said Say
	for _, statements := range [...][]Statement{g.nodes[a].on(g.IDs[b]), g.nodes[b].on(g.IDs[a])} {
		for _, s := range statements {
			if said |= s.Says; s.Says&(Same|Lapsed|Part|Whole) != 0 && !slices.Contains(networks, s.Network) {
				networks = append(networks, s.Network)
			}
		}
	}
	if said&(Same|Lapsed) == 0 {
		return nil
	}
	return networks
}

// HasAmbiguous reports whether any pair of the graph is so.
func (g *Graph) HasAmbiguous() bool { return g.ambiguous != edges{} }

// Cosigners returns the sets of members whose signatures a preview tries on a pair among some ids. They are each set of
// those that have spoken under the ids and of one that has not, or if those are many, each one, each two and all.
func Cosigners(ids []string, node func(id string) *Node, members []string) (sets [][]string) {
	const mostCombined = 5
	var known []string
	stranger := false
	for _, network := range members {
		spoke := slices.ContainsFunc(ids, func(id string) bool {
			return slices.Contains(node(id).Reporters, network) || by(node(id).Statements, network).Says != 0
		})
		if spoke || !stranger {
			known, stranger = append(known, network), stranger || !spoke
		}
	}
	sets = [][]string{nil}
	for _, network := range known {
		for _, set := range sets {
			if len(known) <= mostCombined || len(set) < 2 {
				sets = append(sets, append(slices.Clip(set), network))
			}
		}
	}
	if len(known) > mostCombined {
		sets = append(sets, known)
	}
	return sets
}
