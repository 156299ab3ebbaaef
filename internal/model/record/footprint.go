package record

import "unsafe"

// About what a teller takes besides its row, with its places in the tables; what the
// first of a witness or source adds; and what the first of an authority does, besides its name.
const tellerBytes, witnessBytes, authorityBytes = 250, 28, 100

// charge counts a teller's memory, once it is among the firsts, and returns that. The caller holds the lock.
func charge(t *Teller) int64 {
	witnesses := int(tellers.sources.count + tellers.witnesses.count)
	bytes := int64(tellerBytes + len(t.row) + (witnesses-tellers.charged)*witnessBytes)
	tellers.sourceBytes = append(tellers.sourceBytes, make([]int64, max(int(t.SourceIndex)+1-len(tellers.sourceBytes), 0))...)
	tellers.charged, tellers.total = witnesses, tellers.total+bytes
	if t.Boot == "" {
		tellers.bootless[t.Network] += bytes
	} else {
		tellers.bytes[t.Network] += bytes
	}
	tellers.sourceBytes[t.SourceIndex] += bytes
	return bytes
}

// Footprint returns about how much of this process's memory a source's tellers take or, with no source, a whole network's.
// A summary names each witness with no boot, and gives way to the records that name it again. So only the larger of those two sets counts.
func Footprint(network, source string) int64 {
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	if source == "" {
		return max(tellers.bytes[network], tellers.bootless[network]) + tellers.networks[network].lasting
	}
	if s := tellers.sources.find(hashOf(network, source, ""), func(u *Teller) bool { return u.Source == source && u.Network == network }); s.after != 0 {
		return tellers.sourceBytes[peek(s.after-1).SourceIndex]
	}
	return 0
}

// BootedFootprint is a network's Footprint without the names that only its summaries give.
func BootedFootprint(network string) int64 {
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	return tellers.bytes[network] + tellers.networks[network].lasting
}

// FootprintOf returns what so many tellers would take that are like those which a network has had.
func FootprintOf(network string, count int64) int64 {
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	n := tellers.networks[network]
	return n.madeBytes / max(n.made, 1) * count
}

// InternIf is Intern, but returns nil for a new teller unless there is room for it.
func InternIf(room func() bool, network, source, boot, authority, level string) *Teller {
	var buf [128]byte
	row := AppendTellerNames(buf[:0], source, boot, authority, level)
	text := unsafe.String(&row[0], len(row))
	tag := tagOf(text)
	if t := Current().find(tag, network, text); t != nil {
		return t
	}
	tellers.mu.Lock()
	t := known(tag, network, text)
	if tellers.mu.Unlock(); t != nil || !room() {
		return t
	}
	return internRow(network, text)
}
