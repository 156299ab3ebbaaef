package fieldagent

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"time"
)

// Some messages may be news, or may be old ones that a broker, bridge or sensor sends again. The agent
// does not choose. It sends such a report with no earliest time, in a boot of its own, where it replaces
// nothing. If it differs from its topic's last word the fact is contested, until the topic speaks again.

// doubtSuffix ends the names of such boots.
const doubtSuffix = "?"

// datelessBoot returns the boot of the reports whose dates were lost, which is related to the present one.
func (t *txn) datelessBoot() string {
	if strings.Contains(t.State.Boot, ".") {
		return t.State.Boot + doubtSuffix
	}
	return t.State.Boot + "." + doubtSuffix
}

// doubtBoot returns the boot for a topic's message that is in doubt. Those of different topics may share one, and so a batch.
func (t *txn) doubtBoot(topic string) string {
	if t.doubtful == nil || t.doubtful[topic] {
		t.doubtful, t.aside = map[string]bool{}, bootAfter(t.State.Boot)+doubtSuffix
	}
	t.doubtful[topic] = true
	return t.aside
}

var errOvertaken = errors.New("it is a copy of the message that was retained before the topic's last, and is no warning; if it is news, have the sensor give it a time, and retain all of its messages or none")

var errUnopposed = errors.New("it may be older than its topic's withdrawal, and is no warning; if it is news, have the sensor give it a time, and retain all of its messages or none")

// enter accepts a message as its topic's last word on its fact, in the given boot or else the device's.
func (t *txn) enter(m Message, when timing, boot string) error {
	fact, heard := factOf(&m.Observation), digestOf(m.Observation)
	t.forget(doubtedTable, fact)
	// A withdrawal contests nothing, so after one a clear value in a boot of its own would be settled. A limit goes as a doubt, which has no weight.
	afterWithdrawal := len(t.get(heardTable, fact)) > len(heard)
	if afterWithdrawal && boot != "" && t.isClear(&m.Observation) {
		if !t.isLimit(&m.Observation) || m.Repeats != nil || m.Bulletin != "" {
			return errUnopposed
		}
		m.Doubt, m.Confidence, boot = true, 0, ""
	}
	if m.Withdrawn && !m.Doubt || m.Doubt && afterWithdrawal {
		heard = append(heard, 0)
	}
	t.remember(heardTable, fact, heard)
	t.accept(m, when, boot)
	return nil
}

// suspect takes a message that has come before, under the same packet id or key. After a broker's crash or a sensor's
// restart it may be new all the same. A run that is really sent again ends on the topic's last word,
// so the message is set aside until the run has ended. One with a time of its own is a mere copy.
func (t *txn) suspect(m *Message) (setAside bool) {
	fact := factOf(&m.Observation)
	if !m.ObservedAt.IsZero() || bytes.HasPrefix(t.get(heardTable, fact), digestOf(m.Observation)) {
		t.forget(doubtedTable, fact)
		return false
	}
	t.put(doubtedTable, fact, t.marshal(m.Observation))
	return true
}

const (
	// A run is taken to have ended after runGap among new messages, or after longestRun in a backlog that has not.
	runGap     = 250 * time.Millisecond
	longestRun = time.Minute
)

// sendSuspects accepts, in doubt, the suspect messages that nothing followed.
func (l *listener) sendSuspects() {
	err := l.outbox.change(func(t *txn) error {
		var suspects []Message
		for _, text := range t.all(doubtedTable) {
			var m Message
			t.fail(json.Unmarshal(text, &m.Observation))
			suspects = append(suspects, m)
		}
		boot := bootAfter(t.State.Boot) + doubtSuffix
		for _, m := range suspects {
			if err := t.enter(m, timing{came: t.Clock.Uptime.Elapsed}, boot); err != nil {
				t.refuse(Refusal{Reason: err.Error(), Topic: m.Witness, Report: string(t.marshal(m.Observation))})
			}
		}
		return nil
	})
	if l.suspects = err != nil; l.suspects {
		l.suspected = l.outbox.uptime().Elapsed + time.Second
		l.log.Error("cannot write to the outbox", "err", err)
	}
	l.accepted.Raise()
}
