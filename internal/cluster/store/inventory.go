package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// callInventory asks for the newest inventory of a network, and gets nil if there
// is none newer than the caller's. A store asks its own network's envoy, which
// signs one or asks the networks beyond. So each link carries it once, however
// many stores there are, and nothing moves unless someone is asking.
const callInventory rpc.Method[inventoryRequest, *inventory.Update] = "store/inventory"

type inventoryRequest struct {
	_       struct{} `cbor:",toarray"`
	Subject inventory.Subject
	Have    point
	Summary frontier.Summary
	Path    []string // the networks through which the question has come
}

// inventories is the newest that this store has verified on each subject.
type inventories struct {
	mu      sync.Mutex
	newest  map[inventory.Subject]*inventory.Inventory
	asking  map[inquiry]bool
	asked   map[inquiry]time.Time
	relayed map[string]time.Time // when each network's last came, while it had no link
	unsaved bool                 // a partner's of the shared scope

	saving chan struct{} // held while KnownFile is written
}

// An inquiry is a subject, and the network or home store that is asked about it.
type inquiry struct {
	subject        inventory.Subject
	network, store string
}

func timeOf(h inventory.Head) point { return point{Era: h.Era, MS: h.MS} }

// knownInventory returns the newest inventory held, which may be empty and unsigned.
func (s *Store) knownInventory(of inventory.Subject) *inventory.Inventory {
	s.inventories.mu.Lock()
	defer s.inventories.mu.Unlock()
	if v := s.inventories.newest[of]; v != nil {
		return v
	}
	return &inventory.Inventory{Subject: of}
}

// noteInventory keeps a verified inventory, unless a newer one is held.
func (s *Store) noteInventory(v *inventory.Inventory) {
	in := &s.inventories
	in.mu.Lock()
	defer in.mu.Unlock()
	s.successionOf(v.Subject.Network).hear(timeOf(v.Head), false)
	old := in.newest[v.Subject]
	if old == nil || s.later(v.Subject.Network, timeOf(v.Head), timeOf(old.Head)) {
		in.newest[v.Subject] = v
		in.unsaved = in.unsaved || v.Subject.Scope == inventory.Shared && v.Subject.Network != s.home
	}
}

// freshInventory is knownInventory, after a short wait for a newer one.
func (s *Store) freshInventory(ctx context.Context, of inventory.Subject, path []string) *inventory.Inventory {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var answers []<-chan struct{}
	for _, q := range s.inquiries(of, path) {
		if done := s.inquire(q, path); done != nil {
			answers = append(answers, done)
		}
	}
	for _, done := range answers {
		host.Pause(ctx, patience, done)
	}
	return s.knownInventory(of)
}

// inquiries says whom to ask: home's envoy, and from there the origin, or
// failing a link every other network, since any one of them may be holding back.
func (s *Store) inquiries(of inventory.Subject, path []string) (all []inquiry) {
	if envoy := s.envoy(of.Network); envoy != "" && envoy != s.name {
		return []inquiry{{of, s.home, envoy}}
	}
	if of.Network == s.home || len(s.Routes.Gateways(of.Network)) > 0 {
		return []inquiry{{subject: of, network: of.Network}}
	}
	for _, relay := range s.Board.State().Partners() {
		if !slices.Contains(path, relay) && len(s.Routes.Gateways(relay)) > 0 {
			all = append(all, inquiry{subject: of, network: relay})
		}
	}
	return all
}

// inquire starts an inquiry, or returns nil if the same one is running or was made lately.
func (s *Store) inquire(q inquiry, path []string) (done <-chan struct{}) {
	gap := time.Second
	if q.network != s.home {
		gap = 2 * heartbeat
	}
	in := &s.inventories
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.asking[q] || time.Since(in.asked[q]) < gap {
		return nil
	}
	in.asking[q], in.asked[q] = true, time.Now()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Minute) // a first one may be large, and the link slow
		defer cancel()
		if err := s.pursue(ctx, q, path); err != nil {
			s.Log.Debug("ask for an inventory", "of", q.subject.Network, "network", q.network, "error", err)
		}
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.asking, q)
	}()
	return finished
}

