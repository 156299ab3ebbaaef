package barrier

import (
	"context"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
)

// callHolds asks a replica what it lacks of some spans. The receipt is for the rest.
const callHolds rpc.Method[HoldsRequest, HoldsReply] = "store/holds"

// A HoldsRequest names spans that a replica should have.
type HoldsRequest struct {
	From       string // see checkEnds
	Map        placement.ID
	Spans      []frontier.Span
	Fetch      bool   `cbor:",omitempty"` // what it lacks, from the caller
	Governance uint64 `cbor:",omitempty"` // the caller's, which comes before what is fetched
}

// A HoldsReply has a receipt for those that it does not lack.
type HoldsReply struct {
	Lacking []frontier.Span
	Receipt quorum.Receipt
}

// Holds asks a replica what it lacks of some spans.
func (b *Barrier) Holds(ctx context.Context, p *peers.Peer, req HoldsRequest) (HoldsReply, error) {
	ctx, cancel := context.WithTimeout(ctx, peers.CallTimeout)
	defer cancel()
	req.From = b.Address()
	return peers.Ask(ctx, p, (*peers.Peer).Dead, callHolds, b.serveHolds, req)
}

func (b *Barrier) serveHolds(ctx context.Context, req HoldsRequest) (reply HoldsReply, err error) {
	if err := b.CheckEnds(ctx, req.From); err != nil {
		return reply, err
	}
	if req.Fetch && b.HeedImporter(ctx, req.Governance) == nil {
		_ = b.obtain(ctx, b.peer(rpc.Caller(ctx).Node), req.Spans) // what is still lacking shows below
	}
	return b.lookUp(req)
}

func (b *Barrier) lookUp(req HoldsRequest) (reply HoldsReply, err error) {
	reply.Receipt, err = b.Accept(req.Map, req.Spans, func() error {
		reply.Lacking = b.Ledger.Lacks(req.Spans...)
		return nil
	})
	return reply, err
}

// counted returns the receipt, void for each partition of which something is lacking.
func (r HoldsReply) counted() quorum.Receipt { return r.Receipt.Void(r.Lacking) }
