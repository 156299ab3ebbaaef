package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/rpcmux"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/platform/socket"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/server/console"
)

// drainTime is how long clients' requests get to finish when a store is stopped.
const drainTime = 5 * time.Second

// Hooks let a test put faults into a real node. The zero value has none.
type Hooks struct {
	Cores int // a store's share of the machine, if it has neighbours
	Clock host.Clock
	// Summaries lets a small backlog be led by a summary.
	Summaries summarysync.Limits
	WrapDisk  func(host.Disk) host.Disk
	// Dial opens the connections to other nodes of the same network.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// SetLinks lets the console cut and heal the links between networks.
	SetLinks func(ctx context.Context, up bool) error
}

// Serve runs the node that a folder describes until ctx ends, within an amount of memory. It logs to standard error.
func Serve(ctx context.Context, folder string, memory budget.Size, hooks Hooks) error {
	setup, err := nodefolder.LoadNode(folder)
	if err != nil {
		return err
	}
	setup.Listen, setup.API, setup.Link = reachable(setup.Listen), reachable(setup.API), reachable(setup.Link)
	var n *Node
	gate, err := trust.NewGate(setup.Identity, func(p *trust.Proof) error { return n.Board.AdmitHome(p) })
	if err != nil {
		return err
	}
	dismissals, err := trust.NewGate(setup.Identity, func(p *trust.Proof) error { return n.Board.MayAsk(p) })
	if err != nil {
		return err
	}
	transport, hangUp := nodeTransport(setup.Role, gate, dismissals, hooks)
	defer hangUp()
	way := socket.WayOut{Proxy: http.ProxyFromEnvironment, Direct: gateway.DialTCP}
	c := Config{
		Identity: setup.Identity, Documents: setup.Documents, Seeds: setup.Seeds, RepairAfter: setup.RepairTime(),
		Transport: transport, Clock: hooks.Clock, Cores: hooks.Cores, Summaries: hooks.Summaries, Dial: way.Dial, Resolve: way.Resolve,
		Console: console.Config{Basemap: filepath.Join(folder, console.BasemapFile), SetLinks: hooks.SetLinks},
		Log:     slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", setup.Node),
	}
	if c.Clock == nil {
		c.Clock = uptime.Clock()
	}
	if setup.State != "" {
		if err := host.Dir(setup.StateDir(folder)).Make(); err != nil {
			return fmt.Errorf("state directory: %w", err)
		}
		// What it noted before it had one still counts.
		noted, err := notedMaps(host.Dir(folder))
		if err != nil {
			return err
		}
		c.Noted = noted
	}
	if setup.Role == trust.RoleStore {
		// A directory that has gone is a wiped disk, which the store refills.
		dir := setup.DataDir(folder)
		if err := host.Dir(dir).Make(); err != nil {
			return fmt.Errorf("data directory: %w", err)
		}
		lock, err := LockData(dir)
		if err != nil {
			return err
		}
		defer lock.Close()
		c.DataDir, c.Folder, c.Outside = dir, host.Dir(setup.StateDir(folder)), outsideTransport()
		if c.Disk = host.Dir(dir); hooks.WrapDisk != nil {
			c.Disk = hooks.WrapDisk(c.Disk)
		}
	}
	for _, p := range setup.Partners {
		c.Targets = append(c.Targets, gateway.Target(p))
	}
	if setup.Link != "" {
		if c.Listener, err = gateway.ListenTCP(ctx, setup.Link); err != nil {
			return fmt.Errorf("link: %w", err)
		}
		defer c.Listener.Close()
	}
	if setup.Role == trust.RoleStore {
		useHugePages()
		host.KeepGoroutines()
		c.Cores = cmp.Or(c.Cores, runtime.GOMAXPROCS(0))
		addSpareThreads(c.Cores)
	}
	if c.Budget, err = budget.New(memory); err != nil {
		return err
	}
	if err := c.Budget.Fits(); err != nil && setup.Role == trust.RoleStore {
		return err
	}
	c.Budget.Start(ctx)
	go schedlag.Watch(ctx)
	// A store listens only once it is open, so that callers meanwhile fail over at once.
	if n, err = New(c); err != nil {
		return err
	}
	if c.DataDir != "" {
		if err := gossip.Shield(c.DataDir); err != nil {
			c.Log.Warn("shield the documents from an older release", "error", err)
		}
	}
	return n.serve(ctx, folder, setup, gate, c.Log)
}

