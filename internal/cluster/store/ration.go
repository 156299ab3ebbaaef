package store

import (
	"context"
	"fmt"
	"io"
	"runtime"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
)

// mostStreams bounds one partner's watches and fetches at one store. Each holds
// megabytes. An honest partner has at most one watch for each partition, and a
// few fetches for each of those that has a backlog.
const mostStreams = 512

// A ration is what one partner may use of this store at once.
type ration struct {
	streams, packers, authors chan struct{}
}

func (s *Store) rationOf(ctx context.Context) *ration {
	r, _ := s.rations.LoadOrStore(rpc.Caller(ctx).Network, &ration{
		streams: make(chan struct{}, mostStreams),
		packers: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2)),
		authors: make(chan struct{}, max(1, s.bulkCores()-1)),
	})
	return r.(*ration)
}

// rationed refuses a partner's stream while it has too many.
func rationed[Req any](s *Store, serve func(context.Context, Req, io.Writer) error) func(context.Context, Req, io.Writer) error {
	return func(ctx context.Context, req Req, w io.Writer) error {
		streams := s.rationOf(ctx).streams
		select {
		case streams <- struct{}{}:
			defer func() { <-streams }()
			return serve(ctx, req, w)
		default:
			return fmt.Errorf("%w: %s has %d streams open to this network", rpc.ErrOverloaded, s.name, mostStreams)
		}
	}
}

// cutOut is ledger.Serve. For a partner it waits its turn, as a span that ends
// inside a large block takes some 100 MB to repack.
func (s *Store) cutOut(ctx context.Context, span frontier.Span, export bool) ([]block.Block, error) {
	if export {
		partner := rpc.Caller(ctx).Network
		if err := s.unlessPaused(partner); err != nil || s.Board.State().Withholds(span.Log.Origin, partner) {
			return nil, err
		}
		packers := s.rationOf(ctx).packers
		select {
		case packers <- struct{}{}:
			defer func() { <-packers }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.ledger.Serve(span, export)
}
