package fieldagent

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// A Message is an observation that is handed to the agent.
type Message struct {
	client.Observation
	// Key, if set, makes handing the same report over again harmless, among the last keysKept keys.
	Key string
	// TypedUntil is what Until was worked out from, if another try could give another time. The key covers it in Until's place.
	TypedUntil string

	// Accuracy is how far off its ObservedAt may be. It only makes the report older, unless a person vouches for it.
	Accuracy time.Duration
	Vouched  bool

	overdue  time.Duration // it was made this long before it came
	dateLost bool          // its mapping expects a date, and it has none that can be read

	mayBeNewest bool          // no other report of its message is known to follow it
	skipped     mapping.Skips // what its message had on its fact that could not be read, and that may be the newest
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

// Accept puts messages in the outbox, all or none. When it returns they are on
// the disk, and the agent answers for them.
func (a *Agent) Accept(messages ...Message) ([]Accepted, error) { return a.acceptAll(messages, nil) }

// AcceptAfter is Accept for a report that is made now, but that first lets refresh try for a newer time token,
// and then amend the message by it.
func (a *Agent) AcceptAfter(refresh func(*Message), m Message) (Accepted, error) {
	const keystroke = 500 * time.Millisecond
	made, err := a.outbox.mark(0)
	if err != nil {
		return Accepted{}, err
	}
	refresh(&m)
	now, err := a.outbox.mark(0)
	if err != nil {
		return Accepted{}, err
	}
	when := timing{made, made.uptime}
	if waited := now.uptime - made.uptime; now.token != made.token {
		if when = (timing{now, now.uptime}); waited > keystroke {
			m.overdue = waited // it is older than its token
		}
	}
	all, err := a.acceptAll([]Message{m}, []timing{when})
	if err != nil {
		return Accepted{}, err
	}
	return all[0], nil
}

// acceptAll is Accept for messages that came at the given times. With none, they are made now.
func (a *Agent) acceptAll(messages []Message, times []timing) ([]Accepted, error) {
	for i := range messages {
		if err := messages[i].Check(); err != nil {
			return nil, err
		}
	}
	all := make([]Accepted, len(messages))
	err := a.outbox.change(func(t *txn) error {
		when := timing{t.mark(0), t.Clock.Uptime.Elapsed}
		for i, m := range messages {
			if times != nil {
				when = times[i]
			}
			if all[i] = (Accepted{t.spentOn(m.key()), true}); all[i].Seq == 0 {
				all[i] = Accepted{Seq: t.accept(m, when, "")}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	a.own.add(all)
	a.accepted.Raise()
	return all, nil
}

// accept enters a checked message, in the given boot or else the device's, and returns its number.
func (t *txn) accept(m Message, when timing, boot string) uint64 {
	key, at := m.key(), t.now.Add(when.came-t.Clock.Uptime.Elapsed)
	m.Seq, m.Witness = 0, witnessName(t.Witness, m.Witness)
	if m.ObservedAt.IsZero() {
		m.Age += m.overdue.Seconds()
	}
	e := t.State.Enter(&m.Observation, at)
	if e.Dated && (t.DatesApart || m.Vouched) {
		// The rule compares the readings of one boot, and a date is no reading of the steady clock.
		e.Boot = fmt.Sprintf("%s@%.0f", e.Boot, m.Accuracy.Seconds())
	}
	if e.Boot = cmp.Or(boot, e.Boot); e.Dated && m.Vouched {
		e.Accuracy, m.Accuracy = m.Accuracy, 0
	}
	when.date(&e, at, m.Accuracy)
	if e.Dated && e.Token.Text != "" {
		e.Token.At = e.Token.At.Add(t.lag()) // a store measures the date from the token's reading
	}
	if t.enqueue(&e); key != nil {
		t.rememberKey(key, number(e.Seq))
	}
	return e.Seq
}

// digestOf covers all that a producer says of a report.
func digestOf(o client.Observation) []byte {
	o.Seq, o.Dated = 0, false
	sum := sha256.Sum256((&client.Batch{Observations: []client.Observation{o}}).AppendCompact(nil))
	return sum[:16]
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
