package store_test

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

// These are what is done where no word can arrive.

func TestAStoreThatIsCutOffShowsARevokedReaderNothingHomeOnly(t *testing.T) {
	for name, cut := range map[string]memnet.Cut{"refused": memnet.Reset, "silent": memnet.Silent} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				secret := n.report("crew", 2, "refuge/1", "open")
				secret.HomeOnly = true
				n.save(secret, n.report("crew", 2, thing, "closed"))
				press := n.client(n.enrol(client.Enrolment{Name: "press", Role: trust.RoleReader}), n.stores[2])
				w.await(time.Minute, func() error {
					_, err := press.Fact(w.Context(), "refuge/1", "status", client.Stale())
					return err
				})
				n.isolate(n.stores[2], cut)
				w.must(n.at(n.stores[0]).Revoke(w.Context(), "press"))
				if _, err := press.Fact(w.Context(), "refuge/1", "status", client.Stale()); !hasStatus(err, http.StatusServiceUnavailable) {
					w.Errorf("a stale read of a home-only fact gives the error %v", err)
				}
				fact, err := press.Fact(w.Context(), thing, "status", client.Stale())
				knownissue.Limit(w.T, "stale-reads-outlive-a-revocation", err == nil, "a stale read of a shareable fact gives the error %v", err)
				if err == nil && !fact.Stale {
					w.Error("it is not labelled stale")
				}
			})
		})
	}
}

func TestAPauseSaysWhoHasNotHeardOfIt(t *testing.T) {
	inWorld(t, func(w *world) {
		a, relay, paused := w.triangle()
		unheard := func() []string {
			links, err := a.api().Links(w.Context())
			w.must(err)
			return slices.DeleteFunc(slices.Sorted(maps.Keys(links.Partners)), func(name string) bool { return !links.Partners[name].Unheard })
		}
		w.cut(a, relay, memnet.Silent)
		w.cut(relay, paused, memnet.Reset)
		if got := unheard(); len(got) > 0 {
			w.Errorf("with no pause, %v have not heard", got)
		}
		a.publish(a.state().NewPause(a.operator.Root, paused.name, true))
		if got := unheard(); !slices.Equal(got, []string{relay.name}) {
			w.Errorf("during the cut, %v have not heard", got)
		}
		w.cut(a, relay, memnet.Whole)
		w.await(time.Minute, a.imported(relay, relay.now()))
		if got := unheard(); len(got) > 0 || !relay.state().Withholds(a.name, paused.name) {
			w.Errorf("after the cut, %v have not heard", got)
		}
	})
}
