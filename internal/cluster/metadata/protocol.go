package metadata

import (
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/trust"
)

// A Protocol is a version of all that networks send each other, by link, relay or drive.
type Protocol uint

const (
	// Protocol2 is that of release 0.4.0, and of any member that has stated none.
	Protocol2 Protocol = 2
	// Protocol3 is that of release 0.5.0.
	Protocol3 Protocol = 3
	// LatestProtocol is the one that this program states.
	LatestProtocol = Protocol3
)

// protocolStatement is the kind of statement by which a network gives its Protocol, if it has signed no treaty since it upgraded.
const protocolStatement = "protocol"

// StatedProtocol returns the highest version that home or a member has signed for. That comes with its other documents, by link, relay
// or drive, so a middleman can delay the news of an upgrade and cannot take it back. A member also speaks the version before its own.
func (s *State) StatedProtocol(network string) Protocol {
	stated := Protocol2
	if s.IsAdmitted(network) {
		stated = Protocol3 // no earlier release could have asked to join
	}
	for _, e := range s.byKind[kindSignature] {
		if e.Anchor == s.members[network] {
			stated = max(stated, e.body.(*vote).Protocol)
		}
	}
	for _, st := range s.Statements(protocolStatement) {
		var p Protocol
		if st.Shared && st.Network == network && wire.Unmarshal(st.Body, &p) == nil {
			stated = max(stated, p)
		}
	}
	return stated
}

// ProtocolWith returns the version that home and a member have agreed: the lower of theirs.
func (s *State) ProtocolWith(member string) Protocol {
	return min(LatestProtocol, s.StatedProtocol(member))
}

// PartnersBefore returns, sorted, the partners that have yet to state a version.
// What a relay may pass to any member must be safe for them to read.
func (s *State) PartnersBefore(p Protocol) []string {
	return slices.DeleteFunc(slices.Clone(s.partners), func(partner string) bool { return s.StatedProtocol(partner) >= p })
}

// OwesUpgrade reports whether partners have yet to be told that home speaks LatestProtocol.
func (s *State) OwesUpgrade() bool {
	return len(s.partners) > 0 && s.StatedProtocol(s.Home()) < LatestProtocol
}

// StateUpgrade returns the statement that tells them, if home OwesUpgrade.
func (s *State) StateUpgrade(id *trust.Identity) []Document {
	if !s.OwesUpgrade() {
		return nil
	}
	return []Document{NewStatement(id, protocolStatement, wire.MustMarshal(LatestProtocol), true)}
}
