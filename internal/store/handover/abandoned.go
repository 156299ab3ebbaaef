package handover

import (
	"context"
	"errors"
	"fmt"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// Machines that stores have left may come back together, and save reports before they hear of the move.

// callTakeOver gives a replica blocks that such a machine holds, and asks what it still lacks of some spans.
const callTakeOver rpc.Method[takeOverRequest, []frontier.Span] = "store/take-over"

type takeOverRequest struct {
	Spans  []frontier.Span // of one partition
	Blocks []block.Block
}

func (g *Giver) serveTakeOver(ctx context.Context, req takeOverRequest) ([]frontier.Span, error) {
	if err := g.Process.Moved(); err != nil {
		return nil, err
	}
	if len(req.Spans) == 0 || !g.Standing.Ready(g.Peers.Layout(), req.Spans[0].Log.Partition) {
		return nil, peers.NotReady(g.Peers.Self)
	}
	err := g.Admit(ctx, req.Blocks)
	return g.Ledger.Lacks(req.Spans...), err
}

// standDown gives the replicas all of home's reports that this process holds. It keeps its own copies.
func (g *Giver) standDown() (withheld error) {
	l := g.Peers.Layout()
	if err := g.swapDocuments(l); err != nil {
		return err
	}
	for _, p := range record.AllPartitions() {
		spans := g.Ledger.View(p, g.isHome).Minus(nil)
		if len(spans) == 0 {
			continue
		}
		var err error
		for _, name := range l.Now.Replicas(p) {
			if err = g.standDownTo(rpc.At(g.Transport, name, l.Address(name)), spans); err == nil {
				break
			}
		}
		if errors.Is(err, errSuspect) {
			withheld = err
		} else if err != nil {
			return fmt.Errorf("partition %d: %w", p, err)
		}
	}
	return withheld
}

func (g *Giver) standDownTo(replica rpc.Endpoint, spans []frontier.Span) error {
	call := func(blocks ...block.Block) ([]frontier.Span, error) {
		ctx, cancel := context.WithTimeout(g.Peers.Context, peers.CallTimeout)
		defer cancel()
		return callTakeOver.Call(ctx, replica, takeOverRequest{spans, blocks})
	}
	lacking, err := call()
	if err != nil {
		return err
	}
	err = g.sendLacking(lacking, g.Ledger.ServeSealed, func(b block.Block) (err error) {
		lacking, err = call(b)
		return err
	})
	if err == nil && len(lacking) > 0 {
		return errors.New(replica.Node + " does not hold all that it was sent")
	}
	return err
}

// callLook asks which process runs at an address, and whether it still serves. It is given the proof of the caller's site, and stands down if
// its own is earlier. Nothing else changes on either side, so it is harmless if one of the two is a copy in a test room.
const callLook rpc.Method[[]metadata.Document, looked] = "store/look"

type looked struct {
	Life       frontier.Life
	Serving    bool    // it has not heard that it has left
	Superseded bool    `cbor:",omitempty"` // it has heard only that, and so hands nothing over
	Withheld   *string `cbor:",omitempty"` // what it does not hand over, and why
	Emptied    bool    `cbor:",omitempty"` // it would take a dismissal
	Spent      bool    `cbor:",omitempty"` // it holds no report, or has handed over
	// Holds is home's reports, unless it hands them over by itself.
	Holds []frontier.Span `cbor:",omitempty"`
}

func (g *Giver) serveLook(_ context.Context, site []metadata.Document) (looked, error) {
	g.Board.HearOfSite(site)
	state, self := g.Board.State(), g.Peers.Self
	admitted := state.AdmitHome(g.Identity.Proof) == nil
	serving := !g.isFormer() && (admitted || len(g.Peers.Layout().Now.Stores) == 1) // a sole store has no peer to refuse its key
	spent := g.holdsNoReport() || state.HasMemo(self, leftMemo, g.Process.Address()) || state.HasHandedOver(self) && !g.Process.AtFormerAddress()
	reply := looked{g.Life, serving, state.Superseded(), g.withheld.Load(), g.emptied(), spent, nil}
	if reply.Serving || reply.Superseded || !spent && (!admitted || reply.Withheld != nil) {
		for _, p := range record.AllPartitions() {
			reply.Holds = append(reply.Holds, g.reportsIn(p).Minus(nil)...)
		}
	}
	return reply, nil
}

func (g *Giver) whoRuns(name, address string) (looked, error) {
	ctx, cancel := context.WithTimeout(g.Peers.Context, lookTimeout)
	defer cancel()
	return callLook.Call(ctx, rpc.At(g.Transport, name, address), g.Board.State().SiteProof(g.Identity.Network))
}
