package field

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/paho"
	"github.com/gofrs/flock"

	"entente/client"
	"entente/internal/host"
	"entente/internal/importer/mapping"
	"entente/internal/treaty"
)

// inFlight is how many unacknowledged messages the agent asks the broker to keep to.
const inFlight = 256

// A Broker is an MQTT 5 broker, and the topics on it that carry reports.
type Broker struct {
	URL                *url.URL
	Topics             []Topic
	Username, Password string
	TLS                *tls.Config
}

// A Topic is a filter, and what its messages mean. With no mapping, each is one observation in JSON.
type Topic struct {
	Filter  string
	Mapping *mapping.Mapping
}

func (b *Broker) filters() (all []string) {
	for _, t := range b.Topics {
		all = append(all, t.Filter)
	}
	return all
}

func (b *Broker) check() error {
	if !slices.Contains([]string{"mqtt", "mqtts"}, b.URL.Scheme) || b.URL.Port() == "" || b.URL.User != nil {
		return errors.New("the broker must be mqtt://HOST:PORT or mqtts://HOST:PORT")
	}
	if b.Password != "" && b.URL.Scheme == "mqtt" && !host.IsLoopback(b.URL.Hostname()) {
		return fmt.Errorf("%s would carry the password in the clear: use mqtts", b.URL)
	}
	for _, t := range b.Topics {
		if m := t.Mapping; m != nil && (m.Issuer != "" || m.Snapshot) {
			return fmt.Errorf(`the mapping for %q must have issuer = "self" and missing = "unchanged": each topic is its own witness, and no message is a whole list`, t.Filter)
		}
	}
	return checkTopics(b.filters())
}

// A listener is one subscription to a broker, across its connections.
type listener struct {
	*Agent
	Broker
	id         string // of the session, which the broker keeps while the agent is away
	arrivals   chan arrival
	connection atomic.Pointer[connection]
	markers    uint64 // taken, and not yet counted among the deliveries
	toldOfQoS  bool
	backlog    int                           // messages since the connection began, until its first marker
	terms      atomic.Pointer[treaty.Treaty] // nil until the folder has had one
	// A message may have been queued unless it came after a marker that was made since this uptime.
	crowdedUntil time.Duration
}

// Listen accepts the reports in each message, and acknowledges the message only
// once they are on the disk. It ends with ctx, or if the broker refuses a topic.
func (a *Agent) Listen(ctx context.Context, b Broker) error {
	if err := b.check(); err != nil {
		return err
	}
	// Two listeners would keep taking the session from each other.
	only := flock.New(a.outbox.path("mqtt.lock"))
	if locked, err := only.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another agent in %s is already listening to a broker", a.outbox.dir)
	}
	defer unlock(only)
	l := &listener{Agent: a, Broker: b, arrivals: make(chan arrival, inFlight)}
	if err := a.outbox.change(func(t *txn) error { l.id = "entente" + t.Session; return nil }); err != nil {
		return err
	}
	held, err := l.loadVocabulary()
	if err != nil {
		l.log.Warn("cannot read the folder's copy of the treaty", "err", err)
	}
	l.endBacklog() // of a run that was killed
	parent := ctx
	ctx, fail := context.WithCancelCause(ctx)
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { l.followVocabulary(ctx, held) })
	manager, err := autopaho.NewConnection(ctx, l.config(ctx, fail))
	if err != nil {
		fail(nil)
		return err
	}
	for group := gather(ctx, l.arrivals); group != nil; group = gather(ctx, l.arrivals) {
		l.take(ctx, group)
	}
	fail(nil)
	<-manager.Done()
	if parent.Err() == nil {
		return context.Cause(ctx)
	}
	return nil
}

