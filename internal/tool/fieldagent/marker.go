package fieldagent

import (
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"example.org/entente/internal/platform/host"
)

// A message may have waited at the broker, in a socket or behind a stalled disk, and says
// nothing of how long. So the agent publishes markers to itself. They join the end of the
// session's queue, and whatever comes after one reached the broker after that one was made.

const (
	markerPrefix = "entente/field/"
	markEvery    = 5 * time.Second
	waitStep     = 2 * markEvery
	// afterRefusal is the wait after a forbidden marker. Some brokers hang up at each.
	afterRefusal = 10 * time.Minute
)

func (l *listener) markerTopic() string { return markerPrefix + l.id }

// isMarker knows other agents' markers too, which a filter such as # brings. A sensor may publish beside them.
func isMarker(p *paho.Publish) bool {
	const randomText = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567" // the alphabet of rand.Text
	return strings.HasPrefix(p.Topic, markerPrefix+"entente") && strings.Trim(string(p.Payload), randomText) == ""
}

type marker struct {
	*mark
	payload string
	back    chan struct{}
}

// keepMarking sends markers until the connection ends.
func (l *listener) keepMarking(c *connection, manager *autopaho.ConnectionManager) {
	// A full queue drops a marker, and a long one delays it, so each is given longer than the last.
	for patience, warned := time.Second, false; c.ctx.Err() == nil; {
		if at := l.refused.Load(); at != nil && !host.Sleep(c.ctx, afterRefusal-time.Since(*at)) {
			return
		}
		m := &marker{payload: rand.Text(), back: make(chan struct{})}
		var err error
		if m.mark, err = l.outbox.mark(waitStep); err == nil {
			c.marker.Store(m)
			var ack *paho.PublishResponse
			ack, err = manager.Publish(c.ctx, &paho.Publish{Topic: l.markerTopic(), QoS: 1, Payload: []byte(m.payload)})
			if ack != nil && ack.ReasonCode == packets.PubackNotAuthorized {
				l.refused.Store(new(time.Now()))
			}
		}
		if err != nil && !warned && !errors.Is(err, autopaho.ConnectionDownError) && c.ctx.Err() == nil {
			warned = true
			l.log.Warn("cannot tell new messages from queued ones, so reports are dated only loosely", "topic", l.markerTopic(), "err", err)
		}
		select {
		case <-m.back:
			patience = time.Second
			host.Sleep(c.ctx, markEvery)
		case <-time.After(patience):
			patience = min(2*patience, time.Hour)
		case <-c.ctx.Done():
		}
	}
}
