package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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
			"b1 [unknown] steady=true sent=false: 1 before any token",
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

func noted(thing string, size int) Observation {
	o := sample(thing)
	o.Cites = fmt.Appendf(nil, "%q", strings.Repeat("x", min(size/2, 60_000)))
	o.Location = fmt.Appendf(nil, `{"type":"MultiPoint","coordinates":[%s[1,1]]}`, strings.Repeat("[1,1],", (size-len(o.Cites))/6))
	return o
}

func TestALargeReportOnASlowLinkArrivesOnceAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		n.rate = 4000 // so the outline takes seven times the client's timeout
		d, err := NewDevice(c, DeviceConfig{})
		must(t, err, d.Observe(noted("outline", 850_000), sample("closure")))
		var order []string
		must(t, d.Flush(t.Context(), func(e *Entry, _ Result) { order = append(order, e.Thing) }))
		if !slices.Equal(order, []string{"closure", "outline"}) || n.sent() != 2 {
			t.Errorf("saved %q, in %d uploads", order, n.sent())
		}
	})
}

func TestABacklogFitsThroughAProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		n.mostBytes = 20_000
		d, err := NewDevice(c, DeviceConfig{})
		must(t, err, d.Observe(noted("never fits", 30_000)), d.Observe(slices.Repeat([]Observation{noted("road", 900), sample("bridge")}, 2000)...))
		saved := 0
		count := func(_ *Entry, r Result) {
			if !r.Saved() {
				t.Errorf("a proxy's answer was taken as final: %s", r.Error)
			}
			saved++
		}
		if err := d.Flush(t.Context(), count); saved != 4000 || !strings.Contains(fmt.Sprint(err), "never fits") || n.sent() > 400 {
			t.Errorf("saved %d in %d uploads, with %v", saved, n.sent(), err)
		}
		n.mostBytes = 0
		if must(t, d.Flush(t.Context(), count)); saved != 4001 {
			t.Errorf("saved %d once the limit was raised", saved)
		}
	})
}

func TestTimeSpentWaitingIsNotClaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		var box MemoryOutbox
		d, err := NewDevice(c, DeviceConfig{Outbox: &box})
		must(t, err, d.Sync(t.Context()))
		time.Sleep(time.Minute)
		must(t, box.Update(func(s *State) (entries []Entry) {
			for _, waited := range []time.Duration{0, 10 * time.Second, time.Hour} {
				e := s.Enter(new(sample("gauge")), time.Now())
				e.Waited = waited
				entries = append(entries, e)
			}
			return entries
		}), d.Flush(t.Context(), nil))
		since := func(i int) time.Duration {
			return n.batches[i].Observations[0].ObservedAt.Sub(n.batches[i].TimeTokenAt)
		}
		if len(n.batches) != 3 || since(0) != time.Minute || since(1) != 50*time.Second || !n.batches[2].TimeTokenAt.IsZero() || n.batches[2].TimeToken == "" {
			t.Errorf("sent %+v", n.batches)
		}
	})
}

func TestASliceThatIsFilledAgainMakesNewReports(t *testing.T) {
	var outbox MemoryOutbox
	d, err := NewDevice(nil, DeviceConfig{Outbox: &outbox})
	reused := []Observation{sample("bridge")}
	reused[0].Cites = []byte(`"a"`)
	must(t, err, d.Observe(reused...))
	reused[0].Cites[1] = 'b'
	must(t, d.Observe(reused...))
	for i, e := range outbox.entries {
		if e.Seq != uint64(i+1) || e.Dated || e.Cites[1] != "ab"[i] {
			t.Errorf("report %d has the seq %d, cites %s, and is dated: %v", i+1, e.Seq, e.Cites, e.Dated)
		}
	}
}
