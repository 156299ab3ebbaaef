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
	if !req.Digests {
		return rpc.ErrTooOld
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
	return watch.Exporter{Name: x.name, Identity: x.Identity, Logs: x.Ledger, Replica: x.Replica, Press: &x.press}.Serve(ctx, rpc.Caller(ctx).Network, req, w)
}
