package fieldagent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
)

// An arrival is a message from the broker.
type arrival struct {
	paho.PublishReceived
	timing
	first   bool // of its connection, among those with a packet id
	anew    bool // and of a new session
	doubled bool // it has just come by another subscription
}

// crowd is how many messages at once suggest that the broker is queueing others behind them.
const crowd = 16

// takeAll takes arrivals until ctx ends.
func (l *listener) takeAll(ctx context.Context) {
	l.inBacklog, l.suspects, l.suspected = true, true, l.outbox.uptime().Elapsed // a run that was killed may have left some
	for ctx.Err() == nil {
		wait, cancel := ctx, func() {}
		if l.inBacklog || l.suspects {
			wait, cancel = context.WithTimeout(ctx, runGap/2)
		}
		if group := gather(wait, l.arrivals); group != nil {
			l.take(ctx, group)
		}
		cancel()
		l.catchUp()
	}
}

// take accepts a group of messages and then acknowledges them. It holds them while the disk fails.
func (l *listener) take(ctx context.Context, group []arrival) {
	if len(group)+len(l.arrivals) >= crowd {
		l.crowdedUntil = l.outbox.uptime().Elapsed
	}
	// Markers alone are seldom worth wearing the flash for.
	l.unwritten = append(l.unwritten, group...)
	if l.worthWriting() && !l.persist(ctx, l.write) {
		return
	}
	for _, a := range group {
		if a.Client != nil {
			_ = a.Client.Ack(a.Packet) // fails if the connection has gone, and then the broker sends it again
		}
		if a.after == nil {
			l.inBacklog = true
		}
		l.live = a.after != nil
	}
	l.taken = l.outbox.uptime().Elapsed
}

// persist tries to write until it can, or ctx ends. Sending goes on meanwhile, and may make room.
func (l *listener) persist(ctx context.Context, write func() error) (written bool) {
	for failures := 0; ; failures++ {
		err := write()
		if err == nil {
			return true
		}
		l.log.Error("cannot write to the outbox; the broker keeps the messages", "err", err)
		if !host.Sleep(ctx, client.Backoff(failures, nil)) {
			return false
		}
	}
}

// record is persist for one transaction.
func (l *listener) record(ctx context.Context, do func(*txn)) (written bool) {
	return l.persist(ctx, func() error { return l.outbox.change(func(t *txn) error { do(t); return nil }) })
}

func (l *listener) worthWriting() bool {
	last := l.writtenID
	return len(l.unwritten) >= mostUnwritten || slices.ContainsFunc(l.unwritten, func(a arrival) bool {
		gap := skipped(last, a.Packet.PacketID)
		last = a.Packet.PacketID
		return !isMarker(a.Packet) || a.first || gap != 0 && !l.reusesIDs
	})
}

