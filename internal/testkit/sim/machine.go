package sim

import (
	"context"
	"log/slog"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/envelope"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

// The ports of every machine.
const (
	homePort = "1"
	apiPort  = "2"
	linkPort = "3"
)

// A machine runs one node, and starts it again if it exits, as an init system would.
type machine struct {
	w        *world
	network  *network
	name     string
	clock    *clock
	ppm      int64 // the clock's drift when it is healthy
	disk     *memdisk.Disk
	syncTime time.Duration // of the disk when it is healthy

	// Guarded by w.mu.
	identity   *trust.Identity
	documents  []metadata.Document // as first copied to its folder
	targets    []gateway.Target
	down       int // faults that keep it from running
	paused     int
	diskPaused int
	away       *absence // since it stopped, if it is a store
	host       *memnet.Host
	cancel     context.CancelFunc
	node       *node.Node // nil until the process has opened
	exit       error      // of the last process that ended by itself
}

// start undoes one stop, and runs the node if that was the last.
func (m *machine) start() {
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	if m.down--; m.down > 0 || m.w.ctx.Err() != nil {
		return
	}
	if m.host != nil {
		m.host.Kill()
	}
	m.noteStart()
	h := m.w.net.Start(m.name, m.identity.Proof.Peer())
	ctx, cancel := context.WithCancel(m.w.ctx)
	m.host, m.cancel = h, cancel
	c := node.Config{
		Identity: m.identity, Documents: m.documents, Transport: h, Log: slog.New(whileAlive{alarmWatch{m.w.log.Handler(), m}, ctx}).With("node", m.name),
		Clock: lifeClock{m.clock, m.clock.Mono()}, Disk: m.disk.Mount(),
		Dial: h.Dial, Targets: m.targets, Pool: m.w.pool, Outside: m.w.outside,
		PictureLimits: m.w.runs, Summaries: m.w.summaries, RepairAfter: m.w.repairAfter,
	}
	if m.identity.Role == trust.RoleGateway {
		c.Listener = h.Listen()
	}
	m.applyPause()
	m.w.work.Go(func() {
		err := m.run(ctx, h, c)
		if ctx.Err() != nil {
			return
		}
		m.w.note("exit", "node", m.name, "error", err)
		m.w.mu.Lock()
		m.exit = err
		m.w.mu.Unlock()
		m.stop(false)
		m.w.sleep(time.Second)
		m.start()
	})
}

func (m *machine) run(ctx context.Context, h *memnet.Host, c node.Config) error {
	n, err := node.New(c)
	if err != nil {
		return err
	}
	home := n.Home
	if m.w.meddler != nil && n.Store != nil {
		home = envelope.Open(m.w.meddler(m, n))
	}
	h.Serve(homePort, home)
	if n.API != nil {
		h.Serve(apiPort, n.API)
	}
	m.w.mu.Lock()
	if ctx.Err() == nil {
		m.node = n
	}
	m.w.mu.Unlock()
	return n.Run(ctx)
}

// stop kills the process. With a power cut, its peers are not told until it
// starts again, and its disk forgets what was not synced.
func (m *machine) stop(powerCut bool) {
	m.noteLastEra()
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	m.down++
	m.noteStop()
	if m.node = nil; m.host == nil {
		return
	}
	if powerCut {
		m.host.Pause(true)
		m.disk.CutPower()
	} else {
		m.host.Kill()
		m.host.Pause(false)
		m.disk.Unmount()
	}
	m.cancel()
}

// pause holds the process's messages and syncs, or with -1 undoes one pause.
// Go cannot stop goroutines, so its timers go on firing.
func (m *machine) pause(by int) {
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	if m.paused += by; m.down == 0 {
		m.applyPause()
	}
}

// pauseDisk is pause for the syncs alone.
func (m *machine) pauseDisk(by int) {
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	if m.diskPaused += by; m.down == 0 {
		m.applyPause()
	}
}

func (m *machine) applyPause() {
	m.host.Pause(m.paused > 0)
	m.disk.Pause(m.paused > 0 || m.diskPaused > 0)
}

// running returns the node, or nil while it is down.
func (m *machine) running() *node.Node {
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	return m.node
}

func (m *machine) url() string { return "https://" + m.name + ":" + apiPort }

// whileAlive drops what the goroutines of a killed process log as they unwind.
type whileAlive struct {
	slog.Handler
	life context.Context
}

func (h whileAlive) Enabled(ctx context.Context, level slog.Level) bool {
	return h.life.Err() == nil && h.Handler.Enabled(ctx, level)
}

func (h whileAlive) WithAttrs(attrs []slog.Attr) slog.Handler {
	return whileAlive{h.Handler.WithAttrs(attrs), h.life}
}
