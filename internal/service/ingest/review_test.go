package ingest_test

import (
	"context"
	"errors"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

func (n *network) telling(source string, homeOnly bool) []record.Record {
	r := n.report(source, 2, "bridge/7", "closed")
	r.Stamp.Earliest, r.Extra, r.HomeOnly = 1, &record.Extra{Bulletin: "police:17"}, homeOnly
	return []record.Record{r}
}

func TestARetellingThatCannotBeCheckedIsNotAdmitted(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.telling("liaison", true)...)
		hungUp, cancel := context.WithCancel(n.Context())
		cancel()
		for i := range n.Stores {
			if a := n.at(i).Review(hungUp, rowsOf(n.telling("desk", false)...))[0]; a.Err == nil && !a.Kept {
				t.Errorf("%s would let it cross once its sender has hung up", n.Stores[i].Name)
			}
			if a := n.at(i).Review(n.Context(), rowsOf(n.telling("desk", false)...))[0]; a.Err != nil || !a.Kept {
				t.Errorf("%s makes of it %+v", n.Stores[i].Name, a)
			}
		}
	})
}

// The first store is paused between its check and its write.
func TestATryThatIsKeptAtHomeIsToldThatTheOtherCrosses(t *testing.T) {
	withNetwork(t, func(n *network) {
		try := n.telling("desk", false)
		first := n.at(0).Review(n.Context(), rowsOf(try...))[0]
		n.save(n.telling("liaison", true)...)
		second := n.at(1).Review(n.Context(), rowsOf(try...))[0]
		n.Check(errors.Join(first.Err, second.Err))
		n.save(first.Record)
		n.save(second.Record)
		knownissue.Shows(t, "two-tries-get-two-lanes", first.HomeOnly != second.HomeOnly, "it is saved as %v and as %v", first.ID(), second.ID())
		for i, row := range n.at(1).FindExposed(n.Context(), rowsOf(first.Record, second.Record, n.telling("liaison", true)[0])) {
			if row.Exposed != (i == 1) {
				t.Errorf("row %d gets the warning: %t, and the kept try is 1", i, row.Exposed)
			}
		}
	})
}
