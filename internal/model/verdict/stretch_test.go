package verdict_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

func TestAClosureWhoseAgeReachedBackOverLostTimeIsNotSetAside(t *testing.T) {
	t.Parallel()
	// It came at minute 110, and was seen an hour before.
	closed := openRoad("patrol", 1, record.Stamp{Era: datedEra, Earliest: 44 * ticksPerMinute, Latest: 56 * ticksPerMinute})
	closed.Value, closed.ObservedAt, closed.Confidence = record.TextValue("closed"), record.NoReading, record.Backdated
	for _, c := range []struct {
		lost, opened time.Duration
		stands       bool
	}{{0, 108 * time.Minute, false}, {3 * time.Minute, 108 * time.Minute, false}, {3 * time.Hour, 108 * time.Minute, true}, {3 * time.Hour, 128 * time.Minute, false}} {
		v := decide(new(verdict.Judge), policyAfterLosing(t, c.lost), []record.Record{openRoad("crew", 1, stampAt(c.opened)), closed})
		if stands := v.Inputs[1].Role != verdict.RoleSetAside; stands != c.stands {
			t.Errorf("after losing %v, beside an all-clear of %v, the verdict is %+v", c.lost, c.opened, v)
		}
	}
}

func TestAgreesWithTheDrillsModelAfterLostTime(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		if len(records) == 0 {
			return nil
		}
		r, evidence, basis := pick(w, records...), w.evidence, w.policy.Basis
		era := timeline.EraKey{Network: r.Teller.Network, Era: r.Stamp.Era}
		evidence.LostTimes = []timeline.LostTime{{Era: era, At: w.Int64N(10 * time.Hour.Milliseconds()), Total: w.Int64N(3 * time.Hour.Milliseconds())}}
		basis.Order = timeline.NewOrder(evidence)
		w.policy = verdict.NewPolicy(basis)
		if err := w.sameOutcome(records, w.policy, pruned(records)); err != nil {
			return err
		}
		return w.agreesWithTheModel(records)
	})
}
