package field

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"entente/internal/importer/mapping"
	"entente/internal/treaty"
	"entente/internal/uptime"
)

// A feed hands messages to a listener as a broker would, on a clock that the test moves.
type feed struct {
	*listener
	t       *testing.T
	store   *pretendStore
	elapsed time.Duration
}

func newFeed(t *testing.T, topics ...Topic) *feed {
	f := &feed{t: t, store: newStore(t)}
	box, start := newOutbox(f.store.enrol(t)), time.Now()
	box.uptime = func() uptime.Reading { return uptime.Reading{Boot: "b", Elapsed: f.elapsed} }
	box.wall = func() time.Time { return start.Add(f.elapsed) }
	a, err := open(box, quiet)
	must(t, err, a.Refresh(t.Context()))
	f.listener = &listener{Agent: a, Broker: Broker{Topics: topics}}
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "k"}}))
	must(t, err)
	f.terms.Store(terms)
	return f
}

func (f *feed) mark() (m *mark) {
	must(f.t, f.outbox.change(func(t *txn) error { m = t.mark(); return nil }))
	return m
}

func (f *feed) deliver(p paho.Publish, after *mark) (problem error) {
	must(f.t, f.outbox.change(func(t *txn) error {
		problem = f.takeOne(t, arrival{paho.PublishReceived{Packet: &p}, f.elapsed, after})
		return nil
	}))
	return problem
}

func (f *feed) expect(describe func(saved) string, want ...string) {
	f.t.Helper()
	must(f.t, f.Send(f.t.Context()))
	var got []string
	for _, s := range f.store.all() {
		got = append(got, describe(s))
	}
	if f.store.forget(); !slices.Equal(got, want) {
		f.t.Errorf("saved %q\n want %q", got, want)
	}
}

func status(topic, value string, id uint16, retain bool) paho.Publish {
	return paho.Publish{Topic: topic, QoS: 1, PacketID: id, Retain: retain, Payload: fmt.Appendf(nil, `{"thing":"road/1","attribute":"status","value":%q}`, value)}
}

func saying(s saved) string {
	return fmt.Sprint(s.Witness, " ", s.Value.Text, map[bool]string{true: " of any age"}[s.TimeToken == ""])
}

func TestWhatABrokerOrBridgeSendsAgainCountsOnce(t *testing.T) {
	f := newFeed(t)
	live := f.mark()
	must(t, f.deliver(status("a", "open", 1, false), nil), f.deliver(status("a", "closed", 2, false), live), f.deliver(status("b", "open", 3, false), live))
	must(t, f.deliver(status("a", "open", 1, false), nil)) // the broker has gone back to its saved queue
	must(t, f.deliver(status("a", "closed", 2, false), live))
	f.expect(saying, "a open of any age", "a closed", "b open", "a closed")

	must(t, f.deliver(status("c", "open", 4, true), live), f.deliver(status("c", "closed", 5, false), live))
	must(t, f.deliver(status("d", "open", 6, true), live), f.deliver(status("d", "closed", 7, true), live), f.deliver(status("d", "closed", 8, true), live))
	f.elapsed += time.Hour
	if err := f.deliver(status("c", "open", 9, true), f.mark()); !errors.Is(err, errOvertaken) {
		t.Errorf("an overtaken message gave %v, and must be kept aside", err)
	}
	must(t, f.deliver(status("d", "closed", 10, true), f.mark()))
	f.expect(saying, "c open of any age", "c closed", "d open of any age", "d closed", "d closed of any age")
	if s, err := f.Status(); err != nil || s.Repeats != 2 {
		t.Errorf("the status is %+v, %v", s, err)
	}
}

func TestANewMessageUnderAnOldPacketIDIsNews(t *testing.T) {
	f := newFeed(t)
	live := f.mark()
	must(t, f.deliver(status("a", "closed", 1, false), live), f.deliver(status("a", "open", 2, false), live))
	must(t, f.deliver(status("a", "closed", 1, false), nil)) // the broker has crashed, and numbers from where it last saved
	f.expect(saying, "a closed", "a open", "a closed of any age")

	f.crowdedUntil = time.Second // so this one may have been in the queue that it saved
	must(t, f.deliver(status("a", "open", 3, false), live), f.deliver(status("a", "open", 3, false), nil))
	f.expect(saying, "a open")
}

