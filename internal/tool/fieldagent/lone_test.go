package fieldagent

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/lab/labtest"
)

// upload sends those of the waiting entries that are chosen, as one batch. It returns how many of them are to be sent again.
func upload(t *testing.T, a *Agent, choose func(i int) bool, answered bool) (again int) {
	t.Helper()
	page, err := a.sender.queue.Page(0, 1000)
	must(t, err)
	var batch client.Batch
	var at []int
	for i, e := range page.Entries {
		if choose(i) {
			batch.Boot, batch.TimeToken = e.Boot, client.UnknownTime
			batch.Observations, at = append(batch.Observations, e.Observation), append(at, i)
		}
	}
	if at == nil {
		return 0
	}
	receipt, err := a.sender.client.Report(t.Context(), &batch)
	must(t, err)
	results := slices.Repeat([]client.Result{{Error: "not sent yet", Retry: true}}, len(page.Entries))
	for i, r := range receipt.Results {
		if results[at[i]] = r; r.Retry {
			again++
		}
	}
	if answered {
		must(t, a.sender.queue.Settle(results))
	}
	return again
}

// Any few of an agent's reports are saved at the second try, whichever others a store has without its knowing.
func TestALoneAgentSendsEverythingUnderOneName(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	for seed := range uint64(8) {
		random, name := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("crew-", seed)
		a, accepted := enrolDevice(t, l, name).open(), 0
		for range 8 {
			a.outbox.failure = nil
			must(t, a.sender.queue.write())
			for range 1 + random.IntN(4) {
				thing := fmt.Sprint("bridge/", seed, "-", random.IntN(2), []string{"", "", " "}[random.IntN(3)])
				_, err := a.Accept(Message{Observation: client.Observation{Thing: thing, Attribute: "status", Value: client.Text([]string{"closed", "open"}[random.IntN(2)])}})
				must(t, err)
				accepted++
			}
			if random.IntN(3) == 0 {
				a.outbox.failure = errors.New("no space left on device")
			}
			for range 2 {
				chosen, answered := random.Uint64(), random.IntN(2) == 0
				choose := func(i int) bool { return chosen>>i&1 != 0 }
				if again := upload(t, a, choose, answered); answered && again > 0 {
					if again = upload(t, a, func(i int) bool { return i == 0 }, true); again > 0 && upload(t, a, func(i int) bool { return i == 0 }, true) > 0 {
						t.Fatalf("seed %d: its first report is refused again and again", seed)
					}
				}
			}
		}
		a.outbox.failure = nil
		must(t, a.Send(t.Context()))
		saved := 0
		must(t, l.Operator("norvale").Observations(t.Context(), func(o *client.Saved) error {
			if o.Source == name {
				saved++
			}
			return nil
		}))
		if witness := statusOf(t, a).Witness; witness != "" || saved != accepted {
			t.Errorf("seed %d: %d reports were saved as %d, and it has taken the name %q", seed, accepted, saved, witness)
		}
	}
}

func TestAClonesReportUnderAWaitingNumberIsNotTakenForOnesOwn(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	original, clone := &twin{device: d, resume: d.image()}, &twin{device: d, resume: d.image()}
	clone.do(func() { d.say("bridge/1", "closed").send() })
	original.do(func() {
		a := d.say("bridge/1", "open").say("bridge/1", "open").open()
		for range 3 {
			upload(t, a, func(i int) bool { return i == 1 }, true)
		}
	})
	if fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status"); err != nil || fact.Value.Text != "closed" {
		t.Errorf("the bridge is %s %s, %v", fact.Status, fact.Value.Text, err)
	}
}

// asOfRelease040 takes out of a folder what that release did not keep and, if it is to be older still, its words.
func (d *device) asOfRelease040(words bool) {
	must(d.t, newOutbox(d.dir).update(func(in *tables) error {
		t := &txn{tables: in}
		t.getJSON(metaTable, memoryKey, &t.memory)
		t.Numbered, t.Forgotten, t.ForgottenBy = false, 0, time.Time{}
		if t.putJSON(metaTable, memoryKey, t.memory); !words {
			t.empty(wordsTable, factOrderTable)
		}
		return nil
	}))
}

func TestAnUpgradedAgentEndsItsOwnClosuresAndNoTwins(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	for _, words := range []bool{true, false} {
		name := fmt.Sprint("words-", words)
		d, own, twins := enrolDevice(t, l, name), "bridge/own-"+name, "bridge/twins-"+name
		d.say(own, "closed").send()
		quiet, busy := &twin{device: d, resume: d.image()}, &twin{device: d, resume: d.image()}
		busy.do(func() {
			d.say("road/1", "open").say("road/2", "open").say("road/3", "open").send()
			d.asOfRelease040(words)
		})
		quiet.do(func() { d.say(twins, "closed").send() })
		busy.do(func() { d.say(own, "open").send(); d.say(twins, "open").send() })
		for thing, want := range map[string]string{own: "settled open", twins: "contested closed"} {
			if fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status"); err != nil || fact.Status+" "+fact.Value.Text != want {
				t.Errorf("%s is %s %s, %v", thing, fact.Status, fact.Value.Text, err)
			}
		}
	}
}

func TestAWithdrawalUnderANewNameEndsTheAllClearOfTheOld(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	d.say("road/7", "open").send()
	restore := d.image()
	d.say("bridge/1", "closed").send()
	restore()
	d.say("bridge/1", "open").send()
	a := d.open()
	_, err := a.Accept(Message{Observation: client.Observation{Thing: "road/7", Attribute: "status", Withdrawn: true}})
	must(t, err, a.Send(t.Context()))
	if fact, err := l.Operator("norvale").Fact(t.Context(), "road/7", "status"); err != nil || fact.Clear || statusOf(t, a).Witness == "" {
		t.Errorf("the road is %s %s, %v", fact.Status, fact.Value.Text, err)
	}
}

func TestClonesThatRebootedUnderRelease040(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	for _, upgraded := range []bool{true, false} {
		d, thing := enrolDevice(t, l, fmt.Sprint("crew-", upgraded)), fmt.Sprint("bridge/", upgraded)
		reboot := func() {
			must(t, d.open().outbox.change(func(t *txn) error { t.State.Boot = client.NewBoot(); return nil }))
		}
		one, other := &twin{device: d, resume: d.image()}, &twin{device: d, resume: d.image()}
		one.do(func() {
			if reboot(); upgraded {
				d.asOfRelease040(true)
			}
			d.say(thing, "closed").send()
		})
		other.do(func() {
			reboot()
			d.asOfRelease040(true)
			d.pass(l, 2*time.Minute)
			must(t, d.open().Refresh(t.Context()))
			d.say(thing, "open").send()
		})
		fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status")
		if must(t, err); !upgraded {
			knownissue.Shows(t, "clone-ends-a-closure-from-before-its-twins-upgrade", fact.Clear, "the bridge is %s %s", fact.Status, fact.Value.Text)
		} else if !fact.Hazard {
			t.Errorf("the bridge is %s %s", fact.Status, fact.Value.Text)
		}
	}
}
