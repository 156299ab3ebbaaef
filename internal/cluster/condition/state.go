package condition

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
	Moved
)

func (s State) String() string {
	names := [...]string{"ready", "copying", "starting", "recovering", "moved"}
	if int(s) >= len(names) {
		return "unknown"
	}
	return names[s]
}

// Counts reports whether a replica is part of majorities, or is about to be.
func (s State) Counts() bool { return s < Recovering }
