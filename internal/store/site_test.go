package store_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

var siteSeeds = flag.Uint64("site-seeds", 6, "how many returns of a former site to try")

// takeOver is 'entente sync --take-over'.
func (n *network) takeOver() {
	_ = n.operator.Add(n.state().Documents()...) // what the folder has voided is left out
	n.must(n.operator.TakeOver())
	n.sync()
}

// standsDown is a check that no store gives any answer or takes a report, and that each says why.
func (n *network) standsDown() error {
	for _, m := range n.stores {
		_, read := n.at(m).Status(n.Context(), client.Stale())
		_, enrolled := n.at(m).Enrol(n.Context(), client.Enrolment{Name: "stranger", Role: trust.RoleReader})
		for _, err := range []error{read, enrolled} {
			if err == nil || !strings.Contains(err.Error(), "another site has taken the network over") {
				return fmt.Errorf("%s answers with %w", m.name, err)
			}
		}
	}
	return n.raised("site_superseded", true)()
}

// reachOf cuts or heals the paths between the stores of two sites.
func (n *network) reachOf(other *network, cut memnet.Cut) {
	for _, a := range n.stores {
		for _, b := range other.stores {
			n.net.Cut(a.name, b.name, cut)
			n.net.Cut(b.name, a.name, cut)
		}
	}
}

// leaveSite moves every node to a new machine, with a copy of its disk. The old ones are off.
func (n *network) leaveSite() (old *network, known []trust.Document) {
	old, known = n.site(), n.operator.State.Documents()
	n.moveDisks(len(n.stores))
	left := n.moveGateway(true)
	left.stop()
	old.gateway = &machine{name: left.name, targets: left.targets}
	return old, known
}

func TestAFormerSiteStandsDownOnceItIsFound(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.loseSite()
		n.takeOver()
		n.populate(5)
		time.Sleep(30 * time.Second)
		stop := old.comeBack(known)
		w.must(old.standsDown())
		stop()

		n.reachOf(old, memnet.Reset)
		defer old.comeBack(known)()
		w.must(old.standsDown()) // it has not forgotten
		n.populate(5)
	})
}

func TestWhatAFormerSiteConfirmedOutOfReachArrivesWhenItIsAskedFor(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.loseSite()
		n.takeOver()
		n.reachOf(old, memnet.Reset)
		defer old.comeBack(known)()
		old.populate(5)
		n.reachOf(old, memnet.Whole)
		w.await(time.Minute, old.standsDown)
		w.await(time.Minute, n.alarmed("It may have confirmed reports before that"))
		time.Sleep(time.Minute)
		w.must(n.holds(counts{})()) // they may be an exercise

		var documents [][]byte
		for _, doc := range n.state().Documents() {
			documents = append(documents, doc)
		}
		for _, m := range old.stores {
			_ = old.at(m).Publish(w.Context(), documents...) // a store that has had them from a peer refuses
		}
		w.await(time.Minute, n.holds(counts{n.name: 5}))
		w.await(time.Minute, n.raised("former_store_serves", false))
	})
}

func TestACopyThatComesFirstGivesWayToATakeover(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		a.gateway.stop()
		twin := a.secondSite()
		defer twin.halt()
		time.Sleep(30 * time.Second)
		w.net.Cut(twin.gateway.name, a.stores[0].name, memnet.Reset) // a copy would have stores of its own
		a.launch(a.gateway, a.operator.State.Documents())
		w.await(time.Minute, func() error {
			if alarms := b.gateway.Alarms.List(); len(alarms) == 0 || !strings.Contains(alarms[0].Message, "--take-over") {
				return fmt.Errorf("the partner's gateway has the alarms %v", alarms)
			}
			return nil
		})
		a.populate(5)
		a.takeOver()
		w.await(time.Minute, b.holds(counts{a.name: 5}))
		w.await(time.Minute, func() error {
			if !twin.gateway.Board.State().Superseded() {
				return errors.New("the copy has not stood down")
			}
			return nil
		})
		w.await(3*time.Minute, b.imported(a, a.now()))
	})
}

func TestASiteThatWasSupersededCanTakeOverAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(3)
		// A rehearsal on a copy of the folder was given the flag, and its word has reached the partner.
		rehearsal := n.state().NewSite(n.operator.Root)
		partner.publish(rehearsal[1])
		w.await(time.Minute, n.standsDown)

		held, err := n.api().Documents(w.Context(), client.Stale())
		w.must(err)
		for _, doc := range held {
			w.must(n.operator.Add(doc))
		}
		w.must(n.operator.TakeOver())
		var documents [][]byte
		for _, doc := range n.operator.State.Documents() {
			documents = append(documents, doc)
		}
		w.must(n.api().Publish(w.Context(), documents...))
		w.await(time.Minute, n.holds(counts{}))
		n.populate(5)
		w.await(time.Minute, partner.holds(counts{n.name: 5}))
		n.isWhole(5)
	})
}

