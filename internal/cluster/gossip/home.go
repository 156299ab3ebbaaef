package gossip

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

const (
	pushCall rpc.Method[[]metadata.Document, pushReply] = "docs/push"
	// watchCall answers, with a store's sum, once that is not the one sent or after watchHold.
	watchCall rpc.Method[uint64, uint64] = "docs/watch"
)

const (
	gossipEvery = 4 * time.Second
	watchHold   = 10 * time.Second
	firstRetry  = 50 * time.Millisecond
	lastRetry   = 2 * time.Second
	// stragglerGrace is how long a publisher waits, after the majority, for nodes that need no lease.
	stragglerGrace = 250 * time.Millisecond
	// witnesses is how many stores a starting store asks at once.
	witnesses = 3
)

type pushReply struct {
	Held bool         // the documents are held and on disk
	Map  placement.ID // the one in force there
}

func (b *Board) mapInForce() placement.ID {
	state := b.State()
	if m := state.Map(state.Home()); m != nil {
		return m.ID
	}
	return ""
}

func (b *Board) endpoint(n placement.Node) rpc.Endpoint {
	return rpc.At(b.c.Transport, n.Name, n.Address)
}

// homeMaps returns the maps that are in use in any of the states.
func homeMaps(states ...*metadata.State) []*placement.Map {
	var maps []*placement.Map
	for _, s := range states {
		for _, m := range s.MapsInUse() {
			if !slices.Contains(maps, m) {
				maps = append(maps, m)
			}
		}
	}
	return maps
}

// otherStores returns the home stores and the seeds, which have no names, in a random order.
func (b *Board) otherStores() []placement.Node {
	names := map[string]string{}
	for _, address := range b.c.Seeds {
		names[address] = ""
	}
	for _, m := range b.State().MapsAhead() {
		for _, store := range m.Stores {
			if store.Name != b.c.Identity.Node {
				names[store.Address] = store.Name
			}
		}
	}
	var stores []placement.Node
	for _, address := range slices.Sorted(maps.Keys(names)) {
		stores = append(stores, placement.Node{Name: names[address], Address: address})
	}
	rand.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	return stores
}

type result struct {
	node string
	err  error
}

// pushes are those still in flight.
type pushes struct {
	results chan result
	pending int
	untold  map[string]bool // the other stores that have not acknowledged
}

func (p *pushes) note(r result) {
	if p.pending--; r.err == nil {
		delete(p.untold, r.node)
	}
}

// await waits until every store has the documents, or can no longer act without asking for them.
func (p *pushes) await(ctx context.Context, lease time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, lease)
	defer cancel()
	for grace := time.After(stragglerGrace); len(p.untold) > 0 || p.pending > 0 && grace != nil; {
		select {
		case r := <-p.results:
			p.note(r)
		case <-grace:
			grace = nil
		case <-ctx.Done():
			return
		}
	}
}

// spread makes documents durable. It pushes them twice, since a store may acknowledge
// them, lose its disk and refill before any other has them. Whoever refills after the
// first round finds them, and whoever did so before it ended gets them from the second.
// If a store then knows of a later map, they must reach the stores of that one too.
func (b *Board) spread(ctx context.Context, docs []metadata.Document, before *metadata.State) (pushes, error) {
	for round := 1; ; round++ {
		inForce := b.mapInForce()
		rest, err := b.pushAll(ctx, docs, before)
		if err != nil || round > 1 && b.mapInForce() == inForce {
			return rest, err
		}
	}
}

// pushAll pushes documents to every home node, of the maps in use now or in an earlier state. It returns when
// a quorum of each map in use has saved them: a store may know only of the first, or see the last settled.
func (b *Board) pushAll(ctx context.Context, docs []metadata.Document, before *metadata.State) (rest pushes, err error) {
	if len(docs) == 0 {
		return rest, nil
	}
	self, state, nodes, untold := b.c.Identity.Node, b.State(), map[placement.Node]bool{}, map[string]bool{}
	if b.hasLeft() {
		docs = metadata.WithoutLosses(docs)
	}
	for _, m := range homeMaps(before, state) {
		for i, n := range slices.Concat(m.Stores, m.Gateways) {
			if n.Name != self {
				if nodes[placement.Node{Name: n.Name, Address: n.Address}] = true; i < len(m.Stores) {
					untold[n.Name] = true
				}
			}
		}
	}
	// The pushes outlive the caller, but not the node.
	b.mu.Lock()
	life := b.life
	b.mu.Unlock()
	if life == nil {
		life = ctx
	}
	rest = pushes{make(chan result, len(nodes)+1), len(nodes) + 1, untold}
	results := rest.results
	go func() {
		saving, cancel := context.WithTimeout(life, homeTimeout)
		defer cancel()
		results <- result{self, b.Save(saving)}
	}()
	for n := range nodes {
		go func() { results <- result{n.Name, b.push(life, b.endpoint(n), docs)} }()
	}
	var polls []*placement.Poll
	for _, m := range state.MapsInUse() {
		polls = append(polls, m.Poll())
	}
	cause := errors.New("no map names one")
	for {
		if rest.pending == 0 {
			return rest, fmt.Errorf("%w: documents are not yet on a majority of stores: %s", rpc.ErrUnavailable, cause.Error())
		}
		select {
		case r := <-results:
			if rest.note(r); r.err != nil {
				cause = fmt.Errorf("%s: %w", r.node, r.err)
			} else if len(polls) > 0 {
				if polls = slices.DeleteFunc(polls, func(p *placement.Poll) bool { return p.Count(r.node) }); len(polls) == 0 {
					return rest, nil
				}
			}
		case <-ctx.Done():
			return rest, fmt.Errorf("%w: publish documents: %w", rpc.ErrUnavailable, ctx.Err())
		}
	}
}

