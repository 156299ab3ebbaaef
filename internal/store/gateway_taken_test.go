package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/federation/envelope"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

// callsThrough is the transport of the network's own calls to another, as that one's gateway hands them on.
func (n *network) callsThrough(gateway http.RoundTripper, to *network) http.RoundTripper {
	guard := &envelope.Guard{Identity: n.identity(), State: n.stores[0].Board.State}
	return guard.Transport(to.name, forwarded{gateway, n.name})
}

// A substitute sends a body of its own in place of each call's, if it has one.
type substitute struct {
	http.RoundTripper
	body []byte
}

func (s substitute) RoundTrip(r *http.Request) (*http.Response, error) {
	if s.body != nil {
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(s.body)), int64(len(s.body))
	}
	return s.RoundTripper.RoundTrip(r)
}

func TestAGatewayCannotReadWhatIsForAPartner(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				n, trusted, excluded := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
				linked := seed%2 == 1
				if linked {
					w.link(n, trusted)
				}
				w.boot()
				n.share("substation", trusted.name)
				trusted.share("substation", n.name)
				n.publish(trusted.operator.State.ShareRules()...)
				n.confide("substation/1")
				n.populate(1 + random.IntN(50))
				time.Sleep(10 * time.Second)
				if linked {
					w.await(time.Minute, trusted.shows("substation/1"))
				}

				gateway := w.net.Start("a gateway that is taken over", n.operator.Nodes[n.gateway.name].Identity.Proof.Peer())
				overheard := &eavesdropper{RoundTripper: gateway}
				if all, some := n.blocksRead(trusted.callsThrough(overheard, n)), n.blocksRead(excluded.callsThrough(gateway, n)); all <= some {
					w.Fatalf("the partners themselves read %d and %d blocks", all, some)
				}
				for _, as := range []*network{trusted, excluded} {
					for _, body := range [][]byte{nil, overheard.fetch} {
						if got := n.blocksRead(substitute{forwarded{gateway, as.name}, body}); got > 0 {
							w.Errorf("in the name of %s, with %d bytes that it overheard, it reads %d blocks", as.name, len(body), got)
						}
					}
				}
			})
		})
	}
}

// An eavesdropper keeps the first fetch that it passes on.
type eavesdropper struct {
	http.RoundTripper
	once  sync.Once
	fetch []byte
}

func (e *eavesdropper) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	if strings.HasSuffix(r.URL.Path, route.BacklogCall) {
		e.once.Do(func() {
			e.fetch, err = io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(e.fetch))
		})
	}
	if err != nil {
		return nil, err
	}
	return e.RoundTripper.RoundTrip(r)
}

// tellsTheTimeAsAnOldRelease makes calls sign a reading over any challenge, as release 0.4.0 does, for as long as old says so.
func (n *network) tellsTheTimeAsAnOldRelease(calls *http.ServeMux, old func() bool) {
	type challenge struct {
		_              struct{} `cbor:",toarray"`
		Nonce, Exhibit []byte
	}
	rpc.Method[challenge, []any]("time/cross").Handle(calls, func(ctx context.Context, c challenge) ([]any, error) {
		now, err := n.stores[0].Keeper.Now(ctx)
		if !old() && len(c.Exhibit) > 0 {
			err = rpc.ErrRefused
		}
		body := wire.MustMarshal([]any{1, rpc.Caller(ctx).Network, c, now.Era, now.Earliest, now.Latest})
		return []any{body, n.identity().KeyID(), n.identity().Sign("time reading", body)}, err
	})
}

func TestAGatewayCannotReadWhatIsForAPartnerOnceItHasUpgraded(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				n, partner := w.found("norvale", 1), w.found("tessaly", 1)
				var upgraded atomic.Bool
				calls := withoutDocuments(http.NewServeMux())
				partner.tellsTheTimeAsAnOldRelease(calls, func() bool { return !upgraded.Load() })
				partner.intercept(calls)
				n.intercept(withoutDocuments(http.NewServeMux()))
				w.link(n, partner)
				w.bootUnderAnOldTreaty()
				n.populate(1)
				time.Sleep(time.Duration(10+random.IntN(60)) * time.Second)
				gateway := forwarded{w.net.Start("a gateway that is taken over", n.operator.Nodes[n.gateway.name].Identity.Proof.Peer()), partner.name}
				got := n.blocksRead(gateway)
				knownissue.Limit(w.T, "gateway-poses-as-an-older-partner", got > 0, "it reads %d blocks", got)
				watch, err := store.CallWatch.Open(w.Context(), rpc.Endpoint{Transport: gateway, URL: "https://" + n.stores[0].name + ":1"},
					store.WatchRequest{Digests: true, Shortfalls: true, Challenge: attest.NewChallenge().Bytes()})
				w.must(err)
				defer watch.Close()
				var ended atomic.Bool
				go func() {
					_, _ = io.Copy(io.Discard, watch)
					ended.Store(true)
				}()
				if time.Sleep(time.Duration(60+random.IntN(60)) * time.Second); ended.Load() {
					w.Fatal("the watch of a partner on 0.4.0 was broken off")
				}

				// The gateway passes on the partner's refusals, or drops every question.
				if upgraded.Store(true); seed%2 == 1 {
					w.cut(n, partner, memnet.Reset)
				}
				time.Sleep(20 * time.Second)
				if got := n.blocksRead(gateway); got > 0 {
					w.Errorf("it still reads %d blocks", got)
				}
				if time.Sleep(45 * time.Second); !ended.Load() || len(n.state().PartnersBefore(metadata.Protocol3)) == 0 {
					w.Errorf("its watch has ended: %t; the partners that have stated no upgrade are %v", ended.Load(), n.state().PartnersBefore(metadata.Protocol3))
				}
			})
		})
	}
}

func TestUpgradedPartnersLinkThoughNeitherHearsOfTheOthersUpgrade(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 1), w.found("tessaly", 1)
		for _, each := range w.networks {
			each.intercept(withoutDocuments(http.NewServeMux()))
		}
		w.link(n, partner)
		w.bootUnderAnOldTreaty()
		n.populate(1)
		w.await(time.Minute, partner.holds(counts{n.name: 1}))
		gateway := w.net.Start("a gateway that is taken over", n.operator.Nodes[n.gateway.name].Identity.Proof.Peer())
		if got := n.blocksRead(forwarded{gateway, partner.name}); got > 0 {
			w.Errorf("the gateway reads %d blocks", got)
		}
	})
}

// blocksRead returns how many blocks come of a fetch of all the network's own.
func (n *network) blocksRead(through http.RoundTripper) (got int) {
	s, to := n.stores[0].Store, rpc.Endpoint{Transport: through, URL: "https://" + n.stores[0].name + ":1"}
	_ = fetch.NewClient(s.Board, s.Routes, s.Budget).Blocks(n.Context(), to, n.ownSpans(), func(blocks []block.Block) error {
		got += len(blocks)
		return nil
	})
	return got
}
