package export

import (
	"context"
	"fmt"
	"io"
	"runtime"

	"example.org/entente/internal/platform/rpc"
)

// MostStreams bounds one partner's watches and fetches at one store. Each holds
// megabytes. An honest partner has at most one watch for each partition, and a
// few fetches for each of those that has a backlog.
const MostStreams = 512

// A ration is what one partner may use of this store at once.
type ration struct {
	streams, packers, authors chan struct{}
}

func (x *Server) rationOf(ctx context.Context) *ration {
	r, _ := x.rations.LoadOrStore(rpc.Caller(ctx).Network, &ration{
		streams: make(chan struct{}, MostStreams),
		packers: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2)),
		authors: make(chan struct{}, max(1, x.Cores-1)),
	})
	return r.(*ration)
}

// Rationed serves a partner's stream, unless the partner has too many.
func (x *Server) Rationed(ctx context.Context, serve func() error) error {
	streams := x.rationOf(ctx).streams
	select {
	case streams <- struct{}{}:
		defer func() { <-streams }()
		return serve()
	default:
		return fmt.Errorf("%w: %s has %d streams open to this network", rpc.ErrOverloaded, x.name, MostStreams)
	}
}

func rationed[Req any](x *Server, serve func(context.Context, Req, io.Writer) error) func(context.Context, Req, io.Writer) error {
	return func(ctx context.Context, req Req, w io.Writer) error {
		return x.Rationed(ctx, func() error { return serve(ctx, req, w) })
	}
}
