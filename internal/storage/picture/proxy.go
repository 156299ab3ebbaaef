package picture

import (
	"slices"

	"example.org/entente/internal/storage/run"
)

// noteLostReporters counts as reporters the networks for whose lost entries some claims stand.
// If one of those has not signed a link, the loss of its summary must not complete the agreement.
func (m *Member) noteLostReporters(claims []run.Claim) {
	for i := range claims {
		origin, isProxy := claims[i].ProxyOf()
		if isProxy && !slices.Contains(m.Reporters, origin) {
			m.Reporters = append(m.Reporters, origin)
		}
		if isProxy && !claims[i].HomeOnly && !slices.Contains(m.SharedReporters, origin) {
			m.SharedReporters = append(m.SharedReporters, origin)
		}
	}
}
