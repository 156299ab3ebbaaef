//nolint:misspell // the broker is spelt so
package fieldagent

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/paho"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/ports"
)

func program(t *testing.T, name string) string {
	for _, candidate := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("%s is not installed", name)
	}
	t.Skipf("%s is not installed", name)
	return ""
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for " + what)
		}
	}
}

// startBroker starts a real Mosquitto on loopback, and returns a function that runs mosquitto_pub.
func startBroker(t *testing.T) (address string, publish func(lines string, flags ...string)) {
	server, publisher := program(t, "mosquitto"), program(t, "mosquitto_pub")
	free, release, err := ports.Reserve(1)
	must(t, err)
	t.Cleanup(release)
	address = ports.Address(free)
	host, port, _ := net.SplitHostPort(address)
	config := filepath.Join(t.TempDir(), "mosquitto.conf")
	must(t, os.WriteFile(config, fmt.Appendf(nil, "listener %s %s\nallow_anonymous true\nmax_queued_messages 0\n", port, host), 0o600))
	broker := exec.CommandContext(t.Context(), server, "-c", config)
	must(t, broker.Start())
	t.Cleanup(func() { _ = broker.Wait() })
	eventually(t, "the broker", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return address, func(lines string, flags ...string) {
		pub := exec.Command(publisher, append([]string{"-h", host, "-p", port, "-t", "reports/gauge", "-q", "1", "-l"}, flags...)...)
		pub.Stdin = strings.NewReader(lines)
		if out, err := pub.CombinedOutput(); err != nil {
			t.Fatalf("mosquitto_pub: %v: %s", err, out)
		}
	}
}

func reading(thing string, n int) string {
	return fmt.Sprintf(`{"thing":%q,"attribute":"depth","value":%d}`+"\n", thing, n)
}

// listen runs an agent, and keeps publishing until a report on the thing comes through as news.
func (s *pretendStore) listen(t *testing.T, dir, address, filter, thing string, publish func()) {
	a := mustOpen(t, dir)
	must(t, a.Refresh(t.Context()))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { a.Run(ctx) })
	running.Go(func() {
		if err := a.Listen(ctx, Broker{URL: &url.URL{Scheme: "mqtt", Host: address}, Topics: []Topic{{Filter: filter}}}); err != nil {
			t.Error(err)
		}
	})
	eventually(t, "a message with a time token", func() bool {
		publish()
		all := s.all()
		return len(all) > 0 && all[len(all)-1].Thing == thing && all[len(all)-1].TimeToken != client.UnknownTime
	})
}

func TestATopicThatIsNoLongerNamedIsLeft(t *testing.T) {
	address, publish := startBroker(t)
	store := newStore(t)
	dir := store.enrol(t)
	store.listen(t, dir, address, "drills/#", "drill", func() { publish(reading("drill", 0), "-t", "drills/gauge") })
	store.listen(t, dir, address, "reports/#", "first", func() { publish(reading("first", 0)) })
	publish(reading("unwanted", 0), "-t", "drills/gauge")
	store.listen(t, dir, address, "reports/#", "last", func() { publish(reading("last", 0)) })
	if slices.ContainsFunc(store.all(), func(s saved) bool { return s.Thing == "unwanted" }) {
		t.Error("a message on the earlier topic was reported")
	}
}

func TestAReportOnATopicBesideTheMarkersIsKept(t *testing.T) {
	address, publish := startBroker(t)
	store := newStore(t)
	store.listen(t, store.enrol(t), address, "entente/#", "gauge", func() { publish(reading("gauge", 0), "-t", "entente/field/gauge") })
}

func TestALostSessionIsNoticed(t *testing.T) {
	store := newStore(t)
	dir := store.enrol(t)
	for _, thing := range []string{"first", "after"} {
		address, publish := startBroker(t)
		store.listen(t, dir, address, "reports/#", thing, func() { publish(reading(thing, 0)) })
	}
	if status, err := mustOpen(t, dir).Status(); err != nil || len(status.Notices) != 1 || !strings.Contains(status.Notices[0].Text, "lost this agent's session") {
		t.Errorf("the status is %+v, %v", status, err)
	}
}

func TestOverlappingTopicsAreRefused(t *testing.T) {
	for filters, overlapping := range map[string]bool{
		"a/# a/b": true, "a/# a": true, "+/b a/+": true, "a c a": true, "# x/y": true, "$share/g/a/# a/b": true,
		"a/# b/#": false, "a/+ a": false, "a/+ a/b/c": false, "a/b a/c": false,
	} {
		if err := checkTopics(strings.Fields(filters)); (err != nil) != overlapping {
			t.Errorf("%s: %v", filters, err)
		}
	}
}

