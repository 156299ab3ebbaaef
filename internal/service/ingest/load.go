package ingest

import (
	"fmt"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/storage/run"
)

const tooHeavy = "this source has its share of the long values, citations and shapes that can stand on one thing, which is at most %d MiB; send the report short"

var (
	errOverloading  = fmt.Errorf("%w: "+tooHeavy, rpc.ErrRefused, picture.MostLoad>>20)
	errHeavyWarning = fmt.Errorf("%w: "+tooHeavy+", or later", rpc.ErrUnavailable, picture.MostLoad>>20)
)

// Graces reports whether a source's report is a warning that may now pass a limit which the source has reached.
func (s *Service) Graces(source string, rec *record.Record) bool {
	return s.warns(rec) && s.grace.Allow(source, rec)
}

// warns reports whether a record's value is a hazard, or one that the treaty cannot read on an attribute that it names.
func (s *Service) warns(rec *record.Record) bool {
	policy := s.store.Policy()
	if policy.Treaty == nil {
		return false
	}
	_, named := policy.Treaty.SpellAttribute(rec.Attribute)
	sense := policy.Rule(rec.Thing, rec.Attribute).Sense(rec.Value)
	return sense == treaty.Hazard || named && sense.Warns()
}

// refuse takes a row that would overload its thing. A warning at most has to wait.
func (s *Service) refuse(row *Row) {
	if !s.warns(&row.Record) {
		row.Err = errOverloading
	} else if row.graced = row.graced || s.grace.Allow(row.Teller.Source, &row.Record); !row.graced {
		row.Err = errHeavyWarning
	}
}

func withoutLocation(key func() record.SaltKey, r record.Record) record.Record {
	extra := *r.Extra
	if extra.Location, r.Extra = "", &extra; extra == (record.Extra{}) {
		r.Extra = nil
	}
	if r.IsSalted() {
		return key().Salted(r)
	}
	return r
}

// loads looks at each thing on which a source has a long row.
func (all *decisions) loads(held holdings, rows []*writes.Row) error {
	long := map[writes.Share][]int{}
	for i := range rows {
		if run.IsLong(&rows[i].Record) {
			long[rows[i].Share()] = nil
		}
	}
	for i := 0; i < len(rows) && len(long) > 0; i++ {
		of := rows[i].Share()
		if some, is := long[of]; is {
			long[of] = append(some, i)
		}
	}
	for _, some := range long {
		if err := all.load(held, recordsOf(rows, some), some); err != nil {
			return err
		}
	}
	return nil
}

// load finds the long records that would overload their thing: those with shapes, which are to lose them, or if
// there are none, the rest. One that is already held, with its shape or without, is to be saved as it is held.
func (all *decisions) load(held holdings, records []record.Record, indexes []int) error {
	over, err := held.overloads(records)
	if err != nil {
		return err
	}
	var sought []record.Record
	for _, r := range records {
		if run.HasLongLocation(&r) {
			sought = append(sought, r, withoutLocation(held.saltKey, r))
		} else if over && run.IsLong(&r) {
			sought = append(sought, r)
		}
	}
	if sought == nil {
		return nil
	}
	retries, err := record.Retries(sought, held.stamps)
	isHeld := func(r record.Record) bool { _, is := retries[r.ID()]; return is }
	var overloading []int
	unplaced := false
	for n, r := range records {
		switch i := indexes[n]; {
		case !run.IsLong(&r):
		case isHeld(r):
			if over { // so that it adds nothing
				all.of(i).Stamp = new(retries[r.ID()].Stamp)
			}
		case run.HasLongLocation(&r) && (over || isHeld(withoutLocation(held.saltKey, r))):
			all.of(i).Unplaced, unplaced = true, true
		case over:
			overloading = append(overloading, i)
		}
	}
	for _, i := range overloading {
		all.of(i).Overloads = !unplaced
	}
	return err
}
