package fieldagent

import (
	"bytes"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"example.org/entente/client"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/tool/fileimport/mapping"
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
	if topics == nil {
		topics = []Topic{{Filter: "#"}}
	}
	f.listener = &listener{Agent: a, Broker: Broker{Topics: topics}}
	return f
}

func (f *feed) mark() *mark {
	m, err := f.outbox.mark(waitStep)
	must(f.t, err)
	return m
}

func (f *feed) arrival(p paho.Publish, after *mark) arrival {
	return arrival{PublishReceived: paho.PublishReceived{Packet: &p}, timing: timing{after, f.elapsed}}
}

func (f *feed) deliver(p paho.Publish, after *mark) (problem error) {
	must(f.t, f.outbox.change(func(t *txn) error { problem = f.takeOne(t, f.arrival(p, after)); return nil }))
	return problem
}

// live takes messages as they are published, and then lets a moment pass.
func (f *feed) live(messages ...paho.Publish) { f.connection(false, nil, messages) }

// backlog connects again, takes messages that the broker had queued, and then the marker that ends them.
func (f *feed) backlog(messages ...paho.Publish) {
	id := messages[len(messages)-1].PacketID + 1
	f.connection(true, messages, []paho.Publish{{Topic: markerPrefix + "entente", QoS: 1, PacketID: id, Payload: []byte("MARKER")}})
}

func (f *feed) connection(anew bool, queued, live []paho.Publish) {
	var group []arrival
	marked := f.mark()
	for i, p := range slices.Concat(queued, live) {
		group = append(group, f.arrival(p, map[bool]*mark{true: marked}[i >= len(queued)]))
	}
	group[0].first = anew
	f.take(f.t.Context(), group)
	f.elapsed += time.Second
	f.catchUp()
}

func (f *feed) notices() string {
	s, err := f.Status()
	must(f.t, err)
	return fmt.Sprint(s.Notices)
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
	switch doubted := strings.HasSuffix(s.Boot, doubtSuffix); {
	case s.Withdrawn:
		return s.Witness + " withdrawn" + map[bool]string{true: " in doubt"}[doubted]
	case doubted && s.TimeToken == client.UnknownTime:
		return s.Witness + " " + s.Value.Text + " in doubt"
	}
	return fmt.Sprint(s.Witness, " ", s.Value.Text, map[bool]string{true: " of any age"}[s.TimeToken == client.UnknownTime])
}

func TestWhatABrokerOrBridgeSendsAgainCountsOnce(t *testing.T) {
	f := newFeed(t)
	live := f.mark()
	must(t, f.deliver(status("a", "open", 1, false), nil), f.deliver(status("a", "closed", 2, false), live), f.deliver(status("b", "open", 3, false), live))
	must(t, f.deliver(status("a", "open", 1, false), nil)) // the broker has gone back to its saved queue
	must(t, f.deliver(status("a", "closed", 2, false), live))
	f.sendSuspects()
	f.expect(saying, "a open of any age", "a closed", "b open", "a closed")

	f.live(status("d", "open", 3, true), status("d", "closed", 4, true), status("d", "closed", 5, true))
	f.elapsed += time.Hour
	f.live(status("d", "closed", 6, true))
	f.expect(saying, "d open of any age", "d closed", "d closed of any age")
	if s, err := f.Status(); err != nil || s.Repeats != 2 {
		t.Errorf("the status is %+v, %v", s, err)
	}
}

func TestANewMessageUnderAnOldPacketIDIsSent(t *testing.T) {
	for _, flagged := range []bool{false, true} {
		for _, values := range [][]string{{"closed", "open"}, {"open", "closed"}} {
			f := newFeed(t)
			f.live(status("a", values[0], 1, false), status("a", values[1], 2, false))
			// The broker has crashed, and numbers from where it last saved. If the link then drops, it flags the message.
			again := new(status("a", values[0], 1, false)).Packet()
			again.Duplicate, again.Properties = flagged, new(packets.Properties)
			f.backlog(*paho.PublishFromPacketPublish(again))
			f.expect(saying, "a "+values[0], "a "+values[1], "a "+values[0]+" in doubt")
		}
	}
}

