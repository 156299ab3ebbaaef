package store

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/gist"
	"entente/internal/placement"
	"entente/internal/rpc"
)

// put stores good blocks on a majority of replicas, this one last. So whatever an
// importer holds is saved, and its frontier is the only cursor. The slowest replica
// may still be busy with the blocks when it returns, and is among users until then.
func (s *Store) put(blocks []block.Block, users *sync.WaitGroup) error {
	if len(blocks) == 0 {
		return nil
	}
	// What is held here is not fetched again, so a majority that fails at the last is tried for anew.
	const tries = 5
	for try, kept := 1, false; ; try++ {
		err := s.putOnce(blocks, users, func() error { kept = true; return s.keep(blocks) })
		if err == nil {
			s.activity.imported.Add(int64(frontier.Count(spansOf(blocks))))
		}
		if err == nil || !kept || try == tries || s.ledger.Failing() || !pause(s.ctx, 100*time.Millisecond, nil) {
			return err
		}
	}
}

func (s *Store) putOnce(blocks []block.Block, users *sync.WaitGroup, keep func() error) error {
	l, spans := s.layout(), spansOf(blocks)
	for _, name := range replicasOf(l, partitionsOf(spans)) {
		if name != s.name {
			users.Add(1)
		}
	}
	_, err := s.quorum(l, spans, keep, func(ctx context.Context, to *peer, share []int) (receipt, error) {
		defer users.Done()
		req := putRequest{Map: l.id()}
		for _, i := range share {
			req.add(blocks[i])
		}
		return to.put(ctx, req)
	})
	return err
}

func (p *peer) put(ctx context.Context, req putRequest) (receipt, error) {
	if p.storesNothing() {
		return receipt{}, errNoMajority
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	return ask(ctx, p, (*peer).storesNothing, callPut, nil, req)
}

func spansOf(blocks []block.Block) []frontier.Span {
	spans := make([]frontier.Span, len(blocks))
	for i := range blocks {
		spans[i] = blocks[i].Span
	}
	return spans
}

// callPut gives a replica blocks that a home store has verified. It does not verify them again.
const callPut rpc.Method[putRequest, receipt] = "store/put"

type putRequest struct {
	rpc.Cargo `cbor:"-"` // each parcel's body, runs and claims
	Map       placement.ID
	Parcels   []parcel
}

// A parcel is a block and its gist, without the bulk of either.
type parcel struct {
	_                  struct{} `cbor:",toarray"`
	Block              block.Block
	Gist               gist.Gist // zero for none
	Body, Runs, Claims int       // their sizes
}

func (req *putRequest) add(b block.Block) {
	// Where few claims are superseded, sending a gist costs more than unpacking the block.
	const mostTimesBody = 3
	p := parcel{Block: b}
	if b.Gist != nil && b.Gist.Size() <= mostTimesBody*len(b.Body) {
		p.Gist = *b.Gist
	}
	req.Load(b.Body)
	req.Load(p.Gist.Runs)
	req.Load(p.Gist.Claims)
	p.Claims, p.Gist.Claims = len(p.Gist.Claims), nil
	p.Body, p.Runs, p.Block.Body, p.Gist.Runs = len(b.Body), len(p.Gist.Runs), nil, nil
	req.Parcels = append(req.Parcels, p)
}

func (req *putRequest) blocks() (blocks []block.Block, err error) {
	for _, p := range req.Parcels {
		body, hasBody := req.Unload(p.Body)
		runs, hasRuns := req.Unload(p.Runs)
		claims, hasClaims := req.Unload(p.Claims)
		if !hasBody || !hasRuns || !hasClaims {
			return nil, fmt.Errorf("%w: %s is cut short", rpc.ErrRefused, p.Block.Span)
		}
		p.Block.Body, p.Gist.Runs, p.Block.Gist = body, runs, &p.Gist
		if len(claims) > 0 {
			p.Gist.Claims, p.Gist.Adopted = bytes.Clone(claims), true // a small run may stay in memory
		}
		blocks = append(blocks, p.Block)
	}
	return blocks, nil
}

func (s *Store) servePut(ctx context.Context, req putRequest) (receipt, error) {
	blocks, err := req.blocks()
	if err != nil {
		return receipt{}, err
	}
	if req.Map > s.layout().id() {
		s.catchUpMap(ctx, rpc.Caller(ctx).Node)
	}
	for i := range blocks {
		s.judging.sentBy(blocks[i].Span.Log.Partition, rpc.Caller(ctx).Node)
		// The importer may lack a history that a majority holds.
		if err := s.checkHistory(&blocks[i]); err != nil {
			return receipt{}, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
		}
	}
	return s.accept(req.Map, spansOf(blocks), func() error { return s.keep(blocks) })
}
