//nolint:misspell // the broker is spelt so
package fieldagent

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
)

var seeds = flag.Int("seeds", 4, "how many seeds TestSeededFaults runs")

// A savingBroker is a real Mosquitto that keeps its sessions on disk, when it is told to.
type savingBroker struct {
	t            *testing.T
	dir, address string
	process      *exec.Cmd
}

func newSavingBroker(t *testing.T) *savingBroker {
	free, release, err := ports.Reserve(1)
	must(t, err)
	t.Cleanup(release)
	b := &savingBroker{t: t, dir: t.TempDir(), address: ports.Address(free)}
	host, port, _ := net.SplitHostPort(b.address)
	// Started by root, it would otherwise become a user who cannot write here.
	config := fmt.Appendf(nil, "listener %s %s\nallow_anonymous true\nuser root\npersistence true\npersistence_location %s/\n", port, host, b.dir)
	must(t, os.WriteFile(filepath.Join(b.dir, "conf"), config, 0o600))
	b.start()
	t.Cleanup(func() { b.stop(syscall.SIGKILL) })
	return b
}

func (b *savingBroker) start() {
	b.process = exec.Command(program(b.t, "mosquitto"), "-c", filepath.Join(b.dir, "conf"))
	must(b.t, b.process.Start())
	eventually(b.t, "the broker", func() bool {
		conn, err := net.Dial("tcp", b.address)
		return err == nil && conn.Close() == nil
	})
}

// stop saves on SIGTERM. After SIGKILL the broker goes back to what it last saved.
func (b *savingBroker) stop(signal syscall.Signal) {
	_ = b.process.Process.Signal(signal)
	_ = b.process.Wait()
}

func (b *savingBroker) publish(topic, payload string, flags ...string) {
	host, port, _ := net.SplitHostPort(b.address)
	pub := exec.Command(program(b.t, "mosquitto_pub"), append([]string{"-h", host, "-p", port, "-q", "1", "-t", topic, "-m", payload}, flags...)...)
	if out, err := pub.CombinedOutput(); err != nil {
		b.t.Fatalf("mosquitto_pub: %v: %s", err, out)
	}
}

// A site is sensors, their broker and an agent, with a record of what the sensors truly said.
type site struct {
	*device
	name     string
	random   *rand.Rand
	broker   *savingBroker
	operator *client.Client
	stop     func() // the agent, if it runs

	sensors []*sensor
	said    map[string]int // how often, by note and value, so that each report's copies can be counted
	refused []string
	probes  int
}

type sensor struct {
	topic, thing string
	keyed        bool
	terse        bool   // its messages of one value differ only in their keys
	count        int    // for its keys
	last         string // its true last word
	retained     string
}

func (s *site) run() {
	if s.stop != nil {
		return
	}
	a := s.open()
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { a.Run(ctx) })
	running.Go(func() {
		if err := a.Listen(ctx, Broker{URL: &url.URL{Scheme: "mqtt", Host: s.broker.address}, Topics: []Topic{{Filter: "reports/#"}}}); err != nil {
			s.t.Error(err)
		}
	})
	s.stop = func() { cancel(); running.Wait(); s.stop = nil }
}

func (s *site) halt() {
	if s.stop != nil {
		s.stop()
	}
}

// drain returns once the agent has taken all that the broker holds, and sent it.
func (s *site) drain() {
	s.run()
	a := s.open()
	s.probes++
	thing := fmt.Sprintf("probe/%s-%d", s.name, s.probes)
	eventually(s.t, "a message that did not wait", func() bool {
		s.broker.publish("reports/probe", fmt.Sprintf(`{"thing":%q,"attribute":"status","value":"open"}`, thing))
		return slices.ContainsFunc(s.held(), func(o client.Saved) bool { return o.Thing == thing && o.Earliest != nil })
	})
	eventually(s.t, "an empty outbox", func() (empty bool) {
		must(s.t, a.outbox.change(func(t *txn) error { empty = t.Waiting == 0 && t.size(doubtedTable) == 0; return nil }))
		return empty
	})
}

func (s *site) held() (all []client.Saved) {
	must(s.t, s.operator.Observations(s.t.Context(), func(o *client.Saved) error {
		if o.Source == s.name {
			all = append(all, *o)
		}
		return nil
	}))
	return all
}

func (s *site) say(by *sensor, value string, retain bool) {
	by.last, by.count = value, by.count+1
	// A keyed sensor's notes follow its keys, so that one which counts from 1 again repeats itself exactly.
	note, key := fmt.Sprint("report ", len(s.said)), ""
	if by.keyed {
		note, key = fmt.Sprint(by.topic, " key ", by.count), fmt.Sprintf(`,"key":"%d"`, by.count)
	}
	if by.terse {
		note = by.topic
	}
	s.said[note+" "+value]++
	payload := fmt.Sprintf(`{"thing":%q,"attribute":"status","value":%q,"note":%q%s}`, by.thing, value, note, key)
	if !retain {
		s.broker.publish(by.topic, payload)
		return
	}
	// Behind some bridges, a retained message has its flag only when it comes again.
	by.retained = payload
	s.broker.publish(by.topic, payload, []string{"-r", "-d"}[s.random.IntN(2)])
}

