package store

import (
	"context"
	"io"

	"example.org/entente/internal/federation/fetch"
)

// PromiseSummary answers fetch.CallLendable as a relay does that is about to have one.
func PromiseSummary(context.Context, fetch.LendableRequest) (fetch.Lendable, error) {
	return fetch.Lendable{Soon: true}, nil
}

const CallLendable = fetch.CallLendable

// SignPieces answers a fetch with pieces that the store makes and signs itself, whoever their origin is.
func (s *Store) SignPieces(req FetchRequest, w io.Writer) error {
	for i := range req.Pieces {
		signed, err := s.exporter.Author.Make(s.Policy(), &req.Pieces[i])
		if err != nil {
			return err
		}
		if err := fetch.SendPiece(w, signed, nil, nil); err != nil {
			return err
		}
	}
	return nil
}
