package httpapi

import (
	"context"
	"slices"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/platform/trust"
)

// saveInParts is save for a batch of any size. One that would take too much of the memory budget at once is
// saved a part at a time. One that leaves something to be sent again makes a gap. What follows a gap and speaks
// of other reports must be sent again too, since it may speak of a home-only one that the stores do not know of.
func (s *Server) saveInParts(ctx context.Context, source trust.Claims, batch *intake.Reader, bytes int) (*intake.Receipt, error) {
	if err := s.roomForReceipt(ctx, source.Name, batch.Count); err != nil {
		return nil, err
	}
	stamper, err := s.newStamper(ctx, &batch.Header)
	if err != nil {
		return nil, err
	}
	most := s.Store.Budget.ForBatch()
	if int64(bytes+batch.Count*intake.RowWeight) <= most {
		results, err := s.save(ctx, source, stamper, batch, false)
		return &intake.Receipt{Results: results, TimeToken: s.Keeper.Token()}, err
	}
	results, done := make([]intake.Result, batch.Count), make([]bool, batch.Count)
	var failure error
	gap := false
	if err := intake.Divide(batch, most, func(part *intake.Part) bool {
		var some []intake.Result
		if some, failure = s.save(ctx, source, stamper, &part.Reader, gap); failure != nil {
			return false
		}
		for i, place := range part.Places {
			results[place], done[place] = some[i], true
		}
		gap = gap || slices.ContainsFunc(some, func(r intake.Result) bool { return r.Retry })
		return true
	}); err != nil {
		return nil, malformed(err)
	}
	if failure != nil {
		if !slices.Contains(done, true) {
			return nil, failure
		}
		unsaved := intake.Result{Error: s.problemOf(failure).Detail, Retry: true}
		for i := range results {
			if !done[i] {
				results[i] = unsaved
			}
		}
	}
	return &intake.Receipt{Results: results, TimeToken: s.Keeper.Token()}, nil
}

// putOffCitations leaves the reports that speak of others for their sender to send again.
func (d *draft) putOffCitations() {
	const why = "observation: speaks of another report, and an earlier part of its batch has to be sent again first"
	for i := range d.rows {
		if row := &d.rows[i]; row.Err == nil && homeonly.NeedsCheck(&row.Record) {
			row.Err = rejection{why: why, retry: true}
		}
	}
}
