package fieldagent

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"go.etcd.io/bbolt"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/lab/labtest"
)

func (s *pretendStore) device(t *testing.T) *device {
	d := &device{t: t, dir: s.enrol(t), boot: "first"}
	must(t, d.open().Refresh(t.Context()))
	return d
}

func allClear() client.Observation {
	return client.Observation{Thing: "bridge/1", Attribute: "status", Value: client.Text("open")}
}

func TestOnlyASavedAndLaterReportWithdrawsOneOfAnotherBoot(t *testing.T) {
	for name, c := range map[string]struct {
		change    func(*client.Observation)
		withdraws bool
	}{
		"plain":     {func(*client.Observation) {}, true},
		"the same":  {func(o *client.Observation) { o.Value = client.Text("closed") }, false},
		"aged":      {func(o *client.Observation) { o.Age = 3 * 3600 }, false},
		"dated":     {func(o *client.Observation) { o.ObservedAt = time.Unix(0, 0) }, false},
		"home-only": {func(o *client.Observation) { o.HomeOnly = true }, false},
		"refused":   {func(o *client.Observation) { o.Note = "unwelcome" }, false},
	} {
		for _, sentBefore := range []bool{false, true} {
			store := newStore(t)
			d := store.device(t).say("bridge/1", "closed")
			if sentBefore {
				d.send()
			}
			d.boot = "second"
			a, next := d.open(), allClear()
			c.change(&next)
			_, err := a.Accept(Message{Observation: next})
			must(t, err)
			_ = a.Send(t.Context())
			all := store.all()
			at := slices.IndexFunc(all, func(s saved) bool { return s.Withdrawn })
			if at >= 0 != c.withdraws || at >= 0 && (at != 2 || all[at].Boot != all[0].Boot || all[at].Seq != 2 || all[at].TimeToken != client.UnknownTime) {
				t.Errorf("after a report that is %s, the network has %+v", name, all)
			}
		}
	}
}

func TestATokenFromBeforeARebootIsStale(t *testing.T) {
	store := newStore(t)
	d := store.device(t)
	for boot, want := range []int64{0, 1} {
		d.boot = []string{"first", "second"}[boot]
		before := store.tokens.Load()
		if must(t, d.open().Refresh(t.Context()), d.open().Refresh(t.Context())); store.tokens.Load()-before != want {
			t.Errorf("in the %s boot it made %d calls", d.boot, store.tokens.Load()-before)
		}
	}
}

// The steady clock may be far from the date, as after a power-off, so the rule must not compare a date with its readings.
func TestADatedReportIsNotNumberedAmongTheOthers(t *testing.T) {
	store := newStore(t)
	a, typed := store.device(t).say("bridge/1", "closed").open(), allClear()
	typed.ObservedAt = time.Unix(0, 0)
	_, err := a.Accept(Message{Observation: typed, Accuracy: time.Minute, Vouched: true})
	must(t, err, a.Send(t.Context()))
	if all := store.all(); len(all) != 2 || all[0].Boot == all[1].Boot || all[0].Accuracy != 0 || all[1].Accuracy != 60 {
		t.Errorf("saved %+v", all)
	}
}

func TestAReportIsNoYoungerForWaitingForAToken(t *testing.T) {
	for _, comes := range []bool{false, true} {
		f := newFeed(t)
		f.elapsed += time.Hour
		_, err := f.AcceptAfter(func(*Message) {
			if f.elapsed += 2 * time.Second; comes {
				must(t, f.Refresh(t.Context()))
			}
		}, Message{Observation: allClear()})
		must(t, err)
		f.expect(func(s saved) string {
			return fmt.Sprint(s.SentAt.Sub(s.ObservedAt).Round(time.Second).Seconds() + s.Age)
		}, "2")
	}
}

