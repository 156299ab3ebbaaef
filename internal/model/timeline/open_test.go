package timeline

import (
	"testing"

	"example.org/entente/internal/testkit/knownissue"
)

// All three eras truly read alike, and the relay tells one of its partners a time that is an hour ahead.
func TestARelayCannotReverseTheOrderOfNetworksThatNeverMet(t *testing.T) {
	const earlier, later = hour / 4, hour / 2
	floor, related := orderOf(met(n1, 0, p1, 0), met(t1, 0, p1, hour)).Floor(t1, earlier, n1)
	knownissue.Shows(t, "relay-bends-the-order", related && floor > later, "the earlier report is provably later, by %d ms", floor-later)
}
