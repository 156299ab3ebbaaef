package fieldagent

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/paho"
)

// A novelty is what to make of a message, given that brokers and bridges send messages again.
type novelty int

const (
	news      novelty = iota
	ofAnyAge          // it is its topic's last word, but may have been retained long ago
	doubtful          // it may be older than its topic's last word
	overtaken         // it is doubtful, and the very message that was retained before that word
	replayed          // it has come before
	cleared           // it only empties the topic
)

// deliveriesKept is half the range of packet ids. It cannot be just inFlight,
// because some brokers send far more than they were asked to.
const deliveriesKept = 1 << 15

func digestOfMessage(p *paho.Publish) [sha256.Size]byte {
	return sha256.Sum256(append([]byte(p.Topic+"\x00"), p.Payload...))
}

// A delivery is stored as its number, whether it may have waited in the broker's queue, and its digest.
const queuedAt = 8

// delivered says whether the broker has sent this packet before, and notes it if not. A broker flags
// what it may have, unless it has itself gone back to a saved queue, which it then sends as a backlog.
// It has then gone back to old packet ids too, so a new message can look like an old one.
func (t *txn) delivered(a *arrival, queued bool) novelty {
	p, backlog := a.Packet, a.after == nil
	if p.QoS == 0 {
		return news
	}
	id, digest := number(uint64(p.PacketID)), digestOfMessage(p)
	last := t.get(deliveriesTable, id)
	known := bytes.HasSuffix(last, digest[:])
	t.follow(a, known)
	// A broker reuses packet ids, and a sensor repeats itself. Only a delivery from this turn of the ids is the same message.
	recent := known && t.Deliveries-binary.BigEndian.Uint64(last) < deliveriesKept
	if recent && (p.Duplicate() || backlog && last[queuedAt] != 0) {
		return replayed
	}
	t.Deliveries++
	delivery := slices.Concat(number(t.Deliveries), []byte{0}, digest[:])
	if queued {
		delivery[queuedAt] = 1
	}
	if t.put(deliveriesTable, id, delivery); !backlog {
		return news
	}
	if t.Numbering.Backlog++; recent || t.mayBeOld(known) {
		return doubtful
	}
	return news
}

// restateAfter is how often an unchanged retained message is taken. It may be a sensor that still
// sees its hazard. Its age is unknown, so if it is only a bridge it can neither earn nor renew an all-clear.
const restateAfter = 10 * time.Minute

// A topicState has the digests of a topic's last message and of its last retained one.
type topicState struct {
	Last      []byte    `json:"last"`
	At        time.Time `json:"at"` // of Last
	Retained  []byte    `json:"retained,omitempty"`
	Plain     bool      `json:"plain,omitzero"`     // Last came with no retain flag
	Doubted   bool      `json:"doubted,omitzero"`   // Last was in doubt
	Overtaken bool      `json:"overtaken,omitzero"` // and had been retained before

	RetainedAt time.Time `json:"retained_at,omitzero"`
	Unsure     bool      `json:"unsure,omitzero"` // Retained was in doubt
	Since      spoken    `json:"since,omitzero"`  // by the messages with no flag, if Plain

	Unread []byte `json:"unread,omitempty"` // the last message that could not all be read
	Read   int    `json:"read,omitzero"`    // how many reports it gave
}

// spoken is what some messages were about.
type spoken struct {
	Dates map[string]int64 `json:"dates,omitempty"` // of the last on each fact, in Unix milliseconds, or 0
	Any   bool             `json:"any,omitzero"`    // the facts are too many, or not known
}

const spokenKept = 64

func (m *Message) factAndDate() (fact string, date int64) {
	if !m.ObservedAt.IsZero() {
		date = m.ObservedAt.UnixMilli()
	}
	return hex.EncodeToString(factOf(&m.Observation)[:8]), date
}

func (s *spoken) add(messages []Message) {
	if s.Dates == nil {
		s.Dates = map[string]int64{}
	}
	for _, m := range messages {
		fact, date := m.factAndDate()
		s.Dates[fact] = date
	}
	if s.Any || len(s.Dates) > spokenKept {
		*s = spoken{Any: true}
	}
}

// mayFollow reports whether something was said, on a fact of these messages, that may be later than they are.
func (s *spoken) mayFollow(messages []Message) bool {
	return s.Any || slices.ContainsFunc(messages, func(m Message) bool {
		fact, date := m.factAndDate()
		last, said := s.Dates[fact]
		return said && (last <= 0 || date <= last)
	})
}

// retention compares a retained message with its topic's last of either kind, and notes it. A bridge between brokers
// sends each topic's retained message again whenever it reconnects, and many pass the flag on only then.
func (t *txn) retention(p *paho.Publish, messages []Message, whole, doubted bool) (result novelty) {
	sum, digest := sha256.Sum256([]byte(p.Topic)), digestOfMessage(p)
	topic, was := string(sum[:16]), topicState{}
	t.getJSON(retainedTable, topic, &was)
	if !was.Plain && !bytes.Equal(was.Last, was.Retained) { // which is all that format 2 knew
		was.Plain, was.Since.Any = true, true
	}
	// Under a mended mapping the same bytes say more, which has never been sent.
	mended := bytes.Equal(was.Unread, digest[:]) && len(messages) > was.Read
	if !whole || mended {
		was.Unread, was.Read = digest[:], len(messages)
	}
	now := topicState{Last: digest[:], At: t.now, Retained: digest[:], RetainedAt: t.now, Unread: was.Unread, Read: was.Read}
	same, returns := bytes.Equal(was.Last, digest[:]), bytes.Equal(was.Retained, digest[:])
	dated := len(messages) > 0 && !slices.ContainsFunc(messages, func(m Message) bool { return m.ObservedAt.IsZero() })
	switch {
	case !p.Retain:
		now.Retained, now.RetainedAt, now.Unsure, now.Plain, now.Since = was.Retained, was.RetainedAt, was.Unsure, true, was.Since
		now.Since.add(messages)
	case len(p.Payload) == 0:
		return t.noteTopic(topic, now, cleared)
	case !mended && (same && t.now.Sub(was.At).Abs() < restateAfter || dated && (same || returns)):
		was.Retained = digest[:]
		return t.noteTopic(topic, was, replayed)
	case same:
		result, now.Plain, now.Since, now.Overtaken, doubted = ofAnyAge, was.Plain, was.Since, was.Overtaken, doubted || was.Doubted
	case was.Since.mayFollow(messages), returns && was.Unsure:
		doubted, now.Overtaken = true, returns
	case !mended && returns && t.now.Sub(was.RetainedAt).Abs() < restateAfter: // the topic has since spoken only of other facts
		return replayed
	case returns, was.Retained == nil, was.Doubted, was.Unsure:
		result = ofAnyAge
	}
	if p.Retain {
		now.Unsure = doubted
	}
	if now.Doubted = doubted; now.Overtaken {
		result = overtaken
	} else if doubted {
		result = doubtful
	}
	return t.noteTopic(topic, now, result)
}

func (t *txn) noteTopic(topic string, state topicState, result novelty) novelty {
	t.putJSON(retainedTable, topic, state)
	return result
}
