package past

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/past/checkpoints"
)

// Comparison returns a merge, and the When that is its end without what it brought. For a merge that goes on, the end is the present.
//
// What other partners' merges brought at the same time is left out too. Otherwise two partners that both
// opened a road would each hide that from the other's list.
func (s *Service) Comparison(ctx context.Context, id string, stale bool) (m Merge, w When, err error) {
	journal, _, err := s.readStages(ctx, stale)
	all := journal.merges()
	i := slices.IndexFunc(all, func(m Merge) bool { return m.ID() == id && m.linked() })
	if err != nil || i < 0 {
		return m, w, cmp.Or(err, ErrNoMerge)
	}
	m, w = all[i], When{At: checkpoints.EndOfTime, Policy: s.store.Policy().Version, Stale: stale}
	if m.over() {
		c, err := s.charterAt(ctx, m.Ended, stale, new(answer.Known))
		if err != nil {
			return m, w, err
		}
		w.At, w.Policy, w.Unsure = m.Ended, c.Policy.Version, c.inexact
		// One that ends where the next begins may have a partition with no checkpoint of that moment.
		if slices.ContainsFunc(all, func(next Merge) bool { return next.Network == m.Network && next.Began == m.Ended }) {
			w.Undated, w.NotedBy = []string{m.Network}, journal.savedAt(m)
		}
	}
	w.Without, w.Cuts = runningWith(m, w.At, journal.beside(m))
	return m, w, nil
}

// runningWith returns a When's Without and Cuts, for a merge that ended at some time.
func runningWith(m Merge, end Time, all []Merge) (without, cuts []Since) {
	for _, other := range all {
		if other.Network == m.Network && other != m { // one partner's merges may touch, but never overlap
			continue
		}
		// Records that come through a relay may be seconds ahead of the first sign of a link.
		if other.Began.Compare(end) <= 0 && (!other.over() || other.Ended.Compare(m.Linked) >= 0) {
			without = append(without, Since{Network: other.Network, After: other.Began})
			if slices.ContainsFunc(all, func(m Merge) bool { return m.Network == other.Network && m.Began.Compare(other.Began) < 0 }) {
				cuts = append(cuts, Since{Network: other.Network, After: other.Began})
			}
		}
	}
	return without, cuts
}

// ErrNoMerge means that no merge has an id.
var ErrNoMerge = fmt.Errorf("%w: id: this network has had no such merge; 'entente merges' and GET /v1/merges list them", rpc.ErrRefused)

// Between is Comparison for all that came between two labels: of one network, or for "" of every one, home included. A zero end is the present.
func (s *Service) Between(ctx context.Context, from, to time.Time, network string, stale bool) (span answer.Merge, w When, _ error) {
	state := s.store.Board.State()
	origins := sorted.Union(state.Others(), []string{state.Home()})
	switch {
	case network != "" && !slices.Contains(origins, network):
		return span, w, fmt.Errorf("%w: network: %.70q has never been a member", rpc.ErrRefused, network)
	case !to.IsZero() && !to.After(from):
		return span, w, fmt.Errorf("%w: to: is not after from", rpc.ErrRefused)
	case network != "":
		origins = []string{network}
	}
	first, _, known, err := s.resolve(ctx, "from", from, stale)
	if err != nil {
		return span, w, err
	}
	span = answer.Merge{Network: network, Began: from.UTC(), Linked: from.UTC()}
	w = When{At: checkpoints.EndOfTime, Policy: s.store.Policy().Version, Stale: stale, Unsure: known.Unsure}
	if !to.IsZero() {
		last, _, known, err := s.resolve(ctx, "to", to, stale)
		if err != nil {
			return span, w, err
		}
		span.Ended, w.At, w.Policy, w.Unsure, w.Undated = new(to.UTC()), last.At, last.Policy, w.Unsure || known.Unsure, origins
	}
	for _, origin := range origins {
		w.Without = append(w.Without, Since{Network: origin, After: first.At})
	}
	w.Cuts = w.Without
	return span, w, nil
}