func TestASensorsStampHoldsItsTrueTimeWhateverTheDevicesDate(t *testing.T) {
	const accuracy, fast, held = 45 * time.Minute, 40 * time.Minute, 40 * time.Minute
	l := labtest.Start(t, 1, 1, "norvale")
	for i, off := range []time.Duration{0, -50 * 365 * 24 * time.Hour, 24 * time.Hour} {
		box := newOutbox(enrolDevice(t, l, fmt.Sprint("hub", i)).dir)
		box.wall = func() time.Time { return time.Now().Add(off) }
		a, err := open(box, quiet)
		must(t, err)
		seen, o := time.Now().Add(-held), allClear()
		o.ObservedAt = seen.Add(fast)
		_, err = a.Accept(Message{Observation: o, Accuracy: accuracy})
		must(t, err)
		_, err = a.flush(t.Context(), func(_ *client.Entry, r client.Result) {
			if earliest, latest := r.Stamp.Labels(); earliest == nil || earliest.After(seen) || latest.Before(seen.Add(held-time.Minute)) {
				t.Errorf("with the device's date off by %v, what was seen at %v is stamped from %v to %v", off, seen, earliest, latest)
			}
		})
		if must(t, err); time.Since(a.NetworkDate()).Abs() > time.Minute || !timekeeper.TokenLabel("nonsense").IsZero() {
			t.Errorf("the network's date is taken to be %v", a.NetworkDate())
		}
		a.Close()
	}
}

// newFeedOfFormat1 has a folder whose boot "old" took 7 messages. Format 1 reported every topic as the bare source.
func newFeedOfFormat1(t *testing.T) *feed {
	f := newFeed(t)
	var member membership
	must(t, f.outbox.update(func(t *tables) error { member = t.membership(); return nil }))
	old := &folder{dir: t.TempDir()}
	db, err := bbolt.Open(filepath.Join(old.dir, databaseName), 0o600, nil)
	must(t, err, db.Update(func(tx *bbolt.Tx) error {
		t := &tables{tx: tx}
		t.create()
		for key, value := range map[string]any{"format": 1, membershipKey: member, memoryKey: map[string]any{"state": client.State{Boot: "old", Seq: 7}}} {
			t.fail(t.bucket(metaTable).Put([]byte(key), t.marshal(value)))
		}
		t.fail(t.bucket(deliveriesTable).SetSequence(7))
		return t.err
	}), db.Close())
	f.outbox.folder = old
	return f
}

func TestATopicsFirstReportWithdrawsWhatFormat1SaidOfItsFact(t *testing.T) {
	f := newFeedOfFormat1(t)
	f.backlog(status("a", "open", 1, false), status("a", "closed", 2, false))
	_, err := f.Accept(Message{Observation: client.Observation{Thing: "road/2", Attribute: "status", Value: client.Text("open"), Witness: "radio"}})
	must(t, err)
	f.expect(func(s saved) string {
		return strings.TrimSpace(saying(s) + map[bool]string{true: " 8"}[s.Boot == "old" && s.Seq == 8])
	},
		"a open of any age", "a closed of any age", "radio open of any age", "withdrawn 8")
}

func TestWhatFormat1SaidGoesJustBeforeAnAllClearAndAfterAnythingElse(t *testing.T) {
	for said, want := range map[string][]string{
		`"value":"open"`:                  {" withdrawn", "a open"},
		`"withdrawn":true`:                {" withdrawn", "a withdrawn"},
		`"value":"closed"`:                {"a closed", " withdrawn"},
		`"value":"restricted"`:            {"a restricted", " withdrawn"},
		`"value":"open","home_only":true`: {"a open", " withdrawn"},
		`"value":"open","cites":["x"]`:    {"a open", " withdrawn"},
	} {
		f := newFeedOfFormat1(t)
		must(t, f.Refresh(t.Context()))
		for id := range uint16(2) {
			f.live(paho.Publish{Topic: "a", QoS: 1, PacketID: id + 1, Payload: []byte(`{"thing":"road/1","attribute":"status",` + said + `}`)})
			f.expect(saying, want...)
			want = slices.DeleteFunc(want, func(s string) bool { return s == " withdrawn" })
		}
	}
}

func TestAWarningIsSavedWhileWhatFormat1SaidStillStands(t *testing.T) {
	f := newFeedOfFormat1(t)
	must(t, f.Refresh(t.Context()))
	f.live(status("a", "flooded", 1, false))
	must(t, f.Send(t.Context()))
	knownissue.Shows(t, "first-warning-contests-an-old-reading", !f.store.all()[0].Withdrawn, "the old reading is withdrawn in a later request")
}

