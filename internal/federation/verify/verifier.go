// Package verify checks what comes from another network or from an archive, and has the good part stored.
//
// A block takes these steps through [Verifier.Admit]:
//
//  1. screen refuses what is not to be unpacked: a stranger's, a paused member's, or one over its account.
//  2. admitInPass unpacks a backlog's blocks of one partition together, once (pass.go).
//  3. Vet checks the origin's seal, replaces a stolen key's (stolen.go), and checks the stamps against the time.
//  4. checkHistory compares the block with what is held of its log (fork.go).
//  5. Its odd names go into the index of spellings, and the store puts it on a majority.
//
// The other replicas repeat only step 4, and one of them step 2, in [Verifier.Follow]. A summary's pieces are checked
// in pieces.go, and an [Auditor] later compares them with the records that they stood in for.
//
// Invariants:
//
//   - Nothing is stored that its origin did not sign.
//   - Of two histories of one log, the first is kept. No two blocks that overlap are in steps 4 and 5 at once.
//   - A pass's reduction is used only if every block in it is good.
package verify

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
)

// Config is what a Verifier needs from its store.
type Config struct {
	Identity *trust.Identity
	Board    *gossip.Board
	Keeper   *timekeeper.Keeper
	Ledger   *logstore.Ledger
	Fetcher  *fetch.Client
	Alarms   *alarm.Set
	Log      *slog.Logger

	// Core waits for a core, with the precedence of a lane. CoreFor does so only for a large span.
	Core    func(frontier.Lane) (done func())
	CoreFor func(frontier.Span) (done func())
	// LinkOpen and AccountOpen say why nothing may be taken from a partner, or of an origin.
	LinkOpen, AccountOpen func(network string) error
	// CheckReturned looks into a verified block, in case it is one that home has lost.
	CheckReturned func(from string, b *block.Block) error
	// CheckUnvouched does the same for one of home's that is refused for its stolen seal.
	CheckUnvouched func(*block.Block)
	// IndexNames saves odd names in the index of spellings.
	IndexNames func(ctx context.Context, odd []string) error

	// Put stores blocks on a majority. The slowest replica is among users until it has finished with them.
	Put       func(c Consignment, users *sync.WaitGroup) error
	PutPieces func([]Piece) error

	// Arriving holds a partition's verdicts back until a block is in.
	Arriving func(frontier.Span) (arrived func())
	// Fault is told of a partner that sent something bad.
	Fault func(partner string, why error)
	// Publish publishes a document that the store has signed.
	Publish func(context.Context, metadata.Document) error
}

// A Verifier is safe for concurrent use.
type Verifier struct {
	Config
	ctx  context.Context // ends when the store stops
	home string

	// Borrowed counts the records that two other replicas have spared it from unpacking.
	Borrowed atomic.Int64

	passes      passes
	admitting   fetch.Claims // what is between being checked and being held
	forks       sync.Map     // frontier.Log -> true
	forkReports atomic.Int64
}

// New returns a Verifier that works until ctx ends.
func New(ctx context.Context, c Config) *Verifier {
	return &Verifier{Config: c, ctx: ctx, home: c.Identity.Network}
}
