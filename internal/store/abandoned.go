package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"entente/internal/block"
	"entente/internal/charter"
	"entente/internal/frontier"
	"entente/internal/host"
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

// callRecall asks such a machine for copies of its reports, now and as it saves more. That changes nothing
// there, so it is harmless if the caller is a copy in a test room, and the machine is of the real network.
const callRecall rpc.Method[recall, recalled] = "store/recall"

type recall struct {
	Life   frontier.Life
	Map    *placement.Map // to whose replicas they go
	Losses []charter.Loss // that the caller knows of
}

type recalled struct {
	Life    frontier.Life
	Serving bool // it has not heard that it has left
	Apart   bool // it has had a loss of its own, so it may be the copy, and sends nothing
}

type recalls struct {
	to   atomic.Pointer[placement.Map]
	came host.Signal
}

func (s *Store) serveRecall(_ context.Context, req recall) (recalled, error) {
	reply := recalled{Life: s.life, Serving: req.Life != s.life && s.Moved() == nil && s.layout().names(s.name)}
	reply.Apart = slices.ContainsFunc(s.Board.State().Losses(), func(own charter.Loss) bool {
		return !slices.ContainsFunc(req.Losses, func(l charter.Loss) bool { return slices.Equal(l.Disks, own.Disks) })
	})
	if reply.Serving && !reply.Apart && req.Map != nil {
		s.recalls.to.Store(req.Map)
		s.recalls.came.Raise()
	}
	return reply, nil
}

// runRecalls sends the copies, for as long as they are asked for.
func (s *Store) runRecalls() {
	var to *placement.Map
	var asked time.Time
	for {
		came, grown := s.recalls.came.Wait(), s.ledger.Changed()
		if m := s.recalls.to.Swap(nil); m != nil {
			to, asked = m, time.Now()
		}
		if time.Since(asked) > 3*lookForFormerEvery {
			grown = nil
		} else if err := s.standDown(to); err != nil {
			s.Log.Warn("send copies to the stores that have taken this one's place", "error", err)
		}
		select {
		case <-came:
		case <-grown:
			host.Sleep(s.ctx, time.Second)
		case <-s.ctx.Done():
			return
		}
	}
}
