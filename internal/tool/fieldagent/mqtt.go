package fieldagent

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

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// inFlight is how many unacknowledged messages the agent asks the broker to keep to.
const inFlight = 256

// lasting is how long a connection must have listened for the next to be dialled with no pause.
const lasting = 2 * time.Second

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

func (b *Broker) homeOnly() (filters []string) {
	for _, t := range b.Topics {
		if t.Mapping != nil && t.Mapping.HomeOnly {
			filters = append(filters, t.Filter)
		}
	}
	return filters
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
	tending    sync.WaitGroup            // one goroutine for each connection
	heard      atomic.Int64              // the uptime at which bytes last came
	refused    atomic.Pointer[time.Time] // when the broker last refused a marker

	// The rest is for the goroutine that takes messages.
	unwritten             []arrival // markers that are acknowledged, and then the messages in hand
	writtenID             uint16
	reusesIDs             bool
	toldOfQoS, toldOfDate bool
	taken                 time.Duration // the uptime at which the last message was taken
	live                  bool          // that one was no part of a backlog
	inBacklog             bool          // since endBacklog last ran, there may have been one
	// wereHomeOnly are the filters that had home-only mappings while the backlog was queued.
	wereHomeOnly []string
	// A message may have been queued unless it came after a marker that was made since this uptime.
	crowdedUntil time.Duration
	suspects     bool          // may be waiting in doubtedTable
	suspected    time.Duration // the uptime at which the last was put there
}

// Listen accepts the reports in each message, and acknowledges the message only
// once they are on the disk. It ends with ctx, or if the broker refuses a topic.
func (a *Agent) Listen(ctx context.Context, b Broker) error {
	if err := b.check(); err != nil {
		return err
	}
	// Two listeners would keep taking the session from each other.
	only := flock.New(a.outbox.path(listenLockName))
	if locked, err := only.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another agent in %s is already listening to a broker", a.outbox.dir)
	}
	defer unlock(only)
	l := &listener{Agent: a, Broker: b, arrivals: make(chan arrival, inFlight)}
	if !l.record(ctx, func(t *txn) { l.id, l.wereHomeOnly = "entente"+t.Session, t.noteHomeOnly(b.homeOnly()) }) {
		return nil
	}
	parent := ctx
	ctx, fail := context.WithCancelCause(ctx)
	manager, err := autopaho.NewConnection(ctx, l.config(ctx, fail))
	if err != nil {
		fail(nil)
		return err
	}
	l.takeAll(ctx)
	fail(nil)
	<-manager.Done()
	l.tending.Wait()
	if parent.Err() == nil {
		return context.Cause(ctx)
	}
	return nil
}

func (l *listener) config(ctx context.Context, fail func(error)) autopaho.ClientConfig {
	var complained atomic.Bool
	var failures atomic.Int64               // connections since the last that lasted
	var listening atomic.Pointer[time.Time] // when the present one subscribed
	return autopaho.ClientConfig{
		ServerUrls: []*url.URL{l.URL}, TlsCfg: l.TLS, ConnectUsername: l.Username, ConnectPassword: []byte(l.Password),
		AttemptConnection: l.dial, KeepAlive: 10, SessionExpiryInterval: math.MaxUint32,
		ReconnectBackoff: func(int) time.Duration {
			if since := listening.Swap(nil); since != nil && time.Since(*since) > lasting {
				failures.Store(0)
			}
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
			c := l.connection.Load()
			l.tending.Go(func() {
				err := l.subscribe(c, manager, ack)
				if err == nil {
					listening.Store(new(time.Now()))
					l.log.Info("listening to the broker", "topics", l.filters())
					l.keepMarking(c, manager)
				} else if c.ctx.Err() == nil {
					fail(err)
				}
			})
		},
		ClientConfig: paho.ClientConfig{
			ClientID: l.id, PingHandler: paho.NewDefaultPinger(), EnableManualAcknowledgment: true, SendAcksInterval: 20 * time.Millisecond,
			OnServerDisconnect: func(d *paho.Disconnect) {
				l.log.Warn("the broker hung up", "code", fmt.Sprintf("%#x", d.ReasonCode), "reason", d.Packet().Reason())
			},
			OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(p paho.PublishReceived) (bool, error) {
				select {
				case l.arrivals <- l.connection.Load().pass(arrival{PublishReceived: p, timing: timing{came: l.outbox.uptime().Elapsed}}):
				case <-ctx.Done():
				}
				return true, nil
			}},
		},
	}
}
