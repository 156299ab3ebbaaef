package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// put stores good blocks on a majority of replicas, this one last. So whatever an
// importer holds is saved, and its frontier is the only cursor. The slowest replica
// may still be busy with the blocks when it returns, and is among users until then.
func (s *Store) put(c verify.Consignment, users *sync.WaitGroup) error {
	if len(c.Blocks) == 0 {
		return nil
	}
	if c.Reduction != nil {
		log := c.Blocks[0].Span.Log
		c.Unfinished = s.Puller.ToCome(log.Origin, log.Partition)-block.Count(c.Blocks) >= logstore.SmallBlock
	}
	announce(c, s.judging)
	// What is held here is not fetched again, so a majority that fails at the last is tried for anew.
	const tries = 5
	for try, kept := 1, false; ; try++ {
		err := s.putOnce(c, users, func() error { kept = true; return s.unload(c) })
		if err == nil {
			s.activity.imported.Add(int64(block.Count(c.Blocks)))
		}
		if err == nil || !kept || try == tries || s.failing() || !host.Pause(s.ctx, 100*time.Millisecond, nil) {
			return err
		}
	}
}

func (s *Store) putOnce(c verify.Consignment, users *sync.WaitGroup, keep func() error) error {
	l, spans := s.layout(), block.Spans(c.Blocks)
	replicas := l.Now.ReplicasOfAny(partitionsOf(spans))
	seconding := s.newSeconding(c, slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return name != s.name && s.canSpare(l, name, spans) }))
	for _, name := range replicas {
		if name != s.name {
			users.Add(1)
		}
	}
	timed := s.Puller.Stragglers.Begin(block.Count(c.Blocks), c.Took)
	_, err := s.quorum(l, spans, keep, func(ctx context.Context, to *peer, share []int) (receipt, error) {
		defer users.Done()
		req := putRequest{Map: l.ID(), Pass: c.Reduction != nil, Unfinished: c.Unfinished}
		for _, i := range share {
			req.add(c.Blocks[i])
		}
		defer req.join(seconding, to, c.Reduction)()
		if s.canSpare(l, to.Name, spans) {
			return receipt{}, peers.ErrNoMajority
		}
		done := timed.Time(to.Name)
		r, err := to.put(ctx, req)
		done(err == nil)
		return r, err
	})
	return err
}

const putTimeout = 2 * time.Minute

func (p *peer) put(ctx context.Context, req putRequest) (receipt, error) {
	if p.StoresNothing() {
		return receipt{}, peers.ErrNoMajority
	}
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	req.From, req.Governance = p.store.Process.Address(), p.store.Board.Governance()
	return peers.Ask(ctx, p.Peer, (*peers.Peer).StoresNothing, callPut, nil, req)
}

// callPut gives a replica blocks that a home store has verified. It does not verify them again.
const callPut rpc.Method[putRequest, receipt] = "store/put"

type putRequest struct {
	rpc.Cargo  `cbor:"-"` // each block's body
	From       string     // see checkEnds
	Map        placement.ID
	Governance uint64 // the importer's
	Headers    []blockHeader
	Pass       bool       `cbor:",omitempty"` // the blocks are those of one pass
	Unfinished bool       `cbor:",omitempty"`
	Seconding  *seconding `cbor:",omitempty"`
}

// A blockHeader is a block without its body.
type blockHeader struct {
	_      struct{} `cbor:",toarray"`
	Block  block.Block
	Agreed record.Sum
	Body   int // its size
}

func (req *putRequest) add(b block.Block) {
	req.Load(b.Body)
	p := blockHeader{Block: b, Agreed: b.Agreed, Body: len(b.Body)}
	p.Block.Body = nil
	req.Headers = append(req.Headers, p)
}

func (req *putRequest) consignment() (c verify.Consignment, _ error) {
	c.Unfinished = req.Unfinished
	for _, p := range req.Headers {
		body, whole := req.Unload(p.Body)
		if !whole {
			return c, fmt.Errorf("%w: a put is cut short", rpc.ErrRefused)
		}
		p.Block.Body, p.Block.Agreed = body, p.Agreed
		c.Blocks = append(c.Blocks, p.Block)
	}
	return c, nil
}

func (s *Store) servePut(ctx context.Context, req putRequest) (receipt, error) {
	defer s.seconded.tell(req.Seconding, nil)
	c, err := req.consignment()
	if err = cmp.Or(err, s.Process.CheckEnds(ctx, req.From)); err != nil {
		return receipt{}, err
	}
	if err := s.heedImporter(ctx, req.Governance); err != nil {
		return receipt{}, err
	}
	if req.Map > s.layout().ID() {
		s.catchUpMap(ctx, rpc.Caller(ctx).Node)
	}
	var r receipt
	err = s.verifier.Follow(ctx, c, req.Pass, s.borrower(ctx, &req, c), func(c verify.Consignment) (err error) {
		s.seconded.tell(req.Seconding, c.Reduction)
		announce(c, s.judging)
		r, err = s.accept(req.Map, block.Spans(c.Blocks), func() error { return s.unload(c) })
		return err
	})
	return r, err
}

// keep stores blocks that are known to be good.
func (s *Store) keep(blocks []block.Block) error { return s.unload(verify.Consignment{Blocks: blocks}) }

func (s *Store) unload(c verify.Consignment) error {
	s.noteImport(c.Blocks)
	defer s.noteImport(c.Blocks)
	relayed := 0
	for _, b := range c.Blocks {
		s.activity.importing(b.Span.Len())
		defer s.judging.Arriving(b.Span)()
		if origin := b.Span.Log.Origin; origin != s.home && len(s.Routes.Gateways(origin)) == 0 {
			relayed += b.Span.Len()
		}
	}
	s.activity.importing(relayed) // the backlogs of many small networks have no large block
	if c.Reduction != nil {
		return s.ledger.PutReduced(c.Blocks, c.Reduction)
	}
	return s.ledger.Put(c.Blocks...)
}