func TestABridgeThatFlagsOnlyItsReplaysAddsNothing(t *testing.T) {
	f := newFeed(t)
	for i, value := range []string{"closed", "open", "closed"} {
		id := uint16(2 * i)
		must(t, f.deliver(status("a", value, id+1, false), f.mark()), f.deliver(status("a", value, id+2, true), f.mark()))
	}
	// A closure that was published while the bridge was down comes only as a replay.
	must(t, f.deliver(status("a", "open", 7, false), f.mark()), f.deliver(status("a", "closed", 8, true), f.mark()))
	f.expect(saying, "a closed", "a open", "a closed", "a open", "a closed of any age")
}

func TestARetainedHazardThatReturnsIsHeard(t *testing.T) {
	f := newFeed(t)
	must(t, f.deliver(status("a", "closed", 1, true), f.mark()), f.deliver(status("a", "open", 2, false), f.mark()))
	must(t, f.deliver(status("a", "closed", 3, true), f.mark()), f.deliver(status("a", "closed", 4, true), f.mark()))
	f.expect(saying, "a closed of any age", "a open", "a closed of any age")

	f.terms.Store(nil)
	must(t, f.deliver(status("b", "open", 5, true), f.mark()), f.deliver(status("b", "closed", 6, false), f.mark()))
	must(t, f.deliver(status("b", "open", 7, true), f.mark()))
	f.expect(saying, "b open of any age", "b closed", "b (sent again) open of any age")
}

func TestARetainedAllClearThatMayBeOldNeverEndsAHazard(t *testing.T) {
	f := newFeed(t)
	must(t, f.deliver(status("a", "open", 1, true), f.mark()), f.deliver(status("a", "closed", 2, false), f.mark()))
	must(t, f.deliver(status("b", "closed", 3, false), f.mark())) // its all-clear was retained before the agent came
	for id := uint16(4); id < 10; id += 2 {
		f.elapsed += restateAfter
		for i, topic := range []string{"a", "b"} {
			if err := f.deliver(status(topic, "open", id+uint16(i), true), f.mark()); !errors.Is(err, errOvertaken) {
				t.Errorf("%s's replay gave %v, and must be kept aside", topic, err)
			}
		}
	}
	f.expect(saying, "a open of any age", "a closed", "b closed")
}

func TestARetainedAllClearThatMayBeOldLiftsNoRestriction(t *testing.T) {
	f := newFeed(t)
	must(t, f.deliver(status("a", "restricted", 1, false), f.mark()))
	if err := f.deliver(status("a", "open", 2, true), f.mark()); !errors.Is(err, errOvertaken) {
		t.Errorf("it gave %v, and must be kept aside", err)
	}
	must(t, f.deliver(status("a", "open", 3, false), f.mark()))
	f.expect(saying, "a restricted", "a open")
}

func TestAHazardThatLooksLikeAQueuedOneIsNotLost(t *testing.T) {
	f := newFeed(t)
	backlog := func(messages ...paho.Publish) {
		for _, p := range messages {
			must(t, f.deliver(p, nil))
		}
		f.countBacklog(append(make([]arrival, len(messages)), arrival{after: f.mark()}))
	}
	queue := []paho.Publish{status("a", "closed", 1, false), status("a", "open", 2, false), status("b", "closed", 3, false)}
	backlog(queue...)
	backlog(queue...) // the broker has gone back to this queue
	f.expect(saying, "a closed of any age", "a open of any age", "b closed of any age")
	backlog(queue[0]) // it has lost it, and numbers a new closure as it did the old
	f.expect(saying, "a closed of any age")
}

func TestWhatABrokerMayDropIsNoted(t *testing.T) {
	f := newFeed(t)
	for _, n := range []int{10, 1000, 20_000} {
		f.countBacklog(append(make([]arrival, n), arrival{after: f.mark()}))
	}
	unsure := status("a", "open", 0, false)
	unsure.QoS = 0
	must(t, f.deliver(unsure, f.mark()), f.deliver(unsure, f.mark()))
	if s, err := f.Status(); err != nil || len(s.Notices) != 2 || !strings.Contains(s.Notices[0].Text, "queued 1000") || !strings.Contains(s.Notices[1].Text, "QoS 0") {
		t.Errorf("the status is %+v, %v", s, err)
	}
}

