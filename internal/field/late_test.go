package field

import (
	"fmt"
	"testing"
	"time"

	"entente/client"
	"entente/internal/lab/labtest"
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
