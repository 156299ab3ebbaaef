package fieldagent

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"go.etcd.io/bbolt"
)

// upgrade rewrites a database of format 1. That had no envelopes, its entries ended
// in a CRC-32, and its keys said nothing of their reports.
func (f *folder) upgrade() error {
	var member membership
	err := f.withDatabase(note{}, func(db *bbolt.DB, _ *os.File) error {
		return db.View(func(tx *bbolt.Tx) error {
			old := &tables{tx: tx}
			return f.replace(func(t *tables) { member = t.fillFromFormat1(old) })
		})
	})
	if err != nil {
		return fmt.Errorf("upgrade %s: %w", f.path(databaseName), err)
	}
	return f.copyMembership(member)
}

// upgradeFormat2 adds the tables that it lacks. If it had been format 1, its session is that one's boot.
func (t *tables) upgradeFormat2() {
	t.create()
	var m memory
	if t.getJSON(metaTable, memoryKey, &m); m.Session != m.State.Boot && m.Witness == "" {
		if m.Pool.Boot = m.Session; t.hasDeliveryOfFormat1() {
			m.Pool = poolOf(&m)
		}
	}
	m.Numbered = false // it kept no words
	t.putJSON(metaTable, memoryKey, m)
}

// hasDeliveryOfFormat1 looks for the only sign of it that format 2 kept, until each packet id had been used again.
func (t *tables) hasDeliveryOfFormat1() bool {
	const size = 8 + 8 + sha256.Size // its number, its report's, and its digest
	for _, delivery := range t.all(deliveriesTable) {
		if len(delivery) == size {
			return true
		}
	}
	return false
}

func poolOf(m *memory) word {
	return word{Pooled: true, Unread: true, Boot: m.Session, Seq: m.State.Seq, Date: time.Now()}
}

func (t *tables) fillFromFormat1(old *tables) (member membership) {
	each := func(of tableID, do func(key, value []byte)) {
		t.fail(old.bucket(of).ForEach(func(key, value []byte) error { do(key, value); return nil }))
	}
	var m memory
	each(metaTable, func(key, value []byte) {
		switch string(key) {
		case "format":
			return
		case membershipKey:
			t.fail(json.Unmarshal(value, &member))
		case memoryKey:
			t.fail(json.Unmarshal(value, &m))
		}
		t.put(metaTable, key, value)
	})
	each(refusedTable, func(key, value []byte) { t.put(refusedTable, key, value) })

	m.Session, m.Last, m.Deliveries = m.State.Boot, old.bucket(outboxTable).Sequence(), old.bucket(deliveriesTable).Sequence()
	if m.Deliveries > 0 || old.bucket(metaTable).Get([]byte(topicsKey)) != nil {
		m.Pool = poolOf(&m)
	}
	digests := map[string][]byte{} // of the waiting reports, by seq
	each(outboxTable, func(key, value []byte) {
		batch, sum := value[:max(len(value)-crc32.Size, 0)], value[max(len(value)-crc32.Size, 0):]
		e, err := readEntry(append([]byte{0}, batch...))
		if len(sum) < crc32.Size || binary.BigEndian.Uint32(sum) != crc32.ChecksumIEEE(batch) {
			err = errors.New("damaged on this device's disk")
		}
		if err != nil {
			t.push(refusedTable, t.marshal(Refusal{Reason: err.Error(), Report: fmt.Sprintf("%q", value)}), refusalsKept)
			return
		}
		t.put(outboxTable, key, encodeEntry(&e))
		m.Waiting++
		if e.Steady {
			e.ObservedAt = time.Time{} // the agent's own reading, which its producer never gave
		}
		digests[string(number(e.Seq))] = digestOf(e.Observation)
	})
	// A key whose report has left is forgotten: saying a thing twice is safer than dropping another.
	each(keyOrderTable, func(_, key []byte) {
		if seq := old.bucket(keysTable).Get(key); digests[string(seq)] != nil {
			t.rememberKey(slices.Concat(key, digests[string(seq)]), seq)
		}
	})
	each(deliveriesTable, func(packet, mark []byte) { t.put(deliveriesTable, packet, mark) })
	t.putJSON(metaTable, memoryKey, m)
	return member
}
