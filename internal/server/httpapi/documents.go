package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/host"
)

// A publisher serves the routes of signed documents.
type publisher struct{ Config }

func (p publisher) documents(ctx context.Context, in *StaleParam) (out apitypes.Documents, _ error) {
	if !in.Stale {
		if err := p.Store.GatherDocuments(ctx); err != nil {
			return out, err
		}
	}
	for _, d := range p.Board.Documents() {
		out.Documents = append(out.Documents, d)
	}
	return out, nil
}

func (p publisher) publish(ctx context.Context, in *body[apitypes.Documents]) (none apitypes.Published, _ error) {
	if len(in.Body.Documents) == 0 {
		return none, problem(http.StatusBadRequest, "documents: is required")
	}
	var documents []metadata.Document
	for _, d := range in.Body.Documents {
		documents = append(documents, d)
	}
	for _, d := range documents {
		if !p.Board.State().Has(d.ID()) {
			if c, err := d.Open(); err == nil {
				trailOf(ctx).subjects = append(trailOf(ctx).subjects, clipped(fmt.Sprintf("%s of %s, %x", c.Kind, c.Anchor.Network, d.ID())))
			}
		}
	}
	if err := metadata.CheckNotDrawnIn(p.Board.State(), documents); err != nil {
		return none, problem(http.StatusConflict, "documents: %v", err)
	}
	for _, step := range []func(context.Context, []metadata.Document) error{p.meetMajority, p.spread, p.endRotations} {
		if err := step(ctx, documents); err != nil {
			return none, fmt.Errorf("documents: %w", err)
		}
	}
	return apitypes.Published{PolicyVersion: p.Board.State().PolicyVersion(p.Keeper.Order())}, nil
}

// meetMajority sees that what cannot be undone is weighed against all that the network holds, and not only what this store has heard.
// If there is no majority, the other documents may be what brings one about.
func (p publisher) meetMajority(ctx context.Context, documents []metadata.Document) error {
	state, emptied := p.Board.State(), p.Store.Emptied()
	if !state.NeedsMajority(documents, emptied) {
		return nil
	}
	err := p.Store.GatherDocuments(ctx)
	if err == nil || state.Rotates(documents) {
		return err
	}
	mending := slices.DeleteFunc(slices.Clone(documents), func(d metadata.Document) bool {
		return state.Has(d.ID()) || state.NeedsMajority([]metadata.Document{d}, emptied)
	})
	if emptied || len(mending) == 0 {
		return err
	}
	if err := p.spread(ctx, mending); err != nil {
		return err
	}
	if err := p.Store.GatherDocuments(ctx); err != nil && !p.comesToHold(ctx, documents) {
		return err
	}
	return nil
}

// comesToHold waits for other stores to bring the documents that need a majority. A machine that has
// just heard that its store has left it can gather nothing, but is given the network's as it hands over.
func (p publisher) comesToHold(ctx context.Context, documents []metadata.Document) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	for {
		changed := p.Board.Changed()
		if !p.Board.State().NeedsMajority(documents, false) {
			return true
		}
		if !host.Pause(ctx, time.Hour, changed) {
			return false
		}
	}
}

func (p publisher) spread(ctx context.Context, documents []metadata.Document) error {
	if len(p.Board.State().Rivals(documents)) > 0 {
		return problem(http.StatusConflict,
			"documents: another copy of the network's folder has published a map of the same version; run 'entente sync' on this one, and make the change again")
	}
	// They may end the caller's own token, as a rotation does. If it were cut off for that, it could never learn that they took effect.
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		c.last.Store(nil)
	}
	return p.Board.Publish(ctx, documents...)
}

// endRotations is for documents that a majority has taken. After it, no store heeds what a root that they replace has signed since.
func (p publisher) endRotations(ctx context.Context, documents []metadata.Document) error {
	if len(p.Board.State().OpenRotations(documents)) == 0 {
		return nil
	}
	if err := p.Store.GatherDocuments(ctx); err != nil {
		return err
	}
	return p.Board.Publish(ctx, p.Board.State().EndRotations(p.Identity, documents)...)
}