func (s *Store) pursue(ctx context.Context, q inquiry, path []string) error {
	if q.network == s.home && q.store == "" {
		v, err := s.inventoryToTell(ctx, q.subject.Scope)
		if err == nil {
			s.noteInventory(v)
		}
		return err
	}
	known := s.knownInventory(q.subject)
	for base := known; ; base = (&inventory.Inventory{Subject: q.subject}) {
		update, err := s.askInventory(ctx, q, inventoryRequest{Subject: q.subject, Have: timeOf(known.Head), Summary: base.Summary(), Path: path})
		if err != nil || update == nil {
			return err
		}
		v, err := base.Apply(update)
		if err == nil {
			err = v.Verify(s.Board.State())
		}
		switch {
		case err == nil && v.LacksRevocations(s.Board.State()):
			return inventory.ErrWithheld
		case err == nil:
			s.noteInventory(v)
			return nil
		case errors.Is(err, metadata.ErrUnknownKey):
			return err
		case len(base.Spans) == 0:
			if q.network != s.home {
				s.notePartnerFault(q.network, err)
			}
			return err
		}
	}
}

// askInventory returns an update only with the documents of the store that gave it, since its time may become an import point.
func (s *Store) askInventory(ctx context.Context, q inquiry, req inventoryRequest) (update *inventory.Update, err error) {
	if q.network == s.home {
		if update, err = peers.Ask(ctx, s.peers.Get(q.store), (*peers.Peer).Dead, callInventory, nil, req); update != nil && err == nil {
			err = s.Board.TakeFrom(ctx, s.peer(q.store).Endpoint())
			s.saveDocuments(ctx)
		}
		return update, err
	}
	gateways, theirs := s.Routes.Gateways(q.network), s.Board.State().Map(q.network)
	if len(gateways) == 0 || theirs == nil {
		return nil, rpc.ErrUnavailable
	}
	turn := int(s.activity.sealCalls.Add(1))
	for i := range theirs.Stores {
		from := s.Routes.Endpoint(gateways[turn%len(gateways)], q.network, theirs.Stores[(turn/len(gateways)+i)%len(theirs.Stores)].Name)
		if update, err = callInventory.Call(ctx, from, req); update != nil && err == nil {
			err = s.heedPartner(ctx, from, 0)
		}
		if !errors.Is(err, rpc.ErrUnavailable) {
			break
		}
	}
	return update, err
}

func (s *Store) serveInventory(ctx context.Context, req inventoryRequest) (*inventory.Update, error) {
	of, caller := req.Subject, rpc.Caller(ctx).Network
	if of.Scope > inventory.Shared || !s.member(of.Network) || len(req.Path) > len(s.Board.State().Others()) {
		return nil, fmt.Errorf("%w: only the shared logs of a member are listed", rpc.ErrRefused)
	}
	if caller != s.home {
		if s.mayHaveTwoSites(of.Network) {
			return nil, nil // it would give the caller the point that this network holds back
		}
		req.Path = append(req.Path, caller)
	}
	if v := s.freshInventory(ctx, of, req.Path); s.later(of.Network, timeOf(v.Head), req.Have) {
		return v.Beyond(req.Summary), nil
	}
	return nil, nil
}

// A listing is what one store holds of the partitions that it answered for.
type listing struct {
	Store      string
	Partitions []record.Partition
	Spans      []frontier.Span
}

func (s *Store) listQuery() Query[inventory.Scope, listing] {
	return Query[inventory.Scope, listing]{"inventory", func(_ context.Context, shards []Shard, scope inventory.Scope) (listing, error) {
		out := listing{Store: s.name}
		for _, shard := range shards {
			if !s.ready(s.layout(), shard.Partition) {
				return out, peers.NotReady(s.name)
			}
			held := s.frontier(shard.Partition, func(log frontier.Log) bool { return scope.Has(s.home, log) })
			out.Partitions, out.Spans = append(out.Partitions, shard.Partition), append(out.Spans, held.Minus(nil)...)
		}
		return out, nil
	}}
}

// inventoryToTell is takeInventory for other networks. One that gives points through relays has notes.
func (s *Store) inventoryToTell(ctx context.Context, scope inventory.Scope) (*inventory.Inventory, error) {
	v, _, err := s.takeInventory(ctx, scope)
	if scope != inventory.Own {
		return v, err
	}
	if err != nil {
		if v, _, err = s.takeInventoryOf(ctx, scope, s.withMajority(s.layout(), record.AllPartitions())); err != nil {
			return nil, err
		}
	}
	return inventory.Sign(s.Identity, v.Subject, v.Head.Era, v.Head.MS, append(v.Spans, inventory.Revocations(s.Board.State(), v.Subject)...)), nil
}

