package route

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/schedlag"
)

// retry is the wait before asking again a gateway that did not answer.
const retry = 200 * time.Millisecond

// A Table follows the home gateways. Its methods may be called concurrently.
type Table struct {
	// Enclose, if it is set before the table is used, wraps the transport of every call to a partner.
	Enclose func(partner string, next http.RoundTripper) http.RoundTripper

	transport http.RoundTripper
	log       *slog.Logger
	changed   host.Signal
	listed    host.Signal
	stopped   func(since time.Time) time.Duration // see schedlag.Stopped

	mu        sync.Mutex
	addresses map[string]string
	alive     map[string]contact
}

// A contact is an unbroken run of answers from one gateway.
type contact struct {
	address string
	links   Links
	since   time.Time       // when it told of those
	ctx     context.Context // ends with the run
}

// New returns an empty table that calls gateways over the home transport.
func New(transport http.RoundTripper, log *slog.Logger) *Table {
	return &Table{transport: transport, log: log, stopped: schedlag.Stopped, alive: map[string]contact{}}
}

// SetGateways gives the host:port of each home gateway, by name.
func (t *Table) SetGateways(addresses map[string]string) {
	t.mu.Lock()
	t.addresses = addresses
	t.mu.Unlock()
	t.listed.Raise()
}

// Gateways returns the home gateways that have a live link to partner now, sorted.
func (t *Table) Gateways(partner string) []string { return t.inState(partner, Up) }

// AwaitRest waits while only some of the gateways that answer have a link to partner, until the first has had its own for patience.
// Links that return together are up within moments of each other, and callers that did not wait would all choose the first.
func (t *Table) AwaitRest(ctx context.Context, partner string, patience time.Duration) {
	for {
		changed, left, up := t.Changed(), patience, 0
		t.mu.Lock()
		for _, c := range t.alive {
			if c.links[partner] == Up {
				left, up = min(left, patience-time.Since(c.since)), up+1
			}
		}
		some := 0 < up && up < len(t.alive)
		t.mu.Unlock()
		if !some || left <= 0 || !host.Pause(ctx, left, changed) {
			return
		}
	}
}

// Link returns Up if any gateway reaches partner, and otherwise Paused or Down.
func (t *Table) Link(partner string) string {
	for _, state := range []string{Up, Paused} {
		if len(t.inState(partner, state)) > 0 {
			return state
		}
	}
	return Down
}

// Refusing returns the gateways that are refusing a second site of partner.
func (t *Table) Refusing(partner string) []string { return t.inState(CopyOf(partner), Down) }

// NotRefusing returns the others that answer.
func (t *Table) NotRefusing(partner string) []string { return t.inState(CopyOf(partner), "") }

// Faults returns what the gateways say is wrong with their links to partner, sorted.
func (t *Table) Faults(partner string) (faults []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, c := range t.alive {
		if state, ok := c.links[partner]; ok && state != Up && state != Paused {
			faults = append(faults, name+": "+state)
		}
	}
	slices.Sort(faults)
	return faults
}

