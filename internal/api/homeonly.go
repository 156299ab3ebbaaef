package api

import (
	"context"
	"slices"

	"entente/internal/intake"
	"entente/internal/model/homeonly"
	"entente/internal/record"
)

// saveKeepingHome is Store.Save for a batch whose records may speak of home-only
// reports. Those stay at home too, and their results, which are the ones with no
// error yet, say so. If that cannot be checked, only they have to be sent again.
func (s *Server) saveKeepingHome(ctx context.Context, results []intake.Result, records []record.Record, vouched homeonly.Vouched) []error {
	defer s.reader.SpreadTellings(ctx, records)
	kept, err := s.reader.KeepHome(ctx, records, vouched)
	slices.Sort(kept)
	for i, valid := 0, 0; len(kept) > 0; i++ {
		if results[i].Error != "" {
			continue
		}
		if valid == kept[0] {
			results[i].Warnings, kept = append(slices.Clip(results[i].Warnings), intake.KeptHome), kept[1:]
		}
		valid++
	}
	if err != nil {
		return s.saveUnreferring(ctx, records, err)
	}
	return s.Store.Save(ctx, records)
}

// saveUnreferring saves the records that speak of no other, and fails the rest.
func (s *Server) saveUnreferring(ctx context.Context, records []record.Record, unchecked error) []error {
	failures := make([]error, len(records))
	var plain []record.Record
	var places []int
	for i := range records {
		if homeonly.Refers(&records[i]) {
			failures[i] = unchecked
		} else {
			plain, places = append(plain, records[i]), append(places, i)
		}
	}
	for n, err := range s.Store.Save(ctx, plain) {
		failures[places[n]] = err
	}
	return failures
}
