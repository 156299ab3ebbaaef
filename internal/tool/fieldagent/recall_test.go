package fieldagent

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/testkit/lab/labtest"
)

// toFormat2 takes from a folder the tables that format 2 lacked.
func toFormat2(t *testing.T, box *outbox) {
	must(t, box.update(func(t *tables) error {
		for _, name := range tableNames[wordsTable:] {
			t.fail(t.tx.DeleteBucket([]byte(name)))
		}
		t.changed = true
		return t.bucket(metaTable).Put([]byte("format"), []byte("2"))
	}))
}

// newFeedOfFormat2 has a folder that was format 1 until format 2 upgraded it, with one delivery of the given size.
func newFeedOfFormat2(t *testing.T, size int) *feed {
	f := newFeedOfFormat1(t)
	must(t, f.outbox.change(func(t *txn) error {
		t.Pool = word{}
		t.put(deliveriesTable, number(900), make([]byte, size))
		return nil
	}))
	toFormat2(t, f.outbox)
	return f
}

func TestATopicsFirstReportWithdrawsWhatFormat1SaidBeforeFormat2(t *testing.T) {
	f := newFeedOfFormat2(t, 8+8+sha256.Size)
	f.live(status("a", "open", 1, false))
	f.expect(func(s saved) string { return fmt.Sprint(s.Withdrawn, s.Boot == "old" && s.Seq == 8) }, "false false", "true true")
}

func TestAWithdrawalThatMayBeAReplayEndsOnlyAnAllClearOfFormat1(t *testing.T) {
	for value, ends := range map[string][]string{"open": {" withdrawn"}, "closed": nil} {
		f := newFeedOfFormat1(t)
		f.store.earlier = map[string][]client.LastReport{"": {
			{Boot: "old", Seq: 3, Value: client.Text(value)}, {Boot: "typed since", Seq: 9, Value: client.Text("open")},
		}}
		f.live(lastWill(1, true))
		f.expect(saying, append([]string{"a withdrawn"}, ends...)...)
	}
}

func TestATopicsWithdrawalEndsAnAllClearOfFormat1AfterFormat2(t *testing.T) {
	f := newFeed(t)
	var first string
	must(t, f.outbox.look(func(t *txn) error { first = t.Session; return nil }))
	f.outbox.uptime = func() uptime.Reading { return uptime.Reading{Boot: "next", Elapsed: f.elapsed} }
	must(t, f.Refresh(t.Context()))
	toFormat2(t, f.outbox)
	f.store.earlier = map[string][]client.LastReport{"": {{Boot: first, Seq: 3, Value: client.Text("open")}}}
	f.live(lastWill(1, false))
	f.expect(saying, "a withdrawn", " withdrawn")
}

func TestAWithdrawalEndsTheAllClearsThatItsFolderHasForgotten(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	for i, c := range []struct {
		value, after          string
		restored, typed, ends bool
	}{
		{value: "open", ends: true},
		{value: "open", typed: true, ends: true},
		{value: "open", restored: true, ends: true},
		{value: "open", typed: true, after: "open"},
		{value: "closed", typed: true},
	} {
		thing := fmt.Sprint("Bridge/", i)
		d := enrolDevice(t, l, fmt.Sprint("crew", i))
		restore := d.image()
		if d.say(thing, c.value).send(); c.restored {
			restore()
		} else {
			toFormat2(t, d.open().outbox)
		}
		m := Message{Observation: client.Observation{Thing: thing, Attribute: "status", Withdrawn: true}}
		if c.typed {
			m.ObservedAt, m.Accuracy, m.Vouched = time.Now(), 2*time.Minute, true
		} else {
			d.boot = "second"
		}
		_, err := d.open().Accept(m)
		if must(t, err); c.after != "" {
			d.say(thing, c.after)
		}
		d.send()
		fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status")
		if must(t, err); (fact.Value.Text == "") != c.ends || fact.Rank > 0 && c.value == "open" {
			t.Errorf("%+v leaves the bridge %s %s, %v", c, fact.Status, fact.Value.Text, fact.Reasons)
		}
	}
}

