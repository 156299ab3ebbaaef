// Package gateway carries calls between the stores of two networks. A gateway
// is a proxy with no state that matters: it proves which network is calling,
// holds that network to the treaty and the charter, and forwards.
//
// A call goes from a store to a gateway of its own network, over a link to a
// partner's gateway, and on to the partner mux of one of that partner's stores.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// Config is what a gateway is made from.
type Config struct {
	// Certificate is what the gateway shows to partners.
	Certificate tls.Certificate
	// Identify checks that a certificate is a gateway's, under a key that the
	// treaty pins. With an error it still returns whom the certificate claims to be.
	Identify func(*x509.Certificate) (rpc.Peer, error)
	// Listener takes partners' connections. It is nil for a gateway that only dials.
	Listener net.Listener
	// Targets are the partners' gateways to dial, with Dial.
	Targets []Target
	Dial    func(ctx context.Context, address string) (net.Conn, error)
	// Resolve gives the addresses of a target's name, at least one. If it is nil, names are dialled as they are.
	Resolve func(ctx context.Context, address string) ([]string, error)
	// Pool is the number of connections opened for each direction when a link
	// comes up. Zero means enough for ten calls; more are opened as they are needed.
	Pool int
	// Transport reaches the home stores.
	Transport http.RoundTripper
	// Superseded is given a partner's unchecked proof that another site has taken this network over. It may be nil.
	Superseded func(proof []byte)
	Log        *slog.Logger
}

// A Target is the host:port of a partner's gateway.
type Target struct{ Network, Address string }

// Terms are the parts of the treaty and the charter that a gateway enforces.
type Terms struct {
	TreatyVersion int
	TreatyDigest  string
	// Partners are the other networks that the treaty names and maps.
	Partners map[string]Admission
	// Stores gives the host:port of each home store.
	Stores map[string]string
	// StandIns lists, for a store that a partner may call, those that can answer in its name. The first live one does.
	StandIns map[string][]string
	// Address is the one at which they call this gateway. After a move it may lead to another process.
	Address string
	// Site is the number of home's.
	Site uint64
}

// An Admission is what the home operator allows one partner.
type Admission struct {
	Paused bool
	// BytesPerSecond caps this gateway's calls with the partner, each way. Zero is no cap.
	BytesPerSecond int64
	Site           Site
}

// A Gateway admits nobody until it is given Terms.
type Gateway struct {
	Config
	process process
	copies  copies
	stores  presence
	inbound *connQueue  // connections on which partners call
	changed host.Signal // terms, links, or the state of a link

	mu       sync.Mutex
	terms    Terms
	partners map[string]*partner // every network that has been in the terms
	troubles map[Target]Trouble  // by target, or by network alone for refused callers
}

// New returns a gateway that does nothing until Run.
func New(c Config) *Gateway {
	c.Pool = cmp.Or(c.Pool, 10+spares)
	return &Gateway{
		Config:   c,
		process:  newProcess(),
		stores:   presence{visits: map[string]*visit{}},
		inbound:  newConnQueue(),
		partners: map[string]*partner{},
		troubles: map[Target]Trouble{},
	}
}

// SetTerms puts new terms in force, also for the links that are open.
func (g *Gateway) SetTerms(t Terms) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(t.Partners)) {
		if g.partners[name] == nil {
			g.partners[name] = newPartner(name)
		}
		g.partners[name].limit(t.Partners[name].BytesPerSecond)
		if t.TreatyDigest != g.terms.TreatyDigest {
			g.Log.Info("admitting partner", "partner", name, "treaty_version", t.TreatyVersion, "treaty", t.TreatyDigest)
		}
	}
	g.terms = t
	g.stores.expect(t.Stores, t.StandIns, t.Address)
	g.changed.Raise()
}

func (g *Gateway) currentTerms() Terms {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.terms
}

// Register serves the home stores' calls on mux.
func (g *Gateway) Register(home *http.ServeMux) {
	route.Watch.Handle(home, g.watch)
	route.RoundTrip.Handle(home, g.roundTrip)
	Report.Handle(home, func(context.Context, struct{}) (Stats, error) { return g.Stats(), nil })
	home.HandleFunc("POST "+route.Prefix+"{partner}/{store}"+rpc.Version+"{method...}", g.callOut)
}

// Run keeps the links up until ctx ends. It closes the Listener.
func (g *Gateway) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for slot, target := range g.Targets {
		wg.Go(func() { g.keepDialling(ctx, uint16(slot), target) })
	}
	if g.Listener != nil {
		defer g.Listener.Close()
		wg.Go(func() { g.accept(ctx) })
	}
	server := g.partnerServer()
	wg.Go(func() { _ = server.Serve(g.inbound) }) // ends only by Close
	<-ctx.Done()
	g.stores.close()
	_ = server.Close() // closes g.inbound, which cannot fail
}

// watch answers route.Watch.
func (g *Gateway) watch(ctx context.Context, known route.Links) (route.Links, error) {
	store := rpc.Caller(ctx).Node
	g.stores.heard(store)
	hold, cancel := context.WithTimeout(ctx, route.Hold)
	defer cancel()
	for {
		changed := g.changed.Wait()
		links := g.linkStates()
		if !maps.Equal(links, known) {
			return links, nil
		}
		select {
		case <-changed:
		case <-hold.Done():
			if ctx.Err() != nil {
				g.stores.hungUp()
			}
			return links, nil
		}
	}
}

func (g *Gateway) linkStates() route.Links {
	links := route.Links(g.Faults())
	for partner := range g.copies.refusedWithin(route.CopyLinger) {
		links[route.CopyOf(partner)] = route.Down
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for name := range g.terms.Partners {
		if state := g.stateOf(name); state != route.Down {
			links[name] = state
		}
	}
	return links
}

// stateOf returns the best state among the links to a partner. The caller holds g.mu.
func (g *Gateway) stateOf(name string) string {
	if g.terms.Partners[name].Paused {
		return route.Paused
	}
	state := route.Down
	for _, l := range g.partners[name].links {
		if l.open != nil {
			return route.Up
		}
		if l.theirs == signalPaused {
			state = route.Paused
		}
	}
	return state
}
