package metadata

import (
	"slices"

	"example.org/entente/internal/platform/trust"
)

// StartingDocuments returns those from which it follows where home's nodes are, who is let in or shut out, and what may cross to whom.
func (s *State) StartingDocuments() []Document {
	anyones := []string{trust.KindRotation, kindRetirement, kindShare, kindDecline}
	homes := append([]string{trust.KindCredential, kindMap, kindSettled, kindRepair, kindRepairStep, kindAddresses, kindSite, kindSignOn, kindClusterVersion}, revocationKinds...)
	arrivals := arrivalMemos(s)
	return s.documents(func(h Held) bool {
		return arrivals[h.ID] || h.OfTreaty() || slices.Contains(anyones, h.Kind) || h.Anchor == s.home && (slices.Contains(homes, h.Kind) || controlKinds[h.Kind] != "")
	})
}