func TestMosquitto(t *testing.T) {
	address, publish := startBroker(t)
	store := newStore(t)
	dir := store.enrol(t)
	listen := func(thing string) {
		store.listen(t, dir, address, "reports/#", thing, func() { publish("not JSON\n" + reading(thing, 0)) })
	}
	publish(reading("retained", 0), "-r")
	listen("first")

	// These wait at the broker, and drain through agents that keep being killed.
	const queued = 20_000
	var lines strings.Builder
	for i := range queued {
		lines.WriteString(reading("queued", i/2)) // a sensor that repeats itself is not an echo
	}
	publish(lines.String())
	random := rand.New(rand.NewPCG(1, 0))
	for range 60 {
		live(t, time.Duration(random.IntN(60))*time.Millisecond, func(io.Writer) {}, dir, address)
	}
	status, err := mustOpen(t, dir).Status()
	must(t, err)
	t.Logf("%d were accepted by agents that were killed", status.Accepted)
	listen("last")

	count := 0
	for _, s := range store.all() {
		if s.Thing == "retained" {
			t.Error("a retained message was taken as news")
		}
		if s.Thing == "queued" {
			if s.Value.String() != fmt.Sprint(count/2) || s.TimeToken != client.UnknownTime {
				t.Fatalf("queued message %d arrived as %v, with token %q", count, s.Value, s.TimeToken)
			}
			count++
		}
	}
	if status, err = mustOpen(t, dir).Status(); err != nil || status.Refusals < 2 || status.Refused[0].Report != "not JSON" || len(status.Notices) > 0 {
		t.Errorf("what could not be read is not kept aside, or there was a false alarm: %+v, %v", status, err)
	}
	if count != queued {
		t.Errorf("%d of %d queued messages arrived", count, queued)
	}
}

func TestACopyLeavesTheOriginalItsSession(t *testing.T) {
	address, publish := startBroker(t)
	store := newStore(t)
	north, south := store.enrol(t), filepath.Join(t.TempDir(), "south")
	store.listen(t, north, address, "reports/#", "first", func() { publish(reading("first", 0)) })
	must(t, os.CopyFS(south, os.DirFS(north)))
	publish(reading("queued", 0))
	store.listen(t, south, address, "south/#", "south", func() { publish(reading("south", 0), "-t", "south/gauge") })
	store.listen(t, north, address, "reports/#", "last", func() { publish(reading("last", 0)) })
	if !slices.ContainsFunc(store.all(), func(s saved) bool { return s.Thing == "queued" }) {
		t.Error("the original's message is lost")
	}
}

// Release 0.1.0 asked for no retain flags, and Mosquitto keeps the options of a subscription that exists.
func TestAnOldSubscriptionIsRenewedWithNoGap(t *testing.T) {
	address, publish := startBroker(t)
	store := newStore(t)
	dir := store.enrol(t)
	var session string
	must(t, mustOpen(t, dir).outbox.look(func(t *txn) error { session = t.Session; return nil }))
	host, port, _ := net.SplitHostPort(address)
	must(t, exec.Command(program(t, "mosquitto_sub"), "-h", host, "-p", port, "-V", "5", "-i", "entente"+session, "-c", "-x", "3600", "-q", "1", "-t", "reports/#", "-E").Run())

	var stream sync.WaitGroup
	var renewed atomic.Bool
	count := 0
	stream.Go(func() {
		for ; !renewed.Load(); count += 200 {
			var lines strings.Builder
			for i := range 200 {
				lines.WriteString(reading("stream", count+i))
			}
			publish(lines.String())
		}
	})
	store.listen(t, dir, address, "reports/#", "first", func() {
		must(t, mustOpen(t, dir).outbox.look(func(t *txn) error { renewed.Store(t.get(metaTable, []byte(flaggedKey)) != nil); return nil }))
		if renewed.Load() {
			stream.Wait()
			publish(reading("first", 0))
		}
	})
	publish(reading("retained", 0))
	publish(reading("retained", 1), "-r") // in doubt, if its flag comes
	store.listen(t, dir, address, "reports/#", "last", func() { publish(reading("last", 0)) })
	flagged := false
	for _, s := range store.all() {
		if flagged = flagged || s.Thing == "retained" && strings.HasSuffix(s.Boot, doubtSuffix); s.Thing == "stream" {
			count--
		}
	}
	if !flagged || count != 0 {
		t.Errorf("the retain flag came: %v; messages missing: %d", flagged, count)
	}
}

type countingPinger struct {
	paho.Pinger
	answers int
}

func (p *countingPinger) PingResp() { p.answers++ }

// The broker's answer to a ping may be behind a message that needs minutes.
func TestPartOfAMessageAnswersAPing(t *testing.T) {
	broker, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer broker.Close()
	pinger, config := new(countingPinger), autopaho.ClientConfig{ConnectTimeout: time.Minute}
	config.PingHandler = pinger
	l := newFeed(t).listener
	l.URL = &url.URL{Scheme: "mqtt", Host: broker.Addr().String()}
	near, err := l.config(t.Context(), nil).AttemptConnection(t.Context(), config, l.URL)
	must(t, err)
	defer near.Close()
	far, err := broker.Accept()
	must(t, err)
	defer far.Close()
	_, written := far.Write([]byte{0x32})
	_, err = near.Read(make([]byte, 1))
	if must(t, written, err); pinger.answers != 1 {
		t.Errorf("%d answers", pinger.answers)
	}
}
