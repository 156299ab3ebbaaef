package api

import (
	"context"

	"entente/internal/intake"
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
	failures := make([]error, len(d.records))
	for i, a := range d.reader.Write(ctx, d.records, vouched) {
		if failures[i] = a.Err; a.Kept {
			d.warn(results[i], intake.KeptHome)
		}
	}
	return failures
}
