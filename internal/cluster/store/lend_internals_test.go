package store

import (
	"context"
	"io"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/platform/rpc"
)

// PromiseSummary answers callLendable as a relay does that is about to have one.
func PromiseSummary(context.Context, lendableRequest) (lendable, error) {
	return lendable{Soon: true}, nil
} //nolint:revive // only tests see it

const CallLendable = callLendable

// SignPieces answers a fetch with pieces that the store makes and signs itself, whoever their origin is.
func (s *Store) SignPieces(req FetchRequest, w io.Writer) error {
	for i := range req.Pieces {
		signed, err := s.author.Make(s.Policy(), &req.Pieces[i])
		if err != nil {
			return err
		}
		body := signed.Body
		signed.Body = nil
		if err := rpc.Send(w, pieceHeader{Signed: signed, Extent: extent{Size: len(body), Hash: xxh3.Hash(body)}}); err != nil {
			return err
		}
		if _, err := w.Write(body); err != nil {
			return err
		}
	}
	return nil
}
