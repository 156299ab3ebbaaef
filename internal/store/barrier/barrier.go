// Package barrier makes a replica's answers current. A default read takes two steps round its query:
//
//  1. [Barrier.BeginRead] compares logs with a majority, and takes what this replica lacks.
//  2. [Barrier.EndRead] sees that a majority has all that the read may have shown.
//
// So a read shows all that was saved, or shown by another read, before it began, and nothing that can still be lost.
// The exception is a read that BeginRead calls unconfirmed: its majority needs a restarted replica, whose disk may be old.
// Reads that wait for one peer share a call, which begins after the last of them has asked.
package barrier

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// A Comparison is what a peer has beyond this store, in some partitions.
type Comparison struct {
	Map          placement.ID
	Offers       []frontier.Span // includes all that the callee has and the caller lacks
	Uncounted    []record.Partition
	Unconfirmed  []record.Partition `cbor:",omitempty"`
	Governance   uint64             // the board's digest
	Answer       *HoldsReply        `cbor:",omitempty"`
	ImportOffers []frontier.Span    `cbor:",omitempty"` // Offers, for other networks' logs
	Summaries    []summarysync.Tip  `cbor:",omitempty"`
}

// Config is what a Barrier needs from its store.
type Config struct {
	Disk      host.Disk
	Ledger    *logstore.Ledger
	Peers     *peers.Table
	Quorum    *quorum.Quorum
	Summaries *summarysync.Holder

	// Calls to peers.
	Compare    func(_ context.Context, _ *peers.Peer, _ []record.Partition, question HoldsRequest) (Comparison, error)
	Fetch      func(_ context.Context, _ rpc.Endpoint, _ []frontier.Span, take func([]block.Block) error) error
	CopyPieces func(_ context.Context, from string, _ []summarysync.Tip)
	CatchUpMap func(_ context.Context, from string)

	// Documents, which come before the records that they govern.
	Governance    func() uint64
	LearnFrom     func(_ context.Context, from string, governance uint64) error
	HeedImporter  func(_ context.Context, governance uint64) error
	SaveDocuments func(context.Context)

	// This replica's standing.
	Address     func() string
	CheckEnds   func(_ context.Context, from string) error
	Accept      func(under placement.ID, _ []frontier.Span, keep func() error) (quorum.Receipt, error)
	Keep        func([]block.Block) error
	Uncounted   func([]record.Partition) []record.Partition
	Unconfirmed func([]record.Partition) []record.Partition
	OthersKeep  func(peers.Layout, record.Partition) bool
	ImportPoint func(summarysync.Key) summarysync.Standing

	// What is on its way here.
	Sending     func(_ peers.Layout, _ frontier.Log, lately time.Duration) bool
	AwaitPasses func(context.Context, []frontier.Span) (lacking []frontier.Span)
	Merging     func() bool
}

// A Barrier is safe for concurrent use.
type Barrier struct {
	Config
	saved     [record.Partitions]saved
	savedMore atomic.Bool // than the savedFile may say
	replicas  sync.Map    // name -> *peer
}

// New reads what was known to be saved when the store last ran.
func New(c Config) *Barrier {
	b := &Barrier{Config: c}
	b.loadSaved()
	return b
}

// Register lets other replicas ask this one what it holds.
func (b *Barrier) Register(home *http.ServeMux) {
	callHolds.Handle(home, peers.FromStore(b.serveHolds))
	callHoldSummaries.Handle(home, peers.FromStore(b.serveHoldSummaries))
}

// Run follows what is saved, until the store stops.
func (b *Barrier) Run() {
	var file sync.WaitGroup
	file.Go(b.runSavedFile)
	b.runSaved()
	file.Wait()
}

// A peer is another replica, or this one.
type peer struct {
	*peers.Peer
	barrier  *Barrier
	meetings meetings
	word     atomic.Pointer[word]
}

func (b *Barrier) peer(name string) *peer {
	p, ok := b.replicas.Load(name)
	if !ok {
		calls := make(chan struct{}, max(4, 192/max(3, len(b.Peers.Layout().Now.Stores))))
		p, _ = b.replicas.LoadOrStore(name, &peer{Peer: b.Peers.Get(name), barrier: b, meetings: meetings{calls: calls}})
	}
	return p.(*peer)
}

func (b *Barrier) gather(l peers.Layout, spans []frontier.Span, send func(to *peer, share []int) (quorum.Receipt, error)) (short []record.Partition, why error) {
	return b.Quorum.Gather(l.Now, spans, nil, func(to string, share []int) (quorum.Receipt, error) { return send(b.peer(to), share) })
}
