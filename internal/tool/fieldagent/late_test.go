package fieldagent

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestReportsThatAreToldOutOfOrder(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	now := func(value string) Message {
		if value == "" {
			return Message{Observation: client.Observation{Withdrawn: true}}
		}
		return Message{Observation: client.Observation{Value: client.Text(value)}}
	}
	aged := func(value string, age time.Duration) Message {
		m := now(value)
		m.Age = age.Seconds()
		return m
	}
	dated := func(value string, age time.Duration, typed bool) Message {
		m := now(value)
		if m.ObservedAt, m.Vouched = time.Now().Add(-age), typed; typed {
			m.Accuracy = 2 * time.Minute
		}
		return m
	}
	for i, c := range []struct {
		told []Message
		want string
	}{
		{[]Message{now("closed"), aged("open", time.Hour), dated("", time.Hour, true)}, "closed"},
		{[]Message{now("closed"), now(""), dated("open", 4*time.Hour, false)}, ""},
		{[]Message{now("closed"), now(""), dated("open", 4*time.Hour, false), dated("closed", 3*time.Hour, false)}, "closed"},
		{[]Message{now("closed"), now(""), dated("open", 4*time.Hour, false), dated("open", -time.Hour, false)}, "open"},
		{[]Message{now("closed"), now(""), now("open")}, "open"},
	} {
		thing, a := fmt.Sprint("bridge/", i), enrolDevice(t, l, fmt.Sprint("crew", i)).open()
		for _, m := range c.told {
			m.Thing, m.Attribute = thing, "status"
			_, err := a.Accept(m)
			must(t, err, a.Send(t.Context()))
		}
		fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status")
		if must(t, err); fact.Value.Text != c.want {
			t.Errorf("%s is %s %q, want %q", thing, fact.Status, fact.Value.Text, c.want)
		}
	}
}

func TestAKeyThatComesAgainAfterAnotherSpellingOfItsFact(t *testing.T) {
	f := newFeed(t)
	for i, said := range []string{`"Status","value":"closed","key":"1"`, `"status","value":"open","key":"2"`, `"Status","value":"closed","key":"1"`} {
		p := status("a", "", uint16(i+1), false)
		p.Payload = []byte(`{"thing":"road/1","attribute":` + said + `}`)
		f.live(p)
	}
	f.expect(saying, "a closed", "a open", "a closed in doubt")
}

// skewed opens a device whose date is ahead of the network's.
func (d *device) skewed(ahead time.Duration) *Agent {
	return d.openOn(func(o *outbox) { o.wall = func() time.Time { return time.Now().Add(ahead) } })
}

func TestNoWrongClockLetsADatedReportEndALaterOne(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	const ahead = 40 * time.Minute
	for i, c := range []struct{ first, earlier, want string }{
		{"closed", "open", "closed"},
		{"closed", "", "closed"},
		{"", "open", ""},
	} {
		thing, a := fmt.Sprint("bridge/", i), enrolDevice(t, l, fmt.Sprint("crew", i)).skewed(ahead)
		for n, value := range []string{c.first, c.earlier} {
			m := Message{Observation: client.Observation{Thing: thing, Attribute: "status", Withdrawn: value == ""}}
			if value != "" {
				m.Value = client.Text(value)
			}
			if n == 1 {
				m.ObservedAt = time.Now().Add(ahead / 2)
			}
			_, err := a.Accept(m)
			must(t, err, a.Send(t.Context()))
		}
		fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status")
		if must(t, err); fact.Value.Text != c.want {
			t.Errorf("after %q, and %q of 20 minutes before, %s is %s %q", c.first, c.earlier, thing, fact.Status, fact.Value.Text)
		}
	}
}

