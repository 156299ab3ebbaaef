package field

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/paho"

	"entente/client"
	"entente/internal/host"
)

// A message may have waited at the broker, in a socket or behind a stalled disk, and says
// nothing of how long. So the agent publishes markers to itself. They join the end of the
// session's queue, and whatever comes after one reached the broker after that one was made.

const (
	markerPrefix = "entente/field/"
	markEvery    = 5 * time.Second
	// waitStep is what waits are rounded up to, so that the messages between many markers can share a batch.
	waitStep = 2 * markEvery
)

func (l *listener) markerTopic() string { return markerPrefix + l.id }

// isMarker knows other agents' markers too, which a filter such as # brings. A sensor may publish beside them.
func isMarker(p *paho.Publish) bool {
	const randomText = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567" // the alphabet of rand.Text
	return strings.HasPrefix(p.Topic, markerPrefix+"entente") && strings.Trim(string(p.Payload), randomText) == ""
}

// A mark is a moment, and the token that the device held by then.
type mark struct {
	uptime   time.Duration
	token    string
	tokenAge time.Duration
}

func (t *txn) mark() *mark {
	return &mark{t.Clock.Uptime.Elapsed, t.State.Token.Text, t.now.Sub(t.State.Token.At)}
}

// date bounds an entry from below, given the uptime at which its message came. With no mark, it may be of any age.
func (m *mark) date(e *client.Entry, came time.Duration, at time.Time) {
	if e.Token = (client.TimeToken{}); m == nil || m.token == "" {
		return
	}
	waited := came - m.uptime
	if e.Token = (client.TimeToken{Text: m.token, At: at.Add(-waited - m.tokenAge)}); !e.Dated {
		e.Waited = waited.Truncate(waitStep) + waitStep
	}
}

// A connection is one connection to the broker.
type connection struct {
	ctx    context.Context
	cancel context.CancelFunc
	marker atomic.Pointer[marker] // on its way round
	floor  atomic.Pointer[mark]   // of the last that came back; nil while the backlog drains
}

type marker struct {
	*mark
	payload string
	back    chan struct{}
}

func newConnection(ctx context.Context) *connection {
	c := new(connection)
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

func (c *connection) end() {
	if c != nil {
		c.cancel()
	}
}

// pass is told of each message in order, and returns the mark that it came after.
func (c *connection) pass(p *paho.Publish) *mark {
	if m := c.marker.Load(); m != nil && string(p.Payload) == m.payload && c.marker.CompareAndSwap(m, nil) {
		c.floor.Store(m.mark)
		close(m.back)
	}
	return c.floor.Load()
}

// keepMarking sends markers until the connection ends.
func (l *listener) keepMarking(c *connection, manager *autopaho.ConnectionManager) {
	// A full queue drops a marker, and a long one delays it, so each is given longer than the last.
	for patience, warned := time.Second, false; c.ctx.Err() == nil; {
		m := &marker{payload: rand.Text(), back: make(chan struct{})}
		err := l.outbox.change(func(t *txn) error { m.mark = t.mark(); return nil })
		if err == nil {
			c.marker.Store(m)
			_, err = manager.Publish(c.ctx, &paho.Publish{Topic: l.markerTopic(), QoS: 1, Payload: []byte(m.payload)})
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
			if len(l.arrivals) == 0 {
				l.endBacklog() // which no marker may ever end
			}
		case <-c.ctx.Done():
		}
	}
}
