package field

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"time"

	"entente/client"
	"entente/internal/host"
	"entente/internal/record"
	"entente/internal/treaty"
)

// Some messages may be news, or may be old ones that a broker or bridge sends again. The doubt
// falls on the safe side: a warning is taken, and an all-clear does not end one.

const (
	vocabularyKey   = "vocabulary"
	vocabularyEvery = 10 * time.Minute
)

// loadVocabulary returns the digest of the treaty that the folder holds.
func (l *listener) loadVocabulary() (digest string, _ error) {
	var v client.Vocabulary
	if err := l.outbox.change(func(t *txn) error { t.getJSON(metaTable, vocabularyKey, &v); return nil }); err != nil || v.Treaty == "" {
		return "", err
	}
	terms, err := treaty.Parse([]byte(v.Treaty))
	if err != nil {
		return "", err
	}
	l.terms.Store(terms)
	return v.Digest, nil
}

// followVocabulary keeps the folder's treaty up with the network's, until ctx ends.
func (l *listener) followVocabulary(ctx context.Context, held string) {
	for failures := 0; ; {
		err := l.fetchVocabulary(ctx, &held)
		wait := vocabularyEvery
		if failures++; err != nil {
			wait = max(time.Second, client.Backoff(failures, err))
		} else {
			failures = 0
		}
		if !host.Sleep(ctx, wait) {
			return
		}
	}
}

func (l *listener) fetchVocabulary(ctx context.Context, held *string) error {
	s, err := l.connect()
	if err != nil {
		return err
	}
	v, err := s.client.Vocabulary(ctx, *held)
	if err != nil || v.Treaty == "" {
		return err
	}
	if err := l.outbox.update(func(t *tables) error { t.putJSON(metaTable, vocabularyKey, v); return nil }); err != nil {
		return err
	}
	*held, err = l.loadVocabulary()
	return err
}

// warns reports whether a message may tell of danger, as any may until the agent has had a treaty.
func (l *listener) warns(m *Message) bool {
	terms := l.terms.Load()
	return !m.Withdrawn && (terms == nil || terms.Rule(record.KindOf(m.Thing), m.Attribute).Sense(m.Value).Warns())
}

// restricts takes a message that is no warning, and reports whether the treaty lists a less cautious value.
func (l *listener) restricts(m *Message) bool {
	if m.Withdrawn {
		return false
	}
	rule := l.terms.Load().Rule(record.KindOf(m.Thing), m.Attribute)
	return slices.Contains(rule.Clear, rule.Read(m.Value).Value) && !rule.AllClear(m.Value)
}

func factOf(m *Message) []byte {
	sum := sha256.Sum256([]byte(m.Witness + "\x00" + m.Thing + "\x00" + m.Attribute))
	return sum[:16]
}

// mayWarnAnew reports whether a message that has come before could be a new warning. One
// with a time or key of its own cannot, nor can one that is still its topic's last word on the fact.
func (l *listener) mayWarnAnew(t *txn, m *Message) bool {
	return m.ObservedAt.IsZero() && m.Key == "" && l.warns(m) && !bytes.Equal(t.get(warnedTable, factOf(m)), digestOf(m.Observation))
}

// mayHide reports whether a message of unknown age could end a warning that is really the later.
func (l *listener) mayHide(t *txn, m *Message) bool {
	return m.ObservedAt.IsZero() && !l.warns(m) && t.get(warnedTable, factOf(m)) != nil
}

// enter accepts a message as its topic's last word on its fact. One that may be old
// speaks as another witness while the agent has no treaty, so that it can end no warning.
func (l *listener) enter(t *txn, m Message, a arrival, mayBeOld bool) {
	fact := factOf(&m)
	if t.forget(doubtedTable, fact); l.warns(&m) || l.restricts(&m) {
		t.put(warnedTable, fact, digestOf(m.Observation))
	} else {
		t.forget(warnedTable, fact)
	}
	if mayBeOld && l.terms.Load() == nil {
		m.Witness = witnessName(m.Witness, "(sent again)")
	}
	at := t.now.Add(a.uptime - t.Clock.Uptime.Elapsed)
	l.accept(t, m, at, func(e *client.Entry) { a.after.date(e, a.uptime, at) })
}

// suspect sets aside a message that looks like one from a queue that the broker has gone back to.
// If it is, then so is what follows it, and the queue ends on the topic's last word.
func (l *listener) suspect(t *txn, m *Message) {
	if l.mayWarnAnew(t, m) {
		t.put(doubtedTable, factOf(m), t.marshal(m.Observation))
	} else {
		t.forget(doubtedTable, factOf(m))
	}
}

// endBacklog accepts the suspect warnings that nothing in the backlog followed.
func (l *listener) endBacklog() {
	var doubted []Message
	err := l.outbox.change(func(t *txn) error {
		doubted = nil
		for _, text := range t.all(doubtedTable) {
			var m Message
			t.fail(json.Unmarshal(text, &m.Observation))
			doubted = append(doubted, m)
		}
		for _, m := range doubted {
			l.enter(t, m, arrival{uptime: t.Clock.Uptime.Elapsed}, true)
		}
		return nil
	})
	if err != nil {
		l.log.Error("cannot write to the outbox", "err", err)
	} else if doubted != nil {
		l.accepted.Raise()
	}
}
