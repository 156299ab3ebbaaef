package httpapi

import (
	"cmp"
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/ingest"
)

// A respelt row has a verbatim record, which an earlier try may have been saved as.
type respelt struct {
	*ingest.Row
	verbatim record.Record
}

// noteSpelling lists a row that was just made of o, if its spelling hangs on what the network holds.
func (d *draft) noteSpelling(row *ingest.Row, o *intake.Observation) {
	if d.screen.Doubtful(keyOf(&row.Record)) {
		d.doubtful = append(d.doubtful, row)
	}
	if verbatim, differs := o.Verbatim(&row.Record); differs {
		d.respelt = append(d.respelt, respelt{row, verbatim})
	}
	if _, _, imported := record.FeedOf(row.Teller); imported { // the importer has one way to write a citation
		return
	}
	if other, has := intake.Relisted(&row.Record); has {
		d.respelt = append(d.respelt, respelt{row, other})
	}
}

// respell settles those spellings. A report for which that cannot be done just now is left for its sender to send again.
func (d *draft) respell(ctx context.Context) error {
	verbatim := make([]record.Record, len(d.respelt))
	for i := range d.respelt {
		verbatim[i] = d.respelt[i].verbatim
	}
	saved, savedErr := d.speller.Saved(ctx, verbatim)
	for _, r := range d.respelt {
		if d.putOff(r.Row, savedErr); saved[r.verbatim.ID()] {
			r.Record = r.verbatim
		}
	}
	landErr := d.land(ctx)
	for _, row := range d.doubtful {
		d.putOff(row, landErr)
	}
	if d.firstPending() == nil {
		return cmp.Or(savedErr, landErr)
	}
	return nil
}

func (d *draft) land(ctx context.Context) error {
	if len(d.doubtful) == 0 {
		return nil
	}
	keys, records := make([]answer.Key, len(d.doubtful)), make([]*record.Record, len(d.doubtful))
	for i, row := range d.doubtful {
		keys[i], records[i] = keyOf(&row.Record), &row.Record
	}
	landings, err := d.speller.Land(ctx, d.terms, keys, d.exact)
	if err != nil {
		return err
	}
	placed, err := d.speller.Place(ctx, records, landings)
	if err != nil {
		return err
	}
	for i, row := range d.doubtful {
		row.Thing, row.Attribute = placed[i].Thing, placed[i].Attribute
		warn(row, placed[i].Warnings(keys[i])...)
	}
	return nil
}
