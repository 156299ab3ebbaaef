package ingest_test

import (
	"testing"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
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
		first := n.report("crew", 2, "road/1", "")
		first.Attribute, first.Value = "water_depth_cm", record.NumberValue(35, 0)
		first.ObservedAt, first.Stamp.Earliest, first.Stamp.Latest = record.NoReading, 1, 10
		n.save(first)
		retry := rowsOf(first)
		retry[0].Stamp.Earliest, retry[0].Stamp.Latest, retry[0].Flags = 1000, 1001, writes.UnstableStamp
		n.at(1).Write(n.Context(), retry)
		if n.Check(retry[0].Err); retry[0].Stamp.Wait() != record.UnknownWait {
			t.Errorf("the retry is stamped %+v", retry[0].Stamp)
		}
	})
}
