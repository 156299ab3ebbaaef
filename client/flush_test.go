package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/testkit/knownissue"
)

func withdrawal(thing string) Observation {
	return Observation{Thing: thing, Attribute: "status", Withdrawn: true}
}

// flushed returns the numbers of the entries that one Flush settles, in order.
func flushed(t *testing.T, d *Device) (order []uint64, err error) {
	err = d.Flush(t.Context(), func(e *Entry, _ Result) { order = append(order, e.Seq) })
	return order, err
}

func TestNothingOvertakesTheReportThatKeepsItAtHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{})
		secret, citing := noted("refuge/9", 90_000), noted("refuge/9", 100)
		secret.HomeOnly = true
		must(t, err, d.Observe(secret, withdrawal("Refuge/9"), citing, sample("refuge/9"), withdrawal("bridge/1")))
		if order, err := flushed(t, d); err != nil || !slices.Equal(order, []uint64{4, 5, 1, 2, 3}) {
			t.Errorf("sent in the order %v, with %v", order, err)
		}
	})
}

func TestNoCorrectionOvertakesWhatItCorrects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{})
		must(t, err, d.Observe(sample("road/wrong")))
		n.judge = func(o *Observation) Result {
			return map[bool]Result{true: {Error: "no majority", Retry: true}}[o.Seq == 1]
		}
		if order, err := flushed(t, d); err == nil || order != nil {
			t.Fatalf("saved %v, with %v", order, err)
		}
		must(t, d.Observe(sample("road/other"), sample("road/wrong"), sample("road/last")))
		n.judge = nil
		if order, err := flushed(t, d); err != nil || !slices.Equal(order, []uint64{2, 4, 1, 3}) {
			t.Errorf("sent in the order %v, with %v", order, err)
		}
	})
}

func TestACorrectionOfALargeReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{})
		must(t, err, d.Observe(noted("road/wrong", 90_000), sample("road/wrong")))
		order, err := flushed(t, d)
		must(t, err)
		knownissue.Shows(t, "correction-overtakes-a-large-report", slices.Equal(order, []uint64{2, 1}), "they are sent in the order %v", order)
	})
}

func TestAHeavyReportIsNotStarvedByAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{})
		must(t, err, d.Observe(noted("outline", 90_000), sample("gauge")))
		var order []string
		must(t, d.Flush(t.Context(), func(e *Entry, _ Result) {
			if order = append(order, e.Thing); len(order) < 100 {
				must(t, d.Observe(sample("gauge")))
			}
		}))
		if at := slices.Index(order, "outline"); at != 1 {
			t.Errorf("%d readings went before the outline", at)
		}
	})
}

func TestAClosureGoesBeforeAnyNumberOfHeavyReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{MaxBatch: 10})
		must(t, err, d.Observe(slices.Repeat([]Observation{noted("outline", 70_000)}, 200)...), d.Observe(sample("closure")))
		if order, err := flushed(t, d); err != nil || len(order) != 201 || order[0] != 201 {
			t.Errorf("sent in the order %v, with %v", order, err)
		}
	})
}

func TestReportsThatMustWaitHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		d, err := NewDevice(c, DeviceConfig{})
		must(t, err)
		n.judge = func(o *Observation) Result {
			return map[bool]Result{true: {Error: "no majority", Retry: true}}[o.Thing == "dead"]
		}
		for i := range uint64(100) {
			time.Sleep(time.Minute) // so that no two share a batch
			must(t, d.Sync(t.Context()), d.Observe(sample("dead")))
			time.Sleep(time.Minute)
			must(t, d.Sync(t.Context()), d.Observe(sample("healthy")))
			n.batches = nil
			order, err := flushed(t, d)
			before := slices.IndexFunc(n.batches, func(b Batch) bool { return b.Observations[0].Thing == "healthy" })
			if err == nil || !slices.Equal(order, []uint64{2*i + 2}) || before > 1+maxRounds {
				t.Fatalf("round %d saved %v after %d other batches, with %v", i, order, before, err)
			}
		}
		n.judge = nil
		if order, err := flushed(t, d); err != nil || len(order) != 100 || !slices.IsSorted(order) {
			t.Errorf("at last saved %v, with %v", order, err)
		}
	})
}

