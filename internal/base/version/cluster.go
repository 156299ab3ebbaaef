package version

import "fmt"

// A network runs at one cluster version, which fixes the calls between its nodes, what they store, and the rule that gives its verdicts.
// A program serves the version before its own too, so that nodes can be upgraded one at a time. See docs/cluster-versions.md.
const (
	// First is the version of a network that has never raised its own. It is that of release 0.5.0, which a network enters by one stop.
	First = 6

	Oldest = 6 // the earliest that this program serves
	Newest = 6 // and the latest
)

// Check says why this program cannot run a network that is at a cluster version.
func Check(inForce int) error {
	switch {
	case inForce > Newest:
		return fmt.Errorf("the network is at cluster version %d, and this program serves none after %d; start the newer program", inForce, Newest)
	case inForce < Oldest:
		return fmt.Errorf("the network is at cluster version %d, and this program serves none before %d; upgrade one release at a time, and run 'entente upgrade finish' after each", inForce, Oldest)
	}
	return nil
}
