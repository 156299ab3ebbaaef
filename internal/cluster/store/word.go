package store

import (
	"context"
	"errors"
	"time"

	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// A barrier's comparison also asks the peer whether it holds what is not yet known to be saved.
// So when the replicas agree, ensureSaved has nothing left to ask.

// A word is what a peer said in its last such comparison.
type word struct {
	asked time.Time
	under placement.ID
	held  []frontier.Span
	receipt
}

var errNoWord = errors.New("the replica has not been asked lately")

// question returns what a comparison of some partitions should ask. It has no spans if all that is held of them is saved.
func (s *Store) question(parts []record.Partition) holdsRequest {
	held := make(shown, len(parts))
	for _, p := range parts {
		held[p] = s.ledger.Frontier(p)
	}
	return holdsRequest{Map: s.layout().ID(), Spans: s.unsaved(held)}
}

// answer returns nil if there is no question, or this store can give no receipt.
func (s *Store) answer(question holdsRequest) *holdsReply {
	if len(question.Spans) == 0 {
		return nil
	}
	reply, err := s.lookUp(question)
	if err != nil {
		return nil
	}
	return &reply
}

// hearAnswer notes as saved whatever a majority holds, by this answer and the other replicas' last words. It makes no call.
func (p *peer) hearAnswer(asked time.Time, question holdsRequest, answer *holdsReply) {
	s, l := p.store, p.store.layout()
	if answer == nil {
		return
	}
	p.word.Store(&word{asked, question.Map, question.Spans, answer.counted()})
	short, _ := s.quorum(l, question.Spans, nil, func(_ context.Context, to *peer, share []int) (receipt, error) {
		spans := quorum.Share(question.Spans, share)
		if to.Self() {
			reply, err := s.lookUp(holdsRequest{Map: l.ID(), Spans: spans})
			return reply.counted(), err
		}
		return to.word.Load().receiptFor(l, spans)
	})
	s.noteSaved(question.Spans, short)
}

// receiptFor counts only for the partitions in which the word covers all of some spans. Like any receipt, it is worth nothing if it is read late.
func (w *word) receiptFor(l layout, spans []frontier.Span) (receipt, error) {
	if w == nil || w.under != l.ID() || time.Since(w.asked) > callTimeout {
		return receipt{}, errNoWord
	}
	held := inventory.Held{}
	held.Add(w.held...)
	return holdsReply{Lacking: held.Lacks(spans), Receipt: w.receipt}.counted(), nil
}
