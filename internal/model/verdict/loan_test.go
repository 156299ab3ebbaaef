package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// No issuer signs its bulletins, so nothing tells an invented closure from a true one that only a passer-by has heard.
func TestAFactThatOnlyALentWeightSettlesIsQueued(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, amendments[1]...), Order: stormOrder()})
	name := &record.Extra{Bulletin: "urn:bulletin:county:invented"}
	for _, value := range []string{"closed", "restricted"} {
		crew, told := timed("crew", 1, "open", 1, nil), timed("passer-by", 0, value, 30, name)
		if v := decide(new(verdict.Judge), policy, []record.Record{crew, told}); v.Value.Text != value || v.Reasons != verdict.ReasonBorrowedWeight {
			t.Errorf("against a crew it is %s, queued for %v", gist(v), v.Reasons.Names())
		}
		for story, records := range map[string][]record.Record{
			"alone":                  {told},
			"told by an officer too": {crew, told, timed("desk", 3, value, 40, name)},
			"seen by an officer":     {crew, told, timed("patrol", 3, value, 35, nil)},
			"ruled on":               {crew, told, timed("duty", 4, value, 40, &record.Extra{Ruling: record.NewTimedRuling([]record.ID{crew.ID(), told.ID()}, 0)})},
		} {
			if v := decide(new(verdict.Judge), policy, records); v.Value.Text != value || v.Rank > 0 {
				t.Errorf("%s, it is %s, queued for %v", story, gist(v), v.Reasons.Names())
			}
		}
	}
}
