package sharing

import "slices"

// Narrows reports whether an edit would take a kind from some member, and give it to no other.
func (r *Rules) Narrows(network string, edit *Rule) bool {
	all, with := r.Audience(network, edit.Kind)
	isNew := func(member string) bool { return !slices.Contains(with, member) }
	return !edit.All && (all || len(edit.With) < len(with) && !slices.ContainsFunc(edit.With, isNew))
}
