// Package lab runs whole networks for people and tests to try, each node its own
// process, and does harm to them on request. It founds them through the same
// code as the governance commands.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/faultclock"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/lab/ports"
	"example.org/entente/internal/testkit/linksim"
)

// Config says where a lab lives and what it runs. A directory that already holds
// a lab is resumed as it was founded, whatever Layout and Port say.
type Config struct {
	Layout
	Dir  string
	Port int // the first of a row of ports; 0 for any that are free
	Link linksim.Profile
	// Sites, if any, host the nodes in place of this machine.
	Sites []Site
}

// A Lab is a set of networks under one treaty.
type Lab struct {
	*Cluster
	Dir     string
	Resumed bool
	// Clocks are those of the nodes, if they run on this machine.
	Clocks *faultclock.File

	sites   []Site
	closers []func()

	mu      sync.Mutex
	profile linksim.Profile
	guests  int
}

// Open founds or resumes a lab. No node runs until Start, and its links are cut.
func Open(ctx context.Context, c Config) (_ *Lab, err error) {
	l := &Lab{sites: c.Sites, profile: c.Link}
	if l.Dir, err = filepath.Abs(c.Dir); err != nil {
		return nil, err
	}
	if err := c.Check(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			l.Close()
		}
	}()
	here, err := machine.Open(machine.Dir(l.Dir))
	if err != nil {
		return nil, err
	}
	if l.closers = append(l.closers, here.Close); c.Sites == nil {
		l.sites, l.Clocks = []Site{{here, loopback, c.Port}}, here.Clocks()
	}
	// Its presence says that the lab is ready.
	if err := os.Remove(filepath.Join(l.Dir, ClusterFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l.Cluster, err = readCluster(l.Dir, planFile)
	if l.Resumed = err == nil; errors.Is(err, fs.ErrNotExist) {
		err = l.create(ctx, c)
	} else if err == nil && c.Sites == nil && len(l.Nodes) > 0 {
		first, _ := netip.ParseAddrPort(l.Nodes[0].Outward) // any other address has no row
		l.closers = append(l.closers, ports.Reclaim(int(first.Port())))
	}
	if err != nil {
		return nil, err
	}
	l.locate()
	return l, each(l.sites, func(site int, _ Site) error { return l.declare(ctx, site) })
}

func (l *Lab) create(ctx context.Context, c Config) (err error) {
	if c.Sites == nil && c.Port == 0 {
		var release func()
		if l.sites[0].Port, release, err = ports.Reserve(c.Ports()); err != nil {
			return err
		}
		l.closers = append(l.closers, release)
	} else if c.Sites == nil {
		if err := ports.Free(c.Port, c.Ports()); err != nil {
			return err
		}
	}
	l.Cluster = c.place(l.sites)
	if err := l.found(); err != nil {
		return fmt.Errorf("found the networks: %w", err)
	}
	if err := each(l.Nodes, func(_ int, n Node) error { return l.install(ctx, n, n.Role == Store) }); err != nil {
		return err
	}
	return l.write(l.Dir, planFile)
}

// locate fills in the paths, which change if the directory is moved.
func (l *Lab) locate() {
	for i, n := range l.Nodes {
		l.Nodes[i].Dir = machine.Dir(l.Dir).Data(n.Name)
	}
	for name, n := range l.Networks {
		n.Folder = machine.Dir(l.Dir).Network(name)
		l.Networks[name] = n
	}
}

// install sends a node's folder to its site. Only a store that is new to its
// network is provisioned: any other empty store must refill before it counts.
func (l *Lab) install(ctx context.Context, n Node, provision bool) error {
	folder := host.Dir(machine.Dir(l.Dir).Folder(n.Network, n.Name))
	task := machine.Task{Verb: machine.Install, Network: n.Network, Store: provision, Files: map[string][]byte{}}
	names, err := folder.List()
	for _, name := range names {
		if err == nil {
			task.Files[name], err = host.ReadFile(folder, name)
		}
	}
	if err != nil {
		return err
	}
	return l.On(ctx, task, n)
}

func (l *Lab) declare(ctx context.Context, site int) error {
	for slot, n := range l.Nodes {
		if n.Site == site {
			if err := l.On(ctx, machine.Task{Verb: machine.Declare, Store: n.Role == Store, Network: n.Network, Slot: slot, Address: n.Address}, n); err != nil {
				return err
			}
		}
	}
	return l.wire(ctx, l.linksAt(site))
}

func (l *Lab) linksAt(site int) []Link {
	return slices.DeleteFunc(slices.Clone(l.Links), func(link Link) bool { return link.Site != site })
}

func (l *Lab) wire(ctx context.Context, links []Link) error {
	l.mu.Lock()
	profile := l.profile
	l.mu.Unlock()
	return l.Wire(ctx, profile, links...)
}

// Wire is Rewire for some links.
func (l *Lab) Wire(ctx context.Context, profile linksim.Profile, links ...Link) error {
	return each(links, func(_ int, link Link) error {
		return l.OnLinks(ctx, machine.Task{Verb: machine.Wire, Address: link.Entrance, Addresses: []string{link.Target}, Link: &profile}, link)
	})
}

// Rewire replaces every link with a cut one of another quality, whose count starts at zero.
func (l *Lab) Rewire(ctx context.Context, p linksim.Profile) error {
	l.mu.Lock()
	l.profile = p
	l.mu.Unlock()
	return l.wire(ctx, l.Links)
}

// Restore brings back a site that has restarted or been replaced, with its links up.
func (l *Lab) Restore(ctx context.Context, site int) error {
	nodes := slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return n.Site != site })
	if err := each(nodes, func(_ int, n Node) error { return l.install(ctx, n, false) }); err != nil {
		return err
	}
	if err := l.declare(ctx, site); err != nil {
		return err
	}
	return errors.Join(l.On(ctx, machine.Task{Verb: machine.Start}, nodes...),
		l.OnLinks(ctx, machine.Task{Verb: machine.Heal}, l.linksAt(site)...))
}

