package client

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/platform/host"
)

// These tests run in a bubble's pretend time, so their durations are exact, not measured.

type condition int

const (
	well condition = iota
	dead
	paused
	slow     // answers probes at once, and calls after a while
	stuck    // answers probes, and never calls
	minority // says "unavailable"
	full
	lagging // answers, and says that its peers find it slow
	parked  // a proxy answers 404 for it
)

// A pretendNetwork is three stores behind an http.RoundTripper.
type pretendNetwork struct {
	mu         sync.Mutex
	conditions map[string]condition
	delay      time.Duration // of the link
	rate       int           // bytes a second that the link uploads; 0 for any
	mostBytes  int64         // that a proxy lets through; 0 for any
	writes     map[string]int
	batches    []Batch
	tokens     int
	probes     int
	judge      func(*Observation) Result
}

func newNetwork(t *testing.T) (*pretendNetwork, *Client) {
	n := &pretendNetwork{conditions: map[string]condition{}, writes: map[string]int{}}
	c, err := New(Config{URLs: []string{"http://a", "http://b", "http://c"}, Transport: n})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { time.Sleep(probeTimeout) })
	return n, c
}

func (n *pretendNetwork) set(c condition, stores ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, s := range stores {
		n.conditions[s] = c
	}
}

func (n *pretendNetwork) sent() (total int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, count := range n.writes {
		total += count
	}
	return total
}

func (n *pretendNetwork) RoundTrip(r *http.Request) (*http.Response, error) {
	n.mu.Lock()
	is, wait, probe := n.conditions[r.Host], n.delay, r.URL.Path == "/readyz"
	if r.Method == http.MethodPost {
		n.writes[r.Host]++
	} else if probe {
		n.probes++
	}
	n.mu.Unlock()
	if is == paused || is == stuck && !probe {
		wait = time.Hour
	} else if is == slow && !probe {
		wait += 3 * time.Second
	}
	if !host.Sleep(r.Context(), wait) {
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	if is == lagging {
		w.Header().Set(answer.SlowHeader, "1")
	}
	switch {
	case is == dead:
		return nil, errors.New("connection refused")
	case is == parked:
		http.NotFound(w, r)
	case probe:
	case n.mostBytes > 0 && r.ContentLength > n.mostBytes:
		http.Error(w, "a proxy says no", http.StatusRequestEntityTooLarge)
	case is == minority, is == full:
		w.Header().Set("Retry-After", "1")
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(map[condition]int{minority: http.StatusServiceUnavailable, full: http.StatusTooManyRequests}[is])
		fmt.Fprint(w, `{"detail":"no majority"}`)
	default:
		n.serve(w, r)
	}
	return w.Result(), nil
}

func (n *pretendNetwork) serve(w http.ResponseWriter, r *http.Request) {
	var body []byte
	for part := make([]byte, 1000); int64(len(body)) < r.ContentLength; {
		got, _ := r.Body.Read(part)
		if body = append(body, part[:got]...); n.rate > 0 && !host.Sleep(r.Context(), time.Duration(got)*time.Second/time.Duration(n.rate)) {
			w.WriteHeader(http.StatusRequestTimeout)
			return
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.tokens++
	receipt := Receipt{TimeToken: fmt.Sprint("token ", n.tokens)}
	if r.Method == http.MethodGet {
		fmt.Fprintf(w, `{"token":%q}`, receipt.TimeToken)
		return
	}
	in, _ := intake.ReadCompact(body)
	b := Batch{Header: in.Header, Observations: make([]Observation, in.Count)}
	receipt.Results = make([]Result, in.Count)
	for i := range b.Observations {
		if _ = in.Next(&b.Observations[i]); n.judge != nil {
			receipt.Results[i] = n.judge(&b.Observations[i])
		}
	}
	n.batches = append(n.batches, b)
	_, _ = w.Write(receipt.AppendCompact(nil, intake.CompactVersion))
}

func sample(thing string) Observation {
	return Observation{Thing: thing, Attribute: "status", Value: Text("closed")}
}

func timedReport(c *Client) (time.Duration, error) {
	start := time.Now()
	_, err := c.Report(context.Background(), &Batch{Observations: []Observation{sample("t")}})
	return time.Since(start), err
}

func TestAFailedStoreIsPassedOverOnceAndUsedAgainLater(t *testing.T) {
	for is, limit := range map[condition]time.Duration{dead: 0, lagging: 0, minority: 0, parked: 0, paused: 50 * time.Millisecond, stuck: stuckAfter + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			n, c := newNetwork(t)
			favourite := c.pick(nil).url.Host
			n.set(is, favourite)
			for _, limit := range []time.Duration{limit, 0} {
				if took, err := timedReport(c); err != nil || took > limit {
					t.Errorf("condition %d: took %v, want at most %v: %v", is, took, limit, err)
				}
			}
			if c.pick(nil).url.Host == favourite && is == lagging {
				t.Error("a store that says that it is slow is still chosen")
			}
			n.set(well, favourite)
			for range 3 {
				time.Sleep(probeTimeout)
				c.pick(nil)
				synctest.Wait()
			}
			if now := c.pick(nil).url.Host; now != favourite {
				t.Errorf("condition %d: still uses %s after %s recovered", is, now, favourite)
			}
		})
	}
}

// After a power cut, one machine stays dark and the others take a moment to start.
func TestASilentStoreDoesNotHideThoseThatRecover(t *testing.T) {
	for _, dark := range []string{"a", "b", "c"} {
		synctest.Test(t, func(t *testing.T) {
			n, c := newNetwork(t)
			set := func(others condition) {
				n.set(others, "a", "b", "c")
				n.set(paused, dark)
			}
			set(minority)
			time.AfterFunc(time.Second/2, func() { set(well) })
			if took, err := timedReport(c); err != nil || took > 3*time.Second {
				t.Errorf("with %s dark: took %v: %v", dark, took, err)
			}
		})
	}
}

func TestSlownessIsNotSilence(t *testing.T) {
	for _, delay := range []time.Duration{0, 600 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			n, c := newNetwork(t)
			n.delay = delay
			n.set(slow, "a", "b", "c")
			for range 20 {
				if _, err := timedReport(c); err != nil {
					t.Fatal(err)
				}
			}
			if n.sent() != 20 {
				t.Errorf("20 batches were sent %d times", n.sent())
			}
		})
	}
}

