// Package memcluster runs one network's stores in a test, on simulated time, disks and connections.
package memcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// A Cluster is the network "norvale", under the example treaty, with three replicas of each partition.
type Cluster struct {
	*testing.T
	Founded *admin.Network
	Net     *memnet.Net
	Stores  []*Machine
	outside http.RoundTripper
	named   int
}

// A Machine is one store. Its Node is that of its latest start.
type Machine struct {
	*node.Node
	Name string
	Disk *memdisk.Disk
	Host *memnet.Host
	Stop func() // kills it; nil while it is down

	refuses atomic.Pointer[func(to, method string) bool]
}

// Refuse makes some of the store's calls fail, by their callee and method. Nil lets them all through.
func (m *Machine) Refuse(which func(to, method string) bool) { m.refuses.Store(&which) }

type filtered struct {
	from *Machine
	host *memnet.Host
}

func (f filtered) RoundTrip(r *http.Request) (*http.Response, error) {
	if refuses := f.from.refuses.Load(); refuses != nil && *refuses != nil && (*refuses)(r.URL.Hostname(), r.URL.Path) {
		return nil, syscall.ECONNRESET
	}
	return f.host.RoundTrip(r)
}

// Run starts some stores, and calls test once they are ready. It runs in parallel with other tests.
func Run(t *testing.T, stores int, test func(*Cluster)) { RunReaching(t, stores, nil, test) }

// RunReaching is Run for stores that can reach the receivers of webhooks.
func RunReaching(t *testing.T, stores int, outside http.RoundTripper, test func(*Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{T: t, outside: outside, Net: memnet.New(1, func(string, string) memnet.Path { return memnet.Path{Delay: 200 * time.Microsecond} })}
		var specs []admin.Spec
		for range stores {
			specs = append(specs, c.provision())
		}
		var err error
		c.Founded, err = admin.New("norvale", 3, specs...)
		c.Check(err)
		c.Check(admin.Agree(nil, c.Founded))
		defer func() {
			for _, m := range c.Stores {
				if m.Stop != nil {
					m.Stop()
				}
			}
			c.Net.Wait()
			time.Sleep(time.Minute) // for calls that outlive their callers
		}()
		for _, m := range c.Stores {
			c.Start(m)
		}
		c.AwaitReady()
		test(c)
	})
}

// provision adds a machine with a new disk.
func (c *Cluster) provision() admin.Spec {
	m := &Machine{Name: fmt.Sprint("store-", c.named), Disk: memdisk.New(1, time.Millisecond)}
	c.Check(store.Provision(m.Disk.Mount()))
	c.Stores, c.named = append(c.Stores, m), c.named+1
	return admin.Spec{Name: m.Name, Role: trust.RoleStore, Address: m.Name + ":1", URL: "https://" + m.Name + ":2"}
}

// Replace moves a store's partitions to a new one, and then does away with it. It may be down.
func (c *Cluster) Replace(old *Machine) {
	c.Stores = slices.DeleteFunc(slices.Clone(c.Stores), func(m *Machine) bool { return m == old })
	c.Check(c.Founded.Add(c.Stores[0].Board.State().Documents()...))
	added := c.provision()
	c.Check(c.Founded.Change(admin.Change{Add: []admin.Spec{added}, Drain: []string{old.Name}}))
	c.Founded.Nodes[added.Name].Documents = c.Founded.State.Documents()
	c.Start(c.Stores[len(c.Stores)-1])
	if old.Stop != nil {
		defer old.Stop()
	}
	c.AwaitReady()
}

// Start starts a store that is down.
func (c *Cluster) Start(m *Machine) {
	files := c.Founded.Nodes[m.Name]
	h := c.Net.Start(m.Name, files.Identity.Proof.Peer())
	running, err := node.New(node.Config{
		Identity: files.Identity, Documents: files.Documents, Transport: filtered{m, h}, Log: slog.New(slog.DiscardHandler),
		Clock: host.SystemClock(), Disk: m.Disk.Mount(), Outside: c.outside,
	})
	c.Check(err)
	h.Serve("1", running.Home)
	ctx, cancel := context.WithCancel(c.Context())
	ended := make(chan error, 1)
	go func() { ended <- running.Run(ctx) }()
	m.Node, m.Host, m.Stop = running, h, func() {
		h.Kill()
		cancel()
		if err := <-ended; err != nil && !errors.Is(err, context.Canceled) {
			c.Errorf("%s ended with %v", m.Name, err)
		}
		m.Disk.Unmount()
		m.Stop = nil
	}
}

// AwaitReady waits until every store is ready under the latest map alone.
func (c *Cluster) AwaitReady() {
	unready := func(m *Machine) bool {
		maps := m.Board.State().MapsInUse()
		return len(maps) != 1 || maps[0].ID != c.Founded.State.LatestMap().ID || !m.Store.Ready()
	}
	for began := time.Now(); slices.ContainsFunc(c.Stores, unready); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			c.Fatal("the stores are not ready")
		}
	}
}

// Check ends the test if err is not nil.
func (c *Cluster) Check(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}
