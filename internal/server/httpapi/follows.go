package httpapi

import (
	"context"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/clones"
	"example.org/entente/internal/service/ingest"
)

// A follower is a row that says which number it follows on its fact.
type follower struct {
	*ingest.Row
	follows uint64
	began   timeline.Instant
}

// followerOf allows for a steady clock that runs 2% fast.
func followerOf(row *ingest.Row, o *intake.Observation, st *stamper) follower {
	f := follower{Row: row, follows: *o.Follows}
	if o.BootAge != nil {
		f.began.EraKey = timeline.EraKey{Network: row.Teller.Network, Era: st.arrival.Era}
		f.began.MS = st.arrival.Latest - 980*int64(min(*o.BootAge, longestLife))
	}
	return f
}

// putOffClones leaves unsaved the reports that would end one which their sender does not know of.
// A warning that cannot be checked is saved, since it ends no warning.
func (d *draft) putOffClones(ctx context.Context) {
	var rows []*ingest.Row
	var reports []clones.Report
	for _, f := range d.followers {
		if lineage, _ := verdict.LineageOf(&f.Record); f.Err == nil && lineage == verdict.FirstHand {
			rows, reports = append(rows, f.Row), append(reports, clones.Report{Record: &f.Record, Follows: f.follows, Began: f.began})
		}
	}
	if reports == nil {
		return
	}
	d.clones.Check(ctx, reports)
	for i, r := range reports {
		if r.Refusal != "" {
			rows[i].Err = rejection{why: r.Refusal, retry: true}
		} else if r.Unchecked != nil && !d.Store.Policy().Rule(r.Thing, r.Attribute).Sense(r.Value).Warns() {
			rows[i].Err = r.Unchecked
		}
	}
}
