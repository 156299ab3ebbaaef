package sim

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
)

// Three networks are in a row, under load and faults. A gateway of the first calls its stores in its partners' names.
// The relay answers every second challenge with an old reading, and for a while passes no documents to the last network.
func TestMiddlemenUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		r, relay := w.random, new(lyingRelay)
		w.meddler = relay.meddle
		w.build(chain, small)
		origin, far := w.networks[0], w.networks[2]
		stop := w.load()
		for range 10 {
			w.inflict(oneOf(r, faults...), oneOf(r, w.networks...), between(r, 0, 5*time.Second))
			origin.pose(oneOf(r, origin.allStores()...), oneOf(r, w.networks[1:]...))
			w.sleep(between(r, 0, 4*time.Second))
		}
		stop()
		w.converge()

		relay.silent.Store(true)
		thief, err := origin.operator.Root.Certify("thief", trust.RoleStore)
		w.must(err)
		w.must(origin.operator.Add(append(thief.Proof.Documents, origin.operator.State.Retire(origin.operator.Root, thief.PublicKey(), true))...))
		origin.publish()
		retired, err := origin.allStores()[0].running().Keeper.Now(w.ctx)
		w.must(err)
		passed := func() bool {
			status, err := far.status(w.ctx, far.allStores()...)
			return err == nil && status.Imports[origin.name].AsOf.After(retired.Era.Label(time.Duration(retired.Latest)*time.Millisecond))
		}
		if w.sleep(40 * time.Second); passed() {
			w.history.broke("P5", "the import point of %s has passed a retirement that the relay withholds", origin.name)
		}
		relay.silent.Store(false)
		w.converge()

		ours, err := far.allStores()[0].running().Keeper.Now(w.ctx)
		w.must(err)
		w.must(w.await(2*time.Minute, func() error {
			if far.allStores()[0].running().Keeper.Order().Relation(timeline.EraKey{Network: far.name, Era: ours.Era}, timeline.EraKey{Network: origin.name, Era: retired.Era}) == nil {
				return rpc.ErrUnavailable
			}
			return nil
		}))
	})
}

// pose has one of the network's gateways fetch from a store in a partner's name.
func (n *network) pose(m *machine, as *network) {
	running := m.running()
	if running == nil {
		return
	}
	ctx := rpc.WithCaller(n.w.ctx, rpc.Peer{Network: n.name, Node: n.gateways[0].name, Role: trust.RoleGateway})
	forward := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set(route.CallerHeader, as.name)
		running.Home.ServeHTTP(w, r)
	})
	if _, err := fetch.Call.Open(ctx, rpc.Endpoint{URL: "https://store", Transport: homeCall{forward}}, fetch.Request{}); err == nil {
		n.w.history.broke("P2", "%s serves its own gateway in the name of %s", m.name, as.name)
	}
}

type lyingRelay struct {
	silent   atomic.Bool
	readings sync.Map // by the network that asked: the answer to its last challenge, unless that was itself an old one
}

func (l *lyingRelay) meddle(m *machine, n *node.Node) http.Handler {
	noDocuments := http.NewServeMux()
	rpc.Method[struct{}, struct{}]("docs").Handle(noDocuments, func(context.Context, struct{}) (none struct{}, _ error) { return none, nil })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch caller := r.Header.Get(route.CallerHeader); {
		case caller == "":
			n.Home.ServeHTTP(w, r)
		case strings.HasSuffix(r.URL.Path, "/docs") && l.silent.Load() && (caller == names[2] || m.network.name == names[2]):
			noDocuments.ServeHTTP(w, r)
		case strings.HasSuffix(r.URL.Path, "/time/cross-relayed"):
			answer := httptest.NewRecorder()
			if old, has := l.readings.LoadAndDelete(caller); has {
				answer = old.(*httptest.ResponseRecorder)
			} else if n.Home.ServeHTTP(answer, r); answer.Code == http.StatusOK {
				l.readings.Store(caller, answer)
			}
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes())
		default:
			n.Home.ServeHTTP(w, r)
		}
	})
}
