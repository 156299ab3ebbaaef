package clones_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/clones"
	"example.org/entente/internal/testkit/memcluster"
	"example.org/entente/internal/testkit/memdisk"
)

// A fault befalls the stores, and leaves them all running, but for one that it may return.
type fault func(c *memcluster.Cluster, random *rand.Rand, images map[string]memdisk.Image) (down *memcluster.Machine)

func anyStore(c *memcluster.Cluster, random *rand.Rand) *memcluster.Machine {
	return c.Stores[random.IntN(len(c.Stores))]
}

func restoreOne(c *memcluster.Cluster, random *rand.Rand, images map[string]memdisk.Image) *memcluster.Machine {
	m := anyStore(c, random)
	m.Stop()
	m.Disk.Restore(images[m.Name])
	c.Start(m)
	c.AwaitReady()
	return nil
}

var faults = []struct {
	name   string
	befall fault
}{
	{"all lose power, and one stays down", func(c *memcluster.Cluster, random *rand.Rand, _ map[string]memdisk.Image) *memcluster.Machine {
		down := anyStore(c, random)
		for _, m := range c.Stores {
			m.Host.Kill()
			m.Disk.CutPower()
		}
		for _, m := range c.Stores {
			if m.Stop(); m != down {
				c.Start(m)
			}
		}
		time.Sleep(15 * time.Second)
		return down
	}},
	{"one gets a new disk", func(c *memcluster.Cluster, random *rand.Rand, _ map[string]memdisk.Image) *memcluster.Machine {
		return restoreOne(c, random, nil)
	}},
	{"one gets an old disk", restoreOne},
	{"one is replaced", func(c *memcluster.Cluster, random *rand.Rand, _ map[string]memdisk.Image) *memcluster.Machine {
		c.Replace(anyStore(c, random))
		return nil
	}},
	{"one dies, and is replaced", func(c *memcluster.Cluster, random *rand.Rand, _ map[string]memdisk.Image) *memcluster.Machine {
		m := anyStore(c, random)
		m.Stop()
		c.Replace(m)
		return nil
	}},
}

// keepLooksFrom has every look miss one store, and so rest on the barest majority.
func keepLooksFrom(c *memcluster.Cluster, missed *memcluster.Machine) (others []*memcluster.Machine) {
	for _, m := range c.Stores {
		m.Refuse(func(to, method string) bool { return to == missed.Name && strings.HasSuffix(method, "clones/look") })
	}
	return slices.DeleteFunc(slices.Clone(c.Stores), func(m *memcluster.Machine) bool { return m == missed })
}

func passes(r clones.Report) bool { return r.Refusal == "" && r.Unchecked == nil }

// Reports are checked before and during some faults, and stay on their way. Their clones' then come.
func TestNoFaultLetsBothAReportAndItsClonesThrough(t *testing.T) {
	for seed := range map[bool]uint64{true: 5, false: 15}[testing.Short()] {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			memcluster.Run(t, 3+int(seed/10), func(c *memcluster.Cluster) {
				random, images := rand.New(rand.NewPCG(seed, 1)), map[string]memdisk.Image{}
				for _, m := range c.Stores {
					images[m.Name] = m.Disk.Copy()
				}
				const things = 48
				var first, second [things]clones.Report
				var passed [things]bool
				var looks sync.WaitGroup
				for i := range things {
					values, flip := []string{"open", "closed"}, random.IntN(2)
					boot := func() string { return []string{"b", "b.2"}[random.IntN(2)] }
					first[i] = report(boot(), fmt.Sprint("bridge/", i), 1+random.Uint64N(3), values[flip])
					second[i] = report(boot(), fmt.Sprint("bridge/", i), 1+random.Uint64N(3), values[1-flip])
				}
				for i := range things { // the second half meet the first fault at any moment
					fronts := keepLooksFrom(c, anyStore(c, random))
					guard, wait := guardOf(fronts[random.IntN(len(fronts))]), time.Duration(0)
					if i >= things/2 {
						wait = time.Duration(random.Int64N(int64(10*time.Millisecond) << (3 * (i % 4))))
					}
					looks.Go(func() {
						time.Sleep(wait)
						ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
						defer cancel()
						passed[i] = passes(check(ctx, guard, first[i]))
					})
					if i < things/2 {
						if looks.Wait(); !passed[i] {
							c.Fatalf("report %d is not let through", i)
						}
					}
				}
				time.Sleep(5 * time.Millisecond)
				var story []string
				var down *memcluster.Machine
				for f := faults[seed%uint64(len(faults))]; len(story) <= int(seed/5); f = faults[random.IntN(len(faults))] {
					if down != nil {
						c.Start(down)
						c.AwaitReady()
					}
					story, down = append(story, f.name), f.befall(c, random, images)
				}
				looks.Wait()
				for i := range things {
					missed := down
					if missed == nil {
						missed = anyStore(c, random)
					}
					fronts := keepLooksFrom(c, missed)
					guard := guardOf(fronts[random.IntN(len(fronts))])
					if i%8 == 0 {
						// Beside a store that stays down the others are unconfirmed, and the retry passes once it is back.
						if r := check(c.Context(), guard, first[i]); r.Refusal != "" || r.Unchecked != nil && down == nil {
							c.Errorf("%q: the retry of report %d gets %q, %v", story, i, r.Refusal, r.Unchecked)
						}
					} else if r := check(c.Context(), guard, second[i]); passed[i] && r.Refusal == "" {
						c.Errorf("%q: report %d was let through, and its clone's is not refused: %v", story, i, r.Unchecked)
					}
				}
				if down != nil {
					c.Start(down)
					time.Sleep(15 * time.Second)
					for i := 0; i < things; i += 8 {
						if r := check(c.Context(), guardOf(keepLooksFrom(c, down)[0]), first[i]); !passes(r) {
							c.Errorf("%q: the last retry of report %d gets %q, %v", story, i, r.Refusal, r.Unchecked)
						}
					}
				}
			})
		})
	}
}

func TestACloneWhoseOriginalsClosureOnlyAnAbsentStoreHolds(t *testing.T) {
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		absent, old, unaware := c.Stores[0], c.Stores[1], c.Stores[2]
		image := old.Disk.Copy()
		unaware.Stop()
		closure := look(c, 0, "b", "bridge/1", 1, "closed")
		c.Check(errors.Join(append(absent.Store.Save(c.Context(), []record.Record{*closure.Record}), closure.Unchecked)...))
		absent.Stop()
		old.Stop()
		old.Disk.Restore(image)
		c.Start(old)
		c.Start(unaware)
		time.Sleep(15 * time.Second)
		if r := look(c, 1, "b", "bridge/1", 2, "open"); passes(r) || r.Urgent {
			c.Error("the clone's all-clear is let through")
		}
		if r := look(c, 1, "b", "bridge/2", 3, "closed"); !r.Urgent {
			c.Errorf("a warning gets %q, %v", r.Refusal, r.Unchecked)
		}
		c.Start(absent)
		time.Sleep(15 * time.Second)
		if r := look(c, 1, "b", "bridge/1", 2, "open"); r.Refusal == "" {
			c.Errorf("once the closure is back, the all-clear gets %v", r.Unchecked)
		}
		if r := look(c, 1, "b", "bridge/3", 4, "open"); !passes(r) {
			c.Errorf("another fact's all-clear then gets %q, %v", r.Refusal, r.Unchecked)
		}
	})
}
