package ingest_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memcluster"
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

// One replica has written the first try, and is out of reach while the home-only report and the retry are saved.
func TestATryThatOneReplicaHadWrittenCrossesBesideItsKeptRetry(t *testing.T) {
	withNetwork(t, func(n *network) {
		try := n.telling("desk", false)
		name := n.Stores[0].Board.State().Map("norvale").Replicas(record.PartitionOf(try[0].Thing))[0]
		writer := slices.IndexFunc(n.Stores, func(m *memcluster.Machine) bool { return m.Name == name })
		var appended atomic.Bool
		n.Stores[writer].Refuse(func(_, method string) bool {
			if strings.HasSuffix(method, "store/append") && !appended.Swap(true) {
				n.Stores[writer].Host.Pause(true)
			}
			return appended.Load()
		})
		n.at(writer).Write(n.Context(), rowsOf(try...))
		other, rows := n.at((writer+1)%len(n.Stores)), rowsOf(n.telling("liaison", true)[0], try[0])
		other.Write(n.Context(), rows[:1])
		other.Write(n.Context(), rows[1:])
		if n.Check(errors.Join(rows[0].Err, rows[1].Err)); !rows[1].Kept {
			t.Fatal("the retry is not kept at home")
		}
		n.Stores[writer].Refuse(nil)
		n.Stores[writer].Host.Pause(false)
		time.Sleep(10 * time.Second)
		abroad := n.abroad(try[0].Thing)
		knownissue.Shows(t, "early-report-is-not-always-recalled", len(abroad) > 0, "the partner gets %+v", abroad)
		for i, row := range other.FindExposed(n.Context(), rowsOf(try[0], rows[1].Record, rows[0].Record)) {
			if row.Exposed != (i == 1) {
				t.Errorf("row %d gets the warning: %t, and the kept try is 1", i, row.Exposed)
			}
		}
	})
}
