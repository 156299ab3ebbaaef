package store_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

// routes are the ways to read the status of thing, which the tests here make a rising number. Each gives 0 for none.
var routes = map[string]func(w *world, c *client.Client) (n int, _ error){
	"fact": func(w *world, c *client.Client) (int, error) {
		fact, err := c.Fact(w.Context(), thing, "status")
		if err != nil {
			return 0, err
		}
		return stepOf(fact.Value), nil
	},
	"list": func(w *world, c *client.Client) (n int, _ error) {
		page, err := c.Facts(w.Context(), client.Param("thing", thing))
		if err == nil && len(page.Facts) > 0 {
			n = stepOf(page.Facts[0].Value)
		}
		return n, err
	},
	"feed": func(w *world, c *client.Client) (n int, _ error) {
		page, err := c.Changes(w.Context())
		if err == nil && len(page.Facts) > 0 {
			n = stepOf(page.Facts[0].Value)
		}
		return n, err
	},
	"history": func(w *world, c *client.Client) (n int, err error) {
		err = c.Observations(w.Context(), func(s *client.Saved) error { n = max(n, stepOf(*s.Value)); return nil }, client.About(thing))
		return n, err
	},
	"status": func(w *world, c *client.Client) (int, error) {
		status, err := c.Status(w.Context())
		if err != nil {
			return 0, err
		}
		return int(status.Observations["tessaly"]), nil
	},
}

func stepOf(v client.Value) int {
	n, _ := strconv.Atoi(strings.TrimPrefix(v.Text, "step "))
	return n
}

func (n *network) step(step int) {
	n.save(n.report("crew", 4, thing, fmt.Sprint("step ", step)))
}

// backlog makes a step in enough reports for a pass.
func (n *network) backlog(step int) {
	var reports []record.Record
	for range logstore.ManyRecords {
		reports = append(reports, n.report("crew", 4, thing, fmt.Sprint("step ", step)))
	}
	n.save(reports...)
}

// A hindrance holds back the calls by which one store hands imports to others, and counts the rest.
type hindrance struct {
	mu    sync.Mutex
	delay func(to string) time.Duration
	calls map[string]int
	mute  atomic.Bool // such a call is not answered
}

func (h *hindrance) set(delay func(to string) time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.delay, h.calls = delay, map[string]int{}
}

// hindered boots a pair, the first of which gets its imports under a hindrance.
func (w *world) hindered(stores int) (a, b *network, h *hindrance) {
	a, b, h = w.found("norvale", stores), w.found("tessaly", 3), new(hindrance)
	h.set(func(string) time.Duration { return 0 })
	var launched atomic.Int32
	a.wrap = func(honest http.Handler) http.Handler {
		to := a.stores[launched.Add(1)-1].name
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			var delay time.Duration
			_, call, _ := strings.Cut(r.URL.Path, "store/")
			if call == "holds" || call == "fetch" {
				body, _ := io.ReadAll(r.Body) // a short body fails the call itself
				if r.Body = io.NopCloser(bytes.NewReader(body)); !bytes.Contains(body, []byte(b.name)) {
					call += " of home logs" // in which the stores save checkpoints whenever they like
				}
			}
			h.mu.Lock()
			handsOver := call == "put" || call == "keep-pieces"
			if h.calls[call]++; handsOver {
				delay = h.delay(to)
			}
			h.mu.Unlock()
			host.Sleep(r.Context(), delay)
			if handsOver && h.mute.Load() {
				honest.ServeHTTP(httptest.NewRecorder(), r)
				<-r.Context().Done()
				return
			}
			honest.ServeHTTP(out, r)
		})
	}
	w.link(a, b)
	w.boot()
	return a, b, h
}

func TestAnImportThatOneReadShowedIsInTheNextAtEveryStore(t *testing.T) {
	for name, read := range routes {
		for _, alone := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/only one replica has it: %t", name, alone), func(t *testing.T) {
				inWorld(t, func(w *world) {
					a, b, h := w.hindered(3)
					b.step(1)
					w.await(time.Minute, a.holds(counts{b.name: 1}))
					replicas := a.writerOf(thing)
					importer, first, last := replicas[0], replicas[1], replicas[2]
					h.set(func(to string) time.Duration {
						if to == last.name {
							return 5 * time.Second
						}
						return 0
					})
					h.mute.Store(alone) // the importer keeps a block only once it has heard from another replica
					b.step(2)
					for first.Store.Imported(thing) < 2 {
						time.Sleep(100 * time.Microsecond)
					}
					if last.Store.Imported(thing) == 2 || alone && importer.Store.Imported(thing) == 2 {
						w.Fatal("no replica lags")
					}
					for _, m := range []*machine{first, last, importer} {
						if n, err := read(w, a.at(m)); n != 2 || err != nil {
							w.Errorf("%s shows step %d of 2: %v", m.name, n, err)
						}
						if alone {
							a.isolate(first, memnet.Reset)
						}
					}
				})
			})
		}
	}
}