func (s *site) step() {
	by, value := s.sensors[s.random.IntN(len(s.sensors))], []string{"open", "closed"}[s.random.IntN(2)]
	switch roll := s.random.IntN(20); {
	case roll < 8:
		s.say(by, value, roll < 3)
	case roll < 11 && by.retained != "": // a bridge reconnects
		s.broker.publish(by.topic, by.retained, "-r")
		if by.last == "closed" {
			s.drain()
			s.checkClosures()
		}
	case roll < 12:
		by.count = 0
	case roll < 13:
		s.refused = append(s.refused, fmt.Sprint("unreadable ", len(s.refused)))
		s.broker.publish(by.topic, s.refused[len(s.refused)-1])
	case roll < 14: // the network refuses a ruling that it cannot read, against a hazard
		s.refused = append(s.refused, fmt.Sprint("ruling ", len(s.refused)))
		_, err := s.open().Accept(Message{Observation: client.Observation{
			Thing: "bridge/ruled", Attribute: "status", Value: client.Text("opne"), Note: s.refused[len(s.refused)-1], Ruling: &client.Ruling{Weighed: []client.ID{{1}}},
		}})
		must(s.t, err)
	case roll < 15:
		s.halt()
	case roll < 16:
		s.halt()
		s.boot += "+"
		s.run()
	case roll < 17:
		s.broker.stop(syscall.SIGTERM)
		s.broker.start()
	case roll < 18: // a crash loses what the agent has yet to take, which no agent can help
		s.drain()
		s.broker.stop(syscall.SIGKILL)
		s.broker.start()
	default:
		s.drain()
		s.checkClosures()
	}
}

func (s *site) shows(by *sensor) string {
	fact, err := s.operator.Fact(s.t.Context(), by.thing, "status")
	must(s.t, err)
	return fact.Status + " " + fact.Value.Text
}

func (s *site) checkClosures() {
	for _, by := range s.sensors {
		if by.last == "closed" && !strings.HasSuffix(s.shows(by), " closed") {
			s.t.Fatalf("the last word of %s is closed, and %s is %s", by.topic, by.thing, s.shows(by))
		}
	}
}

func (s *site) checkCounts() {
	firm, all := map[string]int{}, map[string]int{}
	for _, o := range s.held() {
		report := fmt.Sprint(o.Note, " ", o.Value)
		if all[report]++; !strings.HasSuffix(o.Boot, doubtSuffix) && o.Earliest != nil {
			firm[report]++
		}
	}
	for report, times := range s.said {
		if all[report] == 0 || firm[report] > times {
			s.t.Errorf("%s was said %d times, and saved %d times, %d of them as news", report, times, all[report], firm[report])
		}
	}
	status, err := s.open().Status()
	must(s.t, err)
	for _, text := range s.refused {
		if !slices.ContainsFunc(status.Refused, func(r Refusal) bool { return strings.Contains(r.Report, text) }) || all[text+" opne"] > 0 {
			s.t.Errorf("%s is not shown as refused", text)
		}
	}
	if status.Dropped+status.Lost > 0 {
		s.t.Errorf("a false alarm: %v", status.Notices)
	}
}

// Each report is saved once as news, or is shown as refused. No older all-clear ends a closure, and a sensor's next word ends any doubt.
func TestSeededFaults(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	l.Reporter("norvale", "officer", "Roads").Say(client.Observation{Thing: "bridge/ruled", Value: client.Text("closed")})
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			name := fmt.Sprint("hub", seed)
			s := &site{device: enrolDevice(t, l, name), name: name, random: rand.New(rand.NewPCG(seed, 0)), broker: newSavingBroker(t), operator: l.Operator("norvale"), said: map[string]int{}}
			defer s.halt()
			for i := range 4 {
				s.sensors = append(s.sensors, &sensor{topic: fmt.Sprint("reports/", i), thing: fmt.Sprintf("bridge/%s-%d", name, i), keyed: i%2 == 0, terse: i == 2})
			}
			s.drain()
			s.broker.stop(syscall.SIGTERM) // so that it has the session on disk
			s.broker.start()
			for range 120 {
				s.step()
			}
			s.drain()
			s.checkClosures()
			for _, by := range s.sensors {
				by.count = 1000
				s.say(by, "open", false)
			}
			s.drain()
			for _, by := range s.sensors {
				if got := s.shows(by); got != "settled open" {
					t.Errorf("after its sensor's all-clear, %s is %s", by.thing, got)
				}
			}
			s.checkCounts()
		})
	}
}
