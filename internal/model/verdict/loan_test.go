package verdict_test

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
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

// vouchedAt returns the highest class that has told a record's bulletin.
func (w *world) vouchedAt(x *record.Record, records []record.Record) (class int) {
	for i := range records {
		if y := &records[i]; lineage(y) == verdict.Bulletin && y.Extra.Bulletin == x.Extra.Bulletin && w.rule().Read(y.Value) == w.rule().Read(x.Value) {
			class = max(class, w.tellerClass(y))
		}
	}
	return class
}

func TestNoAllClearWeighsMoreThanItsTellers(t *testing.T) {
	t.Parallel()
	authoritative := exampleTreaty(t, `"urn:bulletin:"`+"\nclass = \"routine\"", `"urn:bulletin:"`+"\nclass = \"authoritative\"")
	eachWorldOf(t, networks, []*treaty.Treaty{authoritative}, func(w *world, records []record.Record) error {
		v := w.decide(records)
		for i, in := range v.Inputs {
			r := &records[i]
			if lineage(r) == verdict.Bulletin && in.Role.Counted() && w.rule().AllClear(r.Value) && int(in.Class) > w.vouchedAt(r, records) {
				return fmt.Errorf("%d has the class %d", i, in.Class)
			}
		}
		return w.agreesWithTheModel(records)
	})
}

func TestAJuniorLiftsNoSeniorsHazardByNamingAnIssuer(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, `"urn:bulletin:"`+"\nclass = \"routine\"", `"urn:bulletin:"`+"\nclass = \"authoritative\""), Order: stormOrder()})
	for _, value := range []string{"open", "restricted", "passable"} {
		records := []record.Record{timed("chief", 4, "closed", 1, nil), timed("responder", 2, value, 600, &record.Extra{Bulletin: "urn:bulletin:county:invented"})}
		records[0].Thing, records[1].Thing = "bridge/1", "bridge/1"
		if v := decide(new(verdict.Judge), policy, records); !v.Hazard {
			t.Errorf("told as %s: %s", value, v.Sentence())
		}
	}
}