// takeInventory signs what this network holds now, and says which stores listed it.
func (s *Store) takeInventory(ctx context.Context, scope inventory.Scope) (*inventory.Inventory, []listing, error) {
	return s.takeInventoryOf(ctx, scope, record.AllPartitions())
}

// takeInventoryOf is takeInventory, and is silent on all but some partitions.
func (s *Store) takeInventoryOf(ctx context.Context, scope inventory.Scope, parts []record.Partition) (*inventory.Inventory, []listing, error) {
	if len(parts) == 0 {
		return nil, nil, errNoMajority
	}
	// The order is the proof: read the clock, then meet a majority, then look.
	now, err := s.Keeper.Now(ctx)
	if err != nil {
		return nil, nil, err
	}
	listings, _, err := s.listQuery().Ask(ctx, s, parts, false, scope)
	if err == nil && scope == inventory.Whole {
		listings, err = s.listAtMajorities(ctx, listings)
	}
	if err != nil {
		return nil, nil, err
	}
	if err := s.Current(ctx); err != nil {
		return nil, nil, err
	}
	var spans []frontier.Span
	for p, listed := range setOf(parts) {
		if !listed {
			spans = append(spans, inventory.Silence(s.home, record.Partition(p)))
		}
	}
	for _, l := range listings {
		spans = append(spans, l.Spans...)
	}
	of := inventory.Subject{Network: s.home, Scope: scope}
	if scope == inventory.Shared { // a relay's drive may carry it on, and it then gives an import point
		spans = append(spans, inventory.Revocations(s.Board.State(), of)...)
	}
	return inventory.Sign(s.Identity, of, now.Era, now.Earliest, spans), listings, nil
}

// listAtMajorities adds listings of every log until a majority of each partition's replicas have given one, since the
// barrier covers only what was saved at home. Each span is left in the first listing that has it.
func (s *Store) listAtMajorities(ctx context.Context, listings []listing) ([]listing, error) {
	const patience = 20 * time.Second
	for turn, start := 0, time.Now(); ; turn++ {
		l := s.layout()
		var silent [record.Partitions][]string
		for p := range silent {
			silent[p] = slices.Clone(l.Now.Replicas(record.Partition(p)))
		}
		for _, heard := range listings {
			for _, p := range heard.Partitions {
				silent[p] = slices.DeleteFunc(silent[p], func(name string) bool { return name == heard.Store })
			}
		}
		short := record.PartitionsWhere(func(p record.Partition) bool {
			return len(l.Now.Replicas(p))-len(silent[p]) < placement.Majority(len(l.Now.Replicas(p)))
		})
		if len(short) == 0 {
			break
		}
		if turn > 0 && (time.Since(start) > patience || !host.Sleep(ctx, 100*time.Millisecond)) {
			return nil, fmt.Errorf("%w: a majority of the replicas of partition %d did not say what they have imported", rpc.ErrUnavailable, short[0])
		}
		shares, q := map[string][]record.Partition{}, s.listQuery()
		for _, p := range short {
			name := silent[p][turn%len(silent[p])]
			shares[name] = append(shares[name], p)
		}
		for name, parts := range shares {
			// With no barrier, which a full disk could not pass.
			req := queryRequest[inventory.Scope]{Partitions: parts, Stale: true, Request: inventory.Whole}
			if reply, err := peers.Ask(ctx, s.peers.Get(name), (*peers.Peer).Stalled, q.method(), q.server(s), req); err == nil {
				// The first listings have all that is saved at home, and this one may have what never will be.
				reply.Response.Spans = slices.DeleteFunc(reply.Response.Spans, func(span frontier.Span) bool { return s.isHome(span.Log) })
				listings = append(listings, reply.Response)
			}
		}
	}
	listed := inventory.Held{}
	for i := range listings {
		listings[i].Spans = listed.Lacks(listings[i].Spans)
		listed.Add(listings[i].Spans...)
	}
	return listings, nil
}
