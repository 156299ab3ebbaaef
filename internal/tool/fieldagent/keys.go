package fieldagent

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

// A key is spent only while its report waits or is saved, in the name under which the folder is enrolled.

const keysKept = 100_000

// key returns the message's key in keysTable, or nil. A producer that restarts may count from 1 again, so its key alone proves nothing.
func (m *Message) key() []byte {
	if m.Key == "" {
		return nil
	}
	said := m.Observation
	if m.TypedUntil != "" {
		said.Until = time.Time{}
	}
	return slices.Concat([]byte(m.Key), digestOf(said), []byte(m.TypedUntil))
}

// spentOn returns the number of the report that a key came with, or 0.
func (t *txn) spentOn(key []byte) uint64 {
	if key == nil {
		return 0
	}
	if seq := seqIn(t.get(keysTable, key)); seq > t.FormerSeq {
		return seq
	}
	return 0
}

func seqIn(value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

func (t *tables) rememberKey(key, seq []byte) {
	if oldest := t.push(keyOrderTable, key, keysKept); oldest != nil {
		t.remove(keysTable, oldest)
	}
	t.put(keysTable, key, seq)
}

// freeKeys lets the reports that it picks be handed over again. It empties their keys, since a salvage would bring back deleted ones.
func (t *tables) freeKeys(unsaved func(seq uint64) bool) {
	var keys [][]byte
	for key, value := range t.all(keysTable) {
		if seq := seqIn(value); seq != 0 && unsaved(seq) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	for _, key := range keys {
		t.put(keysTable, key, nil)
	}
}