func TestABacklogThatOneReadShowedIsInTheNextAtAStoreWhosePassWaits(t *testing.T) {
	for name, read := range routes {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				const busy = 3 * time.Second
				a, b, _ := w.hindered(3)
				b.step(1)
				w.await(time.Minute, a.holds(counts{b.name: 1}))
				replicas := a.writerOf(thing)
				time.AfterFunc(busy, store.HoldCores(replicas[2].Store))
				b.backlog(2)
				for replicas[0].Store.Imported(thing) <= logstore.ManyRecords {
					time.Sleep(time.Millisecond)
				}
				shown, err := read(w, a.at(replicas[0]))
				if w.must(err); shown < 2 || replicas[2].Store.Imported(thing) > 1 {
					w.Fatal("no replica lags")
				}
				began := time.Now()
				if n, err := read(w, a.at(replicas[2])); n != shown || err != nil || time.Since(began) > busy/10 {
					w.Errorf("it shows %d of %d after %v: %v", n, shown, time.Since(began), err)
				}
			})
		})
	}
}

// The importer keeps nothing until it has heard from another replica, so here one alone has the closure.
func TestWhatOneReplicaAloneHasIsNotShownUntilAMajorityHasIt(t *testing.T) {
	stories := map[string]func(w *world, a, b *network, first *machine){
		"a backlog": func(_ *world, _, b *network, _ *machine) { b.backlog(2) },
		"a report that the others have no room for": func(_ *world, a, b *network, first *machine) {
			b.step(2)
			for first.Store.Imported(thing) < 2 {
				time.Sleep(time.Millisecond)
			}
			for _, m := range a.stores {
				if m != first {
					m.disk.SetRoom(0)
				}
			}
		},
		"a summary": func(w *world, a, b *network, _ *machine) {
			w.cut(a, b, memnet.Reset)
			b.step(2)
			time.Sleep(10 * time.Second)
			w.cut(a, b, memnet.Whole)
		},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if name == "a summary" {
					w.lingering(time.Minute)
				}
				a, b, h := w.hindered(3)
				b.step(1)
				w.await(2*time.Minute, a.holds(counts{b.name: 1}))
				time.Sleep(3 * time.Second)
				replicas := a.writerOf(thing)
				first, last := replicas[1], replicas[2]
				h.set(func(to string) time.Duration { return map[string]time.Duration{last.name: time.Minute}[to] })
				h.mute.Store(true)
				story(w, a, b, first)
				for first.Store.Imported(thing) < 2 && !store.HasSummary(first.Store, thing) {
					time.Sleep(time.Millisecond)
				}
				shown, err := routes["fact"](w, a.at(first))
				if (err == nil) != (shown == 2) {
					w.Fatalf("it shows step %d: %v", shown, err)
				}
				a.isolate(first, memnet.Reset)
				if n, err := routes["fact"](w, a.at(last)); n < shown || err != nil {
					w.Errorf("the next read shows step %d after %d: %v", n, shown, err)
				}
			})
		})
	}
}

// A store that missed a merge is in a rush of its own while it copies that from its peers.
func TestAStoreThatMissedABacklogDoesNotAnswerWithoutIt(t *testing.T) {
	inWorld(t, func(w *world) {
		const backlog = 5000
		a, b, h := w.hindered(3)
		b.step(1)
		w.await(time.Minute, a.holds(counts{b.name: 1}))
		replicas := a.writerOf(thing)
		last := replicas[2]
		h.set(func(to string) time.Duration { return map[string]time.Duration{last.name: time.Minute}[to] })
		var reports []record.Record
		for range backlog {
			reports = append(reports, b.report("crew", 4, thing, "step 2"))
		}
		b.save(reports...)
		for replicas[0].Store.Imported(thing) <= backlog {
			time.Sleep(100 * time.Microsecond)
		}
		if store.BeginRush(last.Store); last.Store.Imported(thing) > 1 {
			w.Fatal("no replica lags")
		}
		if n, err := routes["fact"](w, a.at(last)); n != 2 || err != nil {
			w.Errorf("it shows step %d of 2: %v", n, err)
		}
	})
}