func (l *listener) write() error {
	var refused []Refusal
	var written *txn
	err := l.outbox.change(func(t *txn) error {
		refused, written = nil, t
		for _, a := range l.unwritten {
			if err := l.takeOne(t, a); err != nil {
				// Left unacknowledged, it would come back for ever and hold up the rest.
				refused = append(refused, refusalOf(a.Packet, err))
				t.refuse(refused[len(refused)-1])
			}
		}
		if t.dropped > 0 {
			t.notify("the broker has dropped about %d messages, which are lost; raise its limit, such as max_queued_messages", t.dropped)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, r := range refused {
		l.log.Error("kept a message aside; 'entente field status' lists it", "topic", r.Topic, "err", r.Reason, "message", clip(r.Report, briefReport))
	}
	l.unwritten, l.writtenID, l.reusesIDs = nil, written.Numbering.Last, written.Numbering.Reused
	if written.suspects {
		l.suspects, l.suspected = true, l.outbox.uptime().Elapsed
	}
	l.accepted.Raise()
	return nil
}

// takeOne accepts what can be read of a message, and says what cannot.
func (l *listener) takeOne(t *txn, a arrival) error {
	p := a.Packet
	if a.anew {
		t.newSession()
	}
	if isMarker(p) {
		if p.QoS > 0 {
			t.follow(&a, false)
			t.Deliveries++
		}
		return nil
	}
	if p.QoS == 0 && !l.toldOfQoS {
		l.toldOfQoS = true
		t.warn("%.100q is published with QoS 0, so the broker drops its messages whenever this agent is away; publish with QoS 1", p.Topic)
	}
	delivery := t.delivered(&a, a.after == nil || a.after.uptime < l.crowdedUntil)
	if a.doubled {
		return nil
	}
	messages, problems := l.read(p.Topic, p.Payload)
	t.doubtOutranked(messages)
	t.cautiousLast(messages)
	for i := range messages {
		m := &messages[i]
		m.Witness = witnessName(p.Topic, m.Witness)
		m.HomeOnly = m.HomeOnly || a.after == nil && slices.ContainsFunc(l.wereHomeOnly, func(f string) bool { return matches(f, p.Topic) })
	}
	if delivery == replayed {
		for i := range messages {
			t.suspects = t.suspect(&messages[i]) || t.suspects
		}
		t.Repeats++
		return nil
	}
	boot, kind := "", t.retention(p, messages, problems == nil, delivery == doubtful)
	switch kind {
	case replayed:
		t.Repeats++
		return nil
	case cleared:
		return nil
	case doubtful, overtaken:
		a.after, boot = nil, t.doubtBoot(p.Topic)
	case ofAnyAge:
		a.after = nil
	}
	for _, m := range messages {
		switch {
		case t.spentOn(m.key()) != 0:
			t.suspects = t.suspect(&m) || t.suspects
			t.Repeats++
		case kind == overtaken && t.isClear(&m.Observation) && !t.isLimit(&m.Observation):
			problems = errOvertaken // or each reconnection of a bridge would contest the fact
		case m.dateLost && boot == "":
			// Such reports are in order among themselves, but not with those that have dates.
			problems = cmp.Or(problems, t.enter(m, timing{came: a.came}, t.datelessBoot()))
			if !l.toldOfDate {
				l.toldOfDate = true
				t.warn("a message on %.100q has no time that its mapping can read, so it was sent as of any age: %.200s", p.Topic, p.Payload)
			}
		default:
			if kind != ofAnyAge && boot == "" {
				t.endPoolBefore(&m)
			}
			problems = cmp.Or(problems, t.enter(m, a.timing, boot))
			if kind == ofAnyAge {
				t.sparePool(factOf(&m.Observation))
			}
		}
	}
	return problems
}

// catchUp does what waits for the broker's backlog, or a run of repeats, to end.
func (l *listener) catchUp() {
	// No marker may ever come back. But a broker that has answered a ping, and sent no message, has none queued.
	now, heard := l.outbox.uptime().Elapsed, time.Duration(l.heard.Load())
	if drained := heard > l.taken+time.Second && now > heard+time.Second && len(l.arrivals) == 0; l.inBacklog && (l.live || drained && l.taken > 0) {
		l.endBacklog()
	}
	if waited := now - l.suspected; l.suspects && (!l.inBacklog && waited >= runGap || waited >= longestRun) {
		l.sendSuspects()
	}
}

func (l *listener) endBacklog() {
	const usualLimit = 1000
	err := l.outbox.change(func(t *txn) error {
		if n := t.Numbering.Backlog; usualLimit <= n && n < usualLimit+2*inFlight {
			t.notify("the broker had queued %d messages, about as many as brokers keep by default, so it may have dropped later ones; raise its limit, such as max_queued_messages", n)
		}
		t.Numbering = numbering{Last: t.Numbering.Last, Reused: t.Numbering.Reused}
		if len(l.wereHomeOnly) > 0 {
			t.putJSON(metaTable, homeOnlyKey, l.homeOnly())
		}
		return nil
	})
	if err == nil { // or else the next message meets the same failure, and logs it
		l.inBacklog, l.wereHomeOnly = false, nil
	}
}
