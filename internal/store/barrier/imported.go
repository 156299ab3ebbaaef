package barrier

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// A partner's reports and summaries reach the replicas at different moments. So that no default read lacks one which an
// earlier read showed, a read treats them as it does home's logs. It first takes what a majority has, and last sees that
// a majority has what it showed (saved.go). It fails if it cannot do either. The barrier's own comparison tells of
// both, so replicas that agree make no further call.
//
// A backlog or a summary takes long to come, so a replica that lacks one leaves the read to the replica that is ahead.

// A catchUpScope says what a barrier takes besides home's logs.
type catchUpScope int

const (
	noImports    catchUpScope = iota
	smallImports              // and it fails with errBehind if more is lacking
	allImports
)

// importPatience is how long a read waits for imports to be copied.
const importPatience = time.Second

var errBehind = fmt.Errorf("%w: this store has yet to take a partner's reports that another replica has, so it gives only stale answers", rpc.ErrUnavailable)

// BeginRead brings this store up to date for a default read. A reader insists once no other replica has answered.
// The read is unconfirmed if a replica that is away may hold what a restarted one has forgotten.
func (b *Barrier) BeginRead(ctx context.Context, l peers.Layout, parts []record.Partition, insist bool) (unconfirmed bool, _ error) {
	scope := smallImports
	if insist {
		scope = allImports
	}
	unsure, err := b.catchUp(ctx, l, parts, scope)
	return len(unsure) > 0, err
}

// EndRead returns once a majority has all that a default read may have shown.
func (b *Barrier) EndRead(ctx context.Context, l peers.Layout, parts []record.Partition) error {
	tips := b.Summaries.TipsOf(parts) // first, since one that is retired meanwhile leaves its records
	all := b.shown(parts)
	if len(parts) > 1 && b.Merging() {
		// Each other replica has some pass to finish, and would hold back its receipt for the rest.
		_ = b.EnsureSaved(ctx, l, all, false)
	}
	if err := b.EnsureSaved(ctx, l, all, true); err != nil {
		return err
	}
	return b.ensureSummariesSaved(ctx, l, tips)
}

// takeImports catches up with the imports that a barrier found at a peer.
func (b *Barrier) takeImports(ctx context.Context, l peers.Layout, from *peer, offers []frontier.Span, tips []summarysync.Tip, scope catchUpScope) error {
	lacking := b.Ledger.Lacks(offers...)
	behind := b.Summaries.Behind(tips, b.ImportPoint)
	if len(lacking)+len(behind) == 0 {
		return nil
	}
	if scope == allImports {
		lacking = b.AwaitPasses(ctx, lacking)
	} else if len(behind) > 0 || hasBacklog(lacking) {
		return fmt.Errorf("%s: %w", b.Peers.Self, errBehind)
	}
	ctx, cancel := context.WithTimeout(ctx, importPatience)
	defer cancel()
	b.SaveDocuments(ctx)
	if err := b.pull(ctx, l, from, lacking); err != nil {
		return err
	}
	if b.CopyPieces(ctx, from.Name, behind); len(b.Summaries.Behind(tips, b.ImportPoint)) > 0 {
		return fmt.Errorf("%s: %w", b.Peers.Self, errCannotKeep)
	}
	return nil
}

// hasBacklog reports whether the spans of any one partition are worth a pass.
func hasBacklog(spans []frontier.Span) bool {
	var records [record.Partitions]int
	return slices.ContainsFunc(spans, func(span frontier.Span) bool {
		records[span.Log.Partition] += span.Len()
		return records[span.Log.Partition] >= logstore.ManyRecords
	})
}

// callHoldSummaries has a replica get some of the caller's summaries, unless it has better ones or their records.
const callHoldSummaries rpc.Method[holdSummariesRequest, quorum.Receipt] = "store/hold-summaries"

type holdSummariesRequest struct {
	From       string // see checkEnds
	Map        placement.ID
	Governance uint64
	Tips       []summarysync.Tip
}

// ensureSummariesSaved is EnsureSaved for summaries.
func (b *Barrier) ensureSummariesSaved(ctx context.Context, l peers.Layout, tips []summarysync.Tip) error {
	if tips = slices.DeleteFunc(tips, b.Summaries.IsSaved); len(tips) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	short, why := b.gather(l, namesOfTips(tips), func(to *peer, share []int) (quorum.Receipt, error) {
		if to.Self() {
			return b.Accept(l.ID(), namesOfTips(tips), func() error { return nil })
		}
		req := holdSummariesRequest{b.Address(), l.ID(), b.Governance(), quorum.Share(tips, share)}
		return quorum.Promptly(ctx, func(ctx context.Context) (quorum.Receipt, error) {
			return peers.Ask(ctx, to.Peer, (*peers.Peer).Stalled, callHoldSummaries, nil, req)
		})
	})
	var lacking []summarysync.Tip
	if len(short) == 0 { // this store vouches last, so that it is not held to a chain that no majority would take
		lacking, why = b.Summaries.Vouch(tips, b.ImportPoint)
	}
	if len(short)+len(lacking) > 0 || why != nil {
		return fmt.Errorf("%s: %w (%v)", b.Peers.Self, errUnsaved, why) //nolint:errorlint // a peer's kind of error is not the reader's
	}
	b.Summaries.NoteSaved(tips)
	return nil
}

// namesOfTips returns a span of each tip's partition.
func namesOfTips(tips []summarysync.Tip) []frontier.Span {
	names := make([]frontier.Span, len(tips))
	for i, tip := range tips {
		names[i].Log.Partition = tip.Key.Partition
	}
	return names
}

func (b *Barrier) serveHoldSummaries(ctx context.Context, req holdSummariesRequest) (quorum.Receipt, error) {
	const looks = 20
	if err := b.CheckEnds(ctx, req.From); err != nil {
		return quorum.Receipt{}, err
	}
	behind := func() []summarysync.Tip { return b.Summaries.Behind(req.Tips, b.ImportPoint) }
	for i := 0; i < looks && len(behind()) > 0; i++ {
		host.Pause(ctx, onItsWay/looks, nil)
	}
	if own := behind(); len(own) > 0 && ctx.Err() == nil && b.HeedImporter(ctx, req.Governance) == nil {
		b.CopyPieces(ctx, rpc.Caller(ctx).Node, own)
	}
	var lacking []summarysync.Tip
	r, err := b.Accept(req.Map, namesOfTips(req.Tips), func() (err error) {
		lacking, err = b.Summaries.Vouch(req.Tips, b.ImportPoint)
		return err
	})
	for _, tip := range lacking {
		r.Uncounted = append(r.Uncounted, tip.Key.Partition)
	}
	return r, err
}
