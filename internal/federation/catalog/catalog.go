// Package catalog tells a store what each network holds, by signed inventories.
//
// A Taker signs home's: it reads the clock, then meets a majority, then looks, so all that was saved
// before an inventory's time is in it. A Catalog gets other networks' through one home store, the
// envoy, and through relays where there is no link. It keeps only what verifies, together with the
// documents of whoever gave it. Losing what it keeps only makes the next carried archive larger.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// Call asks for the newest inventory of a network, and gets nil if there
// is none newer than the caller's. A store asks its own network's envoy, which
// signs one or asks the networks beyond. So each link carries it once, however
// many stores there are, and nothing moves unless someone is asking.
const Call rpc.Method[Request, *inventory.Update] = "store/inventory"

// A Request says what the caller knows already.
type Request struct {
	_       struct{} `cbor:",toarray"`
	Subject inventory.Subject
	Have    watermark.Point
	Summary frontier.Summary
	Path    []string // the networks through which the question has come
}

// Config is what a Catalog needs from its store.
type Config struct {
	Identity *trust.Identity
	Board    *gossip.Board
	Routes   *route.Table
	Peers    *peers.Table
	Disk     host.Disk
	Log      *slog.Logger
	Taker    *Taker
	// Envoy returns the home store that asks other networks about an origin.
	Envoy func(origin string) string
	// Heard is told of each verified inventory's time, before Later is asked about it.
	Heard func(origin string, at watermark.Point)
	// Later reports whether a should replace b.
	Later func(origin string, a, b watermark.Point) bool
	// HeedPartner takes and saves the documents of another network's store.
	HeedPartner func(context.Context, rpc.Endpoint) error
	// SaveDocuments waits for the board's documents to be saved.
	SaveDocuments func(context.Context)
	// Fault is told of a partner that gave an inventory which does not verify.
	Fault func(partner string, why error)
	// HoldsPoint reports whether this network is holding back its import point for an origin.
	HoldsPoint func(origin string) bool
	// Merging reports whether a backlog is crossing.
	Merging func() bool
	// Frontier returns what this store holds of a partition.
	Frontier func(record.Partition, frontier.Scope) frontier.Frontier
}

// A Catalog holds the newest inventory that one store has verified on each subject.
type Catalog struct {
	Config
	ctx context.Context // ends when the store stops

	mu      sync.Mutex
	newest  map[inventory.Subject]*inventory.Inventory
	asking  map[inquiry]bool
	asked   map[inquiry]time.Time
	relayed map[string]time.Time // when each network's last came, while it had no link
	unsaved bool                 // a partner's of the shared scope

	saving chan struct{} // held while File is written
	calls  atomic.Int64  // to other networks, which go to their gateways and stores in turn
}

// Open returns the catalog that is on a store's disk. It works until ctx ends.
func Open(ctx context.Context, config Config) *Catalog {
	c := &Catalog{
		Config: config, ctx: ctx, saving: make(chan struct{}, 1),
		newest: map[inventory.Subject]*inventory.Inventory{}, asking: map[inquiry]bool{}, asked: map[inquiry]time.Time{}, relayed: map[string]time.Time{},
	}
	known, err := ReadFile(c.Disk, c.Board.State())
	if err != nil {
		c.Log.Warn("forgot what a partner holds", "error", err)
	}
	for _, v := range known {
		c.newest[v.Subject] = v
	}
	return c
}

// Register adds the calls that home stores and other networks may make.
func (c *Catalog) Register(home, partner *http.ServeMux) {
	Call.Handle(home, peers.FromStore(c.serve))
	Call.Handle(partner, c.serve)
}

// An inquiry is a subject, and the network or home store that is asked about it.
type inquiry struct {
	subject        inventory.Subject
	network, store string
}

// Known returns the newest inventory held, which may be empty and unsigned.
func (c *Catalog) Known(of inventory.Subject) *inventory.Inventory {
	c.mu.Lock()
	defer c.mu.Unlock()
	if v := c.newest[of]; v != nil {
		return v
	}
	return &inventory.Inventory{Subject: of}
}

// Note keeps a verified inventory, unless a newer one is held.
func (c *Catalog) Note(v *inventory.Inventory) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Heard(v.Subject.Network, v.Head.Point())
	old := c.newest[v.Subject]
	if old == nil || c.Later(v.Subject.Network, v.Head.Point(), old.Head.Point()) {
		c.newest[v.Subject] = v
		c.unsaved = c.unsaved || v.Subject.Scope == inventory.Shared && v.Subject.Network != c.Identity.Network
	}
}

// Fresh is Known, after a short wait for a newer one.
func (c *Catalog) Fresh(ctx context.Context, of inventory.Subject, path []string) *inventory.Inventory {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var answers []<-chan struct{}
	for _, q := range c.inquiries(of, path) {
		if done := c.inquire(q, path); done != nil {
			answers = append(answers, done)
		}
	}
	for _, done := range answers {
		host.Pause(ctx, patience, done)
	}
	return c.Known(of)
}

// Refresh asks for a newer inventory, and does not wait.
func (c *Catalog) Refresh(of inventory.Subject) {
	for _, q := range c.inquiries(of, nil) {
		c.inquire(q, nil)
	}
}

