package verdict_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// asNames turns a world's fact into one of names.
func (w *world) asNames(records []record.Record) {
	w.attribute = "name"
	for i := range records {
		r, was := &records[i], records[i].ID()
		if r.Attribute = w.attribute; r.Value.Kind == record.Number && r.Value.Mant > 0 {
			r.Value = record.TextValue(fmt.Sprint("Mill Street ", r.Value))
		}
		for k := i + 1; k < len(records); k++ { // rulings go on naming it
			if e := records[k].Extra; lineage(&records[k]) == verdict.Ruling {
				weighed, _ := record.Weighed(e.Ruling)
				lasts, _ := record.Lasts(e.Ruling)
				if at := slices.Index(weighed, was); at >= 0 {
					weighed[at] = r.ID()
					records[k].Extra = &record.Extra{Ruling: record.NewTimedRuling(weighed, lasts)}
				}
			}
		}
	}
}

func TestNamesNeedNoDecisionAndNoNetworksIsLost(t *testing.T) {
	t.Parallel()
	const ofTheirTellers = verdict.ReasonUnmapped | verdict.ReasonUnreadable | verdict.ReasonRevoked | verdict.ReasonOverdrawn | verdict.ReasonEarlierTreaty | verdict.ReasonPendingRuling
	eachWorld(t, func(w *world, records []record.Record) error {
		w.asNames(records)
		v := w.decide(records)
		if v.Status == verdict.Contested || v.Reasons&^ofTheirTellers != 0 || !v.Due.IsZero() || v.Hazard || v.Concern != verdict.Descriptive {
			return errors.New("it needs a decision, or a new report")
		}
		for _, network := range w.networks {
			own := without(append(from(network, records), records[0]), verdict.Bulletin)
			if own = from(network, own); len(own) == 0 {
				continue
			}
			for i, in := range w.decide(own).Inputs {
				if at := slices.Index(records, own[i]); in.Role.Counted() && at >= 0 && v.Inputs[at].Role == verdict.RoleSetAside {
					return fmt.Errorf("another network has set %d aside", at)
				}
			}
		}
		return errors.Join(w.agreesWithTheModel(records), w.sameOutcome(records, w.policy, w.shuffled(pruned(records))))
	})
}

func TestRowsGiveTheNameOfTheWholeMerge(t *testing.T) {
	t.Parallel()
	eachFederation(t, func(m *merge, records []record.Record) error {
		m.asNames(records)
		return m.endsAsTheWholeMerge(records)
	})
}

func TestTheHigherClassNamesAThingHoweverLongAgo(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := []record.Record{timed("register", 3, "Mill Street", 1, nil), timed("caller", 0, "A bridge", 6000, nil)}
	records[0].Attribute, records[1].Attribute = "name", "name"
	if v := decide(new(verdict.Judge), p, records); v.Rule != verdict.Described || v.Value.Text != "Mill Street" || v.Rank > 0 {
		t.Error(v.Sentence())
	}
}
