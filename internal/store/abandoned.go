package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/placement"
	"entente/internal/rpc"
)

// Machines that stores have left may come back together, and save reports before they hear of the move.

// callTakeOver gives a replica blocks that such a machine holds, and asks what it still lacks of some spans.
const callTakeOver rpc.Method[takeOverRequest, []frontier.Span] = "store/take-over"

type takeOverRequest struct {
	Spans  []frontier.Span // of one partition
	Blocks []block.Block
}

func (s *Store) serveTakeOver(_ context.Context, req takeOverRequest) ([]frontier.Span, error) {
	if err := s.Moved(); err != nil {
		return nil, err
	}
	if len(req.Spans) == 0 || !s.ready(s.layout(), req.Spans[0].Log.Partition) {
		return nil, errNotReady(s.name)
	}
	err := s.admit("", rpc.Endpoint{Node: s.home}, req.Blocks, func() {})
	return s.ledger.Lacks(req.Spans...), err
}

// standDown gives the replicas of a map all of home's reports that this process holds. It keeps its own copies.
func (s *Store) standDown(to *placement.Map) (err error) {
	for _, p := range allPartitions() {
		spans := s.frontier(p, s.isHome).Minus(nil)
		if len(spans) == 0 {
			continue
		}
		if !slices.ContainsFunc(to.Replicas(p), func(name string) bool {
			node, _ := to.Store(name)
			err = s.standDownTo(rpc.At(s.Transport, name, node.Address), spans)
			return err == nil
		}) {
			return fmt.Errorf("partition %d: %w", p, err)
		}
	}
	return nil
}

func (s *Store) standDownTo(replica rpc.Endpoint, spans []frontier.Span) error {
	call := func(blocks ...block.Block) ([]frontier.Span, error) {
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		defer cancel()
		return callTakeOver.Call(ctx, replica, takeOverRequest{spans, blocks})
	}
	lacking, err := call()
	if err != nil {
		return err
	}
	for _, span := range s.ledger.Split(lacking) {
		blocks, err := s.ledger.ServeSealed(span)
		for i := 0; err == nil && i < len(blocks); i++ {
			lacking, err = call(blocks[i])
		}
		if err != nil {
			return err
		}
	}
	if len(lacking) > 0 {
		return errors.New(replica.Node + " does not hold all that it was sent")
	}
	return nil
}

// callLook asks such a machine whether it still serves. That changes nothing on either side,
// so it is harmless if one of the two is a copy in a test room.
const callLook rpc.Method[frontier.Life, looked] = "store/look"

type looked struct {
	Life    frontier.Life
	Serving bool // it has not heard that it has left
}

func (s *Store) serveLook(_ context.Context, caller frontier.Life) (looked, error) {
	return looked{Life: s.life, Serving: caller != s.life && s.Moved() == nil && s.layout().names(s.name)}, nil
}
