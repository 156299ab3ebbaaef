package field

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"entente/client"
	"entente/internal/host"
)

// An arrival is a message from the broker.
type arrival struct {
	paho.PublishReceived
	uptime time.Duration
	after  *mark
}

// Nothing tells a bridge that replays this from a sensor that means it.
var errOvertaken = errors.New("it is a retained message that may be older than the topic's last, which was not retained, and it brings no new warning; if it is news, have the sensor retain all of its messages or none")

// crowd is how many messages at once suggest that the broker is queueing others behind them.
const crowd = 16

// take accepts a group of messages and then acknowledges them. It holds them while the disk fails.
func (l *listener) take(ctx context.Context, group []arrival) {
	const markersAtOnce = 1000
	if len(group)+len(l.arrivals) >= crowd {
		l.crowdedUntil = l.outbox.uptime().Elapsed
	}
	messages := slices.DeleteFunc(slices.Clone(group), func(a arrival) bool { return isMarker(a.Packet) })
	l.markers += uint64(len(group) - len(messages))
	for failures := 0; len(messages) > 0 || l.markers >= markersAtOnce; failures++ {
		var refused []Refusal
		err := l.outbox.change(func(t *txn) error {
			refused, t.Deliveries = nil, t.Deliveries+l.markers
			for _, a := range messages {
				if err := l.takeOne(t, a); err != nil {
					// Left unacknowledged, it would come back for ever and hold up the rest.
					const mostKept = 64 << 10
					p := a.Packet
					refused = append(refused, Refusal{Reason: err.Error(), Topic: p.Topic, Report: string(p.Payload[:min(len(p.Payload), mostKept)])})
					t.refuse(refused[len(refused)-1])
				}
			}
			return nil
		})
		if err == nil {
			for _, r := range refused {
				l.log.Error("kept a message aside; 'entente field status' lists it", "topic", r.Topic, "err", r.Reason)
			}
			l.markers = 0
			l.accepted.Raise()
			break
		}
		l.log.Error("cannot write to the outbox; the broker keeps the messages", "err", err)
		if !host.Sleep(ctx, client.Backoff(failures, nil)) {
			return
		}
	}
	l.countBacklog(group)
	for _, a := range group {
		_ = a.Client.Ack(a.Packet) // fails if the connection has gone, and then the broker sends it again
	}
}

// takeOne accepts what can be read of a message, and says what cannot.
func (l *listener) takeOne(t *txn, a arrival) error {
	p := a.Packet
	if p.QoS == 0 && !l.toldOfQoS {
		l.toldOfQoS = true
		t.notify(t.wall, "%.100q is published with QoS 0, so the broker drops its messages whenever this agent is away; publish with QoS 1", p.Topic)
	}
	again := t.redelivered(p, a.after == nil, a.after == nil || a.after.uptime < l.crowdedUntil)
	messages, problems := l.read(p.Topic, p.Payload)
	for i := range messages {
		messages[i].Witness = witnessName(p.Topic, messages[i].Witness)
	}
	if again {
		for i := 0; i < len(messages) && !p.Duplicate(); i++ {
			l.suspect(t, &messages[i])
		}
		t.Repeats++
		return nil
	}
	kind, note := t.retention(p)
	if kind == replayed {
		t.Repeats++
	}
	if kind == replayed || kind == cleared {
		note(true)
		return nil
	}
	if kind != news {
		a.after = nil
	}
	whole := true
	for _, m := range messages {
		if kind == overtaken && !l.mayWarnAnew(t, &m) || kind == unseen && l.mayHide(t, &m) {
			whole, problems = false, errOvertaken
		} else {
			l.enter(t, m, a, kind == overtaken)
		}
	}
	note(whole)
	return problems
}

// countBacklog ends the broker's backlog once a marker has come through it.
func (l *listener) countBacklog(group []arrival) {
	const usualLimit = 1000
	for _, a := range group {
		if a.after == nil {
			l.backlog++
			continue
		}
		if l.backlog == 0 {
			continue
		}
		if n := l.backlog; usualLimit <= n && n < usualLimit+2*inFlight {
			_ = l.outbox.change(func(t *txn) error { // the next message meets the same failure, and logs it
				t.notify(t.wall, "the broker had queued %d messages, about as many as brokers keep by default, so it may have dropped later ones; raise its limit, such as max_queued_messages", n)
				return nil
			})
			l.logNotices()
		}
		l.backlog = 0
		l.endBacklog()
	}
}
