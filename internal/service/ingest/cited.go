package ingest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.org/entente/internal/platform/rpc"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// CitedAtHome returns those of some citations that name a home-only report. A salted id does, though
// its report may have been lost. Any other citation does not name the thing, so every partition is asked.
// It fails if it finds no report of some name while the answer is unconfirmed.
func (s *Service) CitedAtHome(ctx context.Context, cited []homeonly.Citation) (map[homeonly.Citation]bool, error) {
	home, unconfirmed, err := s.findCited(ctx, cited)
	if err == nil && unconfirmed && slices.ContainsFunc(cited, func(c homeonly.Citation) bool { return isName(c) && !home[c] }) {
		return nil, errUnconfirmed
	}
	return home, err
}

// isName reports whether a citation is by source, boot and number. Only such a one can name a recent home-only report and not show it.
func isName(c homeonly.Citation) bool { return c.ID == record.ID{} }

func (s *Service) findCited(ctx context.Context, cited []homeonly.Citation) (_ map[homeonly.Citation]bool, unconfirmed bool, _ error) {
	if len(cited) == 0 {
		return nil, false, nil
	}
	home, others := map[homeonly.Citation]bool{}, map[homeonly.Citation]bool{}
	for _, c := range cited {
		if c.ID.IsSalted() {
			home[c] = true
		} else {
			others[c] = true
		}
	}
	if len(home) > 0 && len(s.store.Board.State().Losses()) > 0 {
		held, _, err := s.citedQuery().Ask(ctx, s.store, nil, false, citedRequest{Cited: slices.Collect(maps.Keys(home)), Held: true})
		if err != nil {
			return nil, false, err
		}
		for _, c := range slices.Concat(held...) {
			delete(home, c)
		}
	}
	if len(others) == 0 {
		return home, false, nil
	}
	found, fresh, err := s.citedQuery().Ask(ctx, s.store, nil, false, citedRequest{Cited: slices.Collect(maps.Keys(others)), Screen: true})
	if held := slices.Concat(found...); err == nil && len(held) > 0 {
		found, fresh, err = s.citedQuery().Ask(ctx, s.store, nil, false, citedRequest{Cited: held})
	}
	for _, c := range slices.Concat(found...) {
		home[c] = true
	}
	return home, fresh.Unconfirmed, err
}

var errCitesUnchecked = fmt.Errorf("%w: the report speaks of another in its batch, which has to be sent again first", rpc.ErrUnavailable)

// A citing is a row, and what it names outside its thing.
type citing struct {
	*Row
	cited []homeonly.Citation
}

// followCitations finds the rows whose citations name a home-only report, of their batch, held or perhaps lost. If their things have
// been decided thoroughly, it keeps them at home. It reports whether the unsaved rows need another look.
func (s *Service) followCitations(ctx context.Context, batch, unsaved rows, citations []citing, thorough bool) (again bool) {
	if len(citations) == 0 {
		return false
	}
	var cited []homeonly.Citation
	for _, c := range citations {
		cited = append(cited, c.cited...)
	}
	var lost map[*Row]bool
	home, unconfirmed, err := s.findCited(ctx, cited)
	if err == nil {
		lost, err = s.mayRepeatALoss(ctx, citations)
	}
	if err != nil {
		putOff(unsaved, citations, err)
		return false
	}
	var marked, unchecked homeonly.Index
	for _, row := range batch {
		if row.Awaits {
			continue
		}
		if marked.Add(&row.Record); row.Err != nil && !errors.Is(row.Err, rpc.ErrRefused) && row.Flags.Has(writes.CheckHomeOnly) {
			kept := row.Record // as it may be when it comes again
			kept.HomeOnly = true
			unchecked.Add(&kept)
		}
	}
	for _, c := range citations {
		if slices.ContainsFunc(c.cited, unchecked.Has) {
			putOff(unsaved, []citing{c}, errCitesUnchecked)
			again = true
		}
		secret := slices.ContainsFunc(c.cited, func(name homeonly.Citation) bool { return home[name] || marked.Has(name) })
		unsure := unconfirmed && !secret && !lost[c.Row] && slices.ContainsFunc(c.cited, isName)
		if c.Err != nil || !secret && !lost[c.Row] && !unsure {
			continue
		}
		if !thorough {
			return true // it may be held as shareable already
		}
		if unsure && !s.mayHold(c.Row) {
			putOff(unsaved, []citing{c}, errUnconfirmed)
			again = true
			continue
		}
		s.keep(c.Row)
		again = true // its id has changed, and its thing's other rows may speak of it
		if c.Awaits, c.unchecked = !secret, unsure; secret {
			marked.Add(&c.Record)
		}
	}
	return again
}

// putOff fails some unchecked rows, and those that follow one on its thing and may speak of it.
func putOff(unsaved rows, unchecked []citing, err error) {
	first, reached := map[*Row]bool{}, map[string]bool{}
	for _, c := range unchecked {
		first[c.Row] = true
	}
	for _, row := range unsaved {
		if first[row] {
			reached[row.Thing] = true
		}
		if reached[row.Thing] && needsCheck(row) {
			row.Err = err
		}
	}
}

type citedRequest struct {
	Cited  []homeonly.Citation
	Screen bool // costs far less. What it does not find is not saved, but what it finds may not be either
	Held   bool // asks for the held repeats, which are otherwise left out
}

// ScreensHomeOnly lets a store answer with no barrier.
func (req citedRequest) ScreensHomeOnly() bool { return req.Screen }

func (s *Service) citedQuery() store.Query[citedRequest, []homeonly.Citation] {
	return store.Query[citedRequest, []homeonly.Citation]{
		Name: "cited-home",
		Run: func(ctx context.Context, shards []store.Shard, req citedRequest) (found []homeonly.Citation, _ error) {
			cited := req.Cited
			for _, shard := range shards {
				if req.Screen && store.MayBeUnconfirmed(s.store, shard.Partition) {
					return cited, nil // only a barrier can tell
				}
				held, err := s.replica(ctx, shard)
				if err != nil {
					return nil, err
				}
				var here []homeonly.Citation
				for i := 0; i < len(cited) && held.used.Load(); i++ {
					if held.homeOnly(cited[i]) {
						here = append(here, cited[i])
					}
				}
				if here != nil && !req.Screen && !s.lastLoss(shard.Partition).IsZero() {
					repeats, err := heldRepeats(shard)
					if err != nil {
						return nil, err
					}
					here = slices.DeleteFunc(here, func(c homeonly.Citation) bool { return repeats.Has(c) != req.Held })
				} else if req.Held {
					continue
				}
				found = append(found, here...)
			}
			return found, nil
		},
	}
}
