package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// The two that answer have the very bytes of a first start without the third.
func TestARollbackToAFreshDiskIsLabelled(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.must(admin.Agree(nil, n.operator))
		all, fresh := n.stores, n.stores[0].disk.Copy()
		start := func(stores ...*machine) {
			for _, m := range stores {
				n.launch(m, n.operator.State.Documents())
			}
			n.stores = stores
			time.Sleep(30 * time.Second)
		}
		start(all[0], all[1])
		n.save(n.report("crew", 4, thing, "closed"))
		all[0].stop()
		all[1].stop()
		all[0].disk.Restore(fresh)
		start(all[0], all[2])
		n.save(n.report("patrol", 4, thing, "open"))
		fact := n.fact(thing)
		if fact.Clear || !fact.Unconfirmed {
			w.Errorf("the bridge is %+v, with %+v", fact.Summary, fact.Freshness)
		}
	})
}

func TestARollbackIsLabelledThoughANewMapPassesTheAbsentStoreOver(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		time.Sleep(10 * time.Second)
		old, absent, late := n.stores[0], n.stores[1], n.stores[2]
		image := old.disk.Copy()
		late.stop()
		var things []string
		for i := range 20 {
			things = append(things, fmt.Sprint("bridge/", i))
			n.save(n.report("crew", 4, things[i], "closed"))
		}
		n.halt()
		old.disk.Restore(image)
		n.stores = append(n.stores[:1], late)
		for _, m := range n.stores {
			n.launch(m, n.operator.State.Documents())
		}
		time.Sleep(10 * time.Second)
		for _, m := range n.add(2) {
			n.install(m)
		}
		n.settle(2)
		time.Sleep(10 * time.Second)
		i := slices.IndexFunc(things, func(thing string) bool { return !n.state().LatestMap().Holds(absent.name, record.PartitionOf(thing)) })
		n.save(n.report("patrol", 4, things[i], "open"))
		fact := n.fact(things[i])
		if fact.Clear || !fact.Unconfirmed {
			w.Errorf("the bridge is %+v, with %+v", fact.Summary, fact.Freshness)
		}
	})
}

// A rollbackStory is a network in which one store has gone back to before some closures, and the only other that has them is away.
type rollbackStory struct {
	*network
	*rand.Rand
	old, absent *machine
	closed      []string
	labelled    int // the reads that lacked a closure, and said so
}

// newRollbackStory has the third replica miss the closures, by a stop or by a cut. The old disk may be one that had never run.
func newRollbackStory(w *world, seed uint64) *rollbackStory {
	rng := rand.New(rand.NewPCG(seed, 1))
	w.repairAfter = []time.Duration{20 * time.Second, time.Hour, time.Hour}[rng.IntN(3)]
	s := &rollbackStory{network: w.found("norvale", 3), Rand: rng}
	w.must(admin.Agree(nil, s.operator))
	s.old, s.absent = s.stores[0], s.stores[1]
	late, image := s.stores[2], s.old.disk.Copy()
	fresh, stopped := s.IntN(3) == 0, s.IntN(2) == 0
	s.launch(s.old, s.operator.State.Documents())
	s.launch(s.absent, s.operator.State.Documents())
	if !fresh {
		s.launch(late, s.operator.State.Documents())
		time.Sleep(10 * time.Second)
		if image = s.old.disk.Copy(); stopped {
			late.stop()
		}
	}
	s.sever(late, s.old, memnet.Reset)
	s.sever(late, s.absent, memnet.Reset)
	time.Sleep(10 * time.Second)
	for i := range 12 {
		s.closed = append(s.closed, fmt.Sprint("bridge/", i))
		s.save(s.report("crew", 4, s.closed[i], "closed"))
	}
	s.absent.stop()
	s.old.stop()
	s.old.disk.Restore(image)
	s.sever(late, s.old, memnet.Whole)
	s.sever(late, s.absent, memnet.Whole)
	s.stores = []*machine{late, s.old}
	if s.launch(s.old, s.operator.State.Documents()); fresh || stopped {
		s.launch(late, s.operator.State.Documents())
	}
	time.Sleep(15 * time.Second)
	for _, thing := range s.closed {
		s.save(s.report("patrol", 4, thing, "open"))
	}
	return s
}

// watch reads for some time. Each answer must have its closure, or say that it may not.
func (s *rollbackStory) watch(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Duration(s.IntN(700)) * time.Millisecond) {
		thing, m := s.closed[s.IntN(len(s.closed))], s.stores[s.IntN(len(s.stores))]
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		fact, err := s.at(m).Fact(ctx, thing, "status")
		if cancel(); err != nil || len(fact.Inputs) == 2 {
			continue
		}
		if s.labelled++; !fact.Unconfirmed || fact.Clear {
			s.Fatalf("%s shows %s as %+v, with %+v", m.name, thing, fact.Summary, fact.Freshness)
		}
	}
}

