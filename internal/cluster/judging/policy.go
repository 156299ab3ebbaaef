package judging

import (
	"maps"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// Policy returns the policy under which a read that begins now is answered.
func (s *Scheduler) Policy() *verdict.Policy {
	s.mu.Lock()
	defer s.mu.Unlock()
	state, order, was := s.Board.State(), s.Keeper.Order(), s.Picture.Policy()
	if state == s.state && order == s.order {
		return was
	}
	// A name that was revoked under an alias may be learnt after the alias, which changed the version.
	// Nor does the version tell of home-only lists, or that a member which was dropped has signed after all.
	unversioned := s.state != nil && len(s.state.Revoked()) != len(state.Revoked()) || !slices.Equal(state.Overlaps(), was.Overlaps) ||
		!maps.Equal(metadata.MarksOf(state), was.Sharing)
	if s.state, s.order = state, order; state.PolicyVersion(order) == was.Version && !unversioned {
		return was
	}
	now := state.Policy(order)
	s.Picture.SetPolicy(now)
	// A crossing, and a partner's revocations, come with the link and just before its backlog.
	sameTreaty := was.Treaty != nil && len(was.Earlier) == len(now.Earlier)
	for _, p := range record.AllPartitions() {
		if sameTreaty {
			s.Expect(p, true)
		}
		s.partitions[p].due.Store(true)
	}
	s.wake.Raise()
	return now
}
