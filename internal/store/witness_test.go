package store_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

var rollbackSeeds = flag.Uint64("rollback-seeds", 6, "how many histories of disks that go back to try")

// A crew is a device that keeps the time token of its last receipt.
type crew struct {
	*network
	key, timeToken string
	sent           uint64
}

func (n *network) newCrew() *crew { return &crew{network: n, key: n.enrol(n.source("crew"))} }

// tryReport sends a report that stays at home, so that no partner is its witness.
func (c *crew) tryReport(through ...*machine) error {
	c.sent++
	receipt, err := c.client(c.key, through...).Report(c.Context(), &client.Batch{
		Header:       client.Header{Boot: "device", TimeToken: c.timeToken},
		Observations: []client.Observation{{Seq: c.sent, Thing: fmt.Sprint("refuge/", c.sent), Attribute: "status", Value: client.Text("closed"), HomeOnly: true}},
	})
	if err != nil {
		return err
	}
	if c.timeToken = receipt.TimeToken; !receipt.Results[0].Saved() {
		return errors.New(receipt.Results[0].Error)
	}
	return nil
}

func (c *crew) reportThrough(through ...*machine) {
	c.Helper()
	c.await(time.Minute, func() error { return c.tryReport(through...) })
}

func (n *network) cutPower() {
	for _, m := range n.stores {
		m.disk.CutPower()
	}
	n.halt()
	n.start()
}

func TestADeviceShowsARollbackThatNoPartnerDoes(t *testing.T) {
	for _, stores := range []int{1, 3, 7} {
		for story, restarted := range map[string]bool{"within an era": false, "past a restart": true} {
			t.Run(fmt.Sprint(stores, " ", story), func(t *testing.T) {
				inWorld(t, func(w *world) {
					n := w.found("norvale", stores)
					w.boot()
					device := n.newCrew()
					time.Sleep(3 * time.Second)
					images := n.snapshot()
					if restarted {
						n.cutPower()
					}
					time.Sleep(20 * time.Second)
					device.reportThrough(n.stores...)
					late := *device
					n.rollBack(images)
					device.sent++
					_ = device.tryReport(n.stores...)
					n.refusesAsLost("has been rolled back")

					w.must(n.api().AcceptLoss(w.Context()))
					n.cutPower()
					late.sent += 10
					late.reportThrough(n.stores...)
					time.Sleep(10 * time.Second)
					n.answersAfterLoss(metadata.Accepted)
				})
			})
		}
	}
}

func TestADeviceShowsAnOldDiskWhileTheOtherHolderIsAway(t *testing.T) {
	for story, through := range map[string]int{"its own token": 0, "the token of the store that is away": 1} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				device := n.newCrew()
				time.Sleep(3 * time.Second)
				image := n.stores[0].disk.Copy()
				n.stores[2].stop()
				time.Sleep(20 * time.Second)
				device.reportThrough(n.stores[through])
				n.stores[1].stop()
				n.restart(n.stores[0], backTo(image))
				n.restart(n.stores[2], asItIs)
				lost := fmt.Sprint("refuge/", device.sent)
				_ = device.tryReport(n.stores[2]) // the old disk may be doubted before this is saved
				w.await(10*time.Second, func() error {
					if s, err := n.api().Status(w.Context()); err == nil && s.Loss == nil {
						return fmt.Errorf("the network answers as whole, with %v", s.Observations)
					}
					return nil
				})
				n.restart(n.stores[1], asItIs)
				w.await(time.Minute, n.holds(counts{}))
				w.await(time.Minute, n.raised("data_lost", false))
				if fact := n.fact(lost); fact.Value.Text != "closed" || fact.Loss != nil {
					w.Errorf("the report is shown as %+v", fact)
				}
			})
		})
	}
}

func TestTokensThatFullDisksCouldNotBackShowNoRollback(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		device := n.newCrew()
		for _, m := range n.stores {
			m.disk.FailSyncs(true)
		}
		time.Sleep(time.Minute)
		now, err := n.api().Time(w.Context())
		w.must(err)
		for _, m := range n.stores {
			m.disk.CutPower()
			m.disk.FailSyncs(false)
		}
		n.cutPower()
		device.timeToken = now.Token
		device.reportThrough(n.stores...)
		time.Sleep(30 * time.Second)
		n.isWhole(0)
	})
}

func TestATokenFromBeforeEveryDiskShowsNoRollbackIfItsSignerAnswersLate(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		var asked atomic.Int32
		n.wrap = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "recall") && asked.Add(1) == 1 {
					http.Error(out, "starting", http.StatusServiceUnavailable)
				} else {
					honest.ServeHTTP(out, r)
				}
			})
		}
		w.boot()
		device := n.newCrew()
		time.Sleep(20 * time.Second)
		device.reportThrough(n.stores[0])
		n.cutPower()
		for _, m := range n.stores {
			time.Sleep(20 * time.Second)
			n.restart(m, emptied)
		}
		time.Sleep(20 * time.Second)
		device.reportThrough(n.stores[1])
		time.Sleep(30 * time.Second)
		if n.isWhole(0); asked.Load() < 2 {
			w.Errorf("the token was asked after %d times", asked.Load())
		}
	})
}

