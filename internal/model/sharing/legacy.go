package sharing

import (
	"maps"
	"slices"
)

// Legacy returns the statement, in the form of a grant of no kind, that a holder has all that a leaver owes to a [Newcomer], in logs that may be relayed.
// Only the leaver can make those copies. It is needed if the leaver restricts some kind, and the holder has yet to make it.
func (r *Rules) Legacy(leaver, holder string) (word Grant, needed bool) {
	restricted := r.Restricted(leaver)
	word = Grant{Origin: leaver, Reader: holder, Edits: digestOf(slices.Clone(restricted))}
	return word, len(restricted) > 0 && !r.signed.CaughtUp[word]
}

// Relayable reports whether any of some holders has a leaver's history in logs that a [Newcomer] may have.
func (r *Rules) Relayable(leaver string, holders ...string) bool {
	return len(r.Restricted(leaver)) == 0 || slices.ContainsFunc(holders, func(holder string) bool { _, needed := r.Legacy(leaver, holder); return !needed })
}

// EveryKind is the key of the mark that all kinds share. No kind has a slash.
const EveryKind = "/"

// AllPartial returns the marks of a network that may lack reports of any kind, which other members count.
func (m Marks) AllPartial() Marks {
	all := Marks{EveryKind: {}}
	maps.Copy(all, m)
	for kind, mark := range all {
		all[kind] = Mark{Ruled: true, Partial: true, NotHeld: mark.NotHeld, Guarded: mark.Guarded}
	}
	return all
}
