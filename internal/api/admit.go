package api

import (
	"context"

	"entente/internal/intake"
	"entente/internal/record"
)

// commit is Store.Save for a draft's records, once their lanes and stamps are decided. The result
// of one that is kept at home says so. One that cannot be checked is not saved, and holds up no other.
func (d *draft) commit(ctx context.Context) []error {
	results, vouched := make([]int, 0, len(d.records)), make([]bool, 0, len(d.records))
	for i := range d.results {
		if d.results[i].Error == "" {
			results, vouched = append(results, i), append(vouched, d.vouched[i])
		}
	}
	admissions := d.reader.Admit(ctx, d.records, vouched)
	if admissions == nil {
		return d.Store.Save(ctx, d.records)
	}
	failures := make([]error, len(d.records))
	checked, places := make([]record.Record, 0, len(d.records)), make([]int, 0, len(d.records))
	for i, a := range admissions {
		if a.Kept {
			d.warn(results[i], intake.KeptHome)
		}
		if failures[i] = a.Err; a.Err == nil {
			checked, places = append(checked, d.records[i]), append(places, i)
		}
	}
	for n, err := range d.Store.Save(ctx, checked) {
		failures[places[n]] = err
	}
	return failures
}
