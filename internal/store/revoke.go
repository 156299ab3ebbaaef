package store

import (
	"context"
	"slices"
)

// Revoke ends a name's tokens, and if it is a source's takes the weight from its
// reports. Partners are told the name only if disclose is set or a report of it may
// cross or have crossed; should one come to light later, any store that holds it tells them then.
// With charter.ErrBudget the tokens have ended, and the weight goes once there is room.
func (s *Store) Revoke(ctx context.Context, name string, source, disclose bool) error {
	// It is published again even if it is held, as it may have reached only a minority.
	if err := s.Board.Publish(ctx, s.Board.State().HomeRevocation(s.Identity, name, source)); err != nil {
		return err
	}
	disclose = disclose || source && (s.partnersMayHoldMore() || s.anyShares(ctx, name))
	state := s.Board.State()
	docs := state.Disclosure(s.Identity, name, disclose)
	for _, doc := range docs {
		if err := state.MaySign(doc); err != nil {
			return err
		}
	}
	return s.Board.Publish(ctx, append(docs, state.RevocationsOf(name)...)...)
}

// partnersMayHoldMore reports whether some of home's reports may be held only by partners, since a loss has taken them here.
func (s *Store) partnersMayHoldMore() bool {
	state := s.Board.State()
	for _, loss := range state.Losses() {
		for _, p := range loss.Partitions {
			if len(state.StolenKeys(s.home)) > 0 || slices.ContainsFunc(state.Partners(), func(partner string) bool { return !s.hasReturned(partner, p, loss.Date()) }) {
				return true
			}
		}
	}
	return len(state.Suspicions()) > 0
}

// anyShares asks the network whether a source has a shareable record. An alias for one that has would leave partners
// counting its reports under home's policy version. A partition that does not answer is left to its own stores.
func (s *Store) anyShares(ctx context.Context, source string) bool {
	found, _, _ := s.sharesQuery().Ask(ctx, s, nil, true, source)
	return slices.Contains(found, shares(true))
}

// sharesQuery says whether a source of home has a shareable record.
func (s *Store) sharesQuery() Query[string, shares] {
	return Query[string, shares]{"shares", func(_ context.Context, _ []Shard, source string) (shares, error) {
		s.governing.meter.MeasureTails()
		return shares(s.governing.meter.Shares(source)), nil
	}}
}

type shares bool

func (shares) ShowsHomeOnly() bool { return false }
