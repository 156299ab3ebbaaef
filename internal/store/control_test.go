package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

func (n *network) source(name string) client.Enrolment {
	return client.Enrolment{Name: name, Authority: "crew", Level: treaty.ExampleLevel(n.name, 2)}
}

func (n *network) enrol(e client.Enrolment) (token string) {
	n.Helper()
	token, err := n.api().Enrol(n.Context(), e)
	n.must(err)
	return token
}

// at is the operator's client of one store.
func (n *network) at(m *machine) *client.Client { return n.client(n.operator.OperatorToken(), m) }

func (n *network) state() *metadata.State { return n.stores[0].Board.State() }

func (n *network) publish(docs ...metadata.Document) {
	n.Helper()
	n.must(n.stores[0].Board.Publish(n.Context(), docs...))
}

// raised is a check that some store has an alarm of this kind, or with want false that none has.
func (n *network) raised(kind string, want bool) func() error {
	return func() error {
		var kinds []string
		for _, m := range n.stores {
			for _, a := range m.Alarms.List() {
				kinds = append(kinds, a.Kind)
			}
		}
		if slices.Contains(kinds, kind) != want {
			return fmt.Errorf("the alarms are %q; want %s among them: %t", kinds, kind, want)
		}
		return nil
	}
}

// onePicture is a check that every store of some networks gives the same policy and picture.
func onePicture(networks ...*network) func() error {
	return func() error {
		views := map[string][]string{}
		for _, n := range networks {
			for _, m := range n.stores {
				status, err := n.at(m).Status(n.Context())
				if err != nil {
					return err
				}
				view := fmt.Sprint(status.PolicyVersion, " ", status.PictureDigest)
				views[view] = append(views[view], m.name)
			}
		}
		if len(views) > 1 {
			return fmt.Errorf("the stores differ: %v", views)
		}
		return nil
	}
}

func hasStatus(err error, status int) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && e.Status == status
}

func (n *network) weight(thing, source string) (weight int64) {
	for _, in := range n.fact(thing).Inputs {
		if in.Source == source {
			weight += in.Weight
		}
	}
	return weight
}

func TestAPauseFromAStaleFolderStillPauses(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(3)
		stale := n.state()
		n.publish(n.state().NewPause(n.operator.Root, partner.name, true))
		n.publish(n.state().NewPause(n.operator.Root, partner.name, false))
		w.must(n.api().Publish(w.Context(), stale.NewPause(n.operator.Root, partner.name, true)))
		if !n.state().Paused(partner.name) {
			w.Error("an acknowledged pause did nothing")
		}
	})
}

func TestAStoreBackFromACutGivesARevokedReaderNothing(t *testing.T) {
	for _, stores := range []int{3, 6} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", stores)
				w.boot()
				last := n.stores[stores-1]
				reader := n.client(n.enrol(client.Enrolment{Name: "r", Role: "reader"}), last)
				time.Sleep(5 * time.Second)
				n.isolate(last, memnet.Reset)
				w.must(n.at(n.stores[0]).Revoke(w.Context(), "r"))
				// With six stores, the last holds only some of these, and passes the other reads on.
				var things []string
				for i := range 8 {
					secret := n.report("crew", 2, fmt.Sprint("bridge/", i), "closed")
					secret.HomeOnly, things = true, append(things, secret.Thing)
					n.save(secret)
				}
				time.Sleep(time.Minute)
				n.isolate(last, memnet.Whole)
				var reads sync.WaitGroup
				for _, thing := range things {
					reads.Go(func() {
						if fact, err := reader.Fact(w.Context(), thing, "status"); err == nil {
							w.Errorf("the revoked token read %s as %s", thing, fact.Value.Text)
						}
					})
				}
				reads.Wait()
			})
		})
	}
}

func TestAStoreWithoutAMajorityRefusesOnlyWhatIsHomeOnly(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		secret, public := n.report("crew", 2, "bridge/1", "closed"), n.report("crew", 2, "bridge/1", "dry")
		secret.HomeOnly, public.Attribute = true, "deck"
		n.save(secret, public, n.report("other", 1, "bridge/1", "open"))
		time.Sleep(5 * time.Second)
		n.isolate(n.stores[2], memnet.Reset)
		alone := n.at(n.stores[2])
		for _, wait := range []time.Duration{n.stores[2].Board.Lease(), 11 * time.Minute} {
			time.Sleep(wait)
			if _, err := alone.Fact(w.Context(), "bridge/1", "status", client.Stale()); !hasStatus(err, http.StatusServiceUnavailable) {
				w.Errorf("after %s, a fact with a home-only input gave %v", wait, err)
			}
		}
		_, factErr := alone.Fact(w.Context(), "bridge/1", "deck", client.Stale())
		_, statusErr := alone.Status(w.Context(), client.Stale())
		w.must(errors.Join(factErr, statusErr))
	})
}

