package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
)

// A store passes a call about one thing to the first replica of its partition. A client can go there itself,
// but needs a connection to each store for that, and opening one costs far more than the hop that it saves.
// So only a client that is busy enough to keep them all in use does so. A wrong route only costs the hop.
const (
	busyCalls  = 2 // for each store, within coldAfter
	routesLast = time.Minute
)

// Partitions says which stores hold each partition.
type Partitions = apitypes.Partitions

// Partitions returns the network's present map.
func (c *Client) Partitions(ctx context.Context) (*Partitions, error) {
	return get[Partitions](ctx, c, "/v1/partitions", nil)
}

// routes is what the clients of one process know of the map.
type routes struct {
	replicas atomic.Pointer[[record.Partitions][]*store] // with nil for a store that they do not know
	asked    atomic.Pointer[time.Time]
}

// A callRate counts a client's calls about one partition each.
type callRate struct {
	mu          sync.Mutex
	since       time.Time
	now, before int // since then, and in the period before
}

// add counts one more, and returns about how many there have been within coldAfter.
func (r *callRate) add() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if age := time.Since(r.since); age > 2*coldAfter {
		r.since, r.now, r.before = time.Now(), 0, 0
	} else if age > coldAfter {
		r.since, r.now, r.before = time.Now(), 0, r.now
	}
	r.now++
	return max(r.now, r.before)
}

// route returns the store to try before the favourite, if any.
func (c *Client) route(p record.Partition, write bool) *store {
	stores := len(*c.stores.Load())
	if stores <= fewStores || c.rate.add() < busyCalls*stores {
		return nil
	}
	if asked := c.routes.asked.Load(); (asked == nil || time.Since(*asked) > routesLast) && c.routes.asked.CompareAndSwap(asked, new(time.Now())) {
		go c.learnRoutes()
	}
	all := c.routes.replicas.Load()
	if all == nil || len(all[p]) == 0 {
		return nil
	}
	// A read goes where the favourite would send it, so that it shows no less of other networks.
	if first := all[p][0]; first != nil && !first.shunned.Load() && !first.slow.Load() {
		if write || !slices.Contains(all[p], c.pick(nil)) {
			return first
		}
	} else if first != nil {
		c.reconsider(first)
	}
	return nil
}

// routeBatch is route for a batch, if all of it is in one partition.
func (c *Client) routeBatch(b *Batch) *store {
	if len(b.Observations) == 0 {
		return nil
	}
	p := record.PartitionOf(b.Observations[0].Thing)
	for i := range b.Observations {
		if record.PartitionOf(b.Observations[i].Thing) != p {
			return nil
		}
	}
	return c.route(p, true)
}

// learnRoutes adds no store to those that the client knows: it may not be able to reach the others.
func (c *Client) learnRoutes() {
	told, err := c.Partitions(context.Background())
	if err != nil || len(told.Replicas) != record.Partitions {
		return
	}
	known := map[string]*store{}
	for _, s := range *c.stores.Load() {
		known[s.url.String()] = s
	}
	stores := map[int]*store{}
	for i, text := range told.URLs {
		if u, err := parseURL(text); err == nil {
			stores[i] = known[u.String()]
		}
	}
	var all [record.Partitions][]*store
	for p, replicas := range told.Replicas {
		for _, i := range replicas {
			all[p] = append(all[p], stores[i])
		}
	}
	c.routes.replicas.Store(&all)
}

// getAbout is get for a read of one thing.
func getAbout[Out any](ctx context.Context, c *Client, path string, query url.Values) (*Out, error) {
	route := c.route(record.PartitionOf(query.Get("thing")), false)
	return callJSON[Out](ctx, c, &request{method: http.MethodGet, path: path, query: query, route: route})
}
