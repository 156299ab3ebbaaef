// Package machine runs one computer's share of a lab: node processes, their
// clocks and disks, and the links that leave from it. It knows nothing of networks.
package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/faultclock"
	"example.org/entente/internal/testkit/linksim"
	"example.org/entente/internal/tool/admin"
)

// A Dir is where a machine keeps everything.
type Dir string

// Network returns a network's folder. Only the machine that founded it has its root key.
func (d Dir) Network(name string) string { return filepath.Join(string(d), "networks", name) }

// Folder returns a node's folder, which holds its settings and keys.
func (d Dir) Folder(network, node string) string { return admin.NodeFolder(d.Network(network), node) }

// Data returns a node's data directory.
func (d Dir) Data(node string) string { return filepath.Join(string(d), "data", node) }

// Log returns the file that takes what a process prints.
func (d Dir) Log(name string) string { return filepath.Join(string(d), "logs", name+".log") }

func (d Dir) profile(node string) string  { return filepath.Join(string(d), "logs", node) }
func (d Dir) snapshot(node string) string { return filepath.Join(string(d), "snapshots", node) }
func (d Dir) clocks() string              { return filepath.Join(string(d), "clocks") }

// plainName matches what may become one element of a path.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// A Machine is the Host for this computer.
type Machine struct {
	dir      Dir
	lock     *os.File
	clocks   *faultclock.File
	advanced host.Signal
	stores   atomic.Int64 // how many are declared

	mu     sync.Mutex
	nodes  map[string]*process
	links  map[string]*linksim.Link
	closed bool
}

// Open takes sole charge of a directory, creating it if need be.
func Open(dir Dir) (*Machine, error) {
	if err := os.MkdirAll(filepath.Dir(dir.Log("any")), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(string(dir))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("%s is in use by another running lab: %w", dir, err)
	}
	clocks, err := faultclock.Create(dir.clocks())
	if err != nil {
		lock.Close()
		return nil, err
	}
	return &Machine{dir: dir, lock: lock, clocks: clocks, nodes: map[string]*process{}, links: map[string]*linksim.Link{}}, nil
}

// Clocks returns the clocks that the machine's nodes read.
func (m *Machine) Clocks() *faultclock.File { return m.clocks }

// Close stops every node and link.
func (m *Machine) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	m.clocks.Advance(0) // ends any hold
	var all sync.WaitGroup
	for _, p := range m.nodes {
		all.Go(p.retire)
	}
	for _, l := range m.links {
		all.Go(l.Close)
	}
	all.Wait()
	// A child that is being started has a copy of the lock, which Close alone would leave held.
	_ = unix.Flock(int(m.lock.Fd()), unix.LOCK_UN) // fails only after an earlier Close
	m.lock.Close()
}

// Do implements Host. It returns once the task has taken effect.
func (m *Machine) Do(ctx context.Context, t Task) (Meter, error) {
	switch t.Verb {
	case Measure, Sample:
		return m.measure(t.Verb == Measure), nil
	case Hold:
		m.clocks.Hold()
		return Meter{}, nil
	case Advance:
		m.clocks.Advance(t.Duration)
		m.advanced.Raise()
		return Meter{}, nil
	}
	if err := m.doNamed(ctx, t); err != nil {
		return Meter{}, fmt.Errorf("%s %s: %w", t.Verb, t.Name, err)
	}
	return Meter{}, nil
}

func (m *Machine) doNamed(ctx context.Context, t Task) error {
	for _, name := range []string{t.Name, cmp.Or(t.Network, t.Name), cmp.Or(t.Label, t.Name)} {
		if !plainName.MatchString(name) {
			return fmt.Errorf("%q is not a plain name", name)
		}
	}
	switch t.Verb {
	case Install:
		return install(m.dir, t)
	case Declare, Wire:
		return m.add(t)
	}
	m.mu.Lock()
	p, link := m.nodes[t.Name], m.links[t.Name]
	m.mu.Unlock()
	switch {
	case p != nil:
		return p.do(ctx, t)
	case link != nil && t.Verb == Cut:
		link.Cut()
	case link != nil && t.Verb == Silence:
		link.Silence(t.Side & 1)
	case link != nil && t.Verb == Spoil:
		link.Spoil(linksim.Flaw(t.Number))
	case link != nil && t.Verb == Heal:
		link.Heal()
	default:
		return errors.New("this machine has nothing of that name that can do it")
	}
	return nil
}

func (m *Machine) add(t Task) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.closed:
		return errors.New("the lab is stopping")
	case m.nodes[t.Name] != nil:
		return errors.New("the name is taken")
	case t.Verb == Declare && t.Slot >= 0 && t.Slot < faultclock.Slots:
		m.nodes[t.Name] = &process{machine: m, network: t.Network, name: t.Name, store: t.Store, slot: t.Slot, address: t.Address}
		if t.Store {
			m.stores.Add(1)
		}
	case t.Verb == Wire && t.Link != nil && len(t.Addresses) == 1:
		if old := m.links[t.Name]; old != nil {
			old.Close()
		}
		link := linksim.New(*t.Link)
		link.Cut()
		if _, err := link.Forward(linksim.A, t.Address, t.Addresses[0]); err != nil {
			return err
		}
		m.links[t.Name] = link
	default:
		return errors.New("the task is incomplete")
	}
	return nil
}

func (m *Machine) measure(disks bool) Meter {
	m.mu.Lock()
	nodes, links := maps.Clone(m.nodes), maps.Clone(m.links)
	m.mu.Unlock()
	meter := Meter{Nodes: map[string]Usage{}, Links: map[string]LinkMeter{}}
	for name, p := range nodes {
		u := p.usage()
		if disks {
			u.Disk = sizeOf(m.dir.Data(name))
		}
		meter.Nodes[name] = u
	}
	for name, l := range links {
		meter.Links[name] = LinkMeter{Up: l.Up(), Bytes: [2]int64{l.Bytes(linksim.A), l.Bytes(linksim.B)}}
	}
	return meter
}