func TestATokenOfACopyStopsNoRead(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		device := n.newCrew()
		copied, known := n.site(), n.operator.State.Documents()
		n.moveDisks(3)
		n.gateway.stop() // which would tell the copy of the move
		stop := copied.comeBack(known)
		defer stop()
		time.Sleep(30 * time.Second)
		now, err := copied.api().Time(w.Context())
		w.must(err)
		stop()
		device.timeToken = now.Token
		device.reportThrough(n.stores...)
		w.await(time.Minute, n.alarmed("has been served by a machine"))
		n.isWhole(0)
	})
}

func TestAReportThatNoMajorityTookDoesNotCross(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.populate(5)
		w.await(time.Minute, b.holds(counts{a.name: 5}))
		a.failToSave("bridge/77")
		time.Sleep(30 * time.Second)
		w.must(b.holds(counts{a.name: 5})())
		if err := a.stores[0].Backups.Carry(w.Context(), io.Discard, b.name, true); err == nil {
			w.Error("a drive is written with a report that one disk holds")
		}
		for _, m := range a.stores {
			m.disk.SetRoom(-1)
		}
		w.await(time.Minute, b.holds(counts{a.name: 6}))
		w.await(time.Minute, b.imported(a, a.now()))
	})
}

// failToSave leaves a report on the disk of the replica that partners watch, and every other full.
func (n *network) failToSave(thing string) (lucky *machine) {
	first := n.state().Map(n.name).Replicas(record.PartitionOf(thing))[0]
	lucky = n.stores[slices.IndexFunc(n.stores, func(m *machine) bool { return m.name == first })]
	r := n.report("unlucky", 2, thing, "closed")
	for _, m := range n.stores {
		if m != lucky {
			m.disk.SetRoom(0)
		}
	}
	if lucky.Store.Save(n.Context(), []record.Record{r}) == nil {
		n.Fatal("one disk has saved a report")
	}
	return lucky
}

// The model: a loss is declared exactly when every disk has gone back past something of which a partner or a device is the witness.
func TestARollbackIsDeclaredIfAndOnlyIfThereWasOne(t *testing.T) {
	for seed := range *rollbackSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 8))
				a, b, c := w.triangle()
				device := a.newCrew()
				cut := func(how memnet.Cut) { w.cut(a, b, how); w.cut(a, c, how) }
				whole := func() {
					w.await(2*time.Minute, func() error { _, err := a.api().Status(w.Context()); return err })
					w.await(2*time.Minute, func() error {
						if slices.ContainsFunc(a.stores, func(m *machine) bool { return !m.Store.Ready() }) {
							return errors.New("a store is not ready")
						}
						return nil
					})
				}
				var past []memdisk.Image
				mishaps := []func(m *machine){
					func(*machine) { a.populate(1 + random.IntN(20)) },
					func(m *machine) { device.reportThrough(m) },
					func(*machine) { a.cutPower() },
					func(*machine) { cut([]memnet.Cut{memnet.Whole, memnet.Reset}[random.IntN(2)]) },
					func(m *machine) { a.restart(m, emptied) },
					func(m *machine) { m.Store.FindBadBlock(record.Partition(random.IntN(record.Partitions))) },
					func(*machine) { past = a.snapshot() },
					func(m *machine) { a.restart(m, backTo(past[slices.Index(a.stores, m)])) },
					func(*machine) {
						m := a.failToSave(fmt.Sprint("bridge/", random.IntN(100)))
						time.Sleep(5 * time.Second)
						m.stop()
						for _, other := range a.stores {
							other.disk.SetRoom(-1)
						}
						a.restart(m, emptied)
					},
				}
				past = a.snapshot()
				for range 12 {
					i := random.IntN(len(mishaps))
					w.Log("mishap", i)
					mishaps[i](a.stores[random.IntN(len(a.stores))])
					time.Sleep(time.Duration(random.IntN(15_000)) * time.Millisecond)
					whole()
				}
				cut(memnet.Whole)
				device.reportThrough(a.stores...)
				time.Sleep(30 * time.Second)
				if state := a.state(); len(state.Losses())+len(state.Suspicions()) > 0 || a.raised("network_copied", false)() != nil {
					w.Fatalf("with no rollback there are the losses %+v and %+v; %v", state.Losses(), state.Suspicions(), a.alarmed("?")())
				}

				images := a.snapshot()
				if random.IntN(2) == 0 {
					a.cutPower()
				}
				byDevice := random.IntN(2) == 0
				if byDevice {
					time.Sleep(20 * time.Second)
					device.reportThrough(a.stores...)
				} else {
					before := c.status().Observations[a.name]
					a.populate(1)
					w.await(time.Minute, c.holds(counts{a.name: before + 1}))
				}
				if a.rollBack(images); byDevice {
					_ = device.tryReport(a.stores...)
				}
				a.refusesAsLost("has been rolled back")
			})
		})
	}
}
