package httpapi

import (
	"context"
	"errors"
	"fmt"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/query"
)

// isSlip reports whether a record is a ruling whose value does not fit, and is no hazard. One that the treaty
// does not empower hides nothing, and its sender must not learn from a refusal what the fact is.
func isSlip(terms *treaty.Treaty, r *record.Record) bool {
	if r.Extra == nil || r.Extra.Ruling == "" || !terms.MayRule(record.KindOf(r.Thing), r.Teller.Network, r.Teller.Level) {
		return false
	}
	rule := terms.Rule(record.KindOf(r.Thing), r.Attribute)
	return rule.Misfit(r.Value) != nil && rule.Sense(r.Value) != treaty.Hazard
}

// refuseSlips refuses each such ruling that is new and would overrule a hazard, which would
// then be neither shown nor queued. On any other fact it is a warning, and is saved.
func (d *draft) refuseSlips(ctx context.Context) {
	for _, row := range d.slips {
		if row.Err != nil {
			continue
		}
		if hides, err := d.hidesHazard(ctx, &row.Record, row.Flags.Has(writes.Blind)); err != nil {
			d.putOff(row, err)
		} else if hides {
			misfit := d.terms.Rule(record.KindOf(row.Thing), row.Attribute).Misfit(row.Value)
			row.Err = rejection{why: fmt.Sprintf("value: %v, or this ruling would hide a hazard; if it is meant, use /v1/rulings with allow_unlisted", misfit)}
		}
	}
}

// hidesHazard takes any home-only input for a hazard if the sender is blind, or a refusal would tell it which is one.
func (d *draft) hidesHazard(ctx context.Context, r *record.Record, blind bool) (bool, error) {
	fact, err := d.reader.Fact(ctx, query.FactRequest{Thing: r.Thing, Attribute: r.Attribute, Limit: 1, Alone: true})
	if errors.Is(err, query.ErrNotFound) {
		return false, nil
	} else if err != nil || !fact.Hazard && (!blind || !fact.HomeOnly) {
		return false, err
	}
	kept := *r
	kept.HomeOnly = true
	saved, err := d.speller.Saved(ctx, []record.Record{*r, kept})
	return len(saved) == 0, err
}
