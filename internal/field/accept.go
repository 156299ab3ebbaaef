package field

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"entente/client"
	"entente/internal/intake"
)

// A Message is an observation that is handed to the agent.
type Message struct {
	client.Observation
	// Key, if set, makes handing the same report over again harmless, among the last keysKept keys.
	Key string
}

// Check says why the network would never save the message.
func (m *Message) Check() error {
	if m.Key != "" {
		if err := intake.CheckName("key", m.Key, intake.MaxName); err != nil {
			return err
		}
	}
	return m.Observation.Check()
}

// Accepted is what became of a Message.
type Accepted struct {
	Seq uint64 `json:"seq,omitempty"`
	// Again says that this key came with this report before, so nothing was added.
	Again bool `json:"again,omitempty"`
}

const keysKept = 100_000

// Accept puts messages in the outbox, all or none. When it returns they are on
// the disk, and the agent answers for them.
func (a *Agent) Accept(messages ...Message) ([]Accepted, error) {
	for i := range messages {
		if err := messages[i].Check(); err != nil {
			return nil, err
		}
	}
	all := make([]Accepted, len(messages))
	err := a.outbox.change(func(t *txn) error {
		for i, m := range messages {
			all[i] = a.accept(t, m, t.now, func(*client.Entry) {})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	a.accepted.Raise()
	return all, nil
}

// accept enters a checked message, which came when the steady clock read at. date may loosen how its entry is dated.
func (a *Agent) accept(t *txn, m Message, at time.Time, date func(*client.Entry)) Accepted {
	var key []byte
	if m.Key != "" {
		// A producer that restarts may count from 1 again, so a key alone proves nothing.
		key = append([]byte(m.Key), digestOf(m.Observation)...)
		if seq := t.get(keysTable, key); seq != nil {
			return Accepted{binary.BigEndian.Uint64(seq), true}
		}
	}
	m.Seq, m.Witness = 0, witnessName(t.Witness, m.Witness)
	t.withdrawInherited(&a.outbox.inherited, &m.Observation)
	e := t.State.Enter(&m.Observation, at)
	date(&e)
	if t.enqueue(&e); key != nil {
		t.rememberKey(key, number(e.Seq))
	}
	return Accepted{Seq: e.Seq}
}

// digestOf covers all that a producer says of a report.
func digestOf(o client.Observation) []byte {
	o.Seq, o.Dated = 0, false
	sum := sha256.Sum256((&client.Batch{Observations: []client.Observation{o}}).AppendCompact(nil))
	return sum[:16]
}

func (t *tables) rememberKey(key, seq []byte) {
	if oldest := t.push(keyOrderTable, key, keysKept); oldest != nil {
		t.remove(keysTable, oldest)
	}
	t.put(keysTable, key, seq)
}

// witnessName joins names. One that would be too long ends in a digest of the whole.
func witnessName(outer, inner string) string {
	name := outer + inner
	if outer != "" && inner != "" {
		name = outer + " " + inner
	}
	if len(name) <= intake.MaxName {
		return name
	}
	digest := fmt.Sprintf("~%.8x", sha256.Sum256([]byte(name)))
	return strings.ToValidUTF8(name[:intake.MaxName-len(digest)], "") + digest
}
