package logstore

// unjoined is an answer of Unjoined for one partition.
type unjoined struct {
	shelved uint64
	thrift  Thrift
	records int
}

// Unjoined returns how many of home's records lie in the spans that Joins would give. It looks only at the partitions that have changed.
func (l *Ledger) Unjoined(thrift Thrift) (records int) {
	for p := range l.partitions {
		part := &l.partitions[p]
		part.mu.Lock()
		if u := &part.unjoined; u.shelved != part.shelved || u.thrift != thrift {
			*u = unjoined{part.shelved, thrift, 0}
			for _, log := range part.logs {
				if log.Log.Origin == l.Home {
					r, _ := thrift.choose(log.pieces)
					u.records += r.Len()
				}
			}
		}
		records += part.unjoined.records
		part.mu.Unlock()
	}
	return records
}
