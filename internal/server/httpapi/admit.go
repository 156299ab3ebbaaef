package httpapi

import (
	"context"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/service/query"
)

// hint says what else a store must know of an observation, to settle its record's lane and stamp.
func (s *stamper) hint(r *record.Record, o *intake.Observation) query.Hint {
	device := s.header.Times(o)
	fickle := timeline.Fickle(s.token, device, r.Stamp) || timeline.EndsLate(s.token, s.arrival, device)
	return query.Hint{Vouched: o.Shareable, Fickle: fickle || s.backdates(device) || record.IsDoubt(r.Confidence)}
}

// commit is Store.Save for a draft's records, once their lanes and stamps are decided. The result
// of one that is kept at home says so. One that cannot be checked is not saved, and holds up no other.
func (d *draft) commit(ctx context.Context) []error {
	results, hints := make([]int, 0, len(d.records)), make([]query.Hint, 0, len(d.records))
	for i := range d.results {
		if d.results[i].Error == "" {
			results, hints = append(results, i), append(hints, d.hints[i])
		}
	}
	failures := make([]error, len(d.records))
	for i, a := range d.reader.Write(ctx, d.records, hints) {
		if failures[i] = a.Err; a.Kept {
			d.warn(results[i], intake.KeptHome)
		}
		if a.Unplaced {
			d.warn(results[i], "location: the report is saved without it, since the thing has as many long values and shapes as the stores can judge")
		}
	}
	for _, i := range d.reader.Betrayed(ctx, d.records, failures) {
		d.warn(results[i], intake.AlreadyShared)
	}
	return failures
}
