// Package fetch is the calls by which a store gets blocks, seals, summaries and tables from another
// store, at home or in another network. It has their messages and the caller's end; package export serves them.
//
// A fetch takes these steps:
//
//  1. The caller claims the spans that it lacks, so that no other fetch of its store asks for them ([Claims]).
//  2. It asks, and says how much it has of any body whose stream broke.
//  3. A [Writer] sends the blocks. For a partner it ties small ones into bundles.
//  4. The caller unties those, and hands the blocks over a few at a time.
//
// Invariants:
//
//   - No block is handed over that lies wholly outside what was asked for.
//   - Seals aside, nothing here is verified. That is left to package verify.
//   - A broken stream costs only the bytes that were in flight.
package fetch

import (
	"sync"
	"sync/atomic"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/budget"
)

// A Client makes one store's fetches. It is safe for concurrent use.
type Client struct {
	Board  *gossip.Board
	Routes *route.Table

	Claims       Claims
	SummaryBytes atomic.Int64 // that it has fetched

	partials  partials
	releases  sync.Map     // partner -> *release
	sealCalls atomic.Int64 // which go to gateways and stores in turn
}

// NewClient returns a Client that keeps broken bodies within a share of the store's memory.
func NewClient(board *gossip.Board, routes *route.Table, memory *budget.Budget) *Client {
	return &Client{Board: board, Routes: routes, partials: partials{limit: int(memory.Trim(partialBytes))}}
}