func (l *listener) config(ctx context.Context, fail func(error)) autopaho.ClientConfig {
	var complained atomic.Bool
	var failures atomic.Int64 // connections since the last that got as far as listening
	return autopaho.ClientConfig{
		ServerUrls: []*url.URL{l.URL}, TlsCfg: l.TLS, ConnectUsername: l.Username, ConnectPassword: []byte(l.Password),
		KeepAlive: 10, SessionExpiryInterval: math.MaxUint32,
		ReconnectBackoff: func(int) time.Duration {
			n := failures.Add(1) - 1
			return time.Duration(min(n, 1)) * client.Backoff(int(n), nil)
		},
		ConnectPacketBuilder: func(c *paho.Connect, _ *url.URL) (*paho.Connect, error) {
			c.Properties.ReceiveMaximum = new(uint16(inFlight))
			l.connection.Swap(newConnection(ctx)).end() // before the first message can come
			return c, nil
		},
		OnConnectError: func(err error) {
			if !complained.Swap(true) && ctx.Err() == nil {
				l.log.Warn("cannot connect to the broker, which must speak MQTT 5; trying again", "err", err)
			}
		},
		OnConnectionUp: func(manager *autopaho.ConnectionManager, ack *paho.Connack) {
			complained.Store(false)
			go func(c *connection) {
				err := l.subscribe(c, manager, ack.SessionPresent)
				if err == nil {
					failures.Store(0)
					l.log.Info("listening to the broker", "topics", l.filters())
					l.keepMarking(c, manager)
				} else if c.ctx.Err() == nil {
					fail(err)
				}
			}(l.connection.Load())
		},
		ClientConfig: paho.ClientConfig{
			ClientID: l.id, EnableManualAcknowledgment: true, SendAcksInterval: 20 * time.Millisecond,
			OnServerDisconnect: func(d *paho.Disconnect) {
				l.log.Warn("the broker hung up", "code", fmt.Sprintf("%#x", d.ReasonCode), "reason", d.Packet().Reason())
			},
			OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(p paho.PublishReceived) (bool, error) {
				select {
				case l.arrivals <- arrival{p, l.outbox.uptime().Elapsed, l.connection.Load().pass(p.Packet)}:
				case <-ctx.Done():
				}
				return true, nil
			}},
		},
	}
}

// subscribe runs once for each connection, and gives up when the next replaces it.
func (l *listener) subscribe(c *connection, manager *autopaho.ConnectionManager, resumed bool) error {
	const subscribedKey = "subscribed"
	var former []string
	filters := l.filters()
	if err := l.outbox.change(func(t *txn) error {
		if former = t.noteTopics(filters); resumed {
			return nil
		}
		t.Deliveries += deliveriesKept // the broker numbers its packets anew
		c.floor.Store(t.mark())        // and has nothing queued
		if t.get(metaTable, []byte(subscribedKey)) != nil {
			t.remove(metaTable, []byte(subscribedKey))
			t.notify(t.wall, "the broker has lost this agent's session, and any messages that were published since the agent was last connected; make the broker keep sessions on disk")
		}
		return nil
	}); err != nil {
		return err
	}
	l.logNotices()
	request := new(paho.Subscribe)
	for _, topic := range append([]string{l.markerTopic()}, filters...) {
		// A retained message would come again at every connection, as if it were news.
		const neverRetained = 2
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: topic, QoS: 1, RetainHandling: neverRetained, RetainAsPublished: true})
	}
	granted, _ := manager.Subscribe(c.ctx, request)
	for granted == nil {
		if !host.Sleep(c.ctx, time.Second) {
			return c.ctx.Err()
		}
		var err error
		if granted, err = manager.Subscribe(c.ctx, request); granted == nil {
			l.log.Warn("cannot subscribe; trying again", "err", err)
		}
	}
	for i, topic := range filters {
		if i+1 >= len(granted.Reasons) || granted.Reasons[i+1] != 1 {
			return fmt.Errorf("the broker will not deliver %q with acknowledgement (QoS 1); check the topic and its access rules", topic)
		}
	}
	// A subscription lasts as long as the session, so one that is no longer named must be ended.
	if len(former) > 0 {
		if _, err := manager.Unsubscribe(c.ctx, &paho.Unsubscribe{Topics: former}); err != nil {
			l.log.Warn("still subscribed to earlier topics, until the next connection", "topics", former, "err", err)
			filters = append(filters, former...)
		}
	}
	return l.outbox.update(func(t *tables) error {
		t.putJSON(metaTable, topicsKey, filters)
		t.putJSON(metaTable, subscribedKey, true)
		return nil
	})
}