func TestARetiredSourceKeepsItsPast(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		crew := n.client(n.enrol(n.source("crew")), n.stores...)
		n.save(n.report("crew", 2, "bridge/1", "closed"))
		version := n.status().PolicyVersion
		_, err := n.api().Retire(w.Context(), "crew")
		w.must(err)
		if _, err := crew.Time(w.Context()); !hasStatus(err, http.StatusUnauthorized) {
			w.Errorf("its token gave %v", err)
		}
		if _, err := n.api().Enrol(w.Context(), n.source("crew")); !hasStatus(err, http.StatusConflict) {
			w.Errorf("enrolling it again gave %v", err)
		}
		listed, err := n.api().Sources(w.Context())
		if w.must(err); !listed[0].Retired || listed[0].Revoked || n.weight("bridge/1", "crew") == 0 || n.status().PolicyVersion != version {
			w.Errorf("it is listed as %+v, and weighs %d", listed[0], n.weight("bridge/1", "crew"))
		}
		if w.must(n.api().Revoke(w.Context(), "crew")); n.weight("bridge/1", "crew") != 0 {
			w.Error("a retired source cannot be revoked")
		}
	})
}

func TestARevokedSourcesNameCrossesOnlyWithItsReports(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(3)
		named := func(name string) bool { return bytes.Contains(trust.Join(partner.state().Documents()), []byte(name)) }
		for _, name := range []string{"informant", "road-crew"} {
			n.enrol(n.source(name))
			r := n.report(name, 2, "bridge/"+name[:4], "open")
			r.HomeOnly = name == "informant"
			n.save(r)
			if w.must(n.api().Revoke(w.Context(), name)); n.weight(r.Thing, name) != 0 {
				w.Errorf("%s still has weight at home", name)
			}
		}
		time.Sleep(2 * time.Minute)
		w.await(time.Minute, onePicture(n, partner))
		if named("informant") || !named("road-crew") {
			w.Errorf("the partner knows the informant: %t; the crew: %t", named("informant"), named("road-crew"))
		}
		// A write that was on its way when the source was revoked.
		n.save(n.report("informant", 2, "bridge/late", "open"))
		time.Sleep(30 * time.Second)
		if w.await(time.Minute, onePicture(n, partner)); partner.weight("bridge/late", "informant") != 0 {
			w.Error("a revoked source has weight at the partner")
		}
	})
}

func TestAnOfflineRootUndoesNoRevocation(t *testing.T) {
	for _, how := range []string{"published", "in the nodes' folders"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, partner := w.pair(3)
				thief := n.client(n.enrol(client.Enrolment{Name: "screen", Role: "reader"}), n.stores[1:]...)
				n.enrol(n.source("thief"))
				n.save(n.report("thief", 2, "bridge/1", "open"))
				first := n.stores[0]
				w.must(errors.Join(n.at(first).Revoke(w.Context(), "thief"), n.at(first).Revoke(w.Context(), "screen")))
				n.publish(n.state().NewRateCap(n.identity(), partner.name, 5e6))
				time.Sleep(10 * time.Second)
				w.must(n.operator.Rekey(first.name))
				_, err := n.operator.Retire(first.name, true)
				if w.must(err); how == "published" {
					first.stop()
					for _, doc := range n.operator.State.Documents() {
						w.must(n.at(n.stores[1]).Publish(w.Context(), doc))
					}
					n.launch(first, n.operator.State.Documents())
				} else {
					n.halt()
					n.start()
				}
				time.Sleep(time.Minute)
				w.await(time.Minute, onePicture(n, partner))
				if _, err := thief.Status(w.Context()); err == nil || !n.state().RevokedAtHome("screen") {
					w.Error("a revoked reader is back")
				}
				if partner.weight("bridge/1", "thief") != 0 || n.state().RateCap(partner.name) != 5e6 {
					w.Errorf("the revoked source weighs %d, and the cap is %d", partner.weight("bridge/1", "thief"), n.state().RateCap(partner.name))
				}
			})
		})
	}
}

