// Package peers is one store's view of the other stores of its network: which
// hold each partition, which are alive, and which are slow.
//
// A call goes through [Ask] or [Attend]. While it waits, its peer is watched: one
// that has gone quiet is pinged, and the call is broken off once the ping has been
// unanswered for as long as the caller's [GiveUp] allows. A [Scatter] builds on
// that, and has each of some partitions served by the first holder that answers.
// A writer that answers, but far more slowly than the rest, is ejected for a while.
// A duty that one store does for all falls to the [Table.First] that is fit for it.
//
// Invariants:
//
//   - All that is believed of a peer only steers work. No answer's correctness rests on it.
//   - A slow answer is no sign of death. Only an unanswered ping or a failed call is.
//   - A call that was broken off says nothing about its peer.
//   - A store never suspects itself, and its calls to itself use no network.
package peers

import (
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/rpc"
)

// FewStores is the size of network up to which writes arrive in few, large calls.
const FewStores = 5

// GridSide is that of the square in which many stores forward uploads to each other, or 0 if they are too few to gain by it.
func GridSide(stores int) int {
	if stores < 32 {
		return 0
	}
	return int(math.Ceil(math.Sqrt(float64(stores))))
}

// Config is what a Table needs from its store.
type Config struct {
	Self string
	// Context ends the calls that the table makes of its own accord.
	Context context.Context
	// Layout returns the maps in use.
	Layout func() Layout
	// Endpoint returns where a store is called.
	Endpoint func(name string) rpc.Endpoint
	// WriteInterval returns how long this store may leave a peer uncalled while it has writes for it.
	WriteInterval func(*Peer) time.Duration
	// Ejected is told when a writer has been found slow, so that what waits for it can go elsewhere.
	Ejected func(*Peer)
	// Failing, if set, reports whether this store's disk takes no writes.
	Failing func() bool
}

// A Table holds a store's peers. It is safe for concurrent use.
type Table struct {
	Config
	// Appends times this store's own appends, which it tells a peer that has ejected it.
	Appends Timing

	peers   sync.Map // name -> *Peer
	speeds  speeds
	awaited atomic.Int32 // the peers that have a prompt watcher
	pings   Timing       // of all peers
}

// Get returns the peer of a name.
func (t *Table) Get(name string) *Peer {
	p, ok := t.peers.Load(name)
	if !ok {
		fresh := &Peer{Name: name, table: t}
		fresh.prompt.peer, fresh.bulk.peer, fresh.bulk.bulk = fresh, fresh, true
		p, _ = t.peers.LoadOrStore(name, fresh)
	}
	return p.(*Peer)
}

// Register adds the calls that other stores' tables make.
func (t *Table) Register(home *http.ServeMux) {
	callPing.Handle(home, func(context.Context, struct{}) (pong, error) { return pong{t.Get(t.Self).Unfit()}, nil })
	callLag.Handle(home, FromStore(t.serveLag))
}

// Slack is added to the time between looks at a peer by whatever waits for all of
// them at once. At a fixed pace a large network would then do little but ping.
func (t *Table) Slack() time.Duration { return slackAmong(len(t.Layout().Now.Stores)) }

func slackAmong(peers int) time.Duration { return time.Duration(max(0, peers/4-1)) * lookEvery }

// slackNow is as much of the Slack as the load calls for. That is none while this store waits for
// few peers and its pings come back at once, so size alone does not delay the notice of a silent peer.
func (t *Table) slackNow() time.Duration {
	most := t.Slack()
	if most == 0 {
		return 0
	}
	return min(most, slackAmong(int(t.awaited.Load()))+4*t.pings.Recent())
}