func TestAMessageIsDatedNoLaterThanTheMarkerBeforeIt(t *testing.T) {
	f := newFeed(t)
	f.elapsed = time.Hour
	marked := f.mark()
	f.elapsed += 3 * time.Second
	must(t, f.deliver(status("a", "open", 1, false), marked))
	f.elapsed += 10 * time.Minute // the agent was stopped
	must(t, f.deliver(status("a", "closed", 2, false), marked))
	f.expect(func(s saved) string { return s.ObservedAt.Sub(s.TimeTokenAt).Round(time.Second).String() }, "59m53s", "59m53s")
}

func TestSensorsOwnFormats(t *testing.T) {
	load := func(filter, settings string) Topic {
		path := filepath.Join(t.TempDir(), "mapping.toml")
		must(t, os.WriteFile(path, []byte("format = 1\nfeed = 'sensors'\nissuer = 'self'\nmissing = 'unchanged'\n"+settings), 0o600))
		m, err := mapping.Load(path)
		must(t, err)
		return Topic{filter, m}
	}
	gauges, err := mapping.Load("../../examples/mappings/mqtt-gauges.toml")
	must(t, err)
	f := newFeed(t, Topic{"gauges/+/up", gauges}, Topic{Filter: "plain/#"},
		load("gates/+", `thing = {prefix = "road/", id = "$topic.1"}
			time = {zone = "UTC", accuracy = "1m"}
			attribute = [{name = "status", column = "$payload", values = {UP = "open", DOWN = "closed"}}]`),
		load("logger", `thing = {prefix = "gauge/", id = ["$.site", "probe"]}
			file = {rows = "readings"}
			time = {zone = "UTC", accuracy = "1m", field = "at", dates = "unix-milliseconds"}
			attribute = [{name = "water_depth_cm", column = "cm", type = "number"}]`))
	for _, c := range []struct{ topic, payload, problem string }{
		{"gauges/7/up", `{"ts": 1798859407, "depth": "180", "battery": 3.6, "rssi": -80}`, ""},
		{"gates/12", "DOWN\n", ""},
		{"logger", `{"site": "weir", "at": 1798859407000, "readings": [{"probe": 1, "cm": 5}, {"probe": 2, "cm": "n/a"}, {"probe": 3, "cm": 7.5}]}`, "row 2: cm"},
		{"gauges/7/up", `{"ts": 1798859407, "battery": 3.5}`, "none of the mapping's attributes"},
		{"gauges/7/up", `{"depth": 3}`, "no time"},
		{"gauges/7/up", `{"ts": 1798859407000, "depth": 3}`, "ts"},
		{"gauges/7/up", `{"ts": `, "JSON"},
		{"gates/12", "STUCK", "STUCK"},
		{"plain/1", `{"thing": "refuge/1", "attribute": "status", "value": "open", "homeonly": true}`, "homeonly"},
	} {
		if err := f.deliver(paho.Publish{Topic: c.topic, Payload: []byte(c.payload)}, f.mark()); (err == nil) != (c.problem == "") || err != nil && !strings.Contains(err.Error(), c.problem) {
			t.Errorf("%s gave %v, want %q", c.payload, err, c.problem)
		}
	}
	f.expect(func(s saved) string {
		return fmt.Sprint(s.Witness, " ", s.Thing, " ", s.Value, map[bool]string{true: s.ObservedAt.UTC().Format(" 15:04:05")}[s.Dated])
	}, "gauges/7/up gauge/7 180 03:10:07", "gates/12 road/12 closed", "logger gauge/weir/1 5 03:10:07", "logger gauge/weir/3 7.5 03:10:07")
}

func TestAPasswordNeverTravelsInTheClear(t *testing.T) {
	for address, allowed := range map[string]bool{
		"mqtt://broker.example:1883": false, "mqtt://me:secret@broker.example:1883": false, "mqtts://broker.example:8883": true, "mqtt://localhost:1883": true,
	} {
		u, _ := url.Parse(address)
		if err := (&Broker{URL: u, Password: "secret"}).check(); (err == nil) != allowed {
			t.Errorf("%s: %v", address, err)
		}
	}
}