func TestARestoreBringsNoTakeover(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.publish(n.state().NewSite(n.operator.Root)...) // from a folder that is lost with the disks
		n.populate(5)
		file := n.backup()
		n.loseEveryDisk()
		n.restore(file)
		n.answersAfterLoss(metadata.Restored)
	})
}

// The model: a former site stands down exactly if there was a takeover and the network or a partner is in its reach.
// The network never does, and after a takeover nothing that the former site confirms reaches a partner or the network.
// The network declares no loss. It suspects one exactly if it has seen that it lacks those reports.
func TestOnlyAFormerSiteStandsDownAndOnlyAfterATakeover(t *testing.T) {
	for seed := range *siteSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 9))
				heads := func() bool { return random.IntN(2) == 0 }
				n, near, far := w.triangle()
				n.populate(5)
				w.await(time.Minute, far.holds(counts{n.name: 5}))
				old, known := n.leaveSite()
				takenOver, direct, dials := seed%3 > 0, heads(), heads()
				if takenOver {
					if heads() {
						w.must(n.operator.RotateRoot())
						n.sync()
					}
					n.takeOver()
					w.await(time.Minute, func() error {
						if near.gateway.Board.State().Site(n.name) != 1 || far.gateway.Board.State().Site(n.name) != 1 {
							return errors.New("a partner has not heard of the takeover")
						}
						return nil
					})
				}
				w.Log("taken over", takenOver, "in reach", direct, "dials", dials)
				n.reachOf(old, memnet.Reset)
				defer old.comeBack(known)()
				old.populate(7)
				if heads() {
					near.gateway.stop()
					near.launch(near.gateway, near.operator.State.Documents())
				}
				if heads() {
					w.cut(n, near, memnet.Reset)
				}
				if direct {
					n.reachOf(old, memnet.Whole)
				}
				if dials && takenOver {
					old.launch(old.gateway, known)
					defer old.gateway.stop()
				}
				time.Sleep(time.Minute)
				if down := old.stores[0].Store.Process.Moved() != nil; down != (takenOver && (direct || dials)) {
					w.Errorf("the former site has stood down: %t", down)
				}
				n.populate(1)
				if s := n.status(); !direct {
					n.isWhole(6)
				} else if s.Observations[n.name] != 6 || s.Loss == nil || !s.Loss.Suspected || len(n.state().Losses()) > 0 {
					w.Errorf("the status counts %v, with the loss %+v", s.Observations, s.Loss)
				} else {
					w.must(n.api().AcceptLoss(w.Context())) // they were an exercise
				}
				w.await(time.Minute, near.holds(counts{n.name: 6}))
				w.await(time.Minute, far.imported(n, n.now()))
			})
		})
	}
}

func TestAFormerSiteThatAPartnerDialsGivesItNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		partner, n := w.pair(3)
		old, known := n.leaveSite()
		n.takeOver()
		n.reachOf(old, memnet.Reset)
		partner.carryIn(n.carryOut(partner, true))
		defer old.comeBack(known)()
		old.populate(5)
		point := partner.status().Imports[n.name].AsOf
		old.launch(old.gateway, known)
		defer old.gateway.stop()
		w.await(time.Minute, old.standsDown)
		time.Sleep(10 * time.Second)
		if s := partner.status(); s.Observations[n.name] > 0 || !s.Imports[n.name].AsOf.Equal(*point) {
			w.Errorf("the partner holds %v as of %v, and was at %v", s.Observations, s.Imports[n.name].AsOf, point)
		}
	})
}

func TestAnEndedOperatorEnrolsNobodyAtAFormerSite(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		ended, err := n.operator.Root.Token(trust.Claims{Role: trust.RoleOperator, Name: "bob"})
		w.must(err)
		old, known := n.loseSite()
		n.takeOver()
		n.publish(metadata.NewTokenRevocation(n.operator.Root, "bob"))
		defer old.comeBack(known)()
		if _, err := old.client(ended, old.stores...).Enrol(w.Context(), client.Enrolment{Name: "stranger", Role: trust.RoleReader}); err == nil {
			w.Error("a revoked operator has enrolled a reader")
		}
	})
}
