package export

import (
	"context"
	"fmt"
	"io"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/platform/rpc"
)

func (x *Server) serveWatch(ctx context.Context, req watch.Request, w io.Writer) error {
	if !req.Shortfalls {
		return rpc.ErrTooOld
	}
	watcher := rpc.Caller(ctx).Network
	if err := x.Fetcher.CheckRelease(ctx, watcher); err != nil {
		return err
	}
	if err := req.Holding.Check(); err != nil {
		return err
	}
	if state := x.Board.State(); state.Superseded() || req.Site > state.Site(x.home) {
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, metadata.ErrSuperseded)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(x.ctx, cancel)()
	return watch.Exporter{Name: x.name, Identity: x.Identity, Logs: x.Ledger, Replica: watched{x.Replica, x}, Press: &x.press}.Serve(ctx, watcher, req, w)
}

// A watched replica also ends the watch of a partner that turns out to run too old a release.
type watched struct {
	watch.Replica
	server *Server
}

func (r watched) MayServe(watcher string) error {
	if err := r.server.Fetcher.CheckRelease(r.server.ctx, watcher); err != nil {
		return err
	}
	return r.Replica.MayServe(watcher)
}
