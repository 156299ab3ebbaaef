package field

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"math"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/paho"
	"github.com/gofrs/flock"

	"entente/client"
	"entente/internal/host"
	"entente/internal/intake"
)

// inFlight is how many unacknowledged messages the agent asks the broker to keep to.
const inFlight = 256

// A Broker is an MQTT 5 broker, and the topics on it that carry observations.
type Broker struct {
	URL                *url.URL
	Topics             []string
	Username, Password string
	TLS                *tls.Config
}

// A listener is one subscription to a broker, across its connections.
type listener struct {
	*Agent
	Broker
	id       string // of the session, which the broker keeps while the agent is away
	arrivals chan arrival
	// backlog names the marker that will show the broker's queue to be drained,
	// or is nil once it has. Until then a message may be days old.
	backlog atomic.Pointer[string]
}

type arrival struct {
	paho.PublishReceived
	late bool
}

// Listen accepts one observation in JSON from each message, and acknowledges the
// message only once it is on the disk. It ends with ctx, or if the broker refuses a topic.
func (a *Agent) Listen(ctx context.Context, b Broker) error {
	if err := checkTopics(b.Topics); err != nil {
		return err
	}
	// Two listeners would keep taking the session from each other.
	only := flock.New(filepath.Join(a.outbox.dir, "mqtt.lock"))
	if locked, err := only.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another agent in %s is already listening to a broker", a.outbox.dir)
	}
	defer unlock(only)
	l := &listener{Agent: a, Broker: b, arrivals: make(chan arrival, inFlight)}
	if err := a.outbox.Update(func(s *client.State) []client.Entry {
		l.id = "entente" + s.Boot
		return nil
	}); err != nil {
		return err
	}
	parent := ctx
	ctx, fail := context.WithCancelCause(ctx)
	connection, err := autopaho.NewConnection(ctx, l.config(ctx, fail))
	if err != nil {
		fail(nil)
		return err
	}
	for group := gather(ctx, l.arrivals); group != nil; group = gather(ctx, l.arrivals) {
		l.take(ctx, group)
	}
	fail(nil)
	<-connection.Done()
	if parent.Err() == nil {
		return context.Cause(ctx)
	}
	return nil
}

const markerPrefix = "entente/field/"

func (l *listener) markerTopic() string { return markerPrefix + l.id }

// isMarker knows other agents' markers too, which a filter such as # brings. A
// sensor may publish beside them, and only its messages are JSON objects.
func isMarker(p *paho.Publish) bool {
	return strings.HasPrefix(p.Topic, markerPrefix) && !slices.Contains(p.Payload, '{')
}

func (l *listener) config(ctx context.Context, fail func(error)) autopaho.ClientConfig {
	var complained atomic.Bool
	return autopaho.ClientConfig{
		ServerUrls: []*url.URL{l.URL}, TlsCfg: l.TLS, ConnectUsername: l.Username, ConnectPassword: []byte(l.Password),
		KeepAlive: 10, SessionExpiryInterval: math.MaxUint32,
		ReconnectBackoff: func(attempt int) time.Duration { return time.Duration(min(attempt, 1)) * client.Backoff(attempt, nil) },
		ConnectPacketBuilder: func(c *paho.Connect, _ *url.URL) (*paho.Connect, error) {
			c.Properties.ReceiveMaximum = new(uint16(inFlight))
			l.backlog.Store(new(rand.Text())) // before the first message can come
			return c, nil
		},
		OnConnectError: func(err error) {
			if !complained.Swap(true) && ctx.Err() == nil {
				l.log.Warn("cannot reach the broker; trying again", "err", err)
			}
		},
		OnConnectionUp: func(c *autopaho.ConnectionManager, ack *paho.Connack) {
			complained.Store(false)
			go func(marker *string) {
				if err := l.subscribe(ctx, c, ack.SessionPresent, marker); err != nil {
					fail(err)
				}
			}(l.backlog.Load())
		},
		ClientConfig: paho.ClientConfig{
			ClientID: l.id, EnableManualAcknowledgment: true, SendAcksInterval: 20 * time.Millisecond,
			OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(p paho.PublishReceived) (bool, error) {
				marker := l.backlog.Load()
				if marker != nil && p.Packet.Topic == l.markerTopic() && string(p.Packet.Payload) == *marker {
					l.backlog.CompareAndSwap(marker, nil)
				}
				select {
				case l.arrivals <- arrival{p, marker != nil}:
				case <-ctx.Done():
				}
				return true, nil
			}},
		},
	}
}