// A store answers 503 to a batch of which it can save nothing.
func TestABatchThatIsWhollyUnavailableHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newNetwork(t)
		dead := true
		d := detour{n, func(w http.ResponseWriter, r *http.Request) (bool, error) {
			if r.Method != http.MethodPost || !dead {
				return false, nil
			}
			again, _ := r.GetBody()
			body, err := io.ReadAll(again)
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusServiceUnavailable)
			return bytes.Contains(body, []byte("dead")), err
		}}.device(t)
		for _, thing := range append(slices.Repeat([]string{"dead"}, 50), "healthy") {
			time.Sleep(time.Minute) // so that no two share a batch
			must(t, d.Sync(t.Context()), d.Observe(sample(thing)))
		}
		if order, err := flushed(t, d); err == nil || !slices.Equal(order, []uint64{51}) {
			t.Errorf("saved %v, with %v", order, err)
		}
		dead = false
		if order, err := flushed(t, d); err != nil || len(order) != 50 {
			t.Errorf("then saved %v, with %v", order, err)
		}
	})
}

// A detour answers some calls in the network's place.
type detour struct {
	*pretendNetwork
	answer func(http.ResponseWriter, *http.Request) (answered bool, _ error)
}

func (d detour) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if answered, err := d.answer(w, r); err != nil {
		return nil, err
	} else if answered {
		return w.Result(), nil
	}
	return d.pretendNetwork.RoundTrip(r)
}

func (d detour) device(t *testing.T) *Device {
	c, err := New(Config{URLs: []string{"http://a", "http://other"}, Transport: d})
	must(t, err)
	device, err := NewDevice(c, DeviceConfig{})
	must(t, err)
	return device
}

func TestAnUploadThatAlwaysBreaksHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newNetwork(t)
		most := int64(200_000)
		d := detour{n, func(_ http.ResponseWriter, r *http.Request) (bool, error) {
			return false, map[bool]error{true: errors.New("connection reset")}[r.ContentLength > most]
		}}.device(t)
		must(t, d.Observe(noted("vast", 500_000), noted("outline", 90_000)))
		_, _ = flushed(t, d)
		if order, err := flushed(t, d); err == nil || !slices.Equal(order, []uint64{2}) {
			t.Errorf("saved %v, with %v", order, err)
		}
		most = 1 << 20
		if order, err := flushed(t, d); err != nil || !slices.Equal(order, []uint64{1}) {
			t.Errorf("then saved %v, with %v", order, err)
		}
	})
}

func TestAnAddressThatSaysOKToEverythingIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newNetwork(t)
		for range 40 { // each client has a favourite of its own
			d := detour{n, func(w http.ResponseWriter, r *http.Request) (bool, error) {
				fmt.Fprint(w, "OK")
				return r.Host == "other", nil
			}}.device(t)
			must(t, d.Observe(sample("closure")), d.Flush(t.Context(), nil))
			time.Sleep(time.Minute)
			must(t, d.Sync(t.Context()))
		}
	})
}

func TestAProxysRetryAfterDoesNotKeepADeviceFromItsOtherStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newNetwork(t)
		d := detour{n, func(w http.ResponseWriter, r *http.Request) (bool, error) {
			w.Header().Set("Retry-After", "3600")
			w.WriteHeader(http.StatusServiceUnavailable)
			return r.Host == "other", nil
		}}.device(t)
		n.set(dead, "a")
		must(t, d.Observe(sample("closure")))
		if err := d.Flush(t.Context(), nil); err == nil || Backoff(0, err) > time.Second {
			t.Errorf("after %v it waits for %v", err, Backoff(0, err))
		}
	})
}

func TestAProxys404IsNoWordOnAFact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		n.set(parked, "a", "b", "c")
		if _, err := c.Fact(t.Context(), "bridge/1", "status"); err == nil || NotFound(err) {
			t.Errorf("got %v", err)
		}
	})
}

func TestBootsThatTakeTurnsStillShareBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		var box MemoryOutbox
		d, err := NewDevice(c, DeviceConfig{Outbox: &box})
		must(t, err, box.Update(func(s *State) (entries []Entry) {
			for i, o := range append(slices.Repeat([]Observation{sample("gauge")}, 100), withdrawal("gauge")) {
				entries = append(entries, s.Enter(&o, time.Now()))
				entries[i].Boot = fmt.Sprint(i % 2)
			}
			return entries
		}))
		if order, err := flushed(t, d); err != nil || len(order) != 101 || order[100] != 101 || len(n.batches) != 3 {
			t.Errorf("sent %v in %d batches, with %v", order, len(n.batches), err)
		}
	})
}