// change adds stores and drains others, or restarts one.
func (s *rollbackStory) change() {
	var drain []string
	for _, m := range []*machine{s.absent, s.old} {
		if _, named := s.operator.State.LatestMap().Store(m.name); named && s.IntN(2) == 0 {
			drain = append(drain, m.name)
		}
	}
	if s.IntN(4) == 0 {
		s.restart(s.stores[s.IntN(len(s.stores))], asItIs)
		return
	}
	for _, m := range s.add(max(len(drain), 1+s.IntN(2)), drain...) {
		s.install(m)
	}
}

func (s *rollbackStory) answers(wantClosure bool) func() error {
	return func() error {
		for _, thing := range s.closed {
			fact, err := s.at(s.stores[0]).Fact(s.Context(), thing, "status")
			if err != nil {
				return err
			} else if fact.Unconfirmed || wantClosure != (len(fact.Inputs) == 2) || wantClosure != (fact.Loss == nil) {
				return fmt.Errorf("%s has %d inputs, with %+v and the loss %+v", thing, len(fact.Inputs), fact.Freshness, fact.Loss)
			}
		}
		return s.raised("data_lost", false)()
	}
}

func TestARollbackBesideAnAbsentStoreIsLabelledUntilItReturnsOrIsGivenUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := newRollbackStory(w, seed)
				s.watch(3 * time.Second)
				for range 1 + s.IntN(3) {
					s.change()
					s.watch(15 * time.Second)
				}
				if s.labelled == 0 {
					w.Fatal("no read has lacked a closure")
				}
				if len(s.state().LatestMap().Held(s.absent.name)) == 0 && s.IntN(2) == 0 {
					w.must(errors.Join(s.alarmed(s.absent.name+" was away")(), s.api().AcceptLoss(w.Context())))
					w.await(time.Minute, s.answers(false))
					return
				}
				s.launch(s.absent, s.operator.State.Documents())
				defer s.absent.stop()
				s.watch(10 * time.Second)
				w.await(time.Minute, s.answers(true))
			})
		})
	}
}

func TestMapsChangeBesideADeadStoreWithNoDoubtIfNoOtherHasRestarted(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.save(n.report("crew", 4, thing, "open"))
		time.Sleep(5 * time.Second)
		dead := n.stores[1]
		dead.stop()
		n.stores = slices.Delete(slices.Clone(n.stores), 1, 2)
		for i, drain := range [][]string{nil, nil, {dead.name}} {
			for _, m := range n.add(1, drain...) {
				n.install(m)
			}
			n.settle(2 + i)
			w.must(n.confirms(true, n.stores...)())
		}
		if !n.state().LastLoss().IsZero() {
			w.Errorf("a loss was suspected at %v", n.state().LastLoss())
		}
	})
}

// They have the very bytes of former machines that were wiped, and run from old folders out of the network's reach.
func TestStoresThatHaveLostMostDisksConfirmNothingUntilTheyAreTold(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 2))
				n := w.found("norvale", 3+2*rng.IntN(2))
				w.boot()
				if rng.IntN(2) == 0 {
					n.takeOver()
				}
				n.populate(5)
				folder, known := *n.operator, n.operator.State.Documents()
				var closures []record.Record
				for i := range 40 {
					closures = append(closures, n.report("crew", 3, fmt.Sprint("bridge/", i), "closed"))
				}
				n.halt()
				wiped := n.stores
				if len(wiped) == 3 {
					wiped = wiped[rng.IntN(2):]
				}
				for i, m := range wiped {
					m.disk = emptyDisk(i)
				}
				for _, i := range rng.Perm(len(n.stores)) {
					n.launch(n.stores[i], known)
					time.Sleep(time.Duration(rng.IntN(4000)) * time.Millisecond)
				}
				for round := range 60 {
					m := n.stores[rng.IntN(len(n.stores))]
					if round%25 == 24 {
						n.restart(m, asItIs)
					}
					ctx, cancel := context.WithTimeout(w.Context(), 500*time.Millisecond)
					refusals := m.Store.Save(ctx, closures)
					if cancel(); refusals == nil || slices.Contains(refusals, nil) {
						w.Fatalf("%s confirms a report in round %d", m.name, round)
					}
					time.Sleep(time.Duration(rng.IntN(300)) * time.Millisecond)
				}
				w.must(n.alarmed("entente sync")())
				if n.operator = &folder; rng.IntN(2) == 0 {
					w.must(n.api().AcceptLoss(w.Context()))
				} else {
					n.sync()
				}
				n.save(closures...)
			})
		})
	}
}

// claim is the part of a sync that lets emptied stores take reports. It gives them no other document.
func (n *network) claim() {
	n.Helper()
	n.publish(metadata.Claim(n.state(), n.operator.Root)...)
}
