package ingest_test

import (
	"testing"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// That release kept the reading of a report with an age where any other has it, and so gave it another id.
func TestANoteThatAnEarlierReleaseSavedCountsOnce(t *testing.T) {
	withNetwork(t, func(n *network) {
		for thing, earliest := range map[string]int32{"bridge/1": 1, "bridge/2": record.NoEarliest} {
			first := n.report("crew", 2, thing, "closed")
			first.ObservedAt, first.Stamp.Earliest, first.Stamp.Latest = 7, earliest, 10
			retry := rowsOf(first)
			first.Confidence |= record.Backdated
			n.save(first)
			retry[0].Backdate(true)
			retry[0].Stamp.Latest += 1000
			retry[0].Flags = writes.UnstableStamp
			n.at(1).Write(n.Context(), retry)
			n.Check(retry[0].Err)
			for _, r := range append(n.abroad(thing), retry[0].Record) {
				if r.ID() != first.ID() || r.Stamp != first.Stamp {
					t.Errorf("%+v is held as %+v", first, r)
				}
			}
		}
	})
}

func TestAWordedWarningThatIsSaidAnewHasItsNewStamp(t *testing.T) {
	withNetwork(t, func(n *network) {
		for _, word := range []string{"closed", "flooded", "washed out"} {
			first := n.report("gate", 2, "road/1", word)
			first.Stamp.Earliest, first.Stamp.Latest = 1, 10
			n.save(first)
			anew, want := rowsOf(first), record.Stamp{Era: 1, Earliest: 1000, Latest: 1001}
			anew[0].Stamp, anew[0].Flags = want, writes.UnstableStamp
			n.at(1).Write(n.Context(), anew)
			if n.Check(anew[0].Err); anew[0].Stamp != want {
				t.Errorf("%s is stamped %+v", word, anew[0].Stamp)
			}
		}
	})
}

func TestARetriedWarningIsProvablyLaterThanNothing(t *testing.T) {
	withNetwork(t, func(n *network) {
		for attribute, values := range map[string][3]record.Value{
			"water_depth_cm": {record.NumberValue(200, 0), record.NumberValue(35, 0), record.NumberValue(0, 0)},
			"load_limit_t":   {record.NumberValue(3, 0), record.NumberValue(15, 0), record.NumberValue(40, 0)},
			"status":         {record.TextValue("closed"), record.TextValue("flooded"), record.TextValue("open")},
		} {
			first, between := n.report("crew", 2, "road/1", ""), n.report("patrol", 2, "road/1", "")
			first.Attribute, first.Value, first.Stamp.Earliest, first.Stamp.Latest = attribute, values[1], 1, 10
			between.Attribute, between.Stamp.Earliest, between.Stamp.Latest = attribute, 20_000, 20_010
			n.save(first)
			retry := rowsOf(first)
			retry[0].Stamp.Earliest, retry[0].Stamp.Latest, retry[0].Flags = 40_000, 40_001, writes.UnstableStamp
			n.at(1).Write(n.Context(), retry)
			n.Check(retry[0].Err)
			// It ends no graver report of the time between. Nor does a milder one end it, since it may have been said anew.
			for said, want := range map[record.Value]record.Value{values[0]: values[0], values[2]: values[1]} {
				between.Value = said
				all := []*record.Record{&first, &between, &retry[0].Record}
				claims := []verdict.Claim{verdict.ClaimOf(all[0]), verdict.ClaimOf(all[1]), verdict.ClaimOf(all[2])}
				v := new(verdict.Judge).Decide(n.Stores[1].Store.Policy(), "road/1", attribute, claims, func(i int) record.ID { return all[i].ID() })
				if v.Value != want || v.Rank == 0 {
					t.Errorf("%v came again after %v: %s", first.Value, said, v.Sentence())
				}
			}
		}
	})
}
