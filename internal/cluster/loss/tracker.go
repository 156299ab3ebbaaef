// Package loss finds out when a network has lost saved reports, says so, and lets an operator end that.
//
//  1. A refill finds that a majority of some partition's disks were empty or damaged. Or a partner, a backup or a
//     device shows a clue: something that the network once gave out. Every store that might recall it is then asked.
//  2. The loss is declared in a document. If a store that could refute it is away, it is only suspected.
//  3. While a loss is open, UnlessWhole fails for its partitions.
//  4. End closes it, after a restore or on the operator's word.
//
// These hold.
//
//   - A replica whose majority is lost counts again only once the loss is declared.
//   - A clue is not stored until it is explained, since a store that is away could take it from its peers and vouch for it.
//   - A loss explains only the logs that were begun before it.
package loss

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// Config is what a Tracker needs from its store.
type Config struct {
	Identity *trust.Identity
	Life     frontier.Life // of this process
	Board    *gossip.Board
	Peers    *peers.Table
	Process  *peers.Process
	Standing *standing.Standing
	Keeper   *timekeeper.Keeper
	Ledger   interface {
		Lacks(spans ...frontier.Span) []frontier.Span
	}
	Alarms *alarm.Set
	Log    *slog.Logger

	// WritingLife returns the life of the logs that the store appends to.
	WritingLife func() frontier.Life
	// Vet verifies a block of home's own.
	Vet func(*block.Check) error
	// HandedOver reports whether the store has handed over all that is not its own under a layout.
	HandedOver func(peers.Layout) bool
	// AwaitReplicas returns once some replica answers for each partition, though a loss is open.
	AwaitReplicas func(context.Context) error
	// GatherDocuments returns once the store has every document that was published before the call.
	GatherDocuments func(context.Context) error
	// Current is GatherDocuments for the documents that govern. It makes no call while the store has a lease.
	Current func(context.Context) error
}

// A Tracker is one store's part in finding, declaring and ending losses. It is safe for concurrent use.
type Tracker struct {
	Config
	started   atomic.Pointer[watermark.Point] // a time by which this life had begun; nil until one is known
	declaring chan struct{}                   // held while a rollback is declared or suspected

	firstMark   string // the LossMark at the start
	beganInLoss bool   // one was then open

	mu          sync.Mutex
	bequests    map[string]bequest  // by peer
	refutations []metadata.Document // the ends of the suspicions whose clues this store had when it heard of them
	testified   bool                // Testify has found only a minority of the disks to be old
}

// New returns a Tracker, which answers suspicions from then on.
func New(c Config) *Tracker {
	t := &Tracker{Config: c, declaring: make(chan struct{}, 1), bequests: map[string]bequest{}}
	t.firstMark, t.beganInLoss = c.Board.State().LossMark(), len(c.Board.State().OpenLosses()) > 0
	t.watchSuspicions()
	t.Alarms.Watch(alarmDataLost, t.lossAlarms)
	return t
}

// Register adds the calls that other stores make.
func (t *Tracker) Register(home *http.ServeMux) {
	callRemains.Handle(home, peers.FromStore(t.serveRemains))
	callRecall.Handle(home, peers.FromStore(t.serveRecall))
	callUnrecalled.Handle(home, peers.FromStore(t.serveUnrecalled))
	callOldSince.Handle(home, peers.FromStore(t.serveOldSince))
	callInherit.Handle(home, peers.FromStore(t.serveInherit))
}

// Run does the background work until the store stops.
func (t *Tracker) Run() {
	var wg sync.WaitGroup
	wg.Go(t.runLosses)
	wg.Go(t.runWitnesses)
	wg.Go(t.noteStart)
	wg.Go(t.noteCurrent)
	wg.Wait()
}

// noteCurrent tells the standing once the store has learnt of every map that had begun before it started.
func (t *Tracker) noteCurrent() {
	for wait := 100 * time.Millisecond; t.Current(t.Peers.Context) != nil; wait = min(2*wait, 2*time.Second) {
		if !host.Sleep(t.Peers.Context, wait) {
			return
		}
	}
	t.Standing.NoteCurrent()
}
