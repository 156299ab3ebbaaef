package machine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/testkit/faultclock"
)

// NodeFlag is the hidden flag of `entente up --dir D` that calls Serve.
const NodeFlag = "--as-node"

// nodeArgs starts a node. Serve reads the last of them.
func nodeArgs(dir Dir, network, name string, slot int) []string {
	return []string{"up", "--dir", string(dir), NodeFlag, fmt.Sprint(network, " ", name, " ", slot)}
}

// conditions are the faults that a node brings on itself. It reads each new set
// from its standard input.
type conditions struct {
	Unreachable []string
	DiskFull    bool
	Profile     string
}

// hooks apply the newest conditions inside a node's process.
type hooks struct{ now atomic.Pointer[conditions] }

// Serve runs a node with fault hooks, as a Machine's child.
func Serve(ctx context.Context, dir Dir, which string, summaries summarysync.Limits, setLinks func(ctx context.Context, up bool) error) error {
	var network, name string
	var slot uint
	if _, err := fmt.Sscan(which, &network, &name, &slot); err != nil || slot >= faultclock.Slots {
		return fmt.Errorf("%q is not a network, a node and a clock", which)
	}
	clocks, err := faultclock.Open(dir.clocks())
	if err != nil {
		return err
	}
	var h hooks
	input := json.NewDecoder(Parent())
	if err := h.hear(input, dir.profile(name)); err != nil {
		return fmt.Errorf("read conditions: %w", err)
	}
	go func() {
		for {
			if err := h.hear(input, dir.profile(name)); err != nil {
				fmt.Fprintln(os.Stderr, "lost the lab that started this node:", err)
				os.Exit(1)
			}
		}
	}()
	// A node keeps its bulk work within its share of the machine, but may borrow
	// idle cores, so that a request need not wait for one of its own.
	share := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(max(share, min(runtime.NumCPU(), 9*share/4)))
	var memory budget.Size
	if text := cmp.Or(os.Getenv(budget.Variable+"_"+network), os.Getenv(budget.Variable)); text != "" {
		if err := memory.UnmarshalText([]byte(text)); err != nil {
			return err
		}
	}
	return node.Serve(ctx, dir.Folder(network, name), memory, node.Hooks{
		Cores:     share,
		Clock:     clocks.Clock(int(slot)),
		WrapDisk:  func(d host.Disk) host.Disk { return fillableDisk{d, &h} },
		Dial:      h.dial,
		SetLinks:  setLinks,
		Summaries: summaries,
	})
}

func (h *hooks) hear(input *json.Decoder, profile string) error {
	next := new(conditions)
	if err := input.Decode(next); err != nil {
		return err
	}
	if before := h.now.Swap(next); next.Profile == "" {
		pprof.StopCPUProfile()
	} else if before == nil || before.Profile == "" {
		f, err := os.Create(profile + "." + next.Profile + ".pprof")
		if err != nil {
			return err
		}
		return pprof.StartCPUProfile(f)
	}
	return nil
}

type fillableDisk struct {
	host.Disk
	hooks *hooks
}

func (d fillableDisk) Create(name string) (host.File, error) {
	if d.hooks.now.Load().DiskFull {
		return nil, &os.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	f, err := d.Disk.Create(name)
	if err != nil {
		return nil, err
	}
	return fillableFile{f, d.hooks}, nil
}

type fillableFile struct {
	host.File
	hooks *hooks
}

// WriteAt on a full disk writes a part, as the kernel may.
func (f fillableFile) WriteAt(b []byte, at int64) (int, error) {
	if !f.hooks.now.Load().DiskFull {
		return f.File.WriteAt(b, at)
	}
	n, err := f.File.WriteAt(b[:len(b)/2], at)
	return n, errors.Join(err, syscall.ENOSPC)
}

// reach waits while an address is unreachable, and reports false if gone() came first.
func (h *hooks) reach(address string, gone func() bool) bool {
	for slices.Contains(h.now.Load().Unreachable, address) {
		if gone() {
			return false
		}
		time.Sleep(20 * time.Millisecond)
	}
	return true
}

func (h *hooks) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if !h.reach(address, func() bool { return ctx.Err() != nil }) {
		return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
	}
	c, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &stallingConn{Conn: c, hooks: h, address: address}, nil
}

// A stallingConn falls silent while its address is unreachable, and then goes
// on as TCP does. So a call may take effect and its answer be late or lost.
type stallingConn struct {
	net.Conn
	hooks   *hooks
	address string
	closed  atomic.Bool
}

func (c *stallingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.hooks.reach(c.address, c.closed.Load) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *stallingConn) Write(b []byte) (int, error) {
	if !c.hooks.reach(c.address, c.closed.Load) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

func (c *stallingConn) SetWriteDeadline(t time.Time) error {
	// TLS sets a deadline only to say goodbye, which must not wait for the cut to end.
	if !t.IsZero() && slices.Contains(c.hooks.now.Load().Unreachable, c.address) {
		c.closed.Store(true)
	}
	return c.Conn.SetWriteDeadline(t)
}

// NetConn lets a node ask the kernel about the connection.
func (c *stallingConn) NetConn() net.Conn { return c.Conn }

func (c *stallingConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}
