// Package writer gives records their places in one store's logs, and appends them on a majority of their replicas.
// It is also the replica's end of those appends. [Writer.Write] lists the steps.
//
// Invariants:
//
//   - No position is given twice, and none before its row is decided.
//   - A row is decided against every saved record of the kind that it asks for, or else is referred back.
//   - A row that is neither failed nor referred has a copy, synced, on a majority.
package writer

import (
	"context"
	"net/http"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/storage/logstore"
)

// A Replica is what a store knows of its own standing.
type Replica interface {
	// Ready reports whether it has all that was saved in a partition before this map.
	Ready(peers.Layout, record.Partition) bool
	// Losses counts the times that it has lost some of each partition.
	Losses() [record.Partitions]int
	// Current returns once it has the documents in force, of which Policy is made.
	Current(context.Context) error
	Policy() *verdict.Policy
	CatchUpMap(ctx context.Context, from string)
	Failing() bool
	// CheckEnds fails if either end of a call, whose caller gave its Address, has been moved.
	CheckEnds(ctx context.Context, from string) error
	Address() string
	Mark() quorum.Mark
	// Appending is told of records before they are stored.
	Appending([]record.Record)
	// Uploaded is told how many records of an upload have been stored. It returns how long the next should wait for them to be judged.
	Uploaded(records int) time.Duration
	// Accept stores spans with keep, and gives a receipt under a map.
	Accept(under placement.ID, spans []frontier.Span, keep func() error) (quorum.Receipt, error)
}

// Config is what a Writer needs from its store.
type Config struct {
	Ledger  *logstore.Ledger
	Peers   *peers.Table
	Quorum  *quorum.Quorum
	Budget  *budget.Budget
	State   func() *metadata.State
	Replica Replica
}

// A Writer is safe for concurrent use.
type Writer struct {
	Config
	// Checker must be set before any row asks for a check.
	Checker Checker

	positions positions
	attempts  attempts
	recent    *writes.Recent
	links     sync.Map // name -> *link
	rest      rest
}

// New returns a Writer, which begins in its ledger's life.
func New(c Config) *Writer {
	return &Writer{Config: c, positions: positions{life: c.Ledger.Life}, recent: newRecent(c.Budget)}
}

// Register lets other writers call this store.
func (w *Writer) Register(home *http.ServeMux) {
	callSums.Handle(home, peers.FromStore(w.serveSums))
	callAppend.Handle(home, peers.FromStore(w.serveAppend))
}