// subscribe runs once for each connection, and gives up when the next replaces its marker.
func (l *listener) subscribe(ctx context.Context, c *autopaho.ConnectionManager, resumed bool, marker *string) error {
	if !resumed {
		if err := l.forgetDeliveries(); err != nil {
			return err
		}
	}
	former, err := l.noteTopics(l.Topics)
	if err != nil {
		return err
	}
	request := new(paho.Subscribe)
	for _, topic := range append([]string{l.markerTopic()}, l.Topics...) {
		// A retained message would come again at every connection, as if it were news.
		const neverRetained = 2
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: topic, QoS: 1, RetainHandling: neverRetained})
	}
	var granted *paho.Suback
	for granted == nil {
		if granted, err = c.Subscribe(ctx, request); granted == nil {
			l.log.Warn("cannot subscribe; trying again", "err", err)
			if !host.Sleep(ctx, time.Second) || l.backlog.Load() != marker {
				return nil
			}
		}
	}
	for i, topic := range l.Topics {
		if i+1 >= len(granted.Reasons) || granted.Reasons[i+1] != 1 {
			return fmt.Errorf("the broker will not deliver %q with acknowledgement (QoS 1); check the topic and its access rules", topic)
		}
	}
	// A subscription lasts as long as the session, so one that is no longer named must be ended.
	if len(former) > 0 {
		if _, err := c.Unsubscribe(ctx, &paho.Unsubscribe{Topics: former}); err != nil {
			l.log.Warn("still subscribed to earlier topics, until the next connection", "topics", former, "err", err)
		} else if err := l.keepTopics(l.Topics); err != nil {
			return err
		}
	}
	l.log.Info("listening to the broker", "topics", l.Topics)
	if !resumed {
		l.backlog.CompareAndSwap(marker, nil)
	}
	// The marker joins the end of the session's queue. A full queue drops it, so it is repeated.
	for pause := time.Second; l.backlog.Load() == marker; pause = min(2*pause, time.Hour) {
		if _, err := c.Publish(ctx, &paho.Publish{Topic: l.markerTopic(), QoS: 1, Payload: []byte(*marker)}); err != nil && ctx.Err() == nil {
			l.log.Warn("cannot tell new messages from queued ones, so reports have no earliest time", "topic", l.markerTopic(), "err", err)
		}
		if !host.Sleep(ctx, pause) {
			break
		}
	}
	return nil
}

// take accepts a group of messages and then acknowledges them. It holds them while the disk fails.
func (l *listener) take(ctx context.Context, group []arrival) {
	var messages []Message
	for _, a := range group {
		p := a.Packet
		if isMarker(p) {
			continue
		}
		m := Message{late: a.late}
		var err error
		if m.Observation, m.Key, err = intake.ReadMessage(p.Payload); err != nil {
			// Left unacknowledged, it would come back for ever and hold up the rest.
			l.log.Error("dropped a message that is not an observation", "topic", p.Topic, "err", err, "start", fmt.Sprintf("%.200s", p.Payload))
			continue
		}
		if p.QoS > 0 {
			m.delivery = &delivery{p.PacketID, sha256.Sum256(append([]byte(p.Topic+"\x00"), p.Payload...)), p.Duplicate()}
		}
		messages = append(messages, m)
	}
	for failures := 0; ; failures++ {
		_, err := l.Accept(messages...)
		if err == nil {
			break
		}
		l.log.Error("cannot write to the outbox; the broker keeps the messages", "err", err)
		if !host.Sleep(ctx, client.Backoff(failures, nil)) {
			return
		}
	}
	for _, a := range group {
		_ = a.Client.Ack(a.Packet) // fails if the connection has gone, and then the broker sends it again
	}
}
