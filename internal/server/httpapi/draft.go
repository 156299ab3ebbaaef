package httpapi

import (
	"errors"
	"slices"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/fairshare"
	"example.org/entente/internal/service/ingest"
	"example.org/entente/internal/service/spelling"
)

// A draft is a batch on its way from observations to saved records.
type draft struct {
	*Server
	terms  *treaty.Treaty // nil before the first
	exact  bool
	screen spelling.Screen
	rows   []ingest.Row // one for each observation

	doubtful []*ingest.Row // the reports whose names may be misspelt
	slips    []*ingest.Row // the rulings whose values may be
	respelt  []respelt

	followers []follower
}

// A rejection is the Err of a row that is turned away before any store is asked to save it.
type rejection struct {
	why   string
	retry bool
}

func (r rejection) Error() string { return r.why }

func keyOf(r *record.Record) answer.Key { return answer.Key{Thing: r.Thing, Attribute: r.Attribute} }

func warn(row *ingest.Row, warnings ...string) {
	if len(warnings) > 0 {
		row.Warnings = slices.Concat(row.Warnings, warnings)
	}
}

// read checks and stamps each observation. Large batches take turns at it: all that are
// runnable at once stand between a single write and the processor, at each of its steps.
func (d *draft) read(batch *intake.Reader, stamper *stamper, source trust.Claims) error {
	const few = 16
	if batch.Count > few {
		d.pools.readers <- struct{}{}
		defer func() { <-d.pools.readers }()
	}
	var o intake.Observation
	stamper.terms = d.terms
	for i := range d.rows {
		row, r := &d.rows[i], &d.rows[i].Record
		err := batch.Next(&o)
		if err == nil && source.Role == trust.RoleRelay {
			err = o.Retell()
		}
		if err == nil {
			err = o.Record(r)
		}
		if err == nil {
			err = d.turnTo(stamper, source, o.Witness, r)
		}
		if err == nil && !d.disks.Take(source.Name, r) && !d.ingest.Graces(source.Name, r) {
			err = fairshare.ErrDiskShare
		}
		if err == nil {
			row.Warnings = stamper.stamp(r, &o)
			if row.Flags = stamper.flags(r, &o); r.Extra != nil && !mayRead(source) {
				row.Flags |= writes.Blind
			}
			if d.inspect(row, &o); o.Follows != nil {
				d.followers = append(d.followers, follower{Row: row, follows: *o.Follows, own: o.Unanswered})
			}
		} else if _, ok := errors.AsType[*intake.FieldError](err); ok {
			row.Err = rejection{why: err.Error()}
		} else if errors.Is(err, errTooManyNames) || errors.Is(err, fairshare.ErrDiskShare) {
			row.Err = rejection{why: err.Error(), retry: true}
		} else {
			return malformed(err)
		}
	}
	return nil
}

// inspect looks over a row that has just been made of o.
func (d *draft) inspect(row *ingest.Row, o *intake.Observation) {
	r := &row.Record
	warn(row, o.Warnings()...)
	if d.terms != nil {
		if warning := d.terms.Warning(record.KindOf(r.Thing), r.Attribute, r.Value); warning != "" {
			if warn(row, warning); isSlip(d.terms, r) {
				d.slips = append(d.slips, row)
			}
		}
	}
	if r.Extra != nil && r.Extra.Location != "" && !geometry.PlaceOf(r.Extra.Location).Known() {
		warn(row, "location: is empty or 0,0, so it does not place the thing")
	}
	d.noteSpelling(row, o)
}

// putOff leaves a row for its sender to send again, unless err is nil.
func (d *draft) putOff(row *ingest.Row, err error) {
	if err != nil {
		row.Err = rejection{why: d.problemOf(err).Detail, retry: true}
	}
}

// firstPending returns the first row that has not been rejected, or nil.
func (d *draft) firstPending() *ingest.Row {
	for i := range d.rows {
		if d.rows[i].Err == nil {
			return &d.rows[i]
		}
	}
	return nil
}

// results says what became of each row. If the stores settled none of those that
// they were asked to save, the whole request fails, so that clients move on.
func (d *draft) results() ([]intake.Result, error) {
	results, settled := make([]intake.Result, len(d.rows)), false
	var last error
	var text string
	for i := range d.rows {
		row := &d.rows[i]
		if row.Err == nil {
			results[i], settled = savedResult(row), true
		} else if r, ok := errors.AsType[rejection](row.Err); ok {
			results[i] = intake.Result{Error: r.why, Retry: r.retry}
		} else {
			if !errors.Is(row.Err, last) {
				last, text = row.Err, d.problemOf(row.Err).Detail
			}
			results[i] = intake.Result{Error: text, Retry: !errors.Is(last, rpc.ErrRefused)}
			settled = settled || !results[i].Retry
		}
	}
	if !settled && last != nil {
		return nil, last
	}
	return results, nil
}

func savedResult(row *ingest.Row) intake.Result {
	if row.Awaits {
		warn(row, intake.HeldForItsOriginal)
	} else if row.Kept {
		warn(row, intake.KeptHome)
	}
	if row.Unplaced {
		warn(row, "location: the report is saved without it, since the thing has as many long values and shapes as the stores can judge")
	}
	if row.Exposed {
		warn(row, intake.AlreadyShared)
	}
	return intake.Result{ID: row.ID(), Stamp: row.Stamp, Warnings: row.Warnings}
}