func (t *Table) inState(partner, state string) (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, c := range t.alive {
		if c.links[partner] == state {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Changed returns a channel that is closed when Gateways or Link may next differ.
func (t *Table) Changed() <-chan struct{} { return t.changed.Wait() }

// Endpoint reaches the partner mux of a store of another network, through the
// named home gateway. An empty store means any live one. Calls end with an
// error when either gateway, the link or that store is found dead.
func (t *Table) Endpoint(gateway, partner, store string) rpc.Endpoint {
	var transport http.RoundTripper = through{t, gateway}
	if t.Enclose != nil {
		transport = t.Enclose(partner, transport)
	}
	return rpc.Endpoint{
		Transport: transport,
		URL:       "https://gateway" + Prefix + url.PathEscape(partner) + "/" + url.PathEscape(cmp.Or(store, AnyStore)),
	}
}

// Near reports whether a gateway has timed a round trip to a partner at under some bound.
func (t *Table) Near(ctx context.Context, gateway, partner string, bound time.Duration) bool {
	trip, err := RoundTrip.Call(ctx, rpc.Endpoint{Transport: through{t, gateway}, URL: "https://gateway"}, partner)
	return err == nil && trip > 0 && trip < bound
}

// LightHeader tells home's own gateway that a fetch takes so little of its link that it need neither wait for others nor hold them back.
const LightHeader = "Entente-Light"

type lightKey struct{}

// Lightly returns a context whose calls have LightHeader.
func Lightly(ctx context.Context) context.Context { return context.WithValue(ctx, lightKey{}, true) }

type through struct {
	table   *Table
	gateway string
}

func (th through) RoundTrip(r *http.Request) (*http.Response, error) {
	th.table.mu.Lock()
	c, ok := th.table.alive[th.gateway]
	th.table.mu.Unlock()
	if !ok {
		return nil, fmt.Errorf("%w: gateway %s does not answer", rpc.ErrUnavailable, th.gateway)
	}
	r = r.Clone(r.Context())
	r.URL.Host, r.Host = c.address, ""
	if r.Context().Value(lightKey{}) != nil {
		r.Header.Set(LightHeader, "1")
	}
	return RoundTripWithin(c.ctx, th.table.transport, r)
}

// Run follows the gateways until ctx ends.
func (t *Table) Run(ctx context.Context) {
	type gateway struct{ name, address string }
	var wg sync.WaitGroup
	defer wg.Wait()
	following := map[gateway]context.CancelFunc{}
	for {
		listed := t.listed.Wait()
		t.mu.Lock()
		addresses := t.addresses
		t.mu.Unlock()
		for g, stop := range following {
			if addresses[g.name] != g.address {
				stop()
				delete(following, g)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(addresses)) {
			if g := (gateway{name, addresses[name]}); following[g] == nil {
				ctx, stop := context.WithCancel(ctx)
				following[g] = stop
				wg.Go(func() {
					for ctx.Err() == nil {
						t.follow(ctx, g.name, g.address)
						host.Sleep(ctx, retry)
					}
				})
			}
		}
		select {
		case <-listed:
		case <-ctx.Done():
			return
		}
	}
}

// follow watches one gateway until it fails to answer.
func (t *Table) follow(ctx context.Context, name, address string) {
	run, end := context.WithCancelCause(ctx)
	defer end(fmt.Errorf("%w: gateway %s stopped answering", rpc.ErrUnavailable, name))
	to := rpc.At(t.transport, name, address)
	// No gateway has these links, so the first answer comes at once.
	known := Links{"": Down}
	for excused := false; ; {
		// Giving up on a gateway breaks every call through it. With many gateways,
		// a dead one costs less than a busy store that keeps dropping live ones.
		t.mu.Lock()
		patience := Patience * time.Duration(max(1, len(t.addresses)/4))
		t.mu.Unlock()
		call, cancel := context.WithTimeout(ctx, patience)
		asked := time.Now()
		links, err := Watch.Call(call, to, known)
		cancel()
		// A short stop of this process's own is not held against the gateway, unless the next call fails too.
		// After a long one, what has waited for this store is a backlog like that of a cut.
		const short = 5 * time.Second
		stopped := t.stopped(asked)
		if excused = err != nil && !excused && 0 < stopped && stopped < short; excused {
			continue
		}
		if err != nil {
			if t.forget(run, name) && ctx.Err() == nil {
				t.log.Warn("gateway stopped answering", "gateway", name, "error", err)
			}
			return
		}
		if !maps.Equal(links, known) {
			known = links
			t.mu.Lock()
			t.alive[name] = contact{address, links, time.Now(), run}
			t.mu.Unlock()
			t.changed.Raise()
		}
	}
}

// forget drops a gateway if run is still its current contact.
func (t *Table) forget(run context.Context, name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.alive[name].ctx != run {
		return false
	}
	delete(t.alive, name)
	t.changed.Raise()
	return true
}
