package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

// A Discreet response says whether it shows anything that is home-only. Any other is
// taken to, if its partitions have a home-only record.
type Discreet interface{ ShowsHomeOnly() bool }

// A Specific response says whether it shows any of some things. One that is only Discreet counts a restricted
// kind as home-only. One that is neither is taken to show every thing of its partitions.
type Specific interface {
	ShowsAny(things func(string) bool) bool
}

// withhold says why an answer without a majority may not be given. What is home-only, or of a restricted
// kind, is shown only within the lease, which whoever revokes a token waits out.
func (s *Store) withhold(response any, parts []record.Partition) error {
	lease := s.Board.Lease()
	if s.lease.CurrentSince(time.Now().Add(-lease)) || !showsHomeOnly(s, response, parts) && !showsRestricted(s, response, parts) {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, lease)
	defer cancel()
	if s.Current(ctx) != nil {
		return fmt.Errorf("%w: the answer rests on a home-only report or a restricted kind, and %s reaches no majority, so it cannot tell whether the token has been revoked",
			rpc.ErrUnavailable, s.name)
	}
	return nil
}

func showsHomeOnly(s *Store, response any, parts []record.Partition) bool {
	switch r := response.(type) {
	case Discreet:
		return r.ShowsHomeOnly()
	case []answer.Verdict:
		return slices.ContainsFunc(r, func(v answer.Verdict) bool { return v.HomeOnly })
	}
	return slices.ContainsFunc(parts, func(p record.Partition) bool {
		return len(s.frontier(p, func(log frontier.Log) bool { return log.Lane == frontier.Home })) > 0
	})
}

// showsRestricted goes by today's rules, whatever time the answer is of.
func showsRestricted(s *Store, response any, parts []record.Partition) (shows bool) {
	marks := s.Board.State().Sharing().Marks(s.home)
	if !slices.ContainsFunc(slices.Collect(maps.Values(marks)), func(m sharing.Mark) bool { return m.Guarded }) {
		return false
	}
	guarded := func(thing string) bool { return marks.Of(thing).Guarded }
	switch r := response.(type) {
	case Specific:
		return r.ShowsAny(guarded)
	case Discreet:
		return false
	case answer.History:
		return slices.ContainsFunc(r.Observations, func(o answer.Observation) bool { return guarded(o.Thing) })
	}
	return slices.ContainsFunc(parts, func(p record.Partition) bool {
		s.picture.Partition(p).Read(func(v picture.View) {
			for row := range v.Facts(picture.Filter{}) {
				if shows = guarded(row.Key().Thing); shows {
					return
				}
			}
		})
		return shows
	})
}