// addSpareThreads lets a single write run while packing, judging and uploads keep every core busy. Go would
// have it wait 10 ms behind each of them at every step, where the kernel soon runs a thread that wakes.
// A store that is held to fewer cores than it can see gets none: they would use up its quota and be stopped.
func addSpareThreads(cores int) {
	const spare = 3
	if cores > 1 && cores == runtime.NumCPU() {
		runtime.GOMAXPROCS(cores + spare)
	}
}

func (n *Node) serve(ctx context.Context, folder string, setup *nodefolder.Node, gate *trust.Gate, log *slog.Logger) error {
	handshakes, err := trust.NewGate(setup.Identity, n.Board.MayAsk)
	if err != nil {
		return err
	}
	home, err := net.Listen("tcp", setup.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	defer home.Close()
	public, err := n.listenForClients(ctx, folder, setup)
	if err != nil {
		return fmt.Errorf("api: %w", err)
	}

	// The node outlives ctx, for the requests that are in progress when it ends.
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	group, life := errgroup.WithContext(life)
	start := func(listener net.Listener, server *http.Server) {
		server.ErrorLog = serverLog(log)
		context.AfterFunc(life, func() { _ = server.Close() })
		group.Go(func() error {
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				return fmt.Errorf("serve %s: %w", listener.Addr(), err)
			}
			return nil
		})
	}
	calls := rpc.OnlyFor(setup.Node, n.fence.admits, n.Board.Retirements(rpcmux.Handler(life, gate, n.Home, log)))
	start(gate.Listener(home, handshakes.Config("")), &http.Server{Handler: calls, ReadHeaderTimeout: homeHandshake})
	if listener, handler, err := listenForProfiles(setup.StateDir(folder), setup.Debug); err != nil {
		log.Warn("no profiles", "error", err) // the folder may well be read-only
	} else {
		start(listener, &http.Server{Handler: handler, ReadHeaderTimeout: homeHandshake})
	}
	clients := &http.Server{}
	if public != nil {
		n.API.Attach(clients)
		start(public, clients)
	}
	group.Go(func() error { return n.Run(life) })
	log.Info("serving", "version", version.String(), "network", setup.Network, "role", setup.Role, "listen", setup.Listen, "api", setup.API, "link", setup.Link)

	select {
	case <-life.Done():
	case <-ctx.Done():
		log.Info("stopping", "why", context.Cause(ctx))
		draining, cancel := context.WithTimeout(life, drainTime)
		defer cancel()
		if clients.Shutdown(draining) != nil {
			log.Warn("broke off requests that were still in progress")
		}
	}
	stop()
	return group.Wait()
}

// listenForClients returns nil for a node with no public API.
func (n *Node) listenForClients(ctx context.Context, folder string, setup *nodefolder.Node) (net.Listener, error) {
	config, err := setup.APITLS(folder)
	if err != nil || setup.API == "" {
		return nil, err
	}
	// Thousands of devices sit idle on a store, so it probes them far less often than Go would.
	probes := net.KeepAliveConfig{Enable: true, Idle: 10 * time.Minute}
	listener, err := (&net.ListenConfig{KeepAliveConfig: probes}).Listen(ctx, "tcp", setup.API)
	if err != nil || config == nil {
		return listener, err
	}
	n.watchExpiry(config)
	return tls.NewListener(listener, config), nil
}

// Connect returns a transport with a node's identity, for a command that calls
// the running nodes of its network, and the charter as the node's folder has it.
func Connect(setup *nodefolder.Node) (http.RoundTripper, *metadata.State, error) {
	state, err := metadata.Build(setup.Identity.Anchor(), setup.Documents...)
	if err != nil {
		return nil, nil, err
	}
	gate, err := trust.NewGate(setup.Identity, state.AdmitHome)
	if err != nil {
		return nil, nil, err
	}
	fence := &fence{self: setup.Identity, state: func() *metadata.State { return state }}
	return fence.home(homeTransport(gate, Hooks{})), state, nil
}
