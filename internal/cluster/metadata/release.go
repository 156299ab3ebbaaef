package metadata

import (
	"slices"

	"example.org/entente/internal/platform/trust"
)

// marksStatement is the kind of statement by which a network says that it reads the mark of a backdated report, if no signature
// of its own on a treaty says so. A partner on release 0.2.0 marks none of its warnings until it has heard that.
const marksStatement = "reads-marks"

func (s *State) readsMarks(network string) bool {
	return slices.ContainsFunc(s.byKind[kindSignature], func(e *entry) bool { return e.Anchor == s.members[network] && e.body.(*vote).Marks }) ||
		slices.ContainsFunc(s.Statements(marksStatement), func(st Statement) bool { return st.Shared && st.Network == network })
}

// OwesUpgrade reports whether partners have yet to be told that home reads those marks.
func (s *State) OwesUpgrade() bool { return len(s.partners) > 0 && !s.readsMarks(s.Home()) }

// StateUpgrade returns the statement that tells them, if home OwesUpgrade.
func (s *State) StateUpgrade(id *trust.Identity) []Document {
	if !s.OwesUpgrade() {
		return nil
	}
	return []Document{NewStatement(id, marksStatement, []byte{1}, true)}
}
