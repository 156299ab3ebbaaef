package verify

import (
	"context"
	"errors"
	"fmt"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/rpc"
)

var alarmFork = alarm.Declare("fork", alarm.Page)

// checkHistory refuses a verified block that contradicts what is held of its log.
func (v *Verifier) checkHistory(b *block.Block) error {
	held, err := v.Ledger.Contradiction(b)
	if err != nil || held == nil {
		return err
	}
	v.reportFork(*held, b.Head())
	return fmt.Errorf("%w: %s contradicts %s", ErrBadBlock, b.Span, held.Span)
}

// Forked reports whether two histories of a log have been seen.
func (v *Verifier) Forked(log frontier.Log) bool {
	_, forked := v.forks.Load(log)
	return forked
}

func (v *Verifier) reportFork(heads ...block.Head) {
	const mostReports = 64
	log := heads[0].Span.Log
	v.Alarms.Note(alarmFork, "fork "+log.Origin, "%s has signed two histories of log %s; the first is kept. Tell its operator: a key may be stolen.", log.Origin, log)
	// A network cannot use up its share of home's statements first, and then fork unpunished.
	state := v.Board.State()
	convicts := state.Convicts(heads) && len(state.Forkers(log.Origin)) == 0 || metadata.TheftsOf(state).WouldLearnFrom(heads)
	_, seen := v.forks.LoadOrStore(log, true)
	if spent, limit := state.Provoked(log.Origin); !convicts && (seen || v.forkReports.Add(1) > mostReports || spent >= limit) {
		return
	}
	ctx, cancel := context.WithTimeout(v.ctx, peers.CallTimeout)
	defer cancel()
	if err := v.Publish(ctx, metadata.NewFork(v.Identity, heads...)); err != nil {
		v.forks.Delete(log)
		v.Log.Warn("keep the evidence of a fork", "log", log, "error", err)
	}
}

// SuspectFork tells of a fork for which there is only a partner's word. That convicts nobody.
func (v *Verifier) SuspectFork(log frontier.Log, partner string, things []string) {
	var about string
	if len(things) > 0 {
		about = fmt.Sprintf(" It lacks reports on %q.", things)
	}
	v.Alarms.Note(alarmFork, "word of "+partner,
		"%s says that it holds another history of log %s.%s A sharing rule keeps the proof from crossing, so the all-clears of %s still count. Ask both operators, and cap its weight if in doubt.",
		partner, log, about, log.Origin)
}

// LookForForks reports each of some blocks that its origin signed, and that contradicts what is held.
func (v *Verifier) LookForForks(blocks []block.Block) error {
	for _, c := range checksOf(blocks) {
		c.Block.Positions = nil
		if _, err := v.verify(v.ctx, rpc.Endpoint{}, c); err != nil {
			return err
		}
		if err := v.checkHistory(c.Block); err != nil && !errors.Is(err, ErrBadBlock) {
			return err
		}
	}
	return nil
}
