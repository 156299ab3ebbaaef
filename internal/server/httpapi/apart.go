package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
)

// noteLoad publishes that a list is being loaded out of a partner's hearing, or no longer is. The statement
// crosses ahead of the records, so that no list which the partner loaded meanwhile opens what this one confirms.
func (s *Server) noteLoad(ctx context.Context, in *body[answer.Load]) (noted answer.LoadNoted, err error) {
	b := in.Body
	if err := errors.Join(intake.CheckName("feed", b.Feed, intake.MaxName), intake.CheckName("issuer", b.Issuer, intake.MaxName)); err != nil {
		return noted, err
	}
	if b.After.After(b.From) || b.To.Before(b.From) {
		return noted, problem(http.StatusUnprocessableEntity, "from: does not lie between after and to")
	}
	source, policy := ctx.Value(claimsKey{}).(trust.Claims), s.Store.Policy()
	credible := policy.MayBeCredible(record.Intern(s.Identity.Network, source.Name, record.ListBoot+b.Feed, source.Authority, source.Level))
	load := metadata.Load{Series: record.FeedSeries(b.Issuer, b.Feed), After: b.After, From: b.From, To: b.To, Whole: b.Whole, Newest: b.Newest, Source: source.Name}
	// The first is the list's own kind. In a partner's hearing it ends the spells of the others too.
	kinds := []metadata.Loader{metadata.Credible, metadata.NotCredible, metadata.HomeOnly}
	switch {
	case !credible && !b.HomeOnly:
		kinds = []metadata.Loader{metadata.NotCredible}
	case b.HomeOnly:
		kinds = []metadata.Loader{metadata.HomeOnly}
		if !credible {
			return noted, nil // its lists hold no other back, and open nothing abroad
		}
	}
	partners := s.Board.State().Partners()
	heard := s.hears(ctx, partners)
	if ctx.Err() != nil {
		return noted, ctx.Err()
	}
	now, err := s.Keeper.Now(ctx)
	if err != nil {
		return noted, err
	}
	var uncrossed []query.Uncrossed
	for i, partner := range partners {
		overdue, _ := s.overdue.Load(partner)
		if heard[i] = heard[i] && overdue != true; heard[i] && !b.HomeOnly {
			load.By = kinds[0]
			uncrossed = append(uncrossed, query.Uncrossed{Load: load, Partner: partner, Saved: watermark.Point{Era: now.Era, MS: now.Latest}})
		}
	}
	if err := s.reader.NoteUncrossed(ctx, uncrossed); err != nil {
		return noted, err
	}
	noted.Apart = slices.Contains(heard, false)
	var docs []metadata.Document
	for i, partner := range partners {
		for _, load.By = range kinds {
			switch doc, err := s.Board.State().StatementOn(s.Identity, load, partner, heard[i]); {
			case errors.Is(err, metadata.ErrBudget):
				noted.Refused = err.Error()
			case err != nil:
				return noted, err
			case doc != nil:
				docs = append(docs, doc)
			}
			if !heard[i] {
				break
			}
		}
	}
	if len(docs) == 0 {
		return noted, nil
	}
	return noted, s.Board.Publish(ctx, docs...)
}

const hearingPatience = 3 * time.Second

// hears reports of each partner whether it answers, or a relay does, and its reports are coming without delay.
func (s *Server) hears(ctx context.Context, partners []string) []bool {
	const throughRelays = 30 // seconds
	ctx, cancel := context.WithTimeout(ctx, hearingPatience)
	defer cancel()
	var group errgroup.Group
	heard := make([]bool, len(partners))
	for i, partner := range partners {
		group.Go(func() error {
			heard[i] = s.Board.Tell(ctx, partner, nil) == nil
			return nil
		})
	}
	_ = group.Wait() // none fails
	links, anyAnswers := s.Links().Partners, slices.Contains(heard, true)
	for i, partner := range partners {
		p := links[partner]
		heard[i] = heard[i] && !p.Merging || !heard[i] && anyAnswers && p.LeastAge != nil && *p.LeastAge < throughRelays
	}
	return heard
}