// The model is one number: the highest step that a finished read has shown.
func TestDefaultReadsNeverGoBack(t *testing.T) {
	const steps = 25
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b, h := w.hindered(3 + 2*int(seed%2))
				b.step(1)
				w.await(time.Minute, func() error { _, err := routes["fact"](w, a.api()); return err })
				delays := rand.New(rand.NewPCG(seed, 0))
				h.set(func(string) time.Duration { return time.Duration(delays.IntN(2)*delays.IntN(150)) * time.Millisecond })
				var mu sync.Mutex
				var shown int
				highest := func(n int) int {
					mu.Lock()
					defer mu.Unlock()
					shown = max(shown, n)
					return shown
				}
				var readers sync.WaitGroup
				backlogs := seed >= 4
				for name, read := range routes {
					if backlogs && name == "status" {
						continue // it counts reports, and not steps
					}
					readers.Go(func() {
						rng := rand.New(rand.NewPCG(seed, uint64(record.PartitionOf(name))))
						for least := 0; least < steps && !w.Failed(); time.Sleep(time.Duration(rng.IntN(40)) * time.Millisecond) {
							m := a.stores[rng.IntN(len(a.stores))]
							least = highest(0)
							n, err := read(w, a.at(m))
							if highest(n); n < least || err != nil {
								w.Errorf("the %s at %s shows step %d after %d: %v", name, m.name, n, least, err)
							}
						}
					})
				}
				for step := 2; step <= steps; step++ {
					if !backlogs || step%5 != 0 {
						b.step(step)
					} else {
						time.AfterFunc(time.Duration(step%3)*200*time.Millisecond, store.HoldCores(a.stores[step%len(a.stores)].Store))
						b.backlog(step)
					}
					time.Sleep(100 * time.Millisecond)
				}
				readers.Wait()
			})
		})
	}
}

func TestAReadOfImportsThatTheReplicasAgreeOnMakesNoFurtherCall(t *testing.T) {
	inWorld(t, func(w *world) {
		// Each second the stores make reads of their own, for checkpoints. The steps fit between two such beats, so every call counted is theirs.
		// By then the stores have also saved what they note of the first meeting.
		afterABeat := time.After(30*time.Second + 1200*time.Millisecond)
		a, b, h := w.hindered(3)
		<-afterABeat
		besideAWrite := 0
		for step := 1; step < 10; step++ {
			b.step(step)
			for _, m := range a.stores {
				for m.Store.Imported(thing) < step {
					time.Sleep(time.Millisecond)
				}
			}
			h.set(h.delay)
			for _, m := range a.stores {
				_, err := routes["fact"](w, a.at(m))
				w.must(err)
			}
			h.mu.Lock()
			if h.calls["compare"] == 0 || h.calls["holds"]+h.calls["fetch"]+h.calls["hold-summaries"] > 0 {
				w.Errorf("the calls were %v", h.calls)
			}
			if besideAWrite += min(1, h.calls["holds of home logs"]+h.calls["fetch of home logs"]); besideAWrite > 2 {
				w.Errorf("by step %d, the reads of %d steps have asked about home logs", step, besideAWrite)
			}
			h.mu.Unlock()
		}
	})
}

// A restarted replica has to meet both others, and here the second has a backlog that it lacks.
func TestAReplicaThatIsBehindWithImportsCallsNoReadUnconfirmed(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b, h := w.hindered(3)
		b.step(1)
		w.await(2*time.Minute, a.holds(counts{b.name: 1}))
		replicas := a.writerOf(thing)
		ahead, restarted := replicas[1], replicas[2]
		a.wrap = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "store/put") {
					host.Sleep(r.Context(), time.Minute)
				}
				honest.ServeHTTP(out, r)
			})
		}
		w.sever(restarted, ahead, memnet.Reset)
		a.restart(restarted, asItIs)
		w.await(time.Minute, func() error {
			if fact, err := a.at(restarted).Fact(w.Context(), thing, "status"); err != nil || !fact.Unconfirmed {
				return fmt.Errorf("it is not yet unconfirmed: %v", err) //nolint:errorlint // it may be nil
			}
			return nil
		})
		h.mute.Store(true)
		b.backlog(2)
		for ahead.Store.Imported(thing) < 2 {
			time.Sleep(time.Millisecond)
		}
		w.sever(restarted, ahead, memnet.Whole)
		// The read may fail, since no majority has the backlog yet.
		if fact, err := a.at(restarted).Fact(w.Context(), thing, "status"); err == nil && fact.Unconfirmed {
			w.Error("the read is unconfirmed, though every replica answers")
		} else {
			w.Log(err)
		}
	})
}
