package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"entente/internal/charter"
	"entente/internal/host"
)

// A list that was saved in a partner's hearing may still fail to reach it, and the partner may then load an older
// one. So the store that noted it follows it until it has crossed, and otherwise says that it was loaded apart.

const (
	askEvery = time.Second
	// crossWithin is when a partner that lacks a list begins to take its own for loaded apart.
	crossWithin = 15 * time.Second
	// relayedWithin is how long a list is followed if its partner is heard, but cannot be asked.
	relayedWithin = 40 * time.Second
)

// followLists runs until ctx ends.
func (s *Server) followLists(ctx context.Context) {
	for {
		if added := s.sent.added.Wait(); len(s.sent.all()) == 0 {
			select {
			case <-added:
			case <-ctx.Done():
			}
		}
		if !host.Sleep(ctx, askEvery) {
			return
		}
		var partners sync.WaitGroup
		followed := s.sent.all()
		for partner, lists := range followed {
			partners.Go(func() { s.follow(ctx, partner, lists) })
		}
		if partners.Wait(); !maps.EqualFunc(followed, s.sent.all(), slices.Equal) {
			s.saveLists()
		}
	}
}

// follow asks once after a partner's lists.
func (s *Server) follow(ctx context.Context, partner string, lists []*sentList) {
	asking, cancel := context.WithTimeout(ctx, hearingPatience)
	holds, unasked := s.Store.Received(asking, partner)
	cancel()
	partners := s.Board.State().Partners()
	member := slices.Index(partners, partner)
	cut := unasked != nil && member >= 0 && !s.hears(ctx, partners)[member]
	linked, up := s.Store.LinkedFor(partner)
	for _, list := range lists {
		age := time.Since(list.since)
		switch broke := cut || list.unwatched || up && linked < age; {
		case member < 0, !broke && (unasked == nil && holds(list.saved) || unasked != nil && age > relayedWithin):
			s.sent.update(partner, list, false, true)
		case list.noted:
			s.sent.update(partner, list, true, broke)
		case broke || unasked == nil && age > crossWithin:
			err := s.noteUnreceived(ctx, partner, list.Load)
			if err != nil {
				s.Log.Warn("cannot note that a partner may lack a list; load the newest again", "partner", partner, "series", list.Series, "error", err)
			}
			noted := err == nil || errors.Is(err, charter.ErrBudget)
			s.sent.update(partner, list, noted, noted && broke)
		}
	}
}

func (s *Server) noteUnreceived(ctx context.Context, partner string, load charter.Load) error {
	doc, err := s.Board.State().StatementOnUnreceived(s.Identity, load, partner)
	if err != nil || doc == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, hearingPatience)
	defer cancel()
	return s.Board.Publish(ctx, doc)
}
