package ingest

import (
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A row that record.Retries takes for a retry is saved under its first copy's stamp,
// since an identical copy changes no verdict. See journal/retries-keep-their-stamp.md.

// needsFirstStamp reports whether a row's own stamp could make a retry look newer. Any other contains its first copy's.
func needsFirstStamp(row *writes.Row) bool {
	return row.Flags.Has(writes.UnstableStamp) || row.Stamp.MayPrecedeItsEra()
}

// needsFirstCopy reports whether a held copy could change how a row is saved. That of a salted one may have no salt.
func needsFirstCopy(row *writes.Row) bool { return needsFirstStamp(row) || row.IsSalted() }

// stamps gives the retries among some rows their stamps and forms.
func (all *decisions) stamps(held holdings, rows []*writes.Row, policy *verdict.Policy) error {
	var sought []record.Record
	for _, row := range rows {
		if needsFirstCopy(row) {
			sought = append(sought, row.Record)
		}
	}
	retries, err := record.Retries(sought, held.stamps)
	for i := 0; i < len(rows) && len(retries) > 0; i++ {
		if row := rows[i]; needsFirstCopy(row) {
			first, is := retries[row.ID()]
			if is && needsFirstStamp(row) {
				all.of(i).Stamp = new(stampOfCopy(policy, &row.Record, first.Stamp))
			}
			if first.Form != 0 {
				all.of(i).Form = first.Form
			}
		}
	}
	return err
}

// stampOfCopy returns the stamp for a record that is held under another. With no reading of its device's clock,
// one that is provably later is either a retry under a newer token, or is said anew under an old number.
func stampOfCopy(policy *verdict.Policy, rec *record.Record, held record.Stamp) record.Stamp {
	stamp, rule := rec.Stamp, policy.Rule(rec.Thing, rec.Attribute)
	switch said := rule.Read(rec.Value); {
	case record.IsDoubt(rec.Confidence), rec.AsTold().ObservedAt != record.NoReading, !stamp.Follows(held):
		return held
	case said.Sense.Warns() && !verdict.MayLapseFirst(held, stamp):
		return stamp // the rule times it as both, and an earlier release would not hear it under a wider one
	case said.Sense.Warns(), rule.Restricts(&said):
		return stamp.Unbound(record.UnknownWait) // true of both, so it is heard, and neither answers a hazard nor renews a fact
	}
	return held
}
