package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestABatchCarriesATokenHeldBeforeItsObservations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{Boot: "b1"})
		must(t, err, d.Observe(sample("before any token")), d.Sync(t.Context()), d.Observe(sample("first")))
		time.Sleep(time.Second)
		must(t, d.Sync(t.Context()), d.Observe(sample("soon after")))
		time.Sleep(time.Hour)
		must(t, d.Sync(t.Context()), d.Observe(sample("much later")))
		old := sample("made elsewhere")
		old.ObservedAt = time.Now().Add(-time.Hour)
		must(t, d.Observe(old), d.Reboot("b2"), d.Observe(sample("rebooted")), d.Flush(t.Context(), nil))

		var got []string
		for _, b := range n.batches {
			line := fmt.Sprintf("%s [%s] steady=%v sent=%v:", b.Boot, b.TimeToken, b.Steady, !b.SentAt.IsZero())
			for _, o := range b.Observations {
				if line += fmt.Sprint(" ", o.Seq, " ", o.Thing); o.ObservedAt.Before(b.TimeTokenAt) != o.Dated {
					t.Errorf("%q is older than its token, or else dated by another clock", o.Thing)
				}
			}
			got = append(got, line)
		}
		want := []string{
			"b1 [] steady=true sent=false: 1 before any token",
			"b1 [token 1] steady=true sent=false: 2 first 3 soon after",
			"b1 [token 3] steady=true sent=false: 4 much later 5 made elsewhere",
			"b2 [token 3] steady=true sent=true: 1 rebooted",
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q\nwant %q", got, want)
		}
	})
}

func TestTheOutboxKeepsExactlyWhatIsUnsettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{})
		must(t, err, d.Observe(sample("saved"), sample("later"), sample("refused"), sample("later too")))
		if err := d.Observe(sample("lost with its batch"), sample("")); err == nil {
			t.Error("an invalid observation was accepted")
		}
		var settled []string
		flush := func() error {
			return d.Flush(t.Context(), func(e *Entry, r Result) { settled = append(settled, e.Thing+r.Error) })
		}
		n.set(dead, "a", "b", "c")
		offline := flush()
		n.set(well, "a", "b", "c")
		n.judge = func(o *Observation) Result {
			return map[uint64]Result{2: {Error: "busy", Retry: true}, 3: {Error: "!"}, 4: {Error: "busy", Retry: true}}[o.Seq]
		}
		if partly := flush(); offline == nil || partly == nil {
			t.Errorf("unsaved reports gave %v and %v", offline, partly)
		}
		n.judge = nil
		must(t, flush(), flush())
		if want := []string{"saved", "refused!", "later", "later too"}; !slices.Equal(settled, want) {
			t.Errorf("got %q, want %q", settled, want)
		}
	})
}

func TestBatchesGrowOnlyWhileTheyAreSavedInGoodTime(t *testing.T) {
	for delay, want := range map[time.Duration][]int{
		2 * time.Second:  {2000, 4000, 5000, 1000},
		10 * time.Second: {2000, 2000, 2000, 2000, 2000, 2000},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, c := newNetwork(t)
			n.delay = delay
			c.stores.Store(new((*c.stores.Load())[:1])) // a slow call is not tried elsewhere
			d, err := NewDevice(c, DeviceConfig{MaxBatch: 5000})
			must(t, err, d.Observe(slices.Repeat([]Observation{sample("t")}, 12_000)...), d.Flush(t.Context(), nil))
			var got []int
			for _, b := range n.batches {
				got = append(got, len(b.Observations))
			}
			if !slices.Equal(got, want) {
				t.Errorf("with calls of %v, batches of %v; want %v", delay, got, want)
			}
		})
	}
}