func TestAStoreWhoseDocumentsAreHarmedIsOld(t *testing.T) {
	for name, harm := range map[string]func(files map[string][]byte, before int){
		"changed":   func(files map[string][]byte, before int) { files[gossip.FileName][before+40] ^= 1 },
		"shortened": func(files map[string][]byte, before int) { files[gossip.FileName] = files[gossip.FileName][:before] },
		"missing":   func(files map[string][]byte, _ int) { delete(files, gossip.FileName) },
		"missing with its extent": func(files map[string][]byte, _ int) {
			delete(files, gossip.FileName)
			delete(files, gossip.ExtentFile)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				one, two, three := n.stores[0], n.stores[1], n.stores[2]
				thief := n.client(n.enrol(client.Enrolment{Name: "thief", Role: "reader"}), one, three)
				time.Sleep(5 * time.Second)
				three.stop()
				before := len(one.disk.Copy()[gossip.FileName])
				w.must(n.at(one).Revoke(w.Context(), "thief"))
				n.halt()
				files := one.disk.Copy()
				harm(files, before)
				one.disk.Restore(files)
				n.launch(three, n.operator.State.Documents())
				// A second start finds a whole file, and must not take it for a full one.
				for range 2 {
					n.launch(one, n.operator.State.Documents())
					time.Sleep(20 * time.Second)
					if _, err := thief.Status(w.Context()); err == nil {
						w.Fatal("the revoked token had a default read")
					}
					w.must(n.raised("disk_damaged", true)())
					one.stop()
				}
				n.launch(one, n.operator.State.Documents())
				n.launch(two, n.operator.State.Documents())
				w.await(time.Minute, onePicture(n))
				if _, err := thief.Status(w.Context()); !hasStatus(err, http.StatusUnauthorized) {
					w.Errorf("once refilled: %v", err)
				}
				time.Sleep(10 * time.Second)
				one.stop()
				if damage := gossip.DamageOn(one.disk.Mount()); damage != "" {
					w.Errorf("once refilled, %s", damage)
				}
			})
		})
	}
}

func (w *world) triangle() (a, b, c *network) {
	a, b, c = w.found("norvale", 3), w.found("tessaly", 3), w.found("ostia", 1)
	w.link(a, b)
	w.link(b, c)
	w.link(a, c)
	w.boot()
	return a, b, c
}

func TestAPausedPartnerGetsNothingThroughARelay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between.Delay = 300 * time.Millisecond
		a, relay, paused := w.triangle()
		w.await(time.Minute, paused.imported(a, time.Time{}))
		// When the link returns, the pause is behind other documents, and the reports are ready.
		w.cut(a, relay, memnet.Reset)
		w.cut(a, paused, memnet.Reset)
		for i := range 12 {
			a.publish(metadata.NewRevocation(a.identity(), fmt.Sprint(i, strings.Repeat("x", 60_000))))
		}
		a.publish(a.state().NewPause(a.operator.Root, paused.name, true))
		a.populate(50)
		relay.populate(1)
		time.Sleep(10 * time.Second)
		w.cut(a, relay, memnet.Whole)
		w.await(time.Minute, relay.holds(counts{a.name: 50, relay.name: 1}))
		time.Sleep(time.Minute)
		w.must(paused.holds(counts{relay.name: 1})())
		a.publish(a.state().NewPause(a.operator.Root, paused.name, false))
		w.await(time.Minute, paused.holds(counts{a.name: 50, relay.name: 1}))
	})
}

func TestAPausedPartnersReportsDoNotComeThroughARelay(t *testing.T) {
	inWorld(t, func(w *world) {
		a, relay, paused := w.triangle()
		a.publish(a.state().NewPause(a.operator.Root, paused.name, true))
		time.Sleep(10 * time.Second)
		paused.populate(5)
		relay.populate(1)
		time.Sleep(2 * time.Minute)
		w.must(a.holds(counts{relay.name: 1})())
		w.must(a.raised("import_stalled", false)())
		w.cut(a, paused, memnet.Reset)
		a.publish(a.state().NewPause(a.operator.Root, paused.name, false))
		w.await(time.Minute, a.holds(counts{paused.name: 5, relay.name: 1}))
	})
}

func TestAStoreBackFromACutLearnsOfAPauseBeforeItImportsOrExports(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(3)
		w.await(time.Minute, n.imported(partner, time.Time{}))
		away := n.stores[2]
		// It keeps the gateway, so neither hears of the pause.
		cut := func(how memnet.Cut) {
			for _, m := range n.stores[:2] {
				for _, far := range []string{away.name, n.gateway.name} {
					w.net.Cut(m.name, far, how)
					w.net.Cut(far, m.name, how)
				}
			}
		}
		cut(memnet.Reset)
		n.publish(n.state().NewPause(n.operator.Root, partner.name, true))
		n.populate(300)
		partner.populate(300)
		time.Sleep(20 * time.Second)
		for _, m := range n.stores[:2] {
			w.net.Cut(m.name, away.name, memnet.Whole)
			w.net.Cut(away.name, m.name, memnet.Whole)
		}
		behind := w.net.Start("a gateway that is behind", n.operator.Nodes[n.gateway.name].Identity.Proof.Peer())
		to := rpc.Endpoint{Transport: partner.callsThrough(behind, n), URL: "https://" + away.name + ":1"}
		span := frontier.Span{Log: frontier.Log{Origin: n.name, Lane: frontier.Bulk}, Range: frontier.Range{To: 1}}
		if _, err := store.CallFetch.Open(w.Context(), to, store.FetchRequest{Spans: []frontier.Span{span}}); !errors.Is(err, rpc.ErrUnavailable) {
			w.Errorf("a fetch at the instant that the cut healed gave %v", err)
		}
		time.Sleep(time.Minute)
		w.must(errors.Join(n.holds(counts{n.name: 300})(), partner.holds(counts{partner.name: 300})()))
	})
}
