package field

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/bbolt"

	"entente/client"
	"entente/internal/intake"
)

// A Message is an observation that is handed to the agent.
type Message struct {
	client.Observation
	// Key, if set, makes handing it over again harmless, among the last keysKept keys.
	Key string

	late     bool      // it may have waited anywhere for any time, so no token predates it
	delivery *delivery // if it came by MQTT
}

const (
	keysKept = 100_000
	// deliveriesKept is half the range of packet ids. It cannot be just inFlight,
	// because some brokers send far more than they were asked to.
	deliveriesKept = 1 << 15
)

// A delivery identifies a message among those that a broker has in flight.
type delivery struct {
	packet uint16
	digest [32]byte
	again  bool // the broker says that it may have sent it before
}

// Accept puts messages in the outbox, all or none, and returns the seq of each.
// When it returns they are on the disk, and the agent answers for them.
func (a *Agent) Accept(messages ...Message) ([]uint64, error) {
	for i := range messages {
		if err := messages[i].Check(); err != nil {
			return nil, err
		}
		if key := messages[i].Key; key != "" {
			if err := intake.CheckName("key", key, intake.MaxName); err != nil {
				return nil, err
			}
		}
	}
	seqs := make([]uint64, len(messages))
	err := a.outbox.change(func(tx *bbolt.Tx, s *client.State) (entries []client.Entry, _ error) {
		for i, m := range messages {
			if known := m.recall(tx); known != nil {
				seqs[i] = binary.BigEndian.Uint64(known)
				continue
			}
			m.Seq = 0
			e := s.Enter(&m.Observation, a.outbox.now)
			if m.late {
				e.Token = client.TimeToken{}
			}
			seqs[i], entries = e.Seq, append(entries, e)
			if err := m.remember(tx); err != nil {
				return nil, err
			}
		}
		return entries, nil
	})
	if err != nil {
		return nil, err
	}
	a.accepted.Raise()
	return seqs, nil
}

// recall returns the seq that the message was given before, or nil if it is new.
func (m *Message) recall(tx *bbolt.Tx) []byte {
	if m.Key != "" {
		return tx.Bucket(keysBucket).Get([]byte(m.Key))
	}
	if d := m.delivery; d != nil && d.again {
		// A broker reuses packet ids, and a sensor repeats itself. Only a delivery from
		// this turn of the ids is the same message.
		marks := tx.Bucket(deliveriesBucket)
		mark := marks.Get(number(uint64(d.packet)))
		if mark != nil && marks.Sequence()-binary.BigEndian.Uint64(mark) < deliveriesKept && bytes.HasSuffix(mark, d.digest[:]) {
			return mark[8:]
		}
	}
	return nil
}

func (m *Message) remember(tx *bbolt.Tx) error {
	if m.Key != "" {
		keys, order := tx.Bucket(keysBucket), tx.Bucket(keyOrderBucket)
		n, err := push(order, []byte(m.Key))
		if err != nil {
			return err
		}
		if old := order.Get(number(n - keysKept)); old != nil {
			if err := keys.Delete(old); err != nil {
				return err
			}
			if err := order.Delete(number(n - keysKept)); err != nil {
				return err
			}
		}
		return keys.Put([]byte(m.Key), number(m.Seq))
	}
	if d := m.delivery; d != nil {
		marks := tx.Bucket(deliveriesBucket)
		n, err := marks.NextSequence()
		if err != nil {
			return err
		}
		return marks.Put(number(uint64(d.packet)), bytes.Join([][]byte{number(n), number(m.Seq), d.digest[:]}, nil))
	}
	return nil
}

// forgetDeliveries is for a broker that has lost the session, and numbers its packets anew.
func (a *Agent) forgetDeliveries() error {
	return a.outbox.update(func(tx *bbolt.Tx) error {
		marks := tx.Bucket(deliveriesBucket)
		return marks.SetSequence(marks.Sequence() + deliveriesKept)
	})
}
