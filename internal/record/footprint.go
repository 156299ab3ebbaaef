package record

// tellerBytes is about what a teller takes besides its names, with its places in the tables.
const tellerBytes = 450

// charge counts a new teller's memory, which is never freed. The caller holds the lock.
func charge(t *Teller) {
	if tellers.bytes == nil {
		tellers.bytes = map[[2]string]int64{}
	}
	bytes := int64(tellerBytes + len(t.row) + len(t.WitnessName))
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

// InternWithin is Intern, but returns nil for a new teller whose source's Footprint has reached so many bytes.
func InternWithin(most int64, network, source, boot, authority, level string) *Teller {
	if table := tellers.byHash.Load(); table != nil {
		var buf [128]byte
		if found, _ := table.find(network, string(AppendTellerNames(buf[:0], source, boot, authority, level))); found != nil {
			return found.teller
		}
	}
	if Footprint(network, source) >= most {
		return nil
	}
	return Intern(network, source, boot, authority, level)
}
