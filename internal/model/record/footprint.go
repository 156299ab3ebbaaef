package record

// About what a teller takes besides its row, with its places in the tables; and what the first of a witness or source adds.
const tellerBytes, witnessBytes = 240, 28

// charge counts a new teller's memory, which is never freed. The caller holds the lock.
func charge(t *Teller) {
	fresh := int(tellers.sources.count+tellers.witnesses.count) - len(tellers.sourceBytes)
	tellers.sourceBytes = append(tellers.sourceBytes, make([]int64, fresh)...)
	bytes := int64(tellerBytes + len(t.row) + fresh*witnessBytes)
	tellers.bytes[t.Network] += bytes
	tellers.sourceBytes[t.SourceIndex] += bytes
}

// Footprint returns about how much of this process's memory a source's tellers take or, with no source, a whole network's.
func Footprint(network, source string) int64 {
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	if source == "" {
		return tellers.bytes[network]
	}
	if s := tellers.sources.find(hashOf(network, source, ""), func(u *Teller) bool { return u.Source == source && u.Network == network }); s.after != 0 {
		return tellers.sourceBytes[TellerAt(s.after-1).SourceIndex]
	}
	return 0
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
