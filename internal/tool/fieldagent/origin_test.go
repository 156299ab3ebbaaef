package fieldagent

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A device is a folder on a machine whose boot and hardware a test chooses.
type device struct {
	t                  *testing.T
	dir, boot, network string
	skipped            time.Duration // see pass
}

func enrolDevice(t *testing.T, l labtest.Lab, name string) *device {
	access := l.Networks["norvale"].Access()
	var err error
	access.Token, err = l.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: name, Authority: "Roads", Level: "officer"})
	d := &device{t: t, dir: filepath.Join(t.TempDir(), name), boot: "first"}
	_, enrolled := Enrol(t.Context(), d.dir, access, "")
	must(t, err, enrolled, d.open().Refresh(t.Context()))
	return d
}

func (d *device) open() *Agent { return d.openOn(func(*outbox) {}) }

func (d *device) openOn(prepare func(*outbox)) *Agent {
	box := newOutbox(d.dir)
	prepare(box)
	box.uptime = func() uptime.Reading { return uptime.Reading{Boot: d.boot, Elapsed: uptime.Now().Elapsed + d.skipped} }
	box.hardware = func() map[string][]string {
		ids := readHardware() // as at enrolment
		if ids["network"] = append(ids["network"], "a card"); d.network != "" {
			ids["network"], ids["board"] = []string{d.network}, nil
		}
		return ids
	}
	a, err := open(box, quiet)
	must(d.t, err)
	d.t.Cleanup(a.Close)
	return a
}

// pass lets time go by for the device's uptime and for its network.
func (d *device) pass(l labtest.Lab, span time.Duration) {
	d.skipped += span
	l.Do("advance", span.String())
}

func (d *device) say(thing, value string) *device {
	_, err := d.open().Accept(Message{Observation: client.Observation{Thing: thing, Attribute: "status", Value: client.Text(value)}})
	must(d.t, err)
	return d
}

func (d *device) send() { must(d.t, d.open().Send(d.t.Context())) }

// image returns a function that puts the folder's files back as they are now, in place.
func (d *device) image() (restore func()) {
	saved := d.t.TempDir()
	must(d.t, os.CopyFS(saved, os.DirFS(d.dir)))
	return func() {
		for _, name := range []string{databaseName, lockName} {
			file, err := os.ReadFile(filepath.Join(saved, name))
			must(d.t, err, os.WriteFile(filepath.Join(d.dir, name), file, 0o600))
		}
	}
}

func TestRebootsRestoresAndClones(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	operator := l.Operator("norvale")
	enrol := func(name string) *device { return enrolDevice(t, l, name) }
	expect := func(why, thing, want string) {
		t.Helper()
		fact, err := operator.Fact(t.Context(), thing, "status")
		if must(t, err); !strings.HasSuffix(fact.Status+" "+fact.Value.Text, want) {
			t.Errorf("%s: %s is %s %s, want %s", why, thing, fact.Status, fact.Value.Text, want)
		}
	}

	d := enrol("rebooted").say("bridge/1", "closed")
	d.boot = "second"
	d.say("bridge/1", "restricted")
	d.boot = "third"
	d.say("bridge/1", "open").send()
	expect("a device takes back its word across reboots while offline", "bridge/1", "settled open")

	d = enrol("restored").say("bridge/2", "restricted")
	restore := d.image()
	d.say("road/1", "open").say("bridge/2", "open").say("bridge/3", "open").send()
	restore()
	d.boot = "second"
	d.say("bridge/2", "closed").say("bridge/3", "closed").send()
	expect("a restored device closes what it had waiting", "bridge/2", " closed")
	expect("a restored device closes what its lost self opened", "bridge/3", " closed")

	for thing, clone := range map[string]func(*device) *device{
		"bridge/copied": func(d *device) *device {
			copied := &device{t: t, dir: d.dir + "-copy", boot: d.boot}
			must(t, os.CopyFS(copied.dir, os.DirFS(d.dir)))
			d.say("bridge/copied", "closed").send()
			return copied
		},
		"bridge/imaged": func(d *device) *device {
			restore := d.image()
			d.say("bridge/imaged", "closed").send()
			restore()
			return &device{t: t, dir: d.dir, boot: "other", network: "another card"}
		},
	} {
		other := clone(enrol(strings.TrimPrefix(thing, "bridge/")))
		other.pass(l, time.Minute)
		other.say("road/2", "open").send()
		other.say(thing, "open").send()
		expect("a clone cannot take back the other's closure", thing, "contested closed")
		if status, err := other.open().Status(); err != nil || status.Witness == "" || len(status.Notices) != 1 {
			t.Errorf("the clone's status is %+v, %v", status, err)
		}
	}
}

func TestAMachineIsKnownByItsSurestIdentifiers(t *testing.T) {
	ids := func(text string) map[string][]string {
		all, err := url.ParseQuery(text)
		must(t, err)
		return all
	}
	for _, c := range []struct {
		why, was, now string
		same          bool
	}{
		{"a stateless board", "machine=1&board=1", "machine=2&board=1", true},
		{"a stateless PC", "machine=1&firmware=1&network=1", "machine=2&firmware=1&network=1", true},
		{"one whose firmware only root can read", "machine=1&network=1", "machine=2&network=1", true},
		{"a board with a new modem", "machine=1&board=1&network=1", "machine=1&board=1&network=2", true},
		{"a PC with a second card", "network=1", "network=2&network=1", true},
		{"an image on another board", "machine=1&board=1&network=1", "machine=1&board=2&network=1", false},
		{"an image on a PC of the same make", "machine=1&firmware=1&network=1", "machine=1&firmware=1&network=2", false},
		{"a clone with no hardware to tell", "machine=1&network=1", "machine=2", false},
	} {
		if got := sameMachine(ids(c.was), ids(c.now)); got != c.same {
			t.Errorf("%s: the same machine is %v", c.why, got)
		}
	}
}

func TestADatedWithdrawalEndsOnlyTheLimitsSeenBeforeIt(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	say := func(o client.Observation) {
		o.Attribute = "load_limit_t"
		_, err := d.open().Accept(Message{Observation: o})
		must(t, err)
		d.send()
	}
	say(client.Observation{Thing: "bridge/now", Value: client.Number(5, 0)})
	say(client.Observation{Thing: "bridge/before", Value: client.Number(5, 0), Age: 7200})
	for thing, want := range map[string]string{"bridge/now": "settled", "bridge/before": "unknown"} {
		say(client.Observation{Thing: thing, Withdrawn: true, Dated: true, ObservedAt: time.Now().Add(-time.Hour)})
		fact, err := l.Operator("norvale").Fact(t.Context(), thing, "load_limit_t")
		if must(t, err); fact.Status != want {
			t.Errorf("%s is %s, want %s", thing, fact.Status, want)
		}
	}
}
