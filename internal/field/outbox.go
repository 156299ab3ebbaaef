package field

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"entente/client"
	"entente/internal/intake"
	"entente/internal/uptime"
)

// An outbox is a client.Outbox in a folder.
type outbox struct {
	*folder
	uptime   func() uptime.Reading
	wall     func() time.Time
	hardware func() map[string][]string

	now       time.Time // the steady clock, during a transaction of change
	oldest    [][]byte  // the keys of the entries that Oldest last returned
	inherited inheritance
}

func newOutbox(dir string) *outbox {
	return &outbox{folder: &folder{dir: dir}, uptime: uptime.Now, wall: time.Now, hardware: readHardware}
}

const memoryKey = "device"

// memory is what the device remembers besides its tables.
type memory struct {
	State   client.State `json:"state"`
	Clock   clock        `json:"clock"`
	Origin  origin       `json:"origin"`
	Witness string       `json:"witness"` // if the folder is a copy
	Session string       `json:"session"` // names it to a broker

	// Waiting entries have numbers from First to Last. Those up to Inherited are of earlier boots.
	First     uint64 `json:"first"`
	Inherited uint64 `json:"inherited"`
	Last      uint64 `json:"last"`
	Waiting   int    `json:"waiting"`

	Deliveries uint64 `json:"deliveries"` // from the broker, ever
	Repeats    uint64 `json:"repeats"`    // of those, the ones that it had sent before
}

// A txn is a transaction with the device's memory at hand, and its clock brought up to date.
type txn struct {
	*tables
	memory
	now, wall time.Time
}

func (o *outbox) change(do func(*txn) error) error {
	return o.update(func(in *tables) error {
		t := &txn{tables: in, wall: o.wall()}
		t.getJSON(metaTable, memoryKey, &t.memory)
		before := t.memory
		t.Clock.advance(o.uptime(), t.wall, t.Waiting == 0, &t.State.Token)
		t.now, o.now = t.Clock.Reads, t.Clock.Reads
		t.settleIn(o)
		if err := do(t); err != nil || !t.changed && t.State == before.State && t.Deliveries == before.Deliveries && t.Repeats == before.Repeats {
			return err
		}
		t.putJSON(metaTable, memoryKey, t.memory)
		return nil
	})
}

func (t *txn) enqueue(e *client.Entry) {
	t.Last, t.Waiting = t.Last+1, t.Waiting+1
	t.bucket(outboxTable).FillPercent = 1 // nothing is ever put between two entries
	t.put(outboxTable, number(t.Last), encodeEntry(e))
}

// entry reads a value of the outbox, whose checksum has held.
func (t *txn) entry(value []byte) client.Entry {
	e, err := readEntry(value)
	t.fail(err)
	return e
}

// Update implements client.Outbox.
func (o *outbox) Update(change func(*client.State) []client.Entry) error {
	return o.change(func(t *txn) error {
		for _, e := range change(&t.State) {
			t.enqueue(&e)
		}
		return nil
	})
}

// Oldest implements client.Outbox.
func (o *outbox) Oldest(limit int) (entries []client.Entry, err error) {
	const mostBytes = 8 << 20
	err = o.change(func(t *txn) error {
		size := 0
		entries, o.oldest = nil, nil
		for key, value := range t.all(outboxTable) {
			if len(entries) == limit || size >= mostBytes {
				return nil
			}
			entries, o.oldest, size = append(entries, t.entry(value)), append(o.oldest, bytes.Clone(key)), size+len(value)
		}
		if len(entries) != t.Waiting {
			return errDamaged // a page hides some
		}
		return nil
	})
	return entries, err
}

// Settle implements client.Outbox.
func (o *outbox) Settle(results []client.Result) error {
	return o.change(func(t *txn) error {
		for i, r := range results {
			value := t.get(outboxTable, o.oldest[i])
			if r.Retry || value == nil {
				continue
			}
			if !r.Saved() {
				t.refuse(Refusal{Reason: r.Error, Report: string(t.marshal(t.entry(value).Observation))})
			}
			for _, warning := range r.Warnings {
				t.notify(t.wall, "report %d was saved, but: %s", t.entry(value).Seq, warning)
			}
			t.remove(outboxTable, o.oldest[i])
			t.Waiting--
		}
		t.First = t.Last + 1
		for key := range t.all(outboxTable) {
			t.First = binary.BigEndian.Uint64(key)
			break
		}
		return nil
	})
}

// encodeEntry spells an entry as the milliseconds that it may have waited, and then a compact batch of one.
func encodeEntry(e *client.Entry) []byte {
	b := client.Batch{Observations: []client.Observation{e.Observation}}
	b.Boot, b.Steady, b.TimeToken, b.TimeTokenAt = e.Boot, e.Steady, e.Token.Text, e.Token.At
	return b.AppendCompact(binary.AppendUvarint(nil, uint64(e.Waited.Milliseconds())))
}

func readEntry(value []byte) (e client.Entry, err error) {
	waited, size := binary.Uvarint(value)
	if size <= 0 {
		return e, errors.New("an entry is cut short")
	}
	r, err := intake.ReadCompact(bytes.Clone(value[size:]))
	if err != nil {
		return e, err
	}
	e = client.Entry{Boot: r.Boot, Steady: r.Steady, Token: client.TimeToken{Text: r.TimeToken, At: r.TimeTokenAt}, Waited: time.Duration(waited) * time.Millisecond}
	err = r.Next(&e.Observation)
	return e, err
}
