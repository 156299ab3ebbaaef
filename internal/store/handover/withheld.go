package handover

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A machine that has left may have served clients meanwhile, and obeyed keys and tokens that the network had shut out.
// No record says under which it was written, and any replica seals it. So what such a one may have written is left to the operator.

var errSuspect = errors.New("keeps back")

// unlessSuspect fails, with errSuspect, for a block that this machine must not bring into the network.
func (g *Giver) unlessSuspect(b *block.Block) error {
	state := g.Board.State()
	switch {
	case !g.isHome(b.Span.Log) || !g.isFormer():
		return nil
	case slices.ContainsFunc(state.Keys(), func(k metadata.Key) bool { return k.Stolen && k.Role == trust.RoleStore }):
		return fmt.Errorf("%s %w reports that the network lacks, since a store's key has been stolen. "+
			"Stop it, run 'entente node salvage' there, and restore that file, unless the thief may have reached it", g.Peers.Self, errSuspect)
	case b.Span.Log.Lane != frontier.Private || !state.MayHaveEndedAnOperator():
		return nil
	}
	set, err := b.Open()
	if slices.ContainsFunc(set.Records, func(r record.Record) bool { return r.Thing == g.WebhooksThing }) {
		return fmt.Errorf("%s %w changes of webhooks that the network lacks, since a token that has been ended may have made them. "+
			"It hands over its reports. Switch it off, and make again the changes that were yours", g.Peers.Self, errSuspect)
	}
	return err
}

func (g *Giver) isFormer() bool {
	return g.Process.Moved() != nil || !g.Peers.Layout().Names(g.Peers.Self)
}

// sendLacking sends a replica the blocks of some spans. It goes on past those that are withheld, and then fails with errSuspect.
func (g *Giver) sendLacking(spans []frontier.Span, serve func(frontier.Span) ([]block.Block, error), send func(block.Block) error) (withheld error) {
	for _, span := range g.Ledger.Split(spans) {
		blocks, err := serve(span)
		for i := 0; err == nil && i < len(blocks); i++ {
			if err = g.unlessSuspect(&blocks[i]); err == nil {
				err = send(blocks[i])
			} else if errors.Is(err, errSuspect) {
				withheld, err = err, nil
			}
		}
		if err != nil {
			return err
		}
	}
	return withheld
}

// noteWithheld takes the outcome of a try at handing everything over. The network learns it when it looks for this machine.
func (g *Giver) noteWithheld(outcome error) {
	if !errors.Is(outcome, errSuspect) {
		g.withheld.Store(nil)
	} else if g.withheld.Swap(new(outcome.Error())) == nil {
		g.Log.Warn("not everything is handed over", "reason", outcome)
	}
}

// swapDocuments comes before a hand-over by a machine that has left. A majority of the stores
// then has its revocations, and it has their word of stolen keys and ended tokens.
func (g *Giver) swapDocuments(l peers.Layout) (err error) {
	ctx, cancel := context.WithTimeout(g.Peers.Context, peers.CallTimeout)
	defer cancel()
	type outcome struct {
		store string
		err   error
	}
	outcomes, poll := make(chan outcome, len(l.Now.Stores)), l.Now.Poll()
	for _, node := range l.Now.Stores {
		go func() {
			outcomes <- outcome{node.Name, g.Board.SyncWith(ctx, rpc.At(g.Transport, node.Name, node.Address))}
		}()
	}
	for range l.Now.Stores {
		if o := <-outcomes; o.err != nil {
			err = o.err
		} else if poll.Count(o.store) {
			return nil
		}
	}
	return fmt.Errorf("its documents: %w", err)
}
