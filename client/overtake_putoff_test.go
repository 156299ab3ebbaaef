package client

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func allClear(thing string) Observation {
	return Observation{Thing: thing, Attribute: "status", Value: Text("open")}
}

// unconfirmed has a network put off all that it is sent. It returns the things of the closures, which a store saves all the same.
func unconfirmed(n *pretendNetwork) map[string]bool {
	closed := map[string]bool{}
	n.judge = func(o *Observation) Result {
		if o.Value == Text("closed") {
			closed[o.Thing] = true
		}
		return Result{Error: "unconfirmed", Retry: true}
	}
	return closed
}

func TestAClosurePassesItsOwnAllClearThatIsPutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{Treaty: exampleTreaty})
		must(t, err, d.Observe(allClear("bridge/1")))
		time.Sleep(time.Minute) // so that the two share no batch
		must(t, d.Sync(t.Context()), d.Observe(sample("bridge/1")))
		for round := range 3 { // a store may have had no majority before
			closed := unconfirmed(n)
			if _, err := flushed(t, d); err == nil || !closed["bridge/1"] {
				t.Errorf("round %d sent the closures %v, with %v", round, closed, err)
			}
		}
		n.judge = nil
		if order, err := flushed(t, d); err != nil || len(order) != 2 {
			t.Errorf("at last saved %v, with %v", order, err)
		}
	})
}

func TestAWarningThatIsPutOffHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{Treaty: exampleTreaty})
		must(t, err, d.Observe(allClear("bridge/1")), d.Observe(routine(5000)...), d.Observe(sample("bridge/1")))
		for i := range 500 {
			must(t, d.Observe(sample(fmt.Sprint("road/", i))))
		}
		closed := unconfirmed(n)
		_, _ = flushed(t, d)
		before := 0
		for _, b := range n.batches {
			if slices.ContainsFunc(b.Observations, func(o Observation) bool { return o.Attribute != "status" }) {
				break
			}
			before += len(b.Observations)
		}
		if len(closed) != 501 || before < 502 {
			t.Errorf("%d closures were sent, and %d reports before the first reading", len(closed), before)
		}
	})
}

func TestNoWarningPassesAHomeOnlyReportThatIsPutOffAndThatItMaySpeakOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{Treaty: exampleTreaty})
		secret, telling := sample("refuge/1"), sample("refuge/2")
		secret.HomeOnly, secret.Bulletin, telling.Bulletin = true, "police:17", "police:17"
		must(t, err, d.Observe(secret), d.Observe(routine(500)...))
		time.Sleep(time.Minute)
		must(t, d.Sync(t.Context()), d.Observe(telling))
		closed := unconfirmed(n)
		for range 3 {
			if _, _ = flushed(t, d); closed["refuge/2"] {
				t.Fatal("the telling was sent")
			}
		}
	})
}
