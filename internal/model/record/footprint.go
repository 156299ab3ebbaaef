package record

// About what a teller takes besides its names, with its places in the tables; and what the first of a witness or source adds.
const (
	tellerBytes  = 320
	witnessBytes = 120
	sourceBytes  = 180
)

// charge counts a new teller's memory, which is never freed. The caller holds the lock.
func charge(t *Teller, newSources, newWitnesses int) {
	if tellers.bytes == nil {
		tellers.bytes = map[[2]string]int64{}
	}
	bytes := int64(tellerBytes + len(t.row) + newSources*sourceBytes + newWitnesses*(witnessBytes+len(t.Source)+len(t.WitnessName)))
	if tellers.bytes[[2]string{t.Network}] += bytes; t.Source != "" {
		tellers.bytes[[2]string{t.Network, t.Source}] += bytes
	}
}

// Footprint returns about how much of this process's memory a source's tellers take or, with no source, a whole network's.
func Footprint(network, source string) int64 {
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	return tellers.bytes[[2]string{network, source}]
}

// InternIf is Intern, but returns nil for a new teller unless there is room for it.
func InternIf(room func() bool, network, source, boot, authority, level string) *Teller {
	if table := tellers.byHash.Load(); table != nil {
		var buf [128]byte
		if found, _ := table.find(network, string(AppendTellerNames(buf[:0], source, boot, authority, level))); found != nil {
			return found.teller
		}
	}
	if !room() {
		return nil
	}
	return Intern(network, source, boot, authority, level)
}
