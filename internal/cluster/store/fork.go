package store

import (
	"context"
	"fmt"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
)

// checkHistory refuses a verified block that contradicts what is held of its log.
func (s *Store) checkHistory(b *block.Block) error {
	held, err := s.ledger.Contradiction(b)
	if err != nil || held == nil {
		return err
	}
	s.reportFork(*held, b.Head())
	return fmt.Errorf("%w: %s contradicts %s", errBadBlock, b.Span, held.Span)
}

func (s *Store) forked(log frontier.Log) bool {
	_, forked := s.activity.forks.Load(log)
	return forked
}

func (s *Store) reportFork(heads ...block.Head) {
	const mostReports = 64
	log := heads[0].Span.Log
	s.Alarms.Note(alarmFork, "fork "+log.Origin, "%s has signed two histories of log %s; the first is kept. Tell its operator: a key may be stolen.", log.Origin, log)
	// A network cannot use up its share of home's statements first, and then fork unpunished.
	state := s.Board.State()
	convicts := state.Convicts(heads) && len(state.Forkers(log.Origin)) == 0
	_, seen := s.activity.forks.LoadOrStore(log, true)
	if spent, limit := state.Provoked(log.Origin); !convicts && (seen || s.activity.forkReports.Add(1) > mostReports || spent >= limit) {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	if err := s.publishOwn(ctx, metadata.NewFork(s.Identity, heads...)); err != nil {
		s.activity.forks.Delete(log)
		s.Log.Warn("keep the evidence of a fork", "log", log, "error", err)
	}
}
