// Package snapshots remembers how new a snapshot each source has loaded of each
// feed. One that changes nothing adds no report, and this is its only trace.
package snapshots

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"time"

	"entente/internal/host"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/store"
	"entente/internal/trust"
)

const (
	fileName = "snapshots-1.json" // the number is its format
	// maxLoads bounds a store's memory. Those that were heard of longest ago are forgotten.
	maxLoads = 4096
	// askTimeout is how long a silent store holds an import up.
	askTimeout = 2 * time.Second
)

// A Load says that a source has loaded a snapshot of a feed.
type Load struct {
	Boot      string `json:"boot"`
	Issuer    string `json:"issuer"`
	Source    string `json:"source"`
	Authority string `json:"authority"`
	Level     string `json:"level"`
	AsOf      int64  `json:"as_of"` // Unix microseconds; record.NoReading only asks
}

func (l Load) sameFeed(m Load) bool { return l.Boot == m.Boot && l.Issuer == m.Issuer }

const callExchange rpc.Method[Load, []Load] = "snapshots/exchange"

// A Memory is one store's share of the loads.
type Memory struct {
	store *store.Store

	mu    sync.Mutex
	loads []Load // nil until the file has been read
}

// New returns a store's Memory.
func New(s *store.Store) *Memory { return &Memory{store: s} }

// Register adds the call that other stores make.
func (m *Memory) Register(home *http.ServeMux) {
	callExchange.Handle(home, func(ctx context.Context, l Load) ([]Load, error) {
		if rpc.Caller(ctx).Role != trust.RoleStore {
			return nil, fmt.Errorf("%w: only a store may ask about snapshots", rpc.ErrForbidden)
		}
		return m.exchange(l)
	})
}

// Exchange tells a feed's stores of a load, and returns all that they know of that feed.
// It needs a majority of them, as a report does, so that it meets every earlier load.
func (m *Memory) Exchange(ctx context.Context, l Load) ([]Load, error) {
	layout := m.store.Board.State().Map(m.store.Identity.Network)
	if layout == nil {
		return nil, fmt.Errorf("%w: this store has no map yet", rpc.ErrUnavailable)
	}
	type reply struct {
		loads []Load
		err   error
	}
	names := layout.Replicas(record.PartitionOf(l.Boot))
	replies := make(chan reply, len(names))
	for _, name := range names {
		node, _ := layout.Store(name) // a map's replicas are its own stores
		go func() {
			// The last store is still told after the others have answered.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
			defer cancel()
			var r reply
			if name == m.store.Identity.Node {
				r.loads, r.err = m.exchange(l)
			} else {
				r.loads, r.err = callExchange.Call(ctx, rpc.At(m.store.Transport, node.Name, node.Address), l)
			}
			replies <- r
		}()
	}
	var all []Load
	var failures []error
	for heard := 0; heard <= len(names)/2; {
		if r := <-replies; r.err == nil {
			all, heard = append(all, r.loads...), heard+1
		} else if failures = append(failures, r.err); 2*len(failures) >= len(names) {
			return nil, fmt.Errorf("%w: too few of the feed's stores answered: %s", rpc.ErrUnavailable, errors.Join(failures...).Error())
		}
	}
	return all, nil
}

func (m *Memory) exchange(l Load) ([]Load, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.loads == nil {
		m.loads = m.read()
	}
	mine := func(old Load) bool { return old.sameFeed(l) && old.Source == l.Source }
	if i := slices.IndexFunc(m.loads, mine); l.AsOf != record.NoReading && (i < 0 || m.loads[i].AsOf < l.AsOf) {
		next := append(slices.DeleteFunc(slices.Clone(m.loads), mine), l)
		next = next[max(0, len(next)-maxLoads):]
		text, _ := json.Marshal(next) // text and numbers always encode
		if err := host.WriteFile(m.store.Disk, fileName, text); err != nil {
			return nil, fmt.Errorf("save %s: %w", fileName, err)
		}
		m.loads = next
	}
	return slices.DeleteFunc(slices.Clone(m.loads), func(old Load) bool { return !old.sameFeed(l) }), nil
}

// read returns what the file holds. Each feed's next load mends a damaged one.
func (m *Memory) read() []Load {
	loads := []Load{}
	text, err := host.ReadFile(m.store.Disk, fileName)
	if err == nil {
		err = json.Unmarshal(text, &loads)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.store.Log.Warn("cannot read which snapshots have been loaded", "file", fileName, "error", err)
	}
	return loads
}
