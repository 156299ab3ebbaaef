package store_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// bootUnderAnOldTreaty is boot for networks whose signatures state no protocol. Their stores soon state it.
func (w *world) bootUnderAnOldTreaty() {
	var joiners []treaty.Member
	for _, n := range w.networks[1:] {
		joiners = append(joiners, n.operator.Member())
	}
	text, err := w.networks[0].operator.Draft(joiners...)
	w.must(err)
	for _, n := range w.networks {
		root := n.operator.Root
		w.must(n.operator.Add(root.Document("treaty", map[string]string{"text": string(text)}), root.Document("treaty-signature", map[string]string{"treaty": treaty.Digest(text)})))
	}
	for _, to := range w.networks {
		for _, from := range w.networks {
			w.must(to.operator.Adopt(from.operator.Public()...))
		}
	}
	for _, n := range w.networks {
		n.start()
	}
}

// withoutDocuments returns calls in which an exchange of documents gives and takes none.
func withoutDocuments(calls *http.ServeMux) *http.ServeMux {
	rpc.Method[struct{}, struct{}]("docs").Handle(calls, func(context.Context, struct{}) (none struct{}, _ error) { return none, nil })
	return calls
}

func TestNetworksThatUpgradeUnderAnOldTreatyAgreeTheLatestProtocol(t *testing.T) {
	inWorld(t, func(w *world) {
		a, relay, b := w.found("norvale", 3), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(a, relay)
		w.link(relay, b)
		w.bootUnderAnOldTreaty()
		a.populate(10)
		w.await(time.Minute, b.imported(a, a.now()))
		time.Sleep(30 * time.Second)
		for _, n := range w.networks {
			if behind := n.state().PartnersBefore(metadata.LatestProtocol); len(behind) > 0 {
				w.Errorf("%s has not heard from %v", n.name, behind)
			}
		}
		b.populate(10)
		w.await(time.Minute, a.holds(counts{a.name: 10, b.name: 10}))
	})
}

func TestAPartnerOnTooOldAReleaseIsRefusedUntilItUpgrades(t *testing.T) {
	for _, sign := range []string{"its watch", "its summaries"} {
		t.Run(sign, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, m := w.found("norvale", 3), w.mock("tessaly")
				var upgraded atomic.Bool
				m.tooOld = sign == "its watch"
				rpc.Stream[store.FetchRequest](route.UrgentCall).Handle(withoutDocuments(m.asked()), func(_ context.Context, _ store.FetchRequest, out io.Writer) error {
					basis := summarysync.Basis{'r', 'u', 'l', 5}
					if upgraded.Load() || sign == "its watch" {
						basis = summarysync.Basis{'r', 'u', 'l', 6}
					}
					return fetch.SendPiece(out, summarysync.Signed{Basis: basis}, nil, nil)
				})
				n.intercept(withoutDocuments(http.NewServeMux()))
				w.link(n, m.network)
				w.bootUnderAnOldTreaty()
				n.populate(3)
				m.push(m.seal(1, 0, m.report("crew", 2, thing, "closed")))
				w.await(time.Minute, n.alarmed("0.3.0 or earlier is upgraded"))
				if w.must(n.holds(counts{n.name: 3})()); n.imported(m.network, time.Time{})() == nil {
					w.Error("its import point is believed")
				}

				if m.tooOld {
					to := m.stores[0].Store.Routes.Endpoint(m.gateway.name, n.name, "")
					if _, err := store.CallWatch.Open(w.Context(), to, store.WatchRequest{Digests: true, Challenge: attest.NewChallenge().Bytes()}); !errors.Is(err, rpc.ErrTooOld) {
						w.Fatalf("its own watch gives %v", err)
					}
				} else {
					w.await(time.Minute, m.alarmed("0.3.0 or earlier is upgraded"))
					w.must(m.holds(counts{})())
				}
				faulty := func() bool {
					return len(n.gateway.Alarms.List()) == 1 && n.gateway.Alarms.List()[0].Kind == "link_faulty"
				}
				if !faulty() {
					w.Errorf("the gateway's alarms are %v", n.gateway.Alarms.List())
				}

				m.change(func() { m.tooOld = false })
				upgraded.Store(true)
				m.restart(m.stores[0], asItIs)
				w.await(time.Minute, n.holds(counts{n.name: 3, m.name: 1}))
				w.await(time.Minute, m.holds(counts{n.name: 3}))
				if w.await(time.Minute, n.raised("import_stalled", false)); faulty() {
					w.Error("the link is still called faulty")
				}
			})
		})
	}
}

// asked returns calls that are answered ahead of the mock's own.
func (m *mock) asked() *http.ServeMux {
	calls, own := http.NewServeMux(), m.wrap
	m.intercept(calls)
	ahead := m.wrap
	m.wrap = func(honest http.Handler) http.Handler { return ahead(own(honest)) }
	return calls
}
