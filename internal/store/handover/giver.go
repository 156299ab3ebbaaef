// Package handover sees that no report is left behind when a map takes a partition from a store, or a store leaves a machine.
//
//  1. A process that has left first exchanges documents with a quorum.
//  2. It asks a partition's replicas what they lack, and sends that.
//  3. A store then deletes its stray, which is a copy that it no longer owns. A drained one says that it may be retired.
//  4. Meanwhile the network looks for former machines that still run, dismisses those that have been wiped, and raises an alarm for the others.
//
// These hold.
//
//   - A stray is deleted only under a settled map of the root's, and once a majority of its replicas have all of it.
//   - A machine that a store has left deletes nothing as it stands down.
//   - What a stolen key or an ended token may have written there is kept back for the operator.
package handover

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/loss"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store/barrier"
)

var (
	alarmMoved        = alarm.Declare("store_moved", alarm.Ticket)
	alarmFormerServes = alarm.Declare("former_store_serves", alarm.Page)
)

// Config is what a Giver needs from its store.
type Config struct {
	Identity  *trust.Identity
	Life      frontier.Life     // of this process
	Transport http.RoundTripper // to home nodes
	Board     *gossip.Board
	Peers     *peers.Table
	Process   *peers.Process
	Standing  *standing.Standing
	Ledger    *logstore.Ledger
	Quorum    *quorum.Quorum
	Alarms    *alarm.Set
	Log       *slog.Logger
	// WebhooksThing is the private thing that holds the changes of webhooks.
	WebhooksThing string

	// Holds asks a replica what it lacks, and Put gives it a block under a map.
	Holds func(context.Context, *peers.Peer, barrier.HoldsRequest) (barrier.HoldsReply, error)
	Put   func(ctx context.Context, to string, under placement.ID, b block.Block) error
	// Admit verifies blocks that a former machine has sent, and saves them on a majority.
	Admit func(context.Context, []block.Block) error
	// Audits returns the partitions with a summary that has yet to be compared with its records.
	Audits func() []record.Partition
	// Testify leaves with the network what a drained store could have said against a rollback.
	Testify func(context.Context) error
	// CheckFormer has the network say so while a former machine holds reports that it lacks.
	CheckFormer func(loss.Former)
	// GatherDocuments returns once the store has every document that was published before the call.
	GatherDocuments func(context.Context) error
}

// A Giver hands over what one process holds and no longer owns. It is safe for concurrent use.
type Giver struct {
	Config
	founded  atomic.Pointer[time.Time] // when it started, if it did so as a store of a new network
	withheld atomic.Pointer[string]    // what this machine has kept back, if anything

	mu     sync.Mutex
	handed [record.Partitions]placement.ID // the map under which each stray was handed over
}

func (g *Giver) isHome(log frontier.Log) bool { return log.Origin == g.Identity.Network }

// Register adds the calls that other stores and former machines make.
func (g *Giver) Register(home *http.ServeMux) {
	callLook.Handle(home, peers.FromStore(g.serveLook))
	callDismiss.Handle(home, peers.FromStore(g.serveDismiss))
	callTakeOver.Handle(home, peers.FromStore(g.serveTakeOver))
}

// Run does the background work until the store stops.
func (g *Giver) Run() {
	g.noteFounding()
	var wg sync.WaitGroup
	for _, loop := range []func(){g.runAbsolution, g.runHandOver, g.runAddress, g.runArrival, g.runFormerAddresses} {
		wg.Go(loop)
	}
	wg.Wait()
}
