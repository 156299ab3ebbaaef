package gossip

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

const (
	roundTrip = 600 * time.Millisecond
	// callOverhead is a generous figure for the HTTP and TLS bytes around one call.
	callOverhead = 300
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A world is whole networks of boards, with stand-ins for the gateways' links.
type world struct {
	t        *testing.T
	networks map[string]*admin.Network
	stores   int

	mu       sync.Mutex
	nodes    map[string]*node
	links    map[string]route.Links
	relinked host.Signal
	traffic  []byte

	homeCalls, linkCalls, linkBytes atomic.Int64
}

type node struct {
	*Board
	id            *trust.Identity
	disk          *disk
	home, partner *http.ServeMux
	stop          func() // nil once stopped
}

// A disk can be made full.
type disk struct {
	host.Dir
	full atomic.Bool
}

type diskFile struct {
	host.File
	disk *disk
}

func (d *disk) Create(name string) (host.File, error) {
	f, err := d.Dir.Create(name)
	return diskFile{f, d}, err
}

func (f diskFile) WriteAt(p []byte, at int64) (int, error) {
	if f.disk.full.Load() {
		n, _ := f.File.WriteAt(p[:len(p)/2], at)
		return n, errors.New("no space left")
	}
	return f.File.WriteAt(p, at)
}

func newNetwork(name string, stores int) *admin.Network {
	specs := []admin.Spec{{Name: name + "-g", Role: trust.RoleGateway, Address: name + "-g:1"}}
	for i := range stores {
		node := fmt.Sprintf("%s-s%d", name, i)
		specs = append(specs, admin.Spec{Name: node, Role: trust.RoleStore, Address: node + ":1"})
	}
	return must(admin.New(name, 3, specs...))
}

func inWorld(t *testing.T, stores int, names []string, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, stores: stores, networks: map[string]*admin.Network{}, nodes: map[string]*node{}, links: map[string]route.Links{}}
		var all []*admin.Network
		for _, name := range names {
			w.networks[name] = newNetwork(name, stores)
			all = append(all, w.networks[name])
		}
		check(admin.Agree(nil, all...))
		defer func() {
			for name := range w.nodes {
				w.stop(name)
			}
			time.Sleep(time.Minute) // for calls in flight
		}()
		for _, n := range all {
			for name := range n.Nodes {
				w.start(name)
			}
		}
		time.Sleep(5 * time.Second)
		test(w)
	})
}

func (w *world) start(name string) {
	network, _, _ := strings.Cut(name, "-")
	first := w.networks[network].Nodes[name]
	n := &node{id: first.Identity, disk: &disk{Dir: host.Dir(w.t.TempDir())}, home: http.NewServeMux(), partner: http.NewServeMux()}
	if old := w.nodes[name]; old != nil {
		n.disk = old.disk
	}
	c := Config{Identity: n.id, Documents: first.Documents, Transport: w, Log: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	if n.id.Role == trust.RoleStore {
		c.Disk, c.Routes = n.disk, route.New(w, c.Log)
		c.Routes.SetGateways(map[string]string{network + "-g": network + "-g:1"})
		wg.Go(func() { c.Routes.Run(ctx) })
	} else {
		route.Watch.Handle(n.home, func(_ context.Context, known route.Links) (route.Links, error) { return w.watch(network, known), nil })
		n.home.HandleFunc(route.Prefix+"{partner}/{store}/{call...}", func(out http.ResponseWriter, r *http.Request) { w.forward(network, out, r) })
	}
	n.Board = must(Open(c))
	n.Register(n.home, n.partner)
	n.stop = func() { cancel(); wg.Wait() }
	w.mu.Lock()
	w.nodes[name] = n
	w.mu.Unlock()
	wg.Go(func() { n.Run(ctx) })
}

func (w *world) stop(name string) {
	w.mu.Lock()
	stop := w.nodes[name].stop
	w.nodes[name].stop = nil
	w.mu.Unlock()
	if stop != nil {
		stop()
	}
}

func (w *world) running(name string) *node {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := w.nodes[name]; n != nil && n.stop != nil {
		return n
	}
	return nil
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	n := w.running(r.URL.Hostname())
	if n == nil {
		return nil, errors.New("connection refused")
	}
	if strings.Contains(r.URL.Path, string(exchangeCall)) {
		w.homeCalls.Add(1)
	}
	out := httptest.NewRecorder()
	n.home.ServeHTTP(out, r)
	return out.Result(), r.Context().Err()
}

func (w *world) link(a, b string) {
	w.mu.Lock()
	for _, ends := range [][2]string{{a, b}, {b, a}} {
		links := route.Links{ends[1]: route.Up}
		maps.Copy(links, w.links[ends[0]])
		w.links[ends[0]] = links
	}
	w.mu.Unlock()
	w.relinked.Raise()
}

func (w *world) watch(network string, known route.Links) route.Links {
	links := func() route.Links {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.links[network]
	}
	if changed := w.relinked.Wait(); maps.Equal(links(), known) {
		select {
		case <-changed:
		case <-time.After(route.Hold):
		}
	}
	return links()
}

func (w *world) forward(from string, out http.ResponseWriter, r *http.Request) {
	body := must(io.ReadAll(r.Body))
	time.Sleep(roundTrip / 2)
	answer := httptest.NewRecorder()
	var n *node
	for _, i := range rand.Perm(w.stores) {
		n = cmp.Or(n, w.running(fmt.Sprintf("%s-s%d", r.PathValue("partner"), i)))
	}
	if n == nil {
		rpc.WriteError(out, rpc.ErrUnavailable)
		return
	}
	ctx := rpc.WithCaller(r.Context(), rpc.Peer{Network: from})
	n.partner.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, "/"+r.PathValue("call"), bytes.NewReader(body)))
	w.linkCalls.Add(1)
	w.linkBytes.Add(int64(len(body) + answer.Body.Len() + callOverhead))
	w.mu.Lock()
	w.traffic = append(append(w.traffic, body...), answer.Body.Bytes()...)
	w.mu.Unlock()
	time.Sleep(roundTrip / 2)
	out.WriteHeader(answer.Code)
	must(answer.Body.WriteTo(out))
}

func (w *world) crossed(doc metadata.Document) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return bytes.Contains(w.traffic, doc)
}

// await lets simulated time pass, and then wants the document on these nodes, or on all.
func (w *world) await(d time.Duration, doc metadata.Document, names ...string) {
	w.t.Helper()
	time.Sleep(d)
	synctest.Wait()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(w.nodes))
	}
	for _, name := range names {
		if !w.nodes[name].State().Has(doc.ID()) {
			w.t.Fatalf("%s lacks the document after %v", name, d)
		}
	}
}
