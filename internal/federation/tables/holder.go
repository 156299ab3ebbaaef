package tables

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// memory is what a store may spend on keeping tables, and as much again on making one.
const memory = 384 << 20

// A Holder is one store's tables. One of an exporter's stores makes a table, and one
// of an importer's fetches it. Their Holders pass it on to those of their peers.
type Holder struct {
	Cache
	Peers  *peers.Table
	Budget *budget.Budget
	Log    *slog.Logger

	copying singleflight.Group
}

// NewHolder returns a Holder with no tables.
func NewHolder(home *peers.Table, b *budget.Budget, log *slog.Logger) *Holder {
	return &Holder{Cache: Cache{Limit: int(b.Scale(memory))}, Peers: home, Budget: b, Log: log}
}

// Register adds the calls that home stores may make.
func (h *Holder) Register(home *http.ServeMux) {
	callTable.Handle(home, h.serve)
	callCopyTable.Handle(home, peers.FromStore(h.serveCopy))
}

// callTable streams a table from a home store that has it.
const callTable rpc.Stream[Key] = "store/table"

// ErrNotHeld means that the caller should do without the table.
var ErrNotHeld = fmt.Errorf("%w: no such table of sources is held", rpc.ErrRefused)

func (h *Holder) serve(ctx context.Context, key Key, w io.Writer) error {
	if err := peers.RequireStore(ctx); err != nil {
		return err
	}
	t := h.Get(key)
	if t == nil {
		return ErrNotHeld
	}
	_, err := w.Write(t.Packed)
	return err
}

// Obtain returns a table that this store has, or else copies it from a peer: the holder or, should that have lost it, a few others.
func (h *Holder) Obtain(key Key, holder string) (*Table, error) {
	const others = 3
	if t := h.Get(key); t != nil {
		return t, nil
	}
	t, err, _ := h.copying.Do(fmt.Sprint(key), func() (any, error) {
		l, names := h.Peers.Layout(), []string{holder}
		for _, node := range l.Now.Stores[:min(others, len(l.Now.Stores))] {
			names = append(names, node.Name)
		}
		for _, name := range names {
			if name == h.Peers.Self || l.Address(name) == "" || h.Peers.Get(name).Dead() {
				continue
			}
			if packed, err := h.copyFrom(key, h.Peers.Get(name)); err == nil {
				return h.Keep(key, packed)
			}
		}
		return nil, ErrNotHeld
	})
	if err != nil {
		h.Log.Debug("copy a table of sources", "origin", key.Origin, "error", err)
		return nil, ErrNotHeld
	}
	return t.(*Table), nil
}

func (h *Holder) copyFrom(key Key, from *peers.Peer) ([]byte, error) {
	ctx, watchdog := host.NewWatchdog(h.Peers.Context, peers.CallTimeout/2)
	defer watchdog.Stop()
	stream, err := callTable.Open(ctx, from.Endpoint(), key)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return io.ReadAll(io.LimitReader(watchdog.Watch(stream), int64(key.Name.Size)))
}

// Keep reads a table that has come, and keeps it.
func (h *Holder) Keep(key Key, packed []byte) (*Table, error) {
	if err := h.Budget.Room(); err != nil {
		return nil, err
	}
	t, err := Read(key.Origin, key.Name, packed, h.Limit)
	if err != nil {
		return nil, fmt.Errorf("read the table of sources of %s: %w", key.Origin, err)
	}
	return t, h.Put(key, t)
}

// callCopyTable has a store copy a table from its maker now, and not when a fetch is waiting for it.
const callCopyTable rpc.Method[Key, struct{}] = "store/copy-table"

func (h *Holder) serveCopy(_ context.Context, key Key) (struct{}, error) {
	_, err := h.Obtain(key, key.Name.Maker)
	return struct{}{}, err
}

// Announce has every store copy a table that this one has made.
func (h *Holder) Announce(key Key) {
	for _, node := range h.Peers.Layout().Now.Stores {
		go func() {
			ctx, cancel := context.WithTimeout(h.Peers.Context, peers.CallTimeout)
			defer cancel()
			_, _ = peers.Ask(ctx, h.Peers.Get(node.Name), (*peers.Peer).Dead, callCopyTable, h.serveCopy, key) // or its first fetch will
		}()
	}
}

// Run forgets the tables that are no longer used, until the store stops.
func (h *Holder) Run() {
	for host.Pause(h.Peers.Context, time.Minute, nil) {
		h.Sweep()
	}
}
