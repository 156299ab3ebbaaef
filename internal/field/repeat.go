package field

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/paho"
)

// deliveriesKept is half the range of packet ids. It cannot be just inFlight,
// because some brokers send far more than they were asked to.
const deliveriesKept = 1 << 15

func digestOfMessage(p *paho.Publish) [sha256.Size]byte {
	return sha256.Sum256(append([]byte(p.Topic+"\x00"), p.Payload...))
}

// redelivered reports whether the broker has sent this packet before, and notes it if not. A broker
// says when it may have, unless it has itself gone back to a saved queue, which it then sends as a backlog.
func (t *txn) redelivered(p *paho.Publish, backlog bool) bool {
	if p.QoS == 0 {
		return false
	}
	// A broker reuses packet ids, and a sensor repeats itself. Only a delivery from
	// this turn of the ids is the same message.
	id, digest := number(uint64(p.PacketID)), digestOfMessage(p)
	if last := t.get(deliveriesTable, id); (backlog || p.Duplicate()) && bytes.HasSuffix(last, digest[:]) && t.Deliveries-binary.BigEndian.Uint64(last) < deliveriesKept {
		return true
	}
	t.Deliveries++
	t.put(deliveriesTable, id, slices.Concat(number(t.Deliveries), digest[:]))
	return false
}

// A retention is what to make of a message, given that a bridge between brokers
// sends each topic's retained message again whenever it reconnects.
type retention int

const (
	news     retention = iota
	ofAnyAge           // it may be news, or may have been retained long ago
	replayed
	cleared // it only empties the topic
)

// restateAfter is how often an unchanged retained message is taken. It may be a sensor that still
// sees its hazard. It has no earliest time, so if it is only a bridge it can earn no all-clear.
const restateAfter = 10 * time.Minute

type retained struct {
	Digest    []byte    `json:"digest"`
	At        time.Time `json:"at"`
	Overtaken bool      `json:"overtaken"` // by a message that was not retained
}

func (t *txn) retention(p *paho.Publish) retention {
	sum := sha256.Sum256([]byte(p.Topic))
	topic, last := string(sum[:16]), retained{}
	t.getJSON(retainedTable, topic, &last)
	if !p.Retain {
		if last.Digest != nil && !last.Overtaken {
			last.Overtaken = true
			t.putJSON(retainedTable, topic, last)
		}
		return news
	}
	digest := digestOfMessage(p)
	same := bytes.Equal(last.Digest, digest[:])
	if same && (last.Overtaken || t.now.Sub(last.At).Abs() < restateAfter) {
		return replayed
	}
	switch t.putJSON(retainedTable, topic, retained{Digest: digest[:], At: t.now}); {
	case len(p.Payload) == 0:
		return cleared
	case same || last.Digest == nil:
		return ofAnyAge
	}
	return news
}