// Start runs nodes, and waits until the stores among them answer.
func (l *Lab) Start(ctx context.Context, nodes ...Node) error {
	if err := l.On(ctx, machine.Task{Verb: machine.Start}, nodes...); err != nil {
		return err
	}
	return each(nodes, func(_ int, n Node) error { return l.awaitReady(ctx, n) })
}

func (l *Lab) awaitReady(ctx context.Context, n Node) error {
	if n.Role != Store {
		return nil
	}
	// A starting store says to try again in a second. A client with time for that would wait one or two.
	access := l.Networks[n.Network].Access()
	access.URLs, access.Timeout = []string{n.URL}, 900*time.Millisecond
	c, err := client.New(access)
	if err != nil {
		return err
	}
	defer c.Close()
	for {
		var state struct{ Ready bool }
		if err = c.Node(ctx, &state); err == nil && state.Ready {
			// A store may hold its data before its network agrees on the time.
			if _, err = c.Time(ctx); err == nil {
				return nil
			}
		}
		if !host.Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("%s is not ready (see %s): %w", n.Name, machine.Dir(l.Dir).Log(n.Name), cmp.Or(err, ctx.Err()))
		}
	}
}

// On gives nodes the same task, all at once.
func (l *Lab) On(ctx context.Context, t machine.Task, nodes ...Node) error {
	return each(nodes, func(_ int, n Node) error { return l.do(ctx, n.Site, n.Name, t) })
}

// OnLinks gives links the same task, all at once.
func (l *Lab) OnLinks(ctx context.Context, t machine.Task, links ...Link) error {
	return each(links, func(_ int, link Link) error { return l.do(ctx, link.Site, link.Name, t) })
}

func (l *Lab) do(ctx context.Context, site int, name string, t machine.Task) error {
	t.Name = name
	_, err := l.sites[site].Do(ctx, t)
	return err
}

// Advance makes d pass at one instant for every node.
func (l *Lab) Advance(ctx context.Context, d time.Duration) error {
	everywhere := func(t machine.Task) error {
		return each(l.sites, func(site int, _ Site) error { return l.do(ctx, site, "", t) })
	}
	if len(l.sites) > 1 {
		if err := everywhere(machine.Task{Verb: machine.Hold}); err != nil {
			return err
		}
	}
	return everywhere(machine.Task{Verb: machine.Advance, Duration: d})
}

// Measure returns the state of every node and link on the sites that answer, and
// the sites that answer but have lost their nodes.
func (l *Lab) Measure(ctx context.Context) (all machine.Meter, blank []int, err error) {
	return l.meter(ctx, machine.Measure)
}

// Sample is Measure without the sizes of the disks. It leaves out a machine that is away.
func (l *Lab) Sample(ctx context.Context) machine.Meter {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	all, _, _ := l.meter(ctx, machine.Sample)
	return all
}

func (l *Lab) meter(ctx context.Context, verb machine.Verb) (all machine.Meter, blank []int, err error) {
	all = machine.Meter{Nodes: map[string]machine.Usage{}, Links: map[string]machine.LinkMeter{}}
	var mu sync.Mutex
	err = each(l.sites, func(i int, site Site) error {
		meter, err := site.Do(ctx, machine.Task{Verb: verb})
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(all.Nodes, meter.Nodes)
		maps.Copy(all.Links, meter.Links)
		if err == nil && len(meter.Nodes) == 0 {
			blank = append(blank, i)
		}
		return err
	})
	return all, blank, err
}

// Close stops everything that runs on this machine.
func (l *Lab) Close() {
	for _, stop := range slices.Backward(l.closers) {
		stop()
	}
	l.closers = nil
}

// each runs do for all items at once, and returns the first error.
func each[T any](items []T, do func(int, T) error) error {
	var all errgroup.Group
	for i, item := range items {
		all.Go(func() error { return do(i, item) })
	}
	return all.Wait()
}
