package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

func (n *Node) openGateway(c Config) (err error) {
	if n.Board, err = gossip.Open(gossip.Config{
		Identity: c.Identity, Documents: c.Documents, Transport: c.Transport, Seeds: c.Seeds, Log: c.Log,
	}); err != nil {
		return err
	}
	gate, err := trust.NewGate(c.Identity, n.Board.AdmitPartner)
	if err != nil {
		return err
	}
	n.Gateway = gateway.New(gateway.Config{
		Certificate: gate.Config("").Certificates[0],
		Identify: func(certificate *x509.Certificate) (rpc.Peer, error) {
			peer, err := gate.Peer(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}})
			if claimed := certificate.Subject.Organization; err != nil && len(claimed) == 1 {
				peer.Network = claimed[0] // only words the refusal
			}
			return peer, err
		},
		Listener: c.Listener, Targets: c.Targets, Dial: c.Dial, Resolve: c.Resolve, Pool: c.Pool,
		Transport: c.Transport, Log: c.Log,
		Superseded: func(proof []byte) { n.Board.HearOfSite(trust.Split(proof)) },
	})
	n.Gateway.WatchFaults(n.Alarms)
	home := http.NewServeMux()
	n.Alarms.Register(home)
	n.Board.Register(home, nil)
	n.Gateway.Register(home)
	n.Home = n.refuseLateWatches(c.Identity.Node, home)

	var mu sync.Mutex            // keeps older terms from overtaking newer
	var enforced *metadata.State // once the gateway runs
	enforce := func() {
		mu.Lock()
		defer mu.Unlock()
		state := n.Board.State()
		terms := termsOf(state)
		terms.Address = addresses(state, func(m *placement.Map) []placement.Node { return m.Gateways })[c.Identity.Node]
		if n.Gateway.SetTerms(terms); enforced != nil {
			n.stopWithheld(enforced, state)
			enforced = state
		}
	}
	n.follow(enforce)
	n.run(n.Board.Run, func(ctx context.Context) {
		n.catchUp(ctx, c)
		n.tellMoves(ctx)
		mu.Lock()
		enforced = n.Board.State()
		mu.Unlock()
		enforce()
		n.Gateway.Run(ctx)
	})
	return nil
}

// refuseLateWatches keeps a store that missed this gateway's move from putting its old machine back in use, which would then dial. A superseded site does not dial either.
func (n *Node) refuseLateWatches(name string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == rpc.Version+string(route.Watch) && slices.Contains(n.Board.State().FormerAddresses(name), r.Host) {
			rpc.WriteError(w, fmt.Errorf("%w: %s has been moved from %s", rpc.ErrOutdated, name, r.Host))
			return
		}
		if r.URL.Path == rpc.Version+string(route.Watch) && n.Board.State().Superseded() {
			rpc.WriteError(w, fmt.Errorf("%w: %w", rpc.ErrOutdated, metadata.ErrSuperseded))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// catchUp returns once a home store has brought the board up to date. A gateway
// starts from the documents in its folder, which know of no later pause or treaty.
func (n *Node) catchUp(ctx context.Context, c Config) {
	const perTry, betweenTries = 2 * time.Second, 50 * time.Millisecond
	for try := rand.IntN(placement.MaxNodes); ctx.Err() == nil; try++ {
		stores := append(slices.Sorted(maps.Values(termsOf(n.Board.State()).Stores)), c.Seeds...)
		if len(stores) > 0 {
			call, cancel := context.WithTimeout(ctx, perTry)
			err := n.Board.SyncWith(call, rpc.At(c.Transport, "", stores[try%len(stores)]))
			if cancel(); err == nil {
				return
			}
		}
		host.Sleep(ctx, betweenTries)
	}
}

// tellMoves comes before the first dial. After a move that was signed offline, the machine that
// this gateway has left would not hear of it until the partner had taken the two for two sites.
func (n *Node) tellMoves(ctx context.Context) {
	if moves := n.Board.State().MoveDocuments(); len(moves) > 0 {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = n.Board.Publish(ctx, moves...) // gossip reaches the rest
	}
}

func termsOf(s *metadata.State) gateway.Terms {
	terms := gateway.Terms{
		TreatyDigest: s.TreatyDigest(),
		Site:         s.Site(s.Home()),
		Partners:     map[string]gateway.Admission{},
		Stores:       addresses(s, func(m *placement.Map) []placement.Node { return m.Stores }),
	}
	if m := s.Map(s.Home()); m != nil && m.Repaired() {
		terms.StandIns = m.StandIns()
	}
	if t := s.Treaty(); t != nil {
		terms.TreatyVersion = t.Version
	}
	if s.Superseded() || s.Rehearses() {
		return terms
	}
	linked := slices.Clone(s.Partners())
	for _, p := range s.Partings() {
		linked = append(linked, p.With)
	}
	for _, name := range linked {
		terms.Partners[name] = gateway.Admission{
			Paused: s.Paused(name), BytesPerSecond: (s.RateCap(name) + 7) / 8,
			Site: gateway.Site{Number: s.Site(name), Proof: trust.Join(s.SiteProof(name))},
		}
	}
	return terms
}
