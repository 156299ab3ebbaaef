package homeonly

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A read of one id shows the reports of its agreed ids, its parts and its wholes. So what retells that read may give one of theirs away.

// MayRetellARead reports whether a shareable record may have its value from a report under another id, and names no such report.
func MayRetellARead(r *record.Record, vouched bool) bool {
	if r.HomeOnly || r.Extra == nil || r.Value.Kind == record.Withdrawn {
		return false
	}
	return !vouched && (isTelling(r) || r.Extra.Ruling != "") || slices.ContainsFunc(referencesOf(r), isUnnamed)
}

// KeepsAmong reports whether such a record must be saved as home-only, given the records of every id from which a read of its thing can draw.
func KeepsAmong(policy *verdict.Policy, held []record.Record, r *record.Record, vouched, blind bool) bool {
	t := NewThing(policy, held).Blindly(blind)
	clear(t.dossiers) // a withdrawal under another id overtakes nothing
	return !t.ids[r.ID()].shared && t.keeps(r, vouched)
}