// inquiries says whom to ask: home's envoy, and from there the origin, or
// failing a link every other network, since any one of them may be holding back.
func (c *Catalog) inquiries(of inventory.Subject, path []string) (all []inquiry) {
	if envoy := c.Envoy(of.Network); envoy != "" && envoy != c.Identity.Node {
		return []inquiry{{of, c.Identity.Network, envoy}}
	}
	if of.Network == c.Identity.Network || len(c.Routes.Gateways(of.Network)) > 0 {
		return []inquiry{{subject: of, network: of.Network}}
	}
	for _, relay := range c.Board.State().Partners() {
		if !slices.Contains(path, relay) && len(c.Routes.Gateways(relay)) > 0 {
			all = append(all, inquiry{subject: of, network: relay})
		}
	}
	return all
}

// inquire starts an inquiry, or returns nil if the same one is running or was made lately.
func (c *Catalog) inquire(q inquiry, path []string) (done <-chan struct{}) {
	gap := time.Second
	if q.network != c.Identity.Network {
		gap = 2 * watch.Heartbeat
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking[q] || time.Since(c.asked[q]) < gap {
		return nil
	}
	c.asking[q], c.asked[q] = true, time.Now()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Minute) // a first one may be large, and the link slow
		defer cancel()
		if err := c.pursue(ctx, q, path); err != nil {
			c.Log.Debug("ask for an inventory", "of", q.subject.Network, "network", q.network, "error", err)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.asking, q)
	}()
	return finished
}

func (c *Catalog) pursue(ctx context.Context, q inquiry, path []string) error {
	if q.network == c.Identity.Network && q.store == "" {
		v, err := c.Taker.ToTell(ctx, q.subject.Scope)
		if err == nil {
			c.Note(v)
		}
		return err
	}
	known := c.Known(q.subject)
	for base := known; ; base = (&inventory.Inventory{Subject: q.subject}) {
		update, err := c.ask(ctx, q, Request{Subject: q.subject, Have: known.Head.Point(), Summary: base.Summary(), Path: path})
		if err != nil || update == nil {
			return err
		}
		v, err := base.Apply(update)
		if err == nil {
			err = v.Verify(c.Board.State())
		}
		switch {
		case err == nil && v.LacksRevocations(c.Board.State()):
			return inventory.ErrWithheld
		case err == nil:
			if err = c.ruleOutThefts(ctx, v, q, path); err == nil {
				c.Note(v)
			}
			return err
		case errors.Is(err, metadata.ErrUnknownKey):
			return err
		case len(base.Spans) == 0:
			if q.network != c.Identity.Network {
				c.Fault(q.network, err)
			}
			return err
		}
	}
}

// ask returns an update only with the documents of the store that gave it, since its time may become an import point.
func (c *Catalog) ask(ctx context.Context, q inquiry, req Request) (update *inventory.Update, err error) {
	if q.network == c.Identity.Network {
		if update, err = peers.Ask(ctx, c.Peers.Get(q.store), (*peers.Peer).Dead, Call, nil, req); update != nil && err == nil {
			err = c.Board.TakeFrom(ctx, c.Peers.Get(q.store).Endpoint())
			c.SaveDocuments(ctx)
		}
		return update, err
	}
	gateways, theirs := c.Routes.Gateways(q.network), c.Board.State().Map(q.network)
	if len(gateways) == 0 || theirs == nil {
		return nil, rpc.ErrUnavailable
	}
	turn := int(c.calls.Add(1))
	for i := range theirs.Stores {
		from := c.Routes.Endpoint(gateways[turn%len(gateways)], q.network, theirs.Stores[(turn/len(gateways)+i)%len(theirs.Stores)].Name)
		if update, err = Call.Call(ctx, from, req); update != nil && err == nil {
			err = c.HeedPartner(ctx, from)
		}
		if !errors.Is(err, rpc.ErrUnavailable) {
			break
		}
	}
	return update, err
}

func (c *Catalog) serve(ctx context.Context, req Request) (*inventory.Update, error) {
	of, caller := req.Subject, rpc.Caller(ctx).Network
	if of.Scope == inventory.Whole || of.Scope > inventory.Entrusted || !c.Board.State().EverMember(of.Network) || len(req.Path) > len(c.Board.State().Others()) {
		return nil, fmt.Errorf("%w: only the shared logs of a member are listed", rpc.ErrRefused)
	}
	if caller != c.Identity.Network {
		if c.Board.State().Paused(caller) { // whatever the gateway does
			return nil, fmt.Errorf("%w: the link to %s is paused", rpc.ErrUnavailable, caller)
		}
		if c.HoldsPoint(of.Network) {
			return nil, nil // it would give the caller the point that this network holds back
		}
		req.Path = append(req.Path, caller)
	}
	if v := c.Fresh(ctx, of, req.Path); c.Later(of.Network, v.Head.Point(), req.Have) &&
		(caller == c.Identity.Network || v.MayPass(c.Board.State().Sharing(), caller)) {
		return v.Beyond(req.Summary), nil
	}
	return nil, nil
}