func TestAMessageThatCameInACrowdMayHaveBeenInTheSavedQueue(t *testing.T) {
	f := newFeed(t)
	f.crowdedUntil = time.Second
	f.live(status("a", "open", 1, false))
	f.backlog(status("a", "open", 1, false))
	f.expect(saying, "a open")
}

func TestABridgeThatFlagsOnlyItsReplaysAddsNothing(t *testing.T) {
	f := newFeed(t)
	for i, value := range []string{"closed", "open", "closed"} {
		id := uint16(2 * i)
		f.live(status("a", value, id+1, false), status("a", value, id+2, true))
	}
	// A closure that was published while the bridge was down comes only as a replay.
	f.live(status("a", "open", 7, false), status("a", "closed", 8, true))
	f.expect(saying, "a closed", "a open", "a closed", "a open", "a closed in doubt")
}

func TestARetainedMessageThatMayBeOldIsSentAndReplacesNothing(t *testing.T) {
	for name, before := range map[string][]paho.Publish{
		"it is the first to be retained": nil,
		"it first came without its flag": {status("a", "restricted", 1, true), status("a", "open", 2, false)},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := newFeed(t), uint16(len(before))
			f.live(append(before, status("a", "closed", id+1, false))...)
			must(t, f.Send(t.Context()))
			f.store.forget()
			f.live(status("a", "open", id+2, true), status("a", "open", id+3, true))
			f.elapsed += restateAfter
			f.live(status("a", "open", id+4, true))
			f.expect(saying, "a open in doubt", "a open in doubt")
			f.live(status("a", "closed", id+5, false)) // which ends the doubt
			f.expect(saying, "a closed", "a withdrawn in doubt", "a withdrawn in doubt")
		})
	}
}

func TestARetainedMessageThatReturnsIsSentUnlessItIsAnAllClear(t *testing.T) {
	f := newFeed(t)
	f.live(status("a", "open", 1, true), status("a", "closed", 2, false), status("b", "closed", 3, true), status("b", "open", 4, false))
	f.live(status("c", "restricted", 5, true), status("c", "open", 6, false))
	must(t, f.Send(t.Context()))
	f.store.forget()
	for id := uint16(7); id < 13; id += 3 {
		f.live(status("a", "open", id, true), status("b", "closed", id+1, true), status("c", "restricted", id+2, true))
		f.expect(saying, "b closed in doubt", "c restricted in doubt")
		f.elapsed += restateAfter
	}
	if s := statusOf(t, f.Agent); len(s.Refused) != 2 || s.Refused[1].Reason != errOvertaken.Error() {
		t.Errorf("the status is %+v", s)
	}
}

func TestAnAllClearInDoubtDoesNotUndoAWithdrawal(t *testing.T) {
	f := newFeed(t)
	withdrawal := func(topic string, id uint16) paho.Publish {
		return paho.Publish{Topic: topic, QoS: 1, PacketID: id, Payload: []byte(`{"thing":"road/1","attribute":"status","withdrawn":true}`)}
	}
	f.live(status("a", "open", 1, false), withdrawal("a", 2), status("b", "closed", 3, true), withdrawal("b", 4))
	f.expect(saying, "a open", "a withdrawn", "b closed of any age", "b withdrawn")
	f.live(status("a", "open", 5, true), status("b", "closed", 6, true))
	f.expect(saying, "b closed in doubt")
	if s := statusOf(t, f.Agent); len(s.Refused) != 1 || s.Refused[0].Topic != "a" {
		t.Errorf("the status is %+v", s)
	}
}

func TestARetainedMessageWithATimeCountsOnce(t *testing.T) {
	f := newFeed(t)
	dated := status("a", "open", 1, true)
	dated.Payload = append(dated.Payload[:len(dated.Payload)-1], `,"observed_at":"2027-01-02T03:04:05Z"}`...)
	f.live(dated, status("a", "closed", 2, false))
	f.expect(saying, "a open of any age", "a closed", "a withdrawn") // the first is of another boot
	dated.PacketID = 3
	f.live(dated)
	f.expect(saying)
}

