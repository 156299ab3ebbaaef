package store

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// On a slow link a backlog is recoded against one table of its sources, which crosses
// once. One of the exporter's stores makes it (tableexport.go), one of the importer's
// orders and fetches it (tableorder.go, tableflight.go), and each passes it on to its
// peers (here). tableimport.go decides when it is worth having, and uses it.

// tableMemory is what a store may spend on keeping tables, and as much again on making one.
const tableMemory = 384 << 20

// recoding is a store's part in all that.
type recoding struct {
	cache   tables.Cache
	copying singleflight.Group
	makings sync.Map // partner -> *making
	making  sync.Mutex
}

// callTable streams a table from a home store that has it.
const callTable rpc.Stream[tables.Key] = "store/table"

var errNoTable = fmt.Errorf("%w: no such table of sources is held", rpc.ErrRefused)

func (s *Store) serveTable(ctx context.Context, key tables.Key, w io.Writer) error {
	if err := peers.RequireStore(ctx); err != nil {
		return err
	}
	t := s.recoding.cache.Get(key)
	if t == nil {
		return errNoTable
	}
	_, err := w.Write(t.Packed)
	return err
}

// table returns a table that this store has, or else copies it from a peer: the holder or, should that have lost it, a few others.
func (s *Store) table(key tables.Key, holder string) (*tables.Table, error) {
	const others = 3
	if t := s.recoding.cache.Get(key); t != nil {
		return t, nil
	}
	t, err, _ := s.recoding.copying.Do(fmt.Sprint(key), func() (any, error) {
		l, names := s.layout(), []string{holder}
		for _, node := range l.Now.Stores[:min(others, len(l.Now.Stores))] {
			names = append(names, node.Name)
		}
		for _, name := range names {
			if name == s.name || l.Address(name) == "" || s.peer(name).Dead() {
				continue
			}
			if packed, err := s.copyTable(key, s.peer(name)); err == nil {
				return s.keepTable(key, packed)
			}
		}
		return nil, errNoTable
	})
	if err != nil {
		s.Log.Debug("copy a table of sources", "origin", key.Origin, "error", err)
		return nil, errNoTable
	}
	return t.(*tables.Table), nil
}

func (s *Store) copyTable(key tables.Key, from *peer) ([]byte, error) {
	ctx, watchdog := host.NewWatchdog(s.ctx, callTimeout/2)
	defer watchdog.Stop()
	stream, err := callTable.Open(ctx, from.Endpoint(), key)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return io.ReadAll(io.LimitReader(watchdog.Watch(stream), int64(key.Name.Size)))
}

// keepTable reads a table that has come, and keeps it.
func (s *Store) keepTable(key tables.Key, packed []byte) (*tables.Table, error) {
	if err := s.Budget.Room(); err != nil {
		return nil, err
	}
	t, err := tables.Read(key.Origin, key.Name, packed, s.recoding.cache.Limit)
	if err != nil {
		return nil, fmt.Errorf("read the table of sources of %s: %w", key.Origin, err)
	}
	return t, s.recoding.cache.Put(key, t)
}

// callCopyTable has a store copy a table from its maker now, and not when a fetch is waiting for it.
const callCopyTable rpc.Method[tables.Key, struct{}] = "store/copy-table"

func (s *Store) serveCopyTable(_ context.Context, key tables.Key) (struct{}, error) {
	_, err := s.table(key, key.Name.Maker)
	return struct{}{}, err
}

func (s *Store) announceTable(key tables.Key) {
	for _, node := range s.layout().Now.Stores {
		go func() {
			ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
			defer cancel()
			_, _ = peers.Ask(ctx, s.peers.Get(node.Name), (*peers.Peer).Dead, callCopyTable, s.serveCopyTable, key) // or its first fetch will
		}()
	}
}

func (s *Store) runTables() {
	for host.Pause(s.ctx, time.Minute, nil) {
		s.recoding.cache.Sweep()
	}
}