func (b *Board) push(ctx context.Context, to rpc.Endpoint, docs []metadata.Document) error {
	ctx, cancel := context.WithTimeout(ctx, homeTimeout)
	defer cancel()
	reply, err := pushCall.Call(ctx, to, docs)
	if err != nil || reply.Held && reply.Map <= b.mapInForce() {
		return err
	}
	// The node lacks something that they depend on, such as a credential, or this one lacks a map.
	if err := b.SyncWith(ctx, to); err != nil {
		return err
	}
	if reply, err = pushCall.Call(ctx, to, docs); err == nil && !reply.Held {
		return errors.New("it holds a document that contradicts them")
	}
	return err
}

func (b *Board) servePush(ctx context.Context, docs []metadata.Document) (pushReply, error) {
	in := b.takeFromPeer(docs, homeCaller(ctx))
	if err := b.Save(ctx); err != nil {
		return pushReply{}, fmt.Errorf("%w: save documents: %w", rpc.ErrUnavailable, err)
	}
	return pushReply{in.refused == nil, b.mapInForce()}, nil
}

// tellHome passes on what this store was the first at home to hear from a partner.
func (b *Board) tellHome(ctx context.Context) {
	for {
		posted := b.posted.Wait()
		if _, err := b.pushAll(ctx, b.takeNews(""), b.State()); err != nil {
			b.c.Log.Debug("a partner's documents are left to gossip", "error", err)
		}
		select {
		case <-posted:
		case <-ctx.Done():
			return
		}
	}
}

// gossip repairs what pushes missed. Each store asks one other at a time, so
// the work grows with the number of stores and not with its square.
func (b *Board) gossip(ctx context.Context) {
	b.catchUp(ctx)
	for host.Sleep(ctx, jitter(gossipEvery)) {
		if stores := b.otherStores(); len(stores) > 0 {
			if err := b.exchange(ctx, b.endpoint(stores[0]), peer{}, manner{}); err != nil {
				b.c.Log.Debug("gossip failed", "store", stores[0].Address, "error", err)
			}
		}
	}
}

// visitGateways reaches a gateway that cannot ask for itself, because it has
// restarted from a folder that names only stores that have since been replaced.
func (b *Board) visitGateways(ctx context.Context) {
	for host.Sleep(ctx, jitter(gossipEvery)) {
		m := b.State().Map(b.State().Home())
		// Each gateway gets about one visit a round, however many stores there are.
		if m == nil || rand.IntN(max(1, len(m.Stores))) >= len(m.Gateways) {
			continue
		}
		gateway := m.Gateways[rand.IntN(len(m.Gateways))]
		if err := b.exchange(ctx, b.endpoint(gateway), peer{gateway: true}, manner{}); err != nil {
			b.c.Log.Debug("gossip failed", "gateway", gateway.Name, "error", err)
		}
	}
}

// catchUp asks a few stores at once, again and again until one has answered.
func (b *Board) catchUp(ctx context.Context) {
	for wait := firstRetry; ; wait = min(2*wait, lastRetry) {
		stores := b.otherStores()
		stores = stores[:min(len(stores), witnesses)]
		results := make(chan error, len(stores))
		for _, store := range stores {
			go func() { results <- b.SyncWith(ctx, b.endpoint(store)) }()
		}
		answered := len(stores) == 0
		for range stores {
			answered = <-results == nil || answered
		}
		if answered || !host.Sleep(ctx, wait) {
			return
		}
	}
}

// follow keeps a gateway up to date. It moves to another store after each
// answer, so one that is cut off from the rest cannot keep it behind.
func (b *Board) follow(ctx context.Context) {
	for wait := firstRetry; ctx.Err() == nil; {
		stores := b.otherStores()
		if len(stores) > 0 && b.watch(ctx, b.endpoint(stores[0])) {
			wait = firstRetry
			continue
		}
		host.Sleep(ctx, wait)
		wait = min(2*wait, lastRetry)
	}
}

// watch waits for a store to differ, and reports whether the two then agree.
func (b *Board) watch(ctx context.Context, store rpc.Endpoint) bool {
	call, cancel := context.WithTimeout(ctx, watchHold+homeTimeout)
	defer cancel()
	theirs, err := watchCall.Call(call, store, b.sum())
	if err == nil && theirs != b.sum() {
		err = b.SyncWith(ctx, store)
	}
	return err == nil && theirs == b.sum()
}

// sum is of what stores and gateways exchange.
func (b *Board) sum() uint64 { return b.view(peer{gateway: true}).sum() }

func (b *Board) serveWatch(ctx context.Context, theirs uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, watchHold)
	defer cancel()
	if changed := b.Changed(); b.sum() == theirs {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return b.sum(), nil
}

// jitter returns between half and one and a half times d.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
