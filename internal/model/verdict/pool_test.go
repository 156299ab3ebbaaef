package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// pooled judges the records of several ids together.
func (w *world) pooled(ids ...[]record.Record) verdict.Verdict {
	var claims []verdict.Claim
	var all []record.Record
	for under, records := range ids {
		for _, r := range records {
			c := verdict.ClaimOf(&r)
			if c.Under = uint8(under); under > 0 {
				r.Thing += "b"
			}
			claims, all = append(claims, c), append(all, r)
		}
	}
	w.policy.Pool(len(claims), func(i int) *verdict.Claim { return &claims[i] })
	v := w.judge().Decide(w.policy, w.thing, w.attribute, claims, func(i int) record.ID { return all[i].ID() })
	v.Inputs = slices.Clone(v.Inputs)
	return v
}

// Every witness, issuer and list withdraws under a second id, after all that it said under the first.
func TestAWithdrawalUnderOneIDEndsNothingUnderAnother(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		var withdrawals []record.Record
		for _, r := range records {
			if w.IntN(2) == 0 {
				r = w.record(nil)
			}
			r.Value, r.Seq, r.Stamp = record.Value{Kind: record.Withdrawn}, r.Seq+pick[uint64](w, 0, 1, 1<<32), w.stamp()
			if lineage, _ := verdict.LineageOf(&r); lineage == verdict.FirstHand || lineage == verdict.Bulletin {
				withdrawals = append(withdrawals, r)
			}
		}
		// A withdrawal is also a clock, by which a ruling may end.
		records = slices.DeleteFunc(records, func(r record.Record) bool { return r.Extra != nil && r.Extra.Ruling != "" })
		if len(records) == 0 {
			return nil
		}
		alone, both := w.pooled(records), w.pooled(records, withdrawals)
		// Any withdrawal turns hearsay into no evidence, which stays queued.
		if alone.Hazard && !both.Hazard && alone.Status != verdict.Hearsay || both.Concern == verdict.AllClear && alone.Concern != verdict.AllClear || alone.Rank > 0 && both.Rank == 0 {
			return fmt.Errorf("alone it is %+v, and beside %s it is %+v", alone, w.describe(withdrawals), both)
		}
		return nil
	})
}

func TestAWitnessHasOneVoteUnderTwoIDs(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		// A ruling names inputs, and none of those under the second id.
		if records = slices.DeleteFunc(records, func(r record.Record) bool { return r.Extra != nil && r.Extra.Ruling != "" }); len(records) == 0 {
			return nil
		}
		once, twice := w.pooled(records), w.pooled(records, records)
		if once.Value != twice.Value || once.Rule != twice.Rule || once.Support != twice.Support || once.Opposition != twice.Opposition {
			return fmt.Errorf("under one id it is %+v, and under two %+v", once, twice)
		}
		return nil
	})
}

func TestAnIDForEachNetworkChangesNoVerdict(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		records = slices.DeleteFunc(records, func(r record.Record) bool {
			return r.Extra != nil && r.Extra.Ruling != "" || r.Value.Kind == record.Withdrawn
		})
		if len(records) == 0 {
			return nil
		}
		var own, theirs []record.Record
		for _, r := range records {
			if r.Teller.Network == w.networks[0] {
				own = append(own, r)
			} else {
				theirs = append(theirs, r)
			}
		}
		shared, linked := w.pooled(records), w.pooled(own, theirs)
		if shared.Value != linked.Value || shared.Rule != linked.Rule || shared.Rank != linked.Rank || shared.Reasons != linked.Reasons {
			return fmt.Errorf("under one id it is %+v, and under two %+v", shared, linked)
		}
		return nil
	})
}
