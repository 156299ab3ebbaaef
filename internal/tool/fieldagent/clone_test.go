package fieldagent

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A twin is one of two running machines with the same boot, files and hardware. They take turns at one folder.
type twin struct {
	*device
	resume func()
	life   string
	last   map[string]string // by thing
}

func (w *twin) do(act func()) {
	w.resume()
	w.boot = cmp.Or(w.life, "first")
	act()
	w.resume, w.life = w.image(), w.boot
}

func TestNoCloneOfARunningMachineEndsTheOthersClosure(t *testing.T) {
	l := labtest.Start(t, 3, 1, "norvale")
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := enrolDevice(t, l, fmt.Sprint("crew-", seed))
		thing := func() string { return fmt.Sprint("bridge/", seed, "-", random.IntN(3)) }
		reports := 0
		say := func(thing, value string) {
			o := client.Observation{Thing: thing, Attribute: "status", Value: client.Text(value), HomeOnly: random.IntN(8) == 0, Note: fmt.Sprint(reports)}
			if reports++; random.IntN(5) == 0 {
				o.ObservedAt = time.Now().Add(d.skipped)
			}
			_, err := d.open().Accept(Message{Observation: o})
			must(t, err)
		}
		value := func() string { return []string{"closed", "open"}[random.IntN(2)] }
		for range random.IntN(4) {
			if say(thing(), value()); random.IntN(2) == 0 {
				d.send()
			}
		}
		twins := []*twin{{d, d.image(), "", map[string]string{}}, {d, d.image(), "", map[string]string{}}}
		for step := range 10 {
			w := twins[random.IntN(2)]
			w.do(func() {
				if seed >= 12 && random.IntN(3) == 0 { // what follows is provably later than all before it
					d.boot = fmt.Sprint("boot ", step)
					d.pass(l, time.Minute)
					must(t, d.open().Refresh(t.Context()))
				}
				on, said := thing(), value()
				say(on, said)
				if w.last[on] = said; random.IntN(2) == 0 {
					d.send()
				}
			})
		}
		for _, w := range twins {
			w.do(d.send)
		}
		for _, w := range twins {
			for on, said := range w.last {
				if fact, err := l.Operator("norvale").Fact(t.Context(), on, "status"); err != nil || said == "closed" && fact.Value.Text != said {
					t.Errorf("seed %d: one machine last said that %s is closed, and it is %s %s, %v", seed, on, fact.Status, fact.Value.Text, err)
				}
			}
		}
		saved := 0
		must(t, l.Operator("norvale").Observations(t.Context(), func(o *client.Saved) error {
			if o.Source == fmt.Sprint("crew-", seed) && !o.Withdrawn {
				saved++
			}
			return nil
		}))
		if saved != reports {
			t.Errorf("seed %d: %d reports were saved as %d", seed, reports, saved)
		}
	}

	// Two reports are on their way at once, through different stores.
	token, err := l.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: "racer", Authority: "Roads", Level: "officer"})
	must(t, err)
	for n := range 80 {
		saved := make([]bool, 2)
		var both sync.WaitGroup
		for i, value := range []string{"closed", "open"} {
			access := l.Networks["norvale"].Access()
			access.Token, access.URLs = token, access.URLs[i:i+1]
			c, err := client.New(access)
			must(t, err)
			both.Go(func() {
				defer c.Close()
				o := client.Observation{Seq: uint64(i + 1), Thing: fmt.Sprint("road/", n), Attribute: "status", Value: client.Text(value), Follows: new(uint64(0))}
				receipt, err := c.Report(t.Context(), &client.Batch{Header: client.Header{Boot: fmt.Sprint("b.", i*(n%2))}, Observations: []client.Observation{o}})
				saved[i] = err == nil && receipt.Results[0].Saved()
			})
		}
		if both.Wait(); !slices.Contains(saved, false) {
			t.Errorf("round %d: neither report met the other", n)
		}
	}
}

func TestACloneWhoseOriginalHasRebooted(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	for i, late := range []string{"", "in its boot", "after another reboot"} {
		d, thing := enrolDevice(t, l, fmt.Sprint("crew-", i)), fmt.Sprint("bridge/", i)
		d.say("road/1", "open").send()
		original, clone := &twin{device: d, resume: d.image()}, &twin{device: d, resume: d.image()}
		report := func(value string) {
			d.pass(l, 2*time.Minute)
			must(t, d.open().Refresh(t.Context()))
			d.pass(l, 2*time.Minute)
			must(t, d.open().Refresh(t.Context()))
			d.say(thing, value)
		}
		original.do(func() {
			d.boot = "second"
			if report("closed"); late == "" {
				d.send()
			}
		})
		clone.do(func() { d.boot = "first"; report("open"); d.send() })
		original.do(func() { d.boot = map[bool]string{false: "second", true: "third"}[i == 2]; d.send() })
		if fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status"); err != nil || fact.Value.Text != "closed" {
			t.Errorf("with the closure sent late %q, the bridge is %s %s, %v", late, fact.Status, fact.Value.Text, err)
		}
	}
}

// A restored disk sends the same bytes. It too ends no closure that it has forgotten.
func TestACloneThatHasRebooted(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	for i, first := range []Message{{}, {Observation: client.Observation{Thing: "bridge/1", Attribute: "status", Value: client.Text("closed")}},
		{Observation: client.Observation{Thing: "road/1", Attribute: "status", Value: client.Text("open"), Ruling: &client.Ruling{Weighed: []record.ID{{1}}}}},
	} {
		d, thing := enrolDevice(t, l, fmt.Sprint("crew-", i)), fmt.Sprint("bridge/", i)
		restore := d.image()
		d.say(thing, "closed").send()
		restore()
		d.boot = "second"
		d.pass(l, time.Minute)
		must(t, d.open().Refresh(t.Context()))
		if first.Thing != "" { // it first agrees, or has a report on another fact refused
			_, err := d.open().Accept(first)
			must(t, err)
			_ = d.open().Send(t.Context())
		}
		d.say(thing, "open").send()
		if fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status"); err != nil || fact.Value.Text != "closed" {
			t.Errorf("%s is %s %s, %v", thing, fact.Status, fact.Value.Text, err)
		}
	}
}

// Two all-clears of different boots pass each other, so one machine's numbers come to cover a report that it never knew of.
func TestAClosureThatWaitedMeetsItsClonesLaterAllClear(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	d.say("road/1", "open").send()
	original, clone := &twin{device: d, resume: d.image()}, &twin{device: d, resume: d.image()}
	original.do(func() { d.say("road/2", "open").say("road/3", "open").say("bridge/1", "open").send() })
	original.do(func() { d.say("bridge/1", "closed") })
	clone.do(func() {
		d.boot = "second"
		d.pass(l, time.Minute)
		must(t, d.open().Refresh(t.Context()))
		d.say("bridge/1", "open").send()
	})
	original.do(d.send)
	if fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status"); err != nil || fact.Value.Text != "closed" {
		t.Errorf("the bridge is %s %s, %v", fact.Status, fact.Value.Text, err)
	}
}
