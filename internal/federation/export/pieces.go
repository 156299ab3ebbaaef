package export

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/rpc"
)

type pieceAnswer struct {
	signed   summarysync.Signed
	declined error
}

// servePieces makes pieces a few ahead of the one that it is sending.
func (x *Server) servePieces(ctx context.Context, req fetch.Request, w io.Writer) error {
	const mostPieces = 1024
	for i := range req.Pieces {
		if err := req.Pieces[i].Check(); err != nil || i == mostPieces {
			return errors.Join(err, fmt.Errorf("%w: at most %d pieces", rpc.ErrRefused, mostPieces))
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	made := make(chan chan pieceAnswer, x.Cores/2)
	go func() {
		defer close(made)
		for i := range req.Pieces {
			one := make(chan pieceAnswer, 1)
			select {
			case made <- one:
				go func() { one <- x.answerPiece(ctx, &req.Pieces[i]) }()
			case <-ctx.Done():
				return
			}
		}
	}()
	out := bufio.NewWriterSize(w, 32<<10)
	for one := range made {
		if len(one) == 0 && out.Flush() != nil {
			break
		}
		piece := <-one
		if err := x.Replica.MayServe(rpc.Caller(ctx).Network); err != nil {
			return err
		}
		if err := fetch.SendPiece(out, piece.signed, piece.declined, req.Resume); err != nil {
			return err
		}
	}
	return errors.Join(out.Flush(), ctx.Err())
}

func (x *Server) answerPiece(ctx context.Context, req *summarysync.Request) pieceAnswer {
	get := x.makePiece
	if req.Scope.Key.Origin != x.home {
		get = x.relayPiece
	}
	if err := cmp.Or(x.Replica.MayServe(rpc.Caller(ctx).Network), req.Scope.Allowed(x.Board.State().Sharing(), readersOf(ctx, req)...)); err != nil {
		return pieceAnswer{declined: err}
	}
	if slices.ContainsFunc(req.Scope.New, func(span frontier.Span) bool { return !x.gives(ctx, span) }) ||
		x.Ledger.Recalled(req.Scope.Key.Partition).Overlaps(slices.Concat(req.Scope.Base, req.Scope.Earlier, req.Scope.New)...) {
		return pieceAnswer{declined: summarysync.ErrWithheld}
	}
	signed, err := get(ctx, req)
	return pieceAnswer{signed, err}
}

// readersOf returns the networks that will see the answer to a request.
func readersOf(ctx context.Context, req *summarysync.Request) []string {
	return append(slices.Clip(req.Via), rpc.Caller(ctx).Network)
}

func (x *Server) makePiece(ctx context.Context, req *summarysync.Request) (summarysync.Signed, error) {
	// The urgent tier is a small part of the work, and must not wait among the pieces of other tiers.
	turns, core := x.rationOf(ctx).packers, x.Reserve
	if req.Tiers != summarysync.Urgent {
		turns, core = x.rationOf(ctx).authors, func() func() { return x.Core(req.Scope.Precedence()) }
	}
	turns <- struct{}{}
	defer func() { <-turns }()
	defer core()()
	if ctx.Err() != nil {
		return summarysync.Signed{}, ctx.Err()
	}
	x.Sending(frontier.Count(req.Scope.New))
	// No row comes of a withheld kind's lane, and to look for it would tell the caller how long it is.
	rules, readers := x.Board.State().Sharing(), readersOf(ctx, req)
	return x.Author.MakeWithout(x.Policy(), req, func(span frontier.Span) bool { return rules.Access(span.Log, readers...) == sharing.Omitted })
}
