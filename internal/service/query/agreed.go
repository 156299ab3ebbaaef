package query

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
)

// agreedIDs returns, in order, a thing's id and those that are agreed to be the same thing.
func (r *Reader) agreedIDs(ctx context.Context, thing string, stale bool) ([]string, answer.Freshness, error) {
	agreed, fresh, err := r.Links.Agreed(ctx, stale, thing)
	return agreed[0], fresh, err
}

// Assign is Assignments.Assign, by which a fact is one entry under all its ids.
func (r *Reader) Assign(ctx context.Context, by string, req apitypes.Assign) (apitypes.Assigned, error) {
	ids := make([]string, min(len(req.Entries), MaxLimit)) // more are refused
	for i := range ids {
		ids[i] = req.Entries[i].Thing
	}
	agreed, _, err := r.Links.Agreed(ctx, true, ids...)
	if err != nil {
		return apitypes.Assigned{}, err
	}
	req.Entries = slices.Clone(req.Entries)
	for i := range ids {
		req.Entries[i].Thing = agreed[i][0]
	}
	return r.Assignments.Assign(ctx, by, req)
}
