// Package memnet is a network in memory, for tests under testing/synctest. It
// carries byte streams, and HTTP calls straight to their handlers, over paths
// that can be slow, lossy or cut, between hosts that can be paused or killed.
//
// Senders never block, so a slow path has a queue of any depth.
package memnet

import (
	"context"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A Path is the quality of one direction between two hosts.
type Path struct {
	Delay, Jitter  time.Duration // each message takes Delay and up to Jitter more
	BytesPerSecond int64         // shared by all that use the path; 0 is no cap
	Fair           bool          // connections take turns at the cap, as TCP's do, in place of one queue
	MTU            int           // a stream stops at its first packet of more bytes, until the path takes those again; 0 is no limit
	Loss           float64       // the chance that a call's request, or its answer, is lost with an error
}

// A Cut is how a path is broken.
type Cut int

// The kinds of Cut.
const (
	Whole  Cut = iota // not cut
	Silent            // nothing arrives until the cut ends, and nobody is told
	Reset             // connections break, and new ones are refused
)

// A Net joins hosts, which it knows by the host part of an address.
type Net struct {
	seed    uint64
	quality func(from, to string) Path
	changed host.Signal
	work    sync.WaitGroup

	mu    sync.Mutex
	hosts map[string]*Host
	paths map[[2]string]*path
}

type path struct {
	Path
	cut       Cut
	resets    int
	busyUntil time.Time
	turns     []*pipe // those with bytes waiting for a fair path
	bytes     int64
	random    *rand.Rand // its own, so that traffic elsewhere does not change its draws
}

// New returns a network whose paths start as quality says.
func New(seed uint64, quality func(from, to string) Path) *Net {
	return &Net{seed: seed, quality: quality, hosts: map[string]*Host{}, paths: map[[2]string]*path{}}
}

// path finds a path. The caller holds n.mu.
func (n *Net) path(from, to string) *path {
	p := n.paths[[2]string{from, to}]
	if p == nil {
		name := fnv.New64()
		name.Write([]byte(from + " " + to))
		p = &path{Path: n.quality(from, to), random: rand.New(rand.NewPCG(n.seed, name.Sum64()))}
		n.paths[[2]string{from, to}] = p
	}
	return p
}

func (n *Net) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	n.changed.Raise()
}

// Set changes the quality of a path.
func (n *Net) Set(from, to string, quality Path) {
	n.change(func() { n.path(from, to).Path = quality })
}

// Cut breaks a path, or mends it.
func (n *Net) Cut(from, to string, cut Cut) {
	n.change(func() {
		p := n.path(from, to)
		if p.cut = cut; cut == Reset {
			p.resets++
			p.busyUntil = time.Time{}
		}
	})
}

// Bytes returns how much has been sent on a path. On a fair one, bytes count only once their turn has come.
func (n *Net) Bytes(from, to string) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.path(from, to).bytes
}

// Wait waits for the handlers of calls. Kill every host first.
func (n *Net) Wait() { n.work.Wait() }

// A Host is one life of one machine's process.
type Host struct {
	net  *Net
	name string
	peer rpc.Peer
	life context.Context
	kill context.CancelFunc

	// Guarded by net.mu.
	paused   bool
	handlers map[string]http.Handler // by port
	listener *listener
}

// Start adds a host, in place of any with that name. Handlers see it as peer.
func (n *Net) Start(name string, peer rpc.Peer) *Host {
	h := &Host{net: n, name: name, peer: peer, handlers: map[string]http.Handler{}}
	h.life, h.kill = context.WithCancel(context.Background())
	n.change(func() { n.hosts[name] = h })
	return h
}

// Pause holds all that the host sends and is sent, or lets it go.
func (h *Host) Pause(paused bool) { h.net.change(func() { h.paused = paused }) }

// Kill breaks the host's connections and refuses new ones.
func (h *Host) Kill() { h.net.change(h.kill) }

// at returns the host at an address, which may be dead, and the port.
func (n *Net) at(address string) (*Host, string) {
	name, port, _ := net.SplitHostPort(address) // no host has the name ""
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hosts[name], port
}
