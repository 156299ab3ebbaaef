package httpapi

import (
	"cmp"
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/spelling"
)

// A draft is a batch on its way from observations to records.
type draft struct {
	*Server
	terms   *treaty.Treaty // nil before the first
	exact   bool
	screen  spelling.Screen
	results []intake.Result // one for each observation
	records []record.Record // one for each result that has no error
	hints   []query.Hint    // one for each result

	doubtful []place // the reports whose names may be misspelt
	slips    []place // the rulings whose values may be
	respelt  []place // the reports that have a verbatim record
	verbatim []record.Record
}

type place struct{ result, record int }

func keyOf(r *record.Record) answer.Key { return answer.Key{Thing: r.Thing, Attribute: r.Attribute} }

func (d *draft) warn(result int, warnings ...string) {
	if len(warnings) > 0 {
		d.results[result].Warnings = slices.Concat(d.results[result].Warnings, warnings)
	}
}

// review looks over the newest record, which was made of o.
func (d *draft) review(result int, o *intake.Observation, st *stamper) {
	at := place{result, len(d.records) - 1}
	r := &d.records[at.record]
	d.warn(result, o.Warnings()...)
	if d.terms != nil {
		if warning := d.terms.Warning(record.KindOf(r.Thing), r.Attribute, r.Value); warning != "" {
			if d.warn(result, warning); isSlip(d.terms, r) {
				d.slips = append(d.slips, at)
			}
		}
	}
	if r.Extra != nil && r.Extra.Location != "" && !geometry.PlaceOf(r.Extra.Location).Known() {
		d.warn(result, "location: is empty or 0,0, so it does not place the thing")
	}
	d.hints[result] = st.hint(r, o)
	if d.screen.Doubtful(keyOf(r)) {
		d.doubtful = append(d.doubtful, at)
	}
	if verbatim, differs := o.Verbatim(r); differs {
		d.respelt, d.verbatim = append(d.respelt, at), append(d.verbatim, verbatim)
	}
}

// respell settles each spelling that hangs on what the network holds. A report for
// which that cannot be found out just now is left for its sender to send again.
func (d *draft) respell(ctx context.Context) error {
	saved, savedErr := d.speller.Saved(ctx, d.verbatim)
	for i, at := range d.respelt {
		if saved[d.verbatim[i].ID()] {
			d.records[at.record] = d.verbatim[i]
		}
	}
	landErr := d.land(ctx)
	if savedErr == nil && landErr == nil && d.slips == nil {
		return nil
	}
	d.putOff(d.respelt, savedErr)
	d.putOff(d.doubtful, landErr)
	d.refuseSlips(ctx)
	if d.records = slices.DeleteFunc(d.records, func(r record.Record) bool { return r.Teller == nil }); len(d.records) == 0 {
		return cmp.Or(savedErr, landErr)
	}
	return nil
}

func (d *draft) land(ctx context.Context) error {
	if len(d.doubtful) == 0 {
		return nil
	}
	keys, records := make([]answer.Key, len(d.doubtful)), make([]*record.Record, len(d.doubtful))
	for i, at := range d.doubtful {
		records[i] = &d.records[at.record]
		keys[i] = keyOf(records[i])
	}
	landings, err := d.speller.Land(ctx, d.terms, keys, d.exact)
	if err != nil {
		return err
	}
	placed, err := d.speller.Place(ctx, records, landings)
	if err != nil {
		return err
	}
	for i, at := range d.doubtful {
		l, r := placed[i], records[i]
		r.Thing, r.Attribute = l.Thing, l.Attribute
		d.warn(at.result, l.Warnings(keys[i])...)
	}
	return nil
}

func (d *draft) putOff(places []place, err error) {
	if err == nil {
		return
	}
	result := intake.Result{Error: d.problemOf(err).Detail, Retry: true}
	for _, at := range places {
		d.results[at.result], d.records[at.record].Teller = result, nil
	}
}