func sendBacklog(ctx context.Context, c *Client) error {
	_, err := c.Report(ctx, &Batch{Observations: slices.Repeat([]Observation{noted("t", 100)}, 400)})
	return err
}

func TestAnUploadThatWaitsItsTurnIsNeitherProbedNorRaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		n.set(slow, "a", "b", "c")
		if must(t, sendBacklog(t.Context(), c)); n.sent() != 1 || n.probes != 0 {
			t.Errorf("it was sent %d times, with %d probes", n.sent(), n.probes)
		}
		n.set(well, "a", "b", "c")
		n.set(paused, c.pick(nil).url.Host)
		start := time.Now()
		if must(t, sendBacklog(t.Context(), c)); time.Since(start) > 2*uploadPatience {
			t.Errorf("passing over a paused store took %v", time.Since(start))
		}
	})
}

func TestALinkTooSlowForProbesIsNotADeadStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		n.delay = 15 * time.Second
		if must(t, sendBacklog(t.Context(), c)); n.sent() != 1 {
			t.Errorf("it was sent %d times", n.sent())
		}
	})
}

func TestAFullNetworkIsLeftAloneAndClientsReturnApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		n.set(full, "a", "b", "c")
		took := make([]time.Duration, 300)
		var devices sync.WaitGroup
		for i := range took {
			devices.Go(func() {
				var err error
				if took[i], err = timedReport(c.As("")); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		n.set(well, "a", "b", "c")
		devices.Wait()
		if first, last := slices.Min(took), slices.Max(took); first < time.Second || last-first < 500*time.Millisecond || n.sent() != 600 {
			t.Errorf("%d requests came back between %v and %v", n.sent(), first, last)
		}
		if len(n.writes) != 3 {
			t.Errorf("the load is not spread: %v", n.writes)
		}
	})
}

func TestAnErrorSaysWhatAStoreSaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := newNetwork(t)
		n.set(dead, "a", "c")
		n.set(minority, "b")
		if _, err := timedReport(c); err == nil || Refused(err) || !strings.Contains(err.Error(), "no majority") {
			t.Errorf("got %v", err)
		}
		n.set(paused, "a", "b", "c")
		if took, err := timedReport(c); !errors.Is(err, context.DeadlineExceeded) || took != c.timeout {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestOnlyThePinnedAuthorityIsTrusted(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	defer server.Close()
	pinned := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for _, ca := range [][]byte{pinned, nil} {
		c, err := New(Config{URLs: []string{server.URL}, CA: ca})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Time(t.Context()); (err == nil) != (ca != nil) {
			t.Errorf("with %d bytes of CA: %v", len(ca), err)
		}
	}
}

func TestABrokenExportIsAnErrorUnlessItCanStartAgain(t *testing.T) {
	const always, long = 100, 10_000
	for _, want := range []struct {
		rows, breaks, seen int
		fails              bool
	}{{long, 1, long, true}, {1, always, 0, true}, {1, 1, 1, false}} {
		var calls atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(answer.StreamHeader, "1")
			fmt.Fprint(w, strings.Repeat(`{"thing":"t"}`+"\n", want.rows))
			if w.(http.Flusher).Flush(); int(calls.Add(1)) <= want.breaks {
				panic(http.ErrAbortHandler)
			}
		}))
		defer server.Close()
		c, err := New(Config{URLs: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		seen := 0
		if err := c.Observations(t.Context(), func(*Saved) error { seen++; return nil }); (err != nil) != want.fails || seen != want.seen {
			t.Errorf("%+v: saw %d observations, and then %v", want, seen, err)
		}
	}
}

func TestNoTokenLeavesTheMachineInTheClear(t *testing.T) {
	for url, allowed := range map[string]bool{
		"http://store-1.example:7400": false, "http://192.0.2.1:7400": false,
		"https://store-1.example:7400": true, "http://localhost:7400": true, "http://[::1]:7400": true,
	} {
		if _, err := New(Config{URLs: []string{url}, Token: "secret"}); (err == nil) != allowed {
			t.Errorf("%s: %v", url, err)
		}
	}
}
