// Package export gives other networks what they may have of a store's logs. It also serves home stores' fetches, which are refused nothing.
//
// A report leaves in these steps:
//
//  1. A partner's store watches some partitions. Package watch sends it new reports, and offers it any backlog (watch.go).
//  2. On a slow link, it first asks for the pieces of a summary (pieces.go, or lend.go for a third network's), and for a table of sources (table.go).
//  3. It fetches the blocks that it lacks (blocks.go).
//  4. Later it asks for one seal over many small blocks, so that it can join them (seals.go).
//
// Invariants:
//
//   - Only shared lanes leave, and nothing of them that is recalled.
//   - No record, piece or table goes to a partner that is paused or has left, or from which its origin withholds.
//   - Nor does any, or any seal, that is made of a log which the sharing rules keep from it.
//     Only to look for a fork is it shown such a log, and only one that has no record of a withheld kind.
//   - A store without a lease gives none of those, since it may have missed a rule.
//   - One partner's calls can take only its ration of the store (ration.go).
package export

import (
	"context"
	"log/slog"
	"net/http"
	"sync"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
)

// Config is what a Server needs from its store.
type Config struct {
	Identity  *trust.Identity
	Board     *gossip.Board
	Peers     *peers.Table
	Ledger    *logstore.Ledger
	Replica   watch.Replica
	Author    *summarysync.Author
	Summaries *summarysync.Holder
	Tables    *tables.Holder
	Fetcher   *fetch.Client
	Budget    *budget.Budget
	Log       *slog.Logger
	Cores     int // for bulk work
	// Core waits for one of those, with the precedence of a lane.
	Core func(frontier.Lane) (done func())
	// Reserve waits for the memory that work on one core takes.
	Reserve func() (release func())
	Policy  func() *verdict.Policy
	// Shows reports whether a partner may be sent a span to compare with its own.
	Shows func(span frontier.Span, partner string) bool
	// Sending is told how many records each block or piece stands for.
	Sending func(records int)
	// AwaitsTiers reports whether this network is fetching the first pieces of an origin's summary.
	AwaitsTiers func(origin string) bool
}

// A Server answers the calls of package fetch for one store.
type Server struct {
	Config
	press watch.Press

	ctx        context.Context // ends when the store stops
	home, name string

	rations sync.Map // partner -> *ration
	makings sync.Map // partner -> *making
	making  sync.Mutex
}

// New returns a Server that works until ctx ends.
func New(ctx context.Context, c Config) *Server {
	return &Server{Config: c, ctx: ctx, home: c.Identity.Network, name: c.Identity.Node}
}

// Register adds the calls that home stores and other networks may make.
func (x *Server) Register(home, partner *http.ServeMux) {
	fetch.Call.Handle(home, x.serveHomeFetch)
	fetch.CallVisible.Handle(home, x.serveVisible)

	fetch.CallWatch.Handle(partner, rationed(x, x.serveWatch))
	fetch.Call.Handle(partner, rationed(x, x.ServeFetch))
	fetch.CallUrgent.Handle(partner, rationed(x, x.ServeFetch))
	fetch.CallSummary.Handle(partner, rationed(x, x.ServeFetch))
	fetch.CallToCompare.Handle(partner, rationed(x, x.serveToCompare))
	fetch.CallMakeTable.Handle(partner, rationed(x, x.serveMakeTable))
	fetch.CallLendable.Handle(partner, x.serveLendable)
	fetch.CallRepaired.Handle(partner, x.serveRepaired)
	fetch.CallSeal.Handle(partner, x.serveSeal)
}
