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
	"example.org/entente/internal/federation/summarysync"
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
	// HeedPartner takes and saves the documents of another network's store, unless their digest is known.
	HeedPartner func(ctx context.Context, from rpc.Endpoint, governance uint64) error
	// SaveDocuments waits for the board's documents to be saved.
	SaveDocuments func(context.Context)
	// Fault is told of a partner that gave an inventory which does not verify.
	Fault func(partner string, why error)
	// HoldsPoint reports whether this network is holding back its import point for an origin.
	HoldsPoint func(origin string) bool
	// Merging reports whether a backlog is crossing.
	Merging func() bool
	// Summarised returns the origins and partitions for which a summary stands in this network.
	Summarised func(context.Context) ([]summarysync.Key, error)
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

	followers map[string]*follower // by relay; mu guards it too
	noted     host.Signal
	encodings encodings
	linkage   atomic.Pointer[linkage]

	saving chan struct{} // held while File is written
	calls  atomic.Int64  // to other networks, which go to their gateways and stores in turn
}

// Open returns the catalog that is on a store's disk. It works until ctx ends.
func Open(ctx context.Context, config Config) *Catalog {
	c := &Catalog{
		Config: config, ctx: ctx, saving: make(chan struct{}, 1), followers: map[string]*follower{},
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
	callFollow.Handle(partner, c.serveFollow)
	callSummarised.Handle(partner, c.serveSummarised)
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
		c.noted.Raise()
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

// isPushed reports whether an inquiry is home's own, of a neighbour that can push, for the inventories that give import points.
func (c *Catalog) isPushed(q inquiry, path []string) bool {
	return len(path) == 0 && q.network != c.Identity.Network && q.subject.Scope != inventory.Shared &&
		c.Board.State().ProtocolWith(q.network) >= metadata.Protocol3
}

// inquire starts an inquiry, or returns nil if the same one is running or was made lately.
func (c *Catalog) inquire(q inquiry, path []string) (done <-chan struct{}) {
	gap := time.Second
	if q.network != c.Identity.Network {
		gap = pollGap
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isPushed(q, path) {
		c.follow(q.network, q.subject)
		return nil
	}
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
		genuine := false
		if err == nil {
			genuine, err = c.take(ctx, v, q, path)
		}
		if genuine {
			return err
		} else if len(base.Spans) == 0 {
			if q.network != c.Identity.Network {
				c.Fault(q.network, err)
			}
			return err
		}
	}
}

// take notes an inventory if it can. One that it cannot may still be genuine, and lack only some document.
func (c *Catalog) take(ctx context.Context, v *inventory.Inventory, q inquiry, path []string) (genuine bool, _ error) {
	if err := v.Verify(c.Board.State()); err != nil {
		return errors.Is(err, metadata.ErrUnknownKey), err
	} else if v.LacksRevocations(c.Board.State()) {
		return true, inventory.ErrWithheld
	} else if err := c.ruleOutThefts(ctx, v, q, path); err != nil {
		return true, err
	}
	c.Note(v)
	return true, nil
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
	err = c.inTurn(q.network, func(from rpc.Endpoint) (err error) {
		if update, err = Call.Call(ctx, from, req); update != nil && err == nil {
			err = c.HeedPartner(ctx, from, 0)
		}
		return err
	})
	return update, err
}

// inTurn calls a partner's stores until one is available.
func (c *Catalog) inTurn(partner string, call func(rpc.Endpoint) error) error {
	gateways, theirs, err := c.Routes.Gateways(partner), c.Board.State().Map(partner), rpc.ErrUnavailable
	if len(gateways) == 0 || theirs == nil {
		return err
	}
	turn := int(c.calls.Add(1))
	for i := 0; i < len(theirs.Stores) && errors.Is(err, rpc.ErrUnavailable); i++ {
		err = call(c.Routes.Endpoint(gateways[turn%len(gateways)], partner, theirs.Stores[(turn/len(gateways)+i)%len(theirs.Stores)].Name))
	}
	return err
}

func (c *Catalog) mayAsk(caller string, req Request) error {
	state, of := c.Board.State(), req.Subject
	if of.Scope == inventory.Whole || of.Scope > inventory.Entrusted || !state.EverMember(of.Network) || len(req.Path) > len(state.Others()) {
		return fmt.Errorf("%w: only the shared logs of a member are listed", rpc.ErrRefused)
	} else if caller != c.Identity.Network && state.Paused(caller) { // whatever the gateway does
		return fmt.Errorf("%w: the link to %s is paused", rpc.ErrUnavailable, caller)
	}
	return nil
}

func (c *Catalog) serve(ctx context.Context, req Request) (*inventory.Update, error) {
	caller := rpc.Caller(ctx).Network
	if err := c.mayAsk(caller, req); err != nil {
		return nil, err
	} else if caller != c.Identity.Network {
		req.Path = append(req.Path, caller)
	}
	if v := c.Fresh(ctx, req.Subject, req.Path); c.isNews(v, req.Have, caller) {
		return c.encodings.beyond(v, req.Summary), nil
	}
	return nil, nil
}
