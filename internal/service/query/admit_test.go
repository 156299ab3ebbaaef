package query_test

import (
	"context"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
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
		for i := range n.stores {
			if a := n.reader(i).Admit(hungUp, n.telling("desk", false), []bool{false})[0]; a.Err == nil && !a.Kept {
				t.Errorf("%s would let it cross once its sender has hung up", storeName(i))
			}
			if a := n.reader(i).Admit(n.Context(), n.telling("desk", false), []bool{false})[0]; a.Err != nil || !a.Kept {
				t.Errorf("%s makes of it %+v", storeName(i), a)
			}
		}
	})
}

// The first store is paused between its check and its write.
func TestATryThatIsKeptAtHomeIsToldThatTheOtherCrosses(t *testing.T) {
	withNetwork(t, func(n *network) {
		first := n.telling("desk", false)
		second := []record.Record{first[0]}
		n.check(n.reader(0).Admit(n.Context(), first, []bool{false})[0].Err)
		n.save(n.telling("liaison", true)...)
		n.check(n.reader(1).Admit(n.Context(), second, []bool{false})[0].Err)
		n.save(first...)
		n.save(second...)
		saved := slices.Concat(first, second, n.telling("liaison", true))
		if betrayed := n.reader(1).Betrayed(n.Context(), saved, make([]error, len(saved))); !slices.Equal(betrayed, []int{1}) {
			t.Errorf("the warning goes to %v, and the kept try is 1", betrayed)
		}
	})
}
