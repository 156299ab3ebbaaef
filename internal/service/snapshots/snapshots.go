// Package snapshots reads the note that the release before this one kept of how new a snapshot each source
// had loaded. For one that changed nothing, that is the only trace. Nothing adds to it any more.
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

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

const (
	fileName = "snapshots-1.json" // the number is its format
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
	AsOf      int64  `json:"as_of"` // Unix microseconds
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
		return m.held(l)
	})
}

// Of returns all that a feed's stores know of its loads. It needs a majority of them, as each load did.
func (m *Memory) Of(ctx context.Context, boot, issuer string) ([]Load, error) {
	l := Load{Boot: boot, Issuer: issuer, AsOf: record.NoReading}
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
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			var r reply
			if name == m.store.Identity.Node {
				r.loads, r.err = m.held(l)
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

func (m *Memory) held(l Load) (_ []Load, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.loads == nil {
		m.loads, err = m.read()
	}
	return slices.DeleteFunc(slices.Clone(m.loads), func(old Load) bool { return !old.sameFeed(l) }), err
}

// read returns what the file holds.
func (m *Memory) read() ([]Load, error) {
	loads := []Load{}
	text, err := host.ReadFile(m.store.Disk, fileName)
	if errors.Is(err, fs.ErrNotExist) {
		return loads, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: read %s: %w", rpc.ErrUnavailable, fileName, err)
	}
	if err := json.Unmarshal(text, &loads); err != nil {
		m.store.Log.Warn("the note of which snapshots have been loaded is damaged", "file", fileName, "error", err)
	}
	return loads, nil
}
