package field

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"go.etcd.io/bbolt"

	"entente/client"
	"entente/internal/intake"
	"entente/internal/uptime"
)

// An outbox is a client.Outbox in a folder.
type outbox struct {
	*folder
	uptime func() uptime.Reading
	wall   func() time.Time

	now    time.Time // the steady clock, during a transaction of change
	oldest [][]byte  // the keys of the entries that Oldest last returned
}

// memory is all that the device remembers. The boot lasts as long as the folder,
// so that each report replaces the one before it even across a reboot while offline.
type memory struct {
	State client.State `json:"state"`
	Clock clock        `json:"clock"`
}

// change runs do on the state, with the clock brought up to date.
func (o *outbox) change(do func(*bbolt.Tx, *client.State) ([]client.Entry, error)) error {
	return o.update(func(tx *bbolt.Tx) error {
		var m memory
		if err := getMeta(tx, "device", &m); err != nil {
			return err
		}
		before, waiting := m.State, tx.Bucket(outboxBucket)
		first, _ := waiting.Cursor().First()
		machineBoot := m.Clock.Uptime.Boot
		m.Clock.advance(o.uptime(), o.wall(), first == nil, &m.State.Token)
		o.now = m.Clock.Reads
		entries, err := do(tx, &m.State)
		if err != nil {
			return err
		}
		if len(entries) == 0 && m.State == before && m.Clock.Uptime.Boot == machineBoot {
			return errUnchanged
		}
		for i := range entries {
			if _, err := push(waiting, encodeEntry(&entries[i])); err != nil {
				return err
			}
		}
		return putMeta(tx, "device", m)
	})
}

// Update implements client.Outbox.
func (o *outbox) Update(change func(*client.State) []client.Entry) error {
	return o.change(func(_ *bbolt.Tx, s *client.State) ([]client.Entry, error) { return change(s), nil })
}

// Oldest implements client.Outbox. An entry that the disk has damaged is set aside
// as refused, so that it does not hold up the rest.
func (o *outbox) Oldest(limit int) (entries []client.Entry, err error) {
	const mostBytes = 8 << 20
	o.oldest = nil
	err = o.update(func(tx *bbolt.Tx) error {
		var damaged [][]byte
		c, size := tx.Bucket(outboxBucket).Cursor(), 0
		for key, value := c.First(); key != nil && len(entries) < limit && size < mostBytes; key, value = c.Next() {
			if e, err := readEntry(value); err != nil {
				damaged = append(damaged, bytes.Clone(key))
			} else {
				entries, o.oldest, size = append(entries, e), append(o.oldest, bytes.Clone(key)), size+len(value)
			}
		}
		if damaged == nil {
			return errUnchanged
		}
		for _, key := range damaged {
			if err := setAside(tx, key, "damaged on this device's disk"); err != nil {
				return err
			}
		}
		return nil
	})
	return entries, err
}

// Settle implements client.Outbox.
func (o *outbox) Settle(results []client.Result) error {
	return o.update(func(tx *bbolt.Tx) (err error) {
		for i := 0; i < len(results) && err == nil; i++ {
			if results[i].Saved() {
				err = tx.Bucket(outboxBucket).Delete(o.oldest[i])
			} else if !results[i].Retry {
				err = setAside(tx, o.oldest[i], results[i].Error)
			}
		}
		return err
	})
}

// encodeEntry spells an entry as a compact batch of one, and then its CRC-32. The
// database has no checksums, and a changed byte would be signed as the source's word.
func encodeEntry(e *client.Entry) []byte {
	b := client.Batch{Observations: []client.Observation{e.Observation}}
	b.Boot, b.Steady, b.TimeToken, b.TimeTokenAt = e.Boot, e.Steady, e.Token.Text, e.Token.At
	value := b.AppendCompact(nil)
	return binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value))
}

func readEntry(value []byte) (e client.Entry, err error) {
	end := len(value) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(value[end:]) != crc32.ChecksumIEEE(value[:end]) {
		return e, errors.New("wrong checksum")
	}
	r, err := intake.ReadCompact(value[:end])
	if err != nil {
		return e, err
	}
	e = client.Entry{Boot: r.Boot, Steady: r.Steady, Token: client.TimeToken{Text: r.TimeToken, At: r.TimeTokenAt}}
	err = r.Next(&e.Observation)
	return e, err
}

// A Refusal is a report that will never be saved as it is. The agent keeps it for a person to see.
type Refusal struct {
	Reason string `json:"reason"`
	Report string `json:"report"`
}

// setAside moves an entry from the outbox to the refusals.
func setAside(tx *bbolt.Tx, key []byte, reason string) error {
	value := tx.Bucket(outboxBucket).Get(key)
	report := fmt.Appendf(nil, "%q", value)
	if e, err := readEntry(value); err == nil {
		report, _ = json.Marshal(e.Observation) // it was checked when it was accepted
	}
	text, _ := json.Marshal(Refusal{reason, string(report)}) // strings always encode
	if _, err := push(tx.Bucket(refusedBucket), text); err != nil {
		return err
	}
	return tx.Bucket(outboxBucket).Delete(key)
}
