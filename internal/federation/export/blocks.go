package export

import (
	"context"
	"fmt"
	"io"
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/rpc"
)

func (x *Server) serveHomeFetch(ctx context.Context, req fetch.Request, w io.Writer) error {
	if err := peers.RequireStore(ctx); err != nil {
		return err
	}
	return x.sendBlocks(ctx, req, w, nil)
}

func (x *Server) serveVisible(ctx context.Context, req fetch.Request, w io.Writer) error {
	var spans []frontier.Span
	for _, span := range req.Spans {
		spans = append(spans, x.Ledger.Recalled(span.Log.Partition).Lacks(span)...)
	}
	req.Spans = spans
	return x.serveHomeFetch(ctx, req, w)
}

// ServeFetch answers a partner's fetch of blocks, of a summary's pieces, or of parts of a table.
func (x *Server) ServeFetch(ctx context.Context, req fetch.Request, w io.Writer) error {
	if len(req.Pieces) > 0 {
		return x.servePieces(ctx, req, w)
	}
	if req.Table != nil && len(req.TableParts) > 0 {
		return x.serveTableParts(ctx, req, w)
	}
	if err := checkExportable(req.Spans); err != nil {
		return err
	}
	return x.sendBlocks(ctx, req, w, func(span frontier.Span) bool { return x.gives(ctx, span) })
}

func (x *Server) serveToCompare(ctx context.Context, req fetch.Request, w io.Writer) error {
	if err := checkExportable(req.Spans); err != nil {
		return err
	}
	return x.sendBlocks(ctx, fetch.Request{Spans: req.Spans, Resume: req.Resume}, w, func(span frontier.Span) bool { return x.Shows(span, rpc.Caller(ctx).Network) })
}

// gives reports whether the sharing rules let the caller have a span. The store must first have made sure of its lease.
func (x *Server) gives(ctx context.Context, span frontier.Span) bool {
	return x.Board.State().Sharing().Access(span.Log, rpc.Caller(ctx).Network) == sharing.Given
}

func checkExportable(spans []frontier.Span) error {
	const mostSpans = 4096
	if len(spans) > mostSpans || slices.ContainsFunc(spans, func(span frontier.Span) bool { return !span.Valid() || !span.Log.Lane.Shared() }) {
		return fmt.Errorf("%w: at most %d spans, all of shared lanes", rpc.ErrRefused, mostSpans)
	}
	return nil
}

// sendBlocks sends a partner only what it is allowed. For a home store that test is nil.
func (x *Server) sendBlocks(ctx context.Context, req fetch.Request, w io.Writer, allowed func(frontier.Span) bool) error {
	recode, err := x.recoder(ctx, req)
	if err != nil {
		return err
	}
	out := fetch.NewWriter(w, x.Identity, req.Resume, recode)
	for _, asked := range req.Spans {
		if asked.Log.Origin != x.Identity.Network && allowed != nil {
			out.Asked += x.Ledger.Weigh(asked)
		}
	}
	for _, asked := range req.Spans {
		for _, span := range x.Ledger.Split([]frontier.Span{asked}) {
			if err := ctx.Err(); err != nil {
				return err
			}
			blocks, err := x.cutOut(ctx, span, allowed)
			if err != nil {
				return err
			}
			for _, b := range blocks {
				if x.Sending(b.Span.Len()); allowed != nil {
					err = out.Export(b)
				} else {
					err = out.Send(b)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return out.Finish()
}

// cutOut is ledger.Serve. For a partner it waits its turn, as a span that ends
// inside a large block takes some 100 MB to repack.
func (x *Server) cutOut(ctx context.Context, span frontier.Span, allowed func(frontier.Span) bool) ([]block.Block, error) {
	export := allowed != nil
	if export {
		partner := rpc.Caller(ctx).Network
		if err := x.Replica.MayServe(partner); err != nil || x.Board.State().Withholds(span.Log.Origin, partner) || !allowed(span) {
			return nil, err
		}
		packers := x.rationOf(ctx).packers
		select {
		case packers <- struct{}{}:
			defer func() { <-packers }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return x.Ledger.Serve(span, export)
}