func TestAHazardThatLooksLikeAQueuedOneIsNotLost(t *testing.T) {
	f := newFeed(t)
	queue := []paho.Publish{status("a", "closed", 1, false), status("a", "open", 2, false), status("b", "closed", 3, false)}
	f.backlog(queue...)
	f.backlog(queue...) // the broker has gone back to this queue
	f.expect(saying, "a closed of any age", "a open of any age", "b closed of any age")
	f.backlog(queue[0]) // it has lost it, and numbers a new closure as it did the old
	f.expect(saying, "a closed in doubt")
}

// The broker's saved queue may be from before its ids last went round, so that the agent remembers nothing of it.
func TestAQueueFromLongAgoEndsNothing(t *testing.T) {
	for _, between := range []int{deliveriesKept + 1000, packetIDs + 5000} {
		f := newFeed(t)
		f.backlog(status("a", "open", 1, false))
		var others []paho.Publish
		for i := range between + 1 {
			others = append(others, paho.Publish{Topic: "other", QoS: 1, PacketID: uint16((i+2)%packetIDs + 1), Retain: true})
		}
		others[between] = status("a", "closed", others[between].PacketID, false)
		for group := range slices.Chunk(others, 4*groupSize) {
			f.live(group...)
		}
		f.backlog(status("a", "open", 1, false))
		f.backlog(status("b", "open", 3, false)) // the next backlog is an ordinary one
		f.expect(saying, "a open of any age", "a closed", "a open in doubt", "b open of any age")
	}
}

func TestAKeyThatComesAgainAfterAnotherWord(t *testing.T) {
	f, id := newFeed(t), uint16(0)
	keyed := func(value, key string) paho.Publish {
		id++
		p := status("a", value, id, false)
		p.Payload = fmt.Appendf(p.Payload[:len(p.Payload)-1], `,"key":%q}`, key)
		return p
	}
	f.live(keyed("closed", "1"), keyed("open", "2"))
	f.live(keyed("closed", "1"), keyed("open", "2")) // the sensor missed its acknowledgements
	f.expect(saying, "a closed", "a open")
	f.live(keyed("closed", "1")) // it has restarted, or has not
	f.live(keyed("closed", "1"))
	f.expect(saying, "a closed in doubt")
}

func TestWhatABrokerDropsIsCounted(t *testing.T) {
	f := newFeed(t)
	f.live(status("a", "open", packetIDs-1, false), status("a", "open", packetIDs, false), status("a", "open", 1, false))
	f.backlog(status("a", "closed", 1+mostUnwritten, false)) // the ids of some markers were never written
	if got := f.notices(); got != "[]" {
		t.Errorf("a false alarm: %s", got)
	}
	f.live(status("a", "open", 503+mostUnwritten, false))
	if s, err := f.Status(); err != nil || s.Dropped != 500 || !strings.Contains(f.notices(), "dropped about 500") {
		t.Errorf("the status is %+v, %v", s, err)
	}
	if f.backlog(status("b", "open", 9000, false)); !strings.Contains(f.notices(), "has jumped") {
		t.Errorf("the notices are %s", f.notices())
	}

	f = newFeed(t) // of a broker that takes the lowest id that is free
	f.live(status("a", "1", 1, false), status("a", "2", 1, false), status("a", "3", 7, false))
	if f.backlog(status("a", "4", 300, false)); f.notices() != "[]" {
		t.Errorf("a false alarm: %s", f.notices())
	}
}

func TestWhatABrokerMayDropIsNoted(t *testing.T) {
	f, id := newFeed(t), uint16(0)
	queue := func(n int) (all []paho.Publish) {
		for range n {
			id++
			all = append(all, paho.Publish{Topic: "a", QoS: 1, PacketID: id, Retain: true})
		}
		return all
	}
	for _, n := range []int{10, 20_000} {
		f.backlog(queue(n)...)
		id++
	}
	f.connection(true, queue(400), nil)
	f.listener = &listener{Agent: f.Agent, Broker: f.Broker} // the agent restarts
	f.backlog(queue(600)...)
	unsure := status("a", "open", 0, false)
	unsure.QoS = 0
	must(t, f.deliver(unsure, f.mark()), f.deliver(unsure, f.mark()))
	if s, err := f.Status(); err != nil || len(s.Notices) != 2 || !strings.Contains(s.Notices[1].Text, "queued 1000") || !strings.Contains(s.Notices[0].Text, "QoS 0") {
		t.Errorf("the status is %+v, %v", s, err)
	}
}

