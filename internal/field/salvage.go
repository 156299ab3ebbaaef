package field

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"entente/internal/host"
)

// damagedName is where the last damaged database is kept.
const damagedName = databaseName + ".damaged"

// salvage replaces a damaged database with one that has every value which is still
// whole. Free pages yield values that were deleted too, and that is harmless: a
// report that is sent again keeps its id.
func (f *folder) salvage() error {
	file, err := os.ReadFile(f.path(databaseName))
	if err != nil {
		return err
	}
	found := findEnvelopes(file)
	var member membership
	// The copy is written after the database, so it is the older only after a crash.
	copied, _ := os.ReadFile(f.path(membershipName))
	if json.Unmarshal(found[metaTable][membershipKey].value, &member) != nil && json.Unmarshal(copied, &member) != nil {
		return fmt.Errorf("%s is damaged, and no enrolment can be read from it; move the folder aside and enrol again", f.path(databaseName))
	}
	var m memory
	remembered := found[metaTable][memoryKey]
	_ = json.Unmarshal(remembered.value, &m) // without it, the device starts afresh

	if err := host.WriteFile(host.Dir(f.dir), damagedName, file); err != nil {
		return err
	}
	return f.replace(func(t *tables) {
		first, waited := max(m.First, member.First), m.Waiting
		m.Waiting = 0
		for of, envelopes := range found {
			for _, key := range slices.Sorted(maps.Keys(envelopes)) {
				e := envelopes[key]
				if tableID(of) == outboxTable {
					n := binary.BigEndian.Uint64(e.key)
					entry, err := readEntry(e.value)
					if n < first || err != nil {
						continue
					}
					// The clock may have been set since the memory that survives.
					entry.Steady = entry.Steady && e.commit <= remembered.commit
					e.value = encodeEntry(&entry)
					m.Waiting, m.Last, m.State.Seq = m.Waiting+1, max(m.Last, n), max(m.State.Seq, entry.Seq)
				}
				t.put(tableID(of), e.key, e.value)
			}
		}
		m.First, m.Last = first, max(m.Last, first)
		t.putJSON(metaTable, membershipKey, member)
		t.putJSON(metaTable, memoryKey, m)
		t.notify(time.Now(), "this device's disk damaged the outbox, which was rebuilt; %d waiting reports were saved from it, and about %d were lost. The damaged file is %s",
			m.Waiting, max(waited-m.Waiting, 0), damagedName)
	})
}

// findEnvelopes returns the newest envelope of each key of each table.
func findEnvelopes(file []byte) (found [len(tableNames)]map[string]envelope) {
	for i := range found {
		found[i] = map[string]envelope{}
	}
	for {
		at := bytes.Index(file, []byte(envelopeMark))
		if at < 0 {
			return found
		}
		e, size := readEnvelope(file[at:])
		if size > 0 && e.commit >= found[e.table][string(e.key)].commit {
			found[e.table][string(e.key)] = e
		}
		file = file[at+max(size, 1):]
	}
}
