package verify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A Piece is a piece with a run of its rows, unless it is a patch. So its importer decodes it only once.
type Piece struct {
	*summarysync.Piece
	Run []byte
}

// A body of up to lightPiece bytes is read in a few milliseconds, so it waits for no core.
const lightPiece = 16 << 10

// largestRun is the most that is kept of the work of checking one piece.
const largestRun = 32 << 20

// VetPiece checks that a piece is what its origin signed, can be read, and is not post-dated. It fills in the run.
func (v *Verifier) VetPiece(from rpc.Endpoint, p *Piece) error {
	ctx, cancel := context.WithTimeout(v.ctx, time.Minute)
	defer cancel()
	origin := p.Scope.Key.Origin
	if err := v.AccountOpen(origin); err != nil {
		return err
	}
	if err := p.Verify(func(purpose string, msg, sig []byte) error {
		return v.Signature(ctx, from, origin, p.Signed.Signer, purpose, msg, sig)
	}); err != nil {
		return err
	}
	if v.Board.State().IsStolen(origin, p.Signed.Signer) {
		return errors.New("it is signed by a stolen key")
	}
	return v.readPiece(ctx, p)
}

// RestorePieces stores on a majority a chain from home's own backup, unless its records are held.
// One whose key has since been stolen is taken too, and ends by leaving doubts.
func (v *Verifier) RestorePieces(ctx context.Context, chain []*summarysync.Piece) error {
	state, key, lacking := v.Board.State(), chain[0].Scope.Key, false
	pieces := make([]Piece, len(chain))
	for i, p := range chain {
		err := p.Verify(func(purpose string, msg, sig []byte) error {
			return state.Verify(key.Origin, p.Signed.Signer, purpose, msg, sig)
		})
		if err != nil || p.Scope.Check() != nil || p.Scope.Key != key || key.Origin == v.home {
			return fmt.Errorf("%w: a summary of partition %d is not as %.70q signed it", rpc.ErrRefused, key.Partition, key.Origin)
		}
		pieces[i].Piece, lacking = p, lacking || len(v.Ledger.Lacks(p.Scope.New...)) > 0
	}
	if !lacking {
		return nil
	}
	for i := range pieces {
		if err := v.readPiece(ctx, &pieces[i]); err != nil {
			return err
		}
	}
	return v.PutPieces(pieces)
}

func (v *Verifier) readPiece(ctx context.Context, p *Piece) error {
	origin, done := p.Scope.Key.Origin, func() {}
	if len(p.Signed.Body) > lightPiece {
		done = v.Core(p.Scope.Precedence())
	}
	run, contents, err := p.Check()
	if len(run) <= largestRun { // or else each replica makes its own
		p.Run = run
	}
	if done(); err != nil {
		v.Fault(origin, fmt.Errorf("the summary of partition %d cannot be read: %w", p.Scope.Key.Partition, err))
		return err
	}
	// With no records to show, a stamp that is ahead gets a ceiling.
	if err := v.Keeper.Admit(ctx, &block.Block{Span: frontier.Span{Log: frontier.Log{Origin: origin}}}, contents.Newest); err != nil {
		return err
	}
	return v.IndexNames(ctx, contents.Odd)
}

// KeepPieces stores on a majority some vetted pieces that came over a partner's link.
func (v *Verifier) KeepPieces(partner string, pieces ...Piece) error {
	if err := v.LinkOpen(partner); err != nil {
		return err
	}
	return v.PutPieces(pieces)
}

// Signature checks a signature by one of a partner's stores, whose key may have been certified during the cut.
func (v *Verifier) Signature(ctx context.Context, from rpc.Endpoint, partner string, key trust.KeyID, purpose string, msg, sig []byte) error {
	if _, known := v.Board.State().Key(partner, key); !known {
		if err := v.Board.SyncWith(ctx, from); err != nil {
			return fmt.Errorf("%w: %w", metadata.ErrUnknownKey, err)
		}
	}
	if err := v.Board.State().Verify(partner, key, purpose, msg, sig); err != nil {
		return fmt.Errorf("%w: %w", attest.ErrAltered, err)
	}
	return nil
}