// The closure is provably later than the all-clear, until a withdrawal with no earliest time takes its place.
func TestAWithdrawalOfAnyAgeUncoversNoAllClearOfAnEarlierBoot(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "hub")
	d.say("bridge/1", "open").send()
	d.pass(l, 2*time.Second)
	d.boot = "second"
	a := d.open()
	must(t, a.Refresh(t.Context()))
	d.say("bridge/1", "closed").send()
	_, err := a.acceptAll([]Message{{Observation: client.Observation{Thing: "bridge/1", Attribute: "status", Withdrawn: true}}}, []timing{{came: uptime.Now().Elapsed + d.skipped}})
	must(t, err, a.Send(t.Context()))
	fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
	if must(t, err); fact.Status != "unknown" {
		t.Errorf("the bridge is %s %s", fact.Status, fact.Value.Text)
	}
}

// dated is a status with a date, unless that is zero. With no value it is a withdrawal.
func dated(thing, value string, at time.Time) Message {
	m := Message{Observation: client.Observation{Thing: thing, Attribute: "status", Withdrawn: value == "", ObservedAt: at}}
	if value != "" {
		m.Value = client.Text(value)
	}
	return m
}

func TestAWithdrawalLeavesNoOlderAllClear(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	a, old := d.open(), time.Now().Add(-10*time.Minute)
	send := func(all ...Message) {
		mustAccept(t, a, all...)
		must(t, a.Send(t.Context()))
	}
	send(dated("bridge/1", "closed", time.Now()), dated("bridge/2", "closed", time.Now()), dated("bridge/3", "restricted", time.Now()))
	d.pass(l, 3*time.Second) // so that the withdrawals are provably later than those
	send(dated("bridge/1", "", time.Time{}), dated("bridge/3", "", time.Time{}))
	send(dated("bridge/1", "open", old), dated("bridge/3", "open", old))
	send(dated("bridge/2", "open", old), dated("bridge/2", "", time.Time{}))
	send(dated("road/1", "open", old), dated("bridge/4", "", time.Time{}), dated("bridge/4", "open", old))
	for _, thing := range []string{"bridge/1", "bridge/2", "bridge/3", "bridge/4"} {
		fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status")
		if must(t, err); fact.Status != "unknown" {
			t.Errorf("%s is %s %s", thing, fact.Status, fact.Value.Text)
		}
	}
}

func TestAClosureAfterAWithdrawalIsWhereItSays(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	a := d.open()
	wrong, right := dated("bridge/1", "restricted", time.Now()), dated("bridge/1", "closed", time.Time{})
	wrong.Location, right.Location = []byte(`{"type":"Point","coordinates":[1,2]}`), []byte(`{"type":"Point","coordinates":[10,60]}`)
	mustAccept(t, a, wrong, dated("bridge/1", "", time.Time{}), right)
	d.pass(l, time.Second) // the dated report ends at its arrival, which is then after the closure
	must(t, a.Send(t.Context()))
	fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
	if must(t, err); fact.Position == nil || fact.Position.Lat != 60 {
		t.Errorf("the bridge is %s at %v", fact.Value.Text, fact.Position)
	}
}

func keptHome(m Message) Message {
	m.HomeOnly = true
	return m
}

func located(m Message) Message {
	m.Location = []byte(`{"type":"Point","coordinates":[1,2]}`)
	return m
}

func TestAWithdrawalThatStandsOnlyAbroadHidesNoOlderAllClear(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	a, old := d.open(), time.Now().Add(-10*time.Minute)
	send := func(all ...Message) {
		mustAccept(t, a, all...)
		must(t, a.Send(t.Context()))
	}
	send(dated("bridge/1", "", time.Now()))
	d.pass(l, 3*time.Second) // so that the next withdrawal is provably later
	send(keptHome(dated("bridge/1", "", time.Time{})))
	send(dated("bridge/1", "open", old))
	fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
	if must(t, err); fact.Status != "unknown" {
		t.Errorf("the bridge is %s %s", fact.Status, fact.Value.Text)
	}
}
