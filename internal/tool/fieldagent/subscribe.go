package fieldagent

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/paho"

	"example.org/entente/internal/platform/host"
)

const (
	subscribedKey = "subscribed"
	// flaggedKey says that the session's subscriptions were made with RetainAsPublished.
	flaggedKey = "flagged"
	// standInID marks the messages that a stand-in subscription brings.
	standInID = 1
)

func subscription(filters []string) *paho.Subscribe {
	request := new(paho.Subscribe)
	for _, filter := range filters {
		// A retained message would come again at every connection, as if it were news.
		const neverRetained = 2
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: filter, QoS: 1, RetainHandling: neverRetained, RetainAsPublished: true})
	}
	return request
}

// subscribe runs once for each connection, and gives up when the next replaces it.
func (l *listener) subscribe(c *connection, manager *autopaho.ConnectionManager, ack *paho.Connack) error {
	var former, unflagged, standIns []string
	filters := l.filters()
	if !l.record(c.ctx, func(t *txn) {
		if unflagged, standIns = nil, nil; !ack.SessionPresent {
			l.beginSession(t, c)
		} else if t.get(metaTable, []byte(flaggedKey)) == nil && ack.Properties.SharedSubAvailable && ack.Properties.SubIDAvailable {
			unflagged = slices.DeleteFunc(slices.Clone(filters), func(f string) bool { return strings.HasPrefix(f, sharePrefix) })
		}
		for _, filter := range unflagged {
			standIns = append(standIns, sharePrefix+l.id+"/"+filter)
		}
		former = append(t.noteTopics(slices.Concat(filters, standIns)), standIns...)
	}) {
		return c.ctx.Err()
	}
	l.logNotices()
	flagged := len(unflagged) == 0 || l.standIn(c, manager, unflagged, standIns)
	request := subscription(append([]string{l.markerTopic()}, filters...))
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
	// What is not written now is done again at the next connection.
	return l.outbox.look(func(t *txn) error {
		t.putJSON(metaTable, topicsKey, filters)
		if t.putJSON(metaTable, subscribedKey, true); flagged {
			t.putJSON(metaTable, flaggedKey, true)
		}
		return nil
	})
}

func (l *listener) beginSession(t *txn, c *connection) {
	t.newSession()
	c.anew.Store(true)
	c.floor.Store(t.mark(waitStep)) // the broker has nothing queued
	if t.get(metaTable, []byte(subscribedKey)) != nil {
		t.remove(metaTable, []byte(subscribedKey))
		t.notify("the broker has lost this agent's session, and any messages that were published since the agent was last connected; make the broker keep sessions on disk")
	}
}

// standIn ends subscriptions, so that they can be made anew: a broker may keep the options of one that exists, and an earlier
// release asked for no retain flags. Shared subscriptions, in a group of this session alone, bring their messages meanwhile.
func (l *listener) standIn(c *connection, manager *autopaho.ConnectionManager, filters, standIns []string) (ended bool) {
	request := subscription(standIns)
	request.Properties = &paho.SubscribeProperties{SubscriptionIdentifier: new(standInID)}
	_, err := manager.Subscribe(c.ctx, request)
	if err == nil {
		_, err = manager.Unsubscribe(c.ctx, &paho.Unsubscribe{Topics: filters})
	}
	if err != nil {
		l.log.Warn("cannot renew the subscriptions, so a retained message that comes again may be taken as news; trying at the next connection", "err", err)
	}
	return err == nil
}
