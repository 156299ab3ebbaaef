package verdict

import (
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// A Forged network is one in which a stolen key has signed two histories. Its claims count as an overdrawn network's
// do, but for those of the eras that it has begun since it retired that key. Its revocations count.
type Forged struct {
	Network string
	Sound   []record.Era // in order
}

// Compare orders networks by name.
func (f Forged) Compare(network string) int { return strings.Compare(f.Network, network) }

// MayBeForged reports whether a claim is of such a network, and of no era that is sound.
func (p *Policy) MayBeForged(c *Claim) bool {
	i, forged := slices.BinarySearchFunc(p.Forged, c.Teller.Network, Forged.Compare)
	if !forged {
		return false
	}
	_, sound := slices.BinarySearch(p.Forged[i].Sound, c.Stamp.Era)
	return !sound
}

// barForged gives those claims the standing of an overdrawn network's, and returns that if there are any.
func barForged(h *evaluation) (some standing) {
	for i := range h.claims {
		if h.policy.MayBeForged(&h.claims[i]) {
			h.standings[i], some = h.standings[i]|isOverdrawn, isOverdrawn
		}
	}
	return some
}
