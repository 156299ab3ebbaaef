package api

import (
	"testing"
	"time"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/treaty"
)

func TestASummarysEntryStandsOnlyForTheReportThatItSummarised(t *testing.T) {
	noon := time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)
	rule := &treaty.Rule{}
	showing := func(id record.ID, era string, latest time.Duration) *dossier {
		return &dossier{rule: rule, value: rule.Read(record.TextValue("open")), others: []answer.Input{{
			Provenance: answer.Provenance{ID: id, Network: "tessaly", Source: "crew", Era: era, Latest: new(noon.Add(latest))},
			Value:      new(record.TextValue("closed")), Role: "supports",
		}}}
	}
	for name, c := range map[string]struct {
		later *dossier
		seen  bool
	}{
		"its record":                 {showing(record.ID{1}, "1", -time.Second), true},
		"the entry itself":           {showing(record.ID{}, "1", 0), true},
		"the same, said an hour on":  {showing(record.ID{2}, "1", time.Hour), false},
		"the same, in a later patch": {showing(record.ID{}, "1", time.Hour), false},
		"the same, in another era":   {showing(record.ID{2}, "2", -time.Hour), false},
	} {
		if seen := showing(record.ID{}, "1", 0).accountsFor(c.later); seen != c.seen {
			t.Errorf("%s: seen is %v", name, seen)
		}
	}
}