func TestAMessageThatMayHaveBeenRetainedLongAgoEndsNothingOfFormat1(t *testing.T) {
	f := newFeedOfFormat1(t)
	for id := range uint16(2) {
		f.live(status("a", "open", id+1, true))
		f.expect(saying, "a open of any age")
		f.elapsed += restateAfter
	}
	f.backlog(status("a", "restricted", 3, true))
	f.expect(saying, "a restricted of any age", " withdrawn")
}

func withDate(p paho.Publish, date string) paho.Publish {
	p.Payload = fmt.Appendf(p.Payload[:len(p.Payload)-1], `,"observed_at":%q}`, date)
	return p
}

func lastWill(id uint16, retain bool) paho.Publish {
	return paho.Publish{Topic: "a", QoS: 1, PacketID: id, Retain: retain, Payload: []byte(`{"thing":"road/1","attribute":"status","withdrawn":true}`)}
}

func TestAQueuedWithdrawalEndsItsTopicsWordsInEveryBoot(t *testing.T) {
	f := newFeed(t)
	f.live(withDate(status("a", "open", 1, false), "2027-01-02T03:04:05Z"))
	f.backlog(lastWill(2, false))
	f.expect(func(s saved) string { return fmt.Sprint(s.Withdrawn, strings.Contains(s.Boot, "@")) }, "false true", "true false", "true true")

	f = newFeed(t)
	f.live(status("a", "closed", 1, false), status("a", "open", 2, true))
	f.backlog(lastWill(3, false))
	f.expect(saying, "a closed", "a open in doubt", "a withdrawn", "a withdrawn in doubt")
}

func TestAWithdrawalInDoubtEndsOnlyAnAllClear(t *testing.T) {
	for value, ends := range map[string][]string{"open": {"a withdrawn"}, "closed": nil} {
		f := newFeed(t)
		f.live(status("a", value, 1, false), lastWill(2, true))
		f.expect(saying, append([]string{"a " + value, "a withdrawn in doubt"}, ends...)...)
	}
}

func TestAWithdrawalWithATypedTime(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	for i, c := range []struct {
		value                    string
		ago                      time.Duration
		homeOnly, noTreaty, ends bool
	}{
		{value: "open", ends: true},
		{value: "open", homeOnly: true, ends: true},
		{value: "open", noTreaty: true, ends: true},
		{value: "closed", ago: time.Hour},
		{value: "closed", ago: time.Hour, noTreaty: true},
	} {
		thing := fmt.Sprint("bridge/", i)
		d := enrolDevice(t, l, fmt.Sprint("crew", i))
		must(t, d.open().Refresh(t.Context()))
		a := d.say(thing, c.value).open()
		if c.noTreaty {
			must(t, a.outbox.update(func(t *tables) error { t.remove(metaTable, []byte(vocabularyKey)); return nil }))
		}
		o := client.Observation{Thing: thing, Attribute: "status", Withdrawn: true, HomeOnly: c.homeOnly, ObservedAt: time.Now().Add(-c.ago)}
		_, err := a.Accept(Message{Observation: o, Accuracy: 2 * time.Minute, Vouched: true})
		must(t, err, a.Send(t.Context()))
		fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status")
		if must(t, err); (fact.Value.Text == "") != c.ends {
			t.Errorf("%+v leaves the bridge %s %s", c, fact.Status, fact.Value.Text)
		}
	}
}

func TestASensorsDatedReportsStayInABootThatFormat2Began(t *testing.T) {
	f := newFeed(t)
	must(t, f.outbox.update(func(t *tables) error {
		var m memory
		t.getJSON(metaTable, memoryKey, &m)
		t.putJSON(metaTable, memoryKey, map[string]any{"state": m.State, "clock": m.Clock, "origin": m.Origin, "session": m.Session})
		return nil
	}))
	apart := func(s saved) string { return fmt.Sprint(strings.Contains(s.Boot, "@")) }
	f.live(withDate(status("a", "open", 1, false), "2027-01-02T03:04:05Z"))
	f.expect(apart, "false")
	f.outbox.uptime = func() uptime.Reading { return uptime.Reading{Boot: "next", Elapsed: f.elapsed} }
	f.live(withDate(status("b", "open", 2, false), "2027-01-02T03:04:05Z"))
	f.expect(apart, "true")
}
