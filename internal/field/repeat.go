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

// A delivery is stored as its number, whether it may have waited in the broker's queue, and its digest.
const queuedAt = 8

// redelivered reports whether the broker may have sent this packet before, and notes it if not. A broker says
// when it may have, unless it has itself gone back to a saved queue, which it then sends as a backlog.
// It has then gone back to old packet ids too, so a new message can look like one that was never queued.
// If it looks like one that was, and the broker does not flag it, nothing tells the two apart.
func (t *txn) redelivered(p *paho.Publish, backlog, queued bool) bool {
	if p.QoS == 0 {
		return false
	}
	// A broker reuses packet ids, and a sensor repeats itself. Only a delivery from
	// this turn of the ids is the same message.
	id, digest := number(uint64(p.PacketID)), digestOfMessage(p)
	if last := t.get(deliveriesTable, id); bytes.HasSuffix(last, digest[:]) && t.Deliveries-binary.BigEndian.Uint64(last) < deliveriesKept {
		if p.Duplicate() || backlog && last[queuedAt] != 0 {
			return true
		}
	}
	t.Deliveries++
	delivery := slices.Concat(number(t.Deliveries), []byte{0}, digest[:])
	if queued {
		delivery[queuedAt] = 1
	}
	t.put(deliveriesTable, id, delivery)
	return false
}

// A retention is what to make of a message, given that a bridge between brokers
// sends each topic's retained message again whenever it reconnects.
type retention int

const (
	news     retention = iota
	ofAnyAge           // it may be news, or may have been retained long ago
	unseen             // it has not come before, yet may be older than the topic's last message
	replayed
	overtaken // it was retained before, and the topic has said something else since
	cleared   // it only empties the topic
)

// restateAfter is how often an unchanged retained message is taken. It may be a sensor that still
// sees its hazard. It has no earliest time, so if it is only a bridge it can earn no all-clear.
const restateAfter = 10 * time.Minute

// A topicState has the digests of a topic's last message and of its last retained one.
type topicState struct {
	Last     []byte    `json:"last"`
	At       time.Time `json:"at"` // of Last
	Retained []byte    `json:"retained,omitempty"`
}

// retention compares a retained message with its topic's last of either kind, because many bridges
// pass the flag on only when they send a message again. Call note with whether all of it was taken.
func (t *txn) retention(p *paho.Publish) (result retention, note func(taken bool)) {
	sum, digest := sha256.Sum256([]byte(p.Topic)), digestOfMessage(p)
	topic, was := string(sum[:16]), topicState{}
	t.getJSON(retainedTable, topic, &was)
	now, same := topicState{digest[:], t.now, digest[:]}, bytes.Equal(was.Last, digest[:])
	switch {
	case !p.Retain:
		now.Retained = was.Retained
	case len(p.Payload) == 0:
		result = cleared
	case same && t.now.Sub(was.At).Abs() < restateAfter:
		result, now.At = replayed, was.At
	case same:
		result = ofAnyAge
	case was.Retained == nil:
		result = unseen
	case bytes.Equal(was.Retained, digest[:]):
		result = overtaken
	}
	if p.Retain && same && !bytes.Equal(was.Retained, digest[:]) {
		now.Retained = nil // it first came with no flag, so the next that does may have replaced it
	}
	return result, func(taken bool) {
		if !taken {
			now.Last, now.At = was.Last, was.At
		}
		t.putJSON(retainedTable, topic, now)
	}
}
