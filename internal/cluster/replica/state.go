// Package replica decides when a store may be believed about a partition. It is pure: the store tells a Set
// what has happened, and the Set says what State each replica is then in.
//
//	Starting ──Start──▶ Ready ──a new map──▶ Copying ──FinishCopy──▶ Ready
//	any state ──Suspect──▶ Recovering ──Recover──▶ Copying, or Ready under a first map
//
// A replica that a map has taken away is deleted between BeginDrop and Release.
//
// Two invariants make it enough to read from any majority.
//
//   - A replica that is not Recovering holds all that it has ever acknowledged.
//   - A replica that has copied for a map holds all that was saved under earlier maps, and no more can be saved under those.
//
// Both are restored from Sources: peers with whose frontier the store has wholly caught up. The second is true only of the machines
// that were asked. So when stores move to new addresses, a replica is Copying again for a map that has not settled since.
package replica

// A State says how far one store may be believed about one partition.
type State uint8

// The states of a replica. Only a Ready one answers; the others pass calls on. Where several apply, the last of them does.
const (
	// Ready holds all that it has acknowledged, and all that was saved under earlier maps.
	Ready State = iota
	// Copying has yet to take what was saved under earlier maps. It counts toward the majority of a new write.
	Copying
	// Starting has yet to catch up with the replicas in reach since its process started.
	Starting
	// Recovering may lack something that it acknowledged, so it counts toward no majority.
	Recovering
	// Moved runs at an address that is no longer its own, or on a site that has been superseded.
	// That follows from the network's documents alone, so a Set never returns it.
	Moved
)

// Counts reports whether a replica is part of majorities, or is about to be.
func (s State) Counts() bool { return s < Recovering }
