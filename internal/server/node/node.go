// Package node puts a store or a gateway together from its parts. New takes the
// clock, disk and network as given, so that a simulation runs the same nodes
// that Serve runs on a real machine.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/console"
	"example.org/entente/internal/server/httpapi"
	"example.org/entente/internal/service/backup"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Config is a node's identity and its machine.
type Config struct {
	Identity  *trust.Identity
	Documents []metadata.Document // those that it starts from
	Seeds     []string            // host:port of stores to ask besides those in the map
	Transport http.RoundTripper   // to the nodes of its own network
	Log       *slog.Logger

	// For a store.
	Clock   host.Clock
	Cores   int // a store's share of the machine; 0 for all of it
	Budget  *budget.Budget
	Disk    host.Disk
	Folder  host.Disk           // its own or its state directory, for MapsFile; may be nil
	Noted   []metadata.Document // in a MapsFile elsewhere
	Console console.Config
	DataDir string            // where Disk is, if on a file system
	Outside http.RoundTripper // to the receivers of webhooks; nil sends none
	// RepairAfter is how long another store may be dead before its partitions are given to others; 0 is the default.
	RepairAfter time.Duration
	// These let tests bring about at a small size what a storm does.
	Summaries     summarysync.Limits
	PictureLimits picture.Limits

	// For a gateway; see gateway.Config.
	Listener net.Listener
	Dial     func(ctx context.Context, address string) (net.Conn, error)
	Resolve  func(ctx context.Context, address string) ([]string, error)
	Targets  []gateway.Target
	Pool     int
}

// A Node is a store or a gateway. The parts of the other role are nil.
type Node struct {
	// Home serves the nodes of its own network. Whoever has proven the caller sets rpc.Caller.
	Home   http.Handler
	Board  *gossip.Board
	Alarms *alarm.Set

	Store   *store.Store
	Backups *backup.Service
	Keeper  *timekeeper.Keeper
	API     *httpapi.Server

	Gateway *gateway.Gateway

	fence *fence
	tasks []func(context.Context) error
}

// New opens a node, which does nothing of its own accord until Run.
func New(c Config) (*Node, error) {
	open := (*Node).openStore
	if c.Identity.Role == trust.RoleGateway {
		open = (*Node).openGateway
	}
	n := &Node{Alarms: alarm.New(c.Identity.Node, c.Log)}
	n.fence = &fence{self: c.Identity, state: func() *metadata.State { return n.Board.State() }}
	c.Transport, c.Outside = n.fence.home(c.Transport), n.fence.outside(c.Outside)
	n.run(n.Alarms.Run)
	if err := open(n, c); err != nil {
		return nil, fmt.Errorf("open %s %s: %w", c.Identity.Role, c.Identity.Node, err)
	}
	n.Home = rpc.OnlyFor(c.Identity.Node, n.fence.admits, n.refuseOtherVersions(n.Home))
	n.tasks = append(n.tasks, n.untilOutgrown)
	return n, nil
}

// Run runs the node until ctx ends, or until a part of it cannot go on.
func (n *Node) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range n.tasks {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

// run adds tasks that cannot fail.
func (n *Node) run(tasks ...func(context.Context)) {
	for _, task := range tasks {
		n.tasks = append(n.tasks, func(ctx context.Context) error {
			task(ctx)
			return nil
		})
	}
}

// follow calls apply now, and again whenever the charter changes.
func (n *Node) follow(apply func()) {
	changed := n.Board.Changed()
	apply()
	n.run(func(ctx context.Context) {
		for {
			select {
			case <-changed:
				changed = n.Board.Changed()
				apply()
			case <-ctx.Done():
				return
			}
		}
	})
}

// addresses returns where the nodes of one role are, by name. While partitions
// move, the nodes that they are leaving still count.
func addresses(s *metadata.State, role func(*placement.Map) []placement.Node) map[string]string {
	found := map[string]string{}
	for _, m := range s.MapsInUse() {
		for _, node := range role(m) {
			found[node.Name] = node.Address
		}
	}
	return found
}
