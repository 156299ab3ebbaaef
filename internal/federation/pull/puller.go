// Package pull imports from other networks the partitions that a store leads.
//
// One importer for each partner takes these steps:
//
//  1. arrange finds the partitions that this store leads, and one of the partner's replicas for each (importer.go, handover.go).
//  2. A session watches that replica. It has new reports admitted at once, and queues the offers that are lacking (session.go).
//  3. If the backlog would take long, summarise queues a summary ahead of it (summaryrequest.go), and a table of sources is ordered (table.go).
//  4. Package schedule divides the queue among the links. A flight fetches one job, and hands its blocks to package verify (flight.go).
//  5. Once all that was offered before a reading of the partner's clock is held, settle makes that the import point (debt.go).
//
// A network with no link of its own earns its points by signed inventories (relay.go), and its summary is borrowed from a relay (borrow.go).
//
// Invariants:
//
//   - Nothing rests on only one store importing a partition.
//   - The store's frontier is the only cursor, so all that is kept here may be lost.
//   - No import point moves on a relay's word, or past a record that is not held.
//   - What stands still moves to another store at either end, and raises an alarm (stall.go).
//   - A slow replica leaves its imports to the others (straggler.go), and a slow link is helped by third parties' (detour.go).
package pull

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
)

// Config is what a Puller needs from its store.
type Config struct {
	Identity  *trust.Identity
	Board     *gossip.Board
	Routes    *route.Table
	Peers     *peers.Table
	Ledger    *logstore.Ledger
	Picture   *picture.Picture
	Summaries *summarysync.Holder
	Limits    summarysync.Limits
	Tables    *tables.Holder
	Catalog   *catalog.Catalog
	Fetcher   *fetch.Client
	Verifier  *verify.Verifier
	Budget    *budget.Budget
	Alarms    *alarm.Set
	Log       *slog.Logger
	Cores     int // for bulk work
	// Merging reports whether a backlog is crossing.
	Merging func() bool

	// Keeps reports whether a replica is live, has caught up with a partition, and can write.
	Keeps func(l peers.Layout, store string, p record.Partition) bool
	// Restless returns the peers that keep restarting.
	Restless func() []string
	// Losses counts how often each partition's holdings have been put in doubt.
	Losses func() [record.Partitions]int
	// StandingChanged returns a channel that closes when those counts or this store's readiness change.
	StandingChanged func() <-chan struct{}

	ImportPoint func(summarysync.Key) summarysync.Standing
	// Advance moves an import point, unless the partition's count of losses has changed. A fresh point has just come from its origin.
	Advance func(origin string, p record.Partition, losses int, to watermark.Point, fresh bool)
	// HoldsPoint reports whether this network is holding back its import point for an origin.
	HoldsPoint func(origin string) bool
	// HeardFresh is told of a point that has just come from its origin, before Later is asked about it.
	HeardFresh func(origin string, at watermark.Point)
	// Later reports whether a should replace b.
	Later func(origin string, a, b watermark.Point) bool
	// SpreadNews has the peers hear of new import points soon.
	SpreadNews func()
	// HeedPartner takes and saves the documents of another network's store, unless their digest is known.
	HeedPartner func(ctx context.Context, from rpc.Endpoint, governance uint64) error
}

// A Puller is one store's imports. It is safe for concurrent use.
type Puller struct {
	Config
	Recoded    atomic.Int64 // records that have crossed against a table
	Stragglers Stragglers

	ctx        context.Context // ends when the store stops
	home, name string
	importers  sync.Map // partner -> *importer
	borrowers  sync.Map // origin -> *borrower
	relayings  sync.Map // each *relaying, by origin
	expected   sync.Map // origin -> [2]int64; see Expect
	needs      needs
	crowding   crowding
}

// New returns a Puller that works until ctx ends.
func New(ctx context.Context, c Config) *Puller {
	return &Puller{Config: c, ctx: ctx, home: c.Identity.Network, name: c.Identity.Node, needs: needs{of: map[string][]sharing.Stream{}}}
}

// Register adds the calls that home stores and other networks may make.
func (pl *Puller) Register(home, partner *http.ServeMux) {
	callHasten.Handle(home, peers.FromStore(pl.serveHasten))
	CallRelayed.Handle(home, pl.serveRelayed)
	callNeedTable.Handle(home, peers.FromStore(pl.serveNeedTable))
	callUntabled.Handle(home, peers.FromStore(pl.serveUntabled))
	callHasten.Handle(partner, pl.servePartnerHasten)
	callNeeds.Handle(partner, pl.serveNeeds)
}

// Run imports until the store stops.
func (pl *Puller) Run() {
	var wg sync.WaitGroup
	wg.Go(pl.runRelayed)
	wg.Go(pl.runJoins)
	wg.Go(pl.runNeeds)
	pl.runImports()
	wg.Wait()
}

// Backlogs returns how many records each partner has offered that are not yet held, and how many of those are urgent.
func (pl *Puller) Backlogs() (all, urgent map[string]int64) {
	all, urgent = map[string]int64{}, map[string]int64{}
	pl.importers.Range(func(_, v any) bool {
		im := v.(*importer)
		owed := im.owed()
		all[im.partner] = int64(frontier.Count(owed))
		urgent[im.partner] = int64(frontier.Count(slices.DeleteFunc(owed, func(span frontier.Span) bool { return span.Log.Lane.Plain() != frontier.Urgent })))
		return true
	})
	for origin, v := range pl.expected.Range {
		if counts := v.([2]int64); counts[0] > 0 {
			all[origin.(string)], urgent[origin.(string)] = counts[0], counts[1]
		}
	}
	return all, urgent
}

// Expect sets the backlog of a leaver, whose last reports come by no watch.
func (pl *Puller) Expect(origin string, all, urgent int64) {
	pl.expected.Store(origin, [2]int64{all, urgent})
}
