package barrier

import (
	"errors"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// A barrier's comparison also asks the peer whether it holds what is not yet known to be saved.
// So when the replicas agree, EnsureSaved has nothing left to ask.

// A word is what a peer said in its last such comparison.
type word struct {
	asked time.Time
	under placement.ID
	held  []frontier.Span
	quorum.Receipt
}

var errNoWord = errors.New("the replica has not been asked lately")

// question returns what a comparison of some partitions should ask. It has no spans if all that is held of them is saved.
func (b *Barrier) question(parts []record.Partition) HoldsRequest {
	held := make(Shown, len(parts))
	for _, p := range parts {
		held[p] = b.Ledger.Frontier(p)
	}
	return HoldsRequest{Map: b.Peers.Layout().ID(), Spans: b.unsaved(held)}
}

// Answer returns nil if there is no question, or this store can give no receipt.
func (b *Barrier) Answer(question HoldsRequest) *HoldsReply {
	if len(question.Spans) == 0 {
		return nil
	}
	reply, err := b.lookUp(question)
	if err != nil {
		return nil
	}
	return &reply
}

// hearAnswer notes as saved whatever a majority holds, by this answer and the other replicas' last words. It makes no call.
func (p *peer) hearAnswer(asked time.Time, question HoldsRequest, answer *HoldsReply) {
	b, l := p.barrier, p.barrier.Peers.Layout()
	if answer == nil {
		return
	}
	p.word.Store(&word{asked, question.Map, question.Spans, answer.counted()})
	b.Quorum.Heard(p.Name, answer.Receipt.Mark)
	short := quorum.Count(l.Now, question.Spans, func(name string, share []int) (quorum.Receipt, error) {
		to, spans := b.peer(name), quorum.Share(question.Spans, share)
		if to.Self() {
			reply, err := b.lookUp(HoldsRequest{Map: l.ID(), Spans: spans})
			return reply.counted(), err
		}
		return to.word.Load().receiptFor(l, spans)
	})
	b.noteSaved(question.Spans, short)
}

// receiptFor counts only for the partitions in which the word covers all of some spans. Like any receipt, it is worth nothing if it is read late.
func (w *word) receiptFor(l peers.Layout, spans []frontier.Span) (quorum.Receipt, error) {
	if w == nil || w.under != l.ID() || time.Since(w.asked) > peers.CallTimeout {
		return quorum.Receipt{}, errNoWord
	}
	held := inventory.Held{}
	held.Add(w.held...)
	return HoldsReply{Lacking: held.Lacks(spans), Receipt: w.Receipt}.counted(), nil
}