func TestAQueueFromUnderAHomeOnlyMappingStaysAtHome(t *testing.T) {
	f := newFeed(t, Topic{Filter: "refuges/#"})
	must(t, f.outbox.change(func(t *txn) error {
		t.noteHomeOnly([]string{"refuges/#", "wards/#"})
		f.wereHomeOnly = t.noteHomeOnly(f.homeOnly())
		return nil
	}))
	f.backlog(status("refuges/1", "open", 1, false), status("wards/1", "open", 2, false))
	f.backlog(status("refuges/2", "open", 4, false))
	f.expect(func(s saved) string { return fmt.Sprint(s.Witness, " ", s.HomeOnly) }, "refuges/1 true", "refuges/2 false")
	if s, err := f.Status(); err != nil || len(s.Refused) != 1 || s.Refused[0].Topic != "wards/1" {
		t.Errorf("the status is %+v, %v", s, err)
	}
}

func TestRefusedMessagesTakeBoundedRoom(t *testing.T) {
	f := newFeed(t)
	for i := range uint16(30) {
		var group []paho.Publish
		for j := range uint16(10) {
			group = append(group, paho.Publish{Topic: "camera", QoS: 1, PacketID: 10*i + j + 1, Payload: bytes.Repeat([]byte{byte(j % 2 * 200)}, 64<<10)})
		}
		f.live(group...)
	}
	info, err := os.Stat(f.outbox.path(databaseName))
	s, failure := f.Status()
	if must(t, err, failure); info.Size() > 4*mostRefusedBytes+1<<20 || len(s.Refused) != 300 {
		t.Errorf("%d refusals take %d MiB", len(s.Refused), info.Size()>>20)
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

func TestARetainedMessageThatWasKeptAsideIsTakenOnceItsMappingIsMended(t *testing.T) {
	f := newFeed(t)
	for _, payload := range []string{`{"v": "DOWN"}`, `{"v": "DOWN", "at": 1798859407000}`} {
		for _, values := range []string{`UP = "open"`, `UP = "open", DOWN = "closed"`} {
			when := map[bool]string{true: `, column = "at", dates = "unix-milliseconds"`}[strings.Contains(payload, "at")]
			f.Topics = []Topic{mapped(t, "gates/+", `thing = {prefix = "road/", id = "$topic.1"}
				time = {zone = "UTC", accuracy = "1m"`+when+`}
				attribute = [{name = "status", column = "v", values = {`+values+`}}]`)}
			for range 2 {
				_ = f.deliver(paho.Publish{Topic: fmt.Sprint("gates/", len(payload)), Retain: true, Payload: []byte(payload)}, f.mark()) // unreadable at first
			}
		}
		f.expect(func(s saved) string { return s.Value.Text }, "closed")
	}
}

// mapped returns a topic whose messages are read by a mapping.
func mapped(t *testing.T, filter, settings string) Topic {
	path := filepath.Join(t.TempDir(), "mapping.toml")
	must(t, os.WriteFile(path, []byte("format = 1\nfeed = 'sensors'\nissuer = 'self'\nmissing = 'unchanged'\n"+settings), 0o600))
	m, err := mapping.Load(path)
	must(t, err)
	return Topic{filter, m}
}

func TestSensorsOwnFormats(t *testing.T) {
	gauges, err := mapping.Load("../../../examples/mappings/mqtt-gauges.toml")
	must(t, err)
	f := newFeed(t, Topic{"gauges/+/up", gauges}, Topic{Filter: "plain/#"},
		mapped(t, "gates/+", `thing = {prefix = "road/", id = "$topic.1"}
			time = {zone = "UTC", accuracy = "1m"}
			attribute = [{name = "status", column = "$payload", values = {UP = "open", DOWN = "closed"}}]`),
		mapped(t, "fords/+", `thing = {prefix = "road/", id = "$topic.1"}
			time = {zone = "UTC", accuracy = "1m"}
			attribute = [{name = "water_depth_cm", column = "$.cm", type = "number"}]`),
		mapped(t, "logger", `thing = {prefix = "gauge/", id = ["$.site", "probe"]}
			file = {rows = "readings"}
			time = {zone = "UTC", accuracy = "1m", field = "at", dates = "unix-milliseconds"}
			attribute = [{name = "water_depth_cm", column = "cm", type = "number"}]`))
	for _, c := range []struct{ topic, payload, problem string }{
		{"gauges/7/up", `{"ts": 1798859407, "depth": "180", "battery": 3.6, "rssi": -80}`, ""},
		{"gates/12", "DOWN\n", ""},
		{"logger", `{"site": "weir", "at": 1798859407000, "readings": [{"probe": 1, "cm": 5}, {"probe": 2, "cm": "n/a"}, {"probe": 3, "cm": 7.5}]}`, "row 2: cm"},
		{"gauges/7/up", `{"ts": 1798859407, "battery": 3.5}`, "none of the mapping's attributes"},
		{"gauges/7/up", `{"depth": 3}`, ""},
		{"gauges/7/up", `{"ts": 1798859407000, "depth": 4}`, ""},
		{"gauges/7/up", `{"ts": 95, "depth": 190}`, ""},
		{"fords/1", `{"status": "open", "cm": 12`, "not whole JSON"},
		{"gauges/7/up", `{"ts": `, "JSON"},
		{"gates/12", "STUCK", "STUCK"},
		{"plain/1", `{"thing": "refuge/1", "attribute": "status", "value": "open", "homeonly": true}`, "homeonly"},
	} {
		if err := f.deliver(paho.Publish{Topic: c.topic, Payload: []byte(c.payload)}, f.mark()); (err == nil) != (c.problem == "") || err != nil && !strings.Contains(err.Error(), c.problem) {
			t.Errorf("%s gave %v, want %q", c.payload, err, c.problem)
		}
	}
	f.expect(func(s saved) string {
		return fmt.Sprint(s.Witness, " ", s.Thing, " ", s.Value, map[bool]string{true: s.ObservedAt.UTC().Format(" 15:04:05")}[s.Dated], map[bool]string{true: " of any age"}[s.TimeToken == client.UnknownTime])
	}, "gauges/7/up gauge/7 180 03:10:07", "logger gauge/weir/1 5 03:10:07", "logger gauge/weir/3 7.5 03:10:07", "gates/12 road/12 closed",
		"gauges/7/up gauge/7 3 of any age", "gauges/7/up gauge/7 4 of any age", "gauges/7/up gauge/7 190 of any age")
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

func TestAFloodOfRefusalsPushesOutOnlyItsOwn(t *testing.T) {
	for name, flood := range map[string]func(i int) Refusal{
		"one topic":  func(i int) Refusal { return Refusal{Topic: "camera", Reason: fmt.Sprint("bad byte at ", i)} },
		"one reason": func(i int) Refusal { return Refusal{Topic: fmt.Sprint("camera/", i), Reason: "not JSON"} },
	} {
		a := mustOpen(t, newStore(t).enrol(t))
		rare := []Refusal{{Topic: "gate", Reason: "unknown field", Report: "closed"}, {Seq: 7, Reason: "thing: unwelcome"}}
		must(t, a.outbox.change(func(t *txn) error {
			t.refuse(rare[0])
			t.refuse(rare[1])
			for i := range 2 * refusalsKept {
				t.refuse(flood(i))
			}
			return nil
		}))
		s := statusOf(t, a)
		if n := len(s.Refused); !slices.Equal(s.Refused[:2], rare) || s.Refusals != 2*refusalsKept+2 || n < refusalsKept || n >= refusalsKept+thinEvery {
			t.Errorf("after a flood with %s, the status lists %d of %d, from %v", name, n, s.Refusals, s.Refused[:2])
		}
	}
}

func TestARetainedLimitThatReturnsIsSentInDoubt(t *testing.T) {
	limit := func(tonnes int, id uint16, retain bool) paho.Publish {
		return paho.Publish{Topic: "a", QoS: 1, PacketID: id, Retain: retain, Payload: fmt.Appendf(nil, `{"thing":"bridge/1","attribute":"load_limit_t","value":%d}`, tonnes)}
	}
	f := newFeed(t)
	f.live(limit(3, 1, true), limit(40, 2, false), limit(3, 3, true))
	f.expect(func(s saved) string { return fmt.Sprint(strings.HasSuffix(s.Boot, doubtSuffix)) }, "false", "false", "true")
}
