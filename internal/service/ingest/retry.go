package ingest

import (
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A row is a retry if a record with its id is held. It is then saved under that record's stamp,
// since an identical copy changes no verdict. See journal/retries-keep-their-stamp.md.

// needsFirstStamp reports whether a row's own stamp could make a retry look newer. Any other contains its first copy's.
func needsFirstStamp(row *writes.Row) bool {
	return row.Flags.Has(writes.UnstableStamp) || row.Stamp.MayPrecedeItsEra()
}

// stamps finds the retries among some rows.
func (all *decisions) stamps(held holdings, rows []*writes.Row, policy *verdict.Policy) error {
	var sought []record.Record
	for i := range rows {
		if row := rows[i]; needsFirstStamp(row) {
			if sought = append(sought, row.Record); row.AsTold() != &row.Record {
				sought = append(sought, *row.AsTold())
			}
		}
	}
	if sought == nil {
		return nil
	}
	stamps, err := held.stamps(sought)
	for i := 0; i < len(rows) && len(stamps) > 0; i++ {
		if row := rows[i]; needsFirstStamp(row) {
			stamp, found := stamps[row.ID()]
			asTold := !found && row.AsTold() != &row.Record
			if asTold {
				stamp, found = stamps[row.AsTold().ID()]
			}
			if found {
				d := all.of(i)
				d.Stamp, d.AsTold = new(stampOfCopy(policy, &row.Record, stamp)), asTold
			}
		}
	}
	return err
}

// stampOfCopy returns the stamp for a record that is held under another. With no reading of its device's clock,
// one that is provably later is either a retry under a newer token, or is said anew under an old number.
func stampOfCopy(policy *verdict.Policy, rec *record.Record, held record.Stamp) record.Stamp {
	stamp, rule := rec.Stamp, policy.Rule(rec.Thing, rec.Attribute)
	switch {
	case record.IsDoubt(rec.Confidence), rec.AsTold().ObservedAt != record.NoReading, stamp.MayPrecedeItsEra(), stamp.Era == held.Era && stamp.Earliest <= held.Latest:
		return held
	case rule.Sense(rec.Value).Warns():
		return stamp
	case rule.Restricts(new(rule.Read(rec.Value))):
		stamp.Earliest = record.NoEarliest // true of both, so a restriction or limit is heard, and answers no hazard
		return stamp
	}
	return held
}
