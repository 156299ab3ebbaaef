package fieldagent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/uptime"
)

// An outbox is a folder with the device's clocks.
type outbox struct {
	*folder
	uptime   func() uptime.Reading
	wall     func() time.Time
	hardware func() map[string][]string

	now time.Time // the steady clock, during a transaction of change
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

	// OldToken is the time token that the device held when its boot began.
	OldToken string `json:"old_token,omitzero"`
	// DatesApart is false in a boot that format 2 began. Sensors' dated reports are in that boot itself, where their next must replace them.
	DatesApart bool `json:"dates_apart,omitzero"`
	// Pool stands for the reports of a folder of format 1 that listened to a broker. If it is not Pooled, it is only a boot that may be theirs.
	Pool word `json:"pool,omitzero"`

	// Forgotten is the highest number that may be saved on a fact whose words do not say so. It means nothing until Numbered.
	Forgotten uint64 `json:"forgotten,omitzero"`
	// ForgottenBy is the latest that such a report was made. If it is zero, that is the next transaction.
	ForgottenBy time.Time `json:"forgotten_by,omitzero"`
	Numbered    bool      `json:"numbered,omitzero"`

	Spare spare `json:"spare,omitzero"`

	counts
}

// counts are the parts of memory that change without any table.
type counts struct {
	// Waiting entries have places from First to Last.
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	Waiting int    `json:"waiting"`
	// Reports with numbers up to Settled are saved or refused. Those up to FormerSeq were another source's.
	Settled   uint64 `json:"settled"`
	FormerSeq uint64 `json:"former_seq,omitzero"`

	Lost         uint64 `json:"lost,omitzero"`    // reports, to damage
	Dropped      uint64 `json:"dropped,omitzero"` // messages, by the broker
	RefusedBytes int    `json:"refused_bytes,omitzero"`

	Deliveries uint64    `json:"deliveries"` // from the broker, ever
	Repeats    uint64    `json:"repeats"`    // of those, the ones that it had sent before
	Numbering  numbering `json:"numbering"`
}

// A txn is a transaction with the device's memory at hand, and its clock brought up to date.
type txn struct {
	*tables
	memory
	now, wall time.Time
	committed uint64 // Last, as the transaction found it

	// What the broker's messages have brought in this transaction:
	aside    string          // a boot for those in doubt
	doubtful map[string]bool // the topics that have used it
	suspects bool
	dropped  int

	terms *treaty.Treaty // once isClear has read it
}

func (o *outbox) change(do func(*txn) error) error {
	return o.update(func(in *tables) error {
		t := &txn{tables: in, wall: o.wall()}
		t.getJSON(metaTable, memoryKey, &t.memory)
		before := t.memory
		t.committed = t.Last
		t.Clock.advance(o.uptime(), t.wall, t.Waiting == 0, &t.State.Token)
		t.now, o.now = t.Clock.Reads, t.Clock.Reads
		t.relateOldBoots()
		if t.settleIn(o); !t.Numbered {
			t.numberOldWords(before.Clock.Reads)
		}
		if t.ForgottenBy.IsZero() {
			t.ForgottenBy = slices.MaxFunc([]time.Time{t.now, t.wall, before.Clock.Reads}, time.Time.Compare)
		}
		if err := do(t); err != nil || t.err != nil || !t.changed && t.State == before.State && t.counts == before.counts {
			return err
		}
		// A disk with no room for the copy accepts nothing, but must still let the outbox drain.
		if err := t.keepSpare(o.folder); err != nil && t.Waiting > before.Waiting {
			return err
		}
		t.putJSON(metaTable, memoryKey, t.memory)
		return nil
	})
}

// look is change for a caller that can go on if nothing is written, as on a full disk.
func (o *outbox) look(do func(*txn) error) error {
	seen := false
	err := o.change(func(t *txn) error {
		seen = false
		err := do(t)
		seen = err == nil && t.err == nil
		return err
	})
	if seen {
		return nil
	}
	return err
}

func (t *txn) enqueue(e *client.Entry) {
	t.Last, t.Waiting = t.Last+1, t.Waiting+1
	t.bucket(outboxTable).FillPercent = 1 // nothing is ever put between two entries
	t.put(outboxTable, number(t.Last), encodeEntry(e))
}

// entry reads a value of the outbox, whose checksum has held.
func (t *txn) entry(value []byte) client.Entry {
	e, err := readEntry(value)
	if err != nil {
		t.fail(errDamaged)
	}
	return e
}

// encodeEntry spells an entry as the milliseconds that it may have waited, and then a compact batch of one.
func encodeEntry(e *client.Entry) []byte {
	b := client.Batch{Observations: []client.Observation{e.Observation}}
	b.Boot, b.Steady, b.TimeToken, b.TimeTokenAt = e.Boot, e.Steady, e.Token.Text, e.Token.At
	b.Accuracy = e.Accuracy.Seconds()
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
	e.Accuracy = time.Duration(r.Accuracy * float64(time.Second))
	err = r.Next(&e.Observation)
	return e, err
}