func TestAnAgedReportDoesNotStandForAClosureThatMayBeLater(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	a := enrolDevice(t, l, "crew").open()
	l.Do("kill", "norvale-store-1")
	for _, o := range []client.Observation{
		{Value: client.Text("closed")},
		{Value: client.Text("closed"), Age: 7200},
		{Value: client.Text("open"), ObservedAt: time.Now().Add(-time.Hour)},
	} {
		o.Thing, o.Attribute = "bridge/1", "status"
		_, err := a.Accept(Message{Observation: o})
		must(t, err)
	}
	l.Do("start", "norvale-store-1")
	labtest.Await(t, "the outbox to be sent", func() bool { return a.Send(t.Context()) == nil })
	fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
	if must(t, err); fact.Value.Text != "closed" {
		t.Errorf("the bridge is %s %q", fact.Status, fact.Value.Text)
	}
}

func TestATypedTimeIsNotPostdatedByADevicesDowntime(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	const ahead, off = 40 * time.Minute, 30 * time.Minute
	_, err := d.skewed(ahead - off).Accept(Message{Observation: client.Observation{Thing: "bridge/0", Attribute: "status", Value: client.Text("closed")}})
	must(t, err)
	d.boot = "second"
	a, seen := d.skewed(ahead), time.Now().Add(-time.Hour)
	_, err = a.Accept(Message{
		Observation: client.Observation{Thing: "bridge/1", Attribute: "status", Value: client.Text("open"), ObservedAt: seen.Add(ahead)},
		Accuracy:    2 * time.Minute, Vouched: true,
	})
	must(t, err, a.Send(t.Context()))
	fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
	if must(t, err); fact.Inputs[0].Earliest != nil && fact.Inputs[0].Earliest.After(seen) {
		t.Errorf("the stamp begins %s after the bridge was seen", fact.Inputs[0].Earliest.Sub(seen))
	}
}

func TestAWithdrawalAfterDowntimeEndsAnAllClearFromBeforeIt(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	const off = 30 * time.Minute
	_, err := d.skewed(-off).Accept(Message{Observation: client.Observation{Thing: "bridge/0", Attribute: "status", Value: client.Text("closed")}})
	must(t, err)
	d.boot = "second"
	a := d.open()
	_, err = a.Accept(Message{Observation: client.Observation{Thing: "bridge/1", Attribute: "status", Withdrawn: true}}, Message{
		Observation: client.Observation{Thing: "bridge/1", Attribute: "status", Value: client.Text("open"), ObservedAt: time.Now().Add(-5 * time.Minute)},
		Accuracy:    2 * time.Minute, Vouched: true,
	})
	must(t, err, a.Send(t.Context()))
	fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
	if must(t, err); fact.Value.Text != "" {
		t.Errorf("the bridge is %s %q", fact.Status, fact.Value.Text)
	}
}

// A volunteer's closure does not hold against the all-clear, and only queues the fact.
func TestAWithdrawalOfAnOlderAllClearLeavesItsBootsClosure(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	access := l.Networks["norvale"].Access()
	var err error
	access.Token, err = l.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: "volunteer", Authority: "Roads", Level: l.Networks["norvale"].Levels[1]})
	d := &device{t: t, dir: t.TempDir(), boot: "first"}
	_, enrolled := Enrol(t.Context(), d.dir, access, "")
	a := d.open()
	must(t, err, enrolled, a.Refresh(t.Context()))
	d.say("bridge/1", "closed").send()
	l.Do("kill", "norvale-store-1")
	older := Message{Observation: allClear()}
	older.Age = 7200
	mustAccept(t, a, older)
	l.Do("start", "norvale-store-1")
	labtest.Await(t, "the outbox to be sent", func() bool { return a.Send(t.Context()) == nil })
	withdrawal := client.Observation{Thing: "bridge/1", Attribute: "status", Withdrawn: true, ObservedAt: time.Now().Add(-2 * time.Hour)}
	mustAccept(t, a, Message{Observation: withdrawal, Accuracy: 2 * time.Minute, Vouched: true})
	must(t, a.Send(t.Context()))
	fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
	if must(t, err); fact.Value.Text != "closed" && fact.Rank == 0 {
		t.Errorf("the bridge is %s %q, in no queue", fact.Status, fact.Value.Text)
	}
}
