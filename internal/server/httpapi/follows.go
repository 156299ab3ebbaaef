package httpapi

import (
	"context"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/clones"
	"example.org/entente/internal/service/ingest"
)

// A follower is a row that says which number it follows on its fact.
type follower struct {
	*ingest.Row
	follows   uint64
	own       []intake.Own
	unchecked error
}

// putOffClones leaves unsaved the reports that would end one which their sender does not know of.
func (d *draft) putOffClones(ctx context.Context) {
	var checked []*follower
	var reports []clones.Report
	for i := range d.followers {
		f := &d.followers[i]
		if lineage, _ := verdict.LineageOf(&f.Record); f.Err == nil && lineage == verdict.FirstHand {
			checked, reports = append(checked, f), append(reports, clones.Report{Record: &f.Record, Follows: f.follows, Own: f.own})
		}
	}
	if reports == nil {
		return
	}
	d.clones.Check(ctx, reports)
	for i, r := range reports {
		switch f := checked[i]; {
		case r.Refusal != "":
			f.Err = rejection{why: r.Refusal, retry: true}
		case r.Urgent:
			f.unchecked = r.Unchecked
		default:
			f.Err = r.Unchecked
		}
	}
}

// askAgain has the sender of a warning that was saved unchecked keep it, until a look has shown that no clone's report ends it.
func (d *draft) askAgain() {
	for _, f := range d.followers {
		if f.Err == nil {
			d.putOff(f.Row, f.unchecked)
		}
	}
}
