package picture

import "slices"

// hasOtherPolicy reports whether some id of the group was read beside a summary of another rule or policy.
func (g *Group) hasOtherPolicy() bool {
	return slices.ContainsFunc(g.graph.IDs, func(id string) bool { return g.all.byID[id].OtherPolicy })
}
