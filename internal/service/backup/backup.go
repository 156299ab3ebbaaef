// Package backup writes and loads archives: a network's backups, the files that are carried to a partner,
// and the last reports of a member that has left.
//
// Writing gathers the documents, takes a signed inventory, copies the blocks that it lists, and ends with it.
// Loading takes documents, then blocks, then inventories. It only ever adds, and verifies all that it takes.
// An inventory gives an import point, or ends a loss, only if nothing before it was left out.
package backup

import (
	"context"
	"log/slog"
	"net/http"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/federation/divide"
	"example.org/entente/internal/federation/leaving"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/trust"
)

// batchBytes is about how much goes into one entry of documents, or one call.
const batchBytes = 4 << 20

// A Store reaches the replicas of every partition. See store.Archives for what each method does.
type Store interface {
	GatherDocuments(ctx context.Context) error
	Blocks(ctx context.Context, prefer string, spans []frontier.Span) ([]block.Block, error)
	CopyFor(ctx context.Context, reader string, holds []frontier.Span) error
	Substitute(ctx context.Context, req divide.Request) (found, uncopied []frontier.Span, _ error)
	Summarised(ctx context.Context) ([]summarysync.Key, error)
	Summary(ctx context.Context, key summarysync.Key) ([]byte, error)
	Rationed(ctx context.Context, serve func() error) error

	Expect(origin string, all, urgent int64)
	CheckListed(spans []frontier.Span)
	BeginRestore(ctx context.Context, past *metadata.State) error
	Unvouched(b *block.Block) (lacking int64, is bool)
	Admit(ctx context.Context, maker string, backup bool, blocks []block.Block) ([]answer.Loaded, error)
	AdmitSummary(ctx context.Context, encoded []byte) error
	Tally(ctx context.Context, replica int, v *inventory.Inventory, carried, damaged bool) (lacking int64, _ error)
	EndRestore(ctx context.Context) error
}

// Config is what a Service needs from its node.
type Config struct {
	Identity *trust.Identity
	Board    *gossip.Board
	Keeper   *timekeeper.Keeper
	Routes   *route.Table
	Peers    *peers.Table
	Catalog  *catalog.Catalog
	Leaving  *leaving.Lister
	Store    Store
	Log      *slog.Logger
}

// A Service is one store's part in archives. It is safe for concurrent use.
type Service struct {
	Config
	ctx  context.Context // ends when Run does
	stop context.CancelFunc
}

// New returns a service, which must be run.
func New(c Config) *Service {
	s := &Service{Config: c}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Register adds the calls that home stores may make.
func (s *Service) Register(home *http.ServeMux) {
	callDecrypt.Handle(home, peers.FromStore(s.serveDecrypt))
}
