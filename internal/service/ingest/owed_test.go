package ingest_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/ingest"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/testkit/memcluster"
)

// overtaking saves a crew's home-only closure, and returns its all-clear and its withdrawal, unsaved. They have time tokens.
func (n *network) overtaking(thing string) (allClear, withdrawal record.Record) {
	closure := n.report("crew", 2, thing, "closed")
	closure.HomeOnly = true
	n.save(closure)
	allClear, withdrawal = n.report("crew", 2, thing, "open"), n.report("crew", 2, thing, "")
	withdrawal.Value, withdrawal.Extra = record.Value{Kind: record.Withdrawn}, &record.Extra{Note: "the gate code has changed"}
	allClear.Stamp.Earliest, withdrawal.Stamp.Earliest = 1, 1
	return allClear, withdrawal
}

func (n *network) write(store int, r record.Record) {
	rows := rowsOf(r)
	if n.at(store).Write(n.Context(), rows); rows[0].Err != nil {
		n.Error(rows[0].Err)
	}
}

// abroad returns the shareable records of a thing.
func (n *network) abroad(thing string) []record.Record {
	all, err := n.shareableAt(n.Stores[0], thing)
	n.Check(err)
	return all
}

func (n *network) shareableAt(m *memcluster.Machine, thing string) (all []record.Record, _ error) {
	err := query.New(m.Store).Records(n.Context(), query.ObservationsRequest{Thing: thing}, func(answer.Freshness) {}, func(run []record.Record) error {
		all = append(all, run...)
		return nil
	})
	return slices.DeleteFunc(all, func(r record.Record) bool { return r.HomeOnly }), err
}

func hasWithdrawal(records []record.Record) bool {
	return slices.ContainsFunc(records, func(r record.Record) bool { return r.Value.Kind == record.Withdrawn })
}

func TestAnAllClearThatRacesItsWithdrawalNeverStandsAbroad(t *testing.T) {
	withNetwork(t, func(n *network) {
		for i := range 60 {
			thing := fmt.Sprint("bridge/", i)
			allClear, withdrawal := n.overtaking(thing)
			var both sync.WaitGroup
			both.Go(func() { time.Sleep(time.Duration(i) * 300 * time.Microsecond); n.write(1, allClear) })
			both.Go(func() { time.Sleep(5 * time.Millisecond); n.write(2, withdrawal) })
			both.Wait()
			if shared := n.abroad(thing); len(shared) > 0 && !hasWithdrawal(shared) {
				t.Errorf("of %s the partner gets only the all-clear", thing)
			}
		}
	})
}

// R takes the all-clear first. The withdrawal is then saved on Q and R, and Q's barriers meet only P, which has neither.
// P takes the all-clear last, and so no receipt for it tells of the withdrawal. Only R has both.
func TestAKeptWithdrawalLooksOnEachReplicaOfAMajority(t *testing.T) {
	withNetwork(t, func(n *network) {
		allClear, withdrawal := n.overtaking("bridge/1")
		time.Sleep(time.Second)
		var at []int
		for _, name := range peers.LayoutOf(n.Stores[0].Store.Board.State().MapsInUse()).Now.Replicas(record.PartitionOf(allClear.Thing)) {
			at = append(at, slices.IndexFunc(n.Stores, func(m *memcluster.Machine) bool { return m.Name == name }))
		}
		p, q, r := n.Stores[at[0]], n.Stores[at[1]], n.Stores[at[2]]
		is := func(method, name string) bool { return strings.HasSuffix(method, "store/"+name) }
		p.Refuse(func(to, method string) bool { return is(method, "compare") || to == q.Name && is(method, "append") })
		q.Refuse(func(to, method string) bool {
			return to == r.Name && is(method, "compare") || to == p.Name && (is(method, "append") || is(method, "write") || is(method, "holds"))
		})
		p.Disk.SetSyncTime(400 * time.Millisecond)
		saved := make(chan struct{})
		go func() { defer close(saved); n.write(at[0], allClear) }()
		time.Sleep(10 * time.Millisecond)
		p.Disk.SetSyncTime(time.Millisecond)
		rows := rowsOf(withdrawal)
		if n.at(at[1]).Write(n.Context(), rows); rows[0].Err != nil || !rows[0].Kept {
			t.Errorf("the withdrawal was not decided before the all-clear was saved: %+v", rows[0])
		}
		<-saved
		p.Refuse(nil)
		q.Refuse(nil)
		if shared := n.abroad(allClear.Thing); len(shared) != 2 || !hasWithdrawal(shared) {
			t.Errorf("the partner gets %+v", shared)
		}
	})
}

// Its store was paused between the check and the write, and then died. So the crew sends it again.
func TestOnlyAWithdrawalThatAStoreKeptFollowsItsAllClear(t *testing.T) {
	withNetwork(t, func(n *network) {
		for _, marked := range []bool{false, true} {
			thing := fmt.Sprint("bridge/", marked)
			allClear, withdrawal := n.overtaking(thing)
			withdrawal.HomeOnly = marked
			n.write(2, withdrawal)
			n.save(allClear)
			n.write(1, allClear)
			n.write(3, allClear)
			shared := n.abroad(thing)
			if hasWithdrawal(shared) == marked || len(shared) > 2 || slices.ContainsFunc(shared, func(r record.Record) bool { return r.Extra != nil }) {
				t.Errorf("with a withdrawal whose home_only was %t, the partner gets %+v", marked, shared)
			}
		}
	})
}

// Its store was paused between the check and the write, and then died. The crew never sends it again.
func TestAWithdrawalFollowsAnAllClearWhoseStoreDied(t *testing.T) {
	withNetwork(t, func(n *network) {
		late := map[bool]record.Record{}
		for _, marked := range []bool{false, true} {
			allClear, withdrawal := n.overtaking(fmt.Sprint("bridge/", marked))
			withdrawal.HomeOnly, late[marked] = marked, allClear
			n.write(2, withdrawal)
		}
		time.Sleep(time.Minute)
		for _, allClear := range late {
			if shared := n.abroad(allClear.Thing); len(shared) > 0 {
				t.Errorf("before the all-clear, the partner gets %+v", shared)
			}
			n.save(allClear)
		}
		n.Stores[4].Stop()
		time.Sleep(time.Minute)
		for marked, allClear := range late {
			shared := n.abroad(allClear.Thing)
			if hasWithdrawal(shared) == marked || len(shared) > 2 || slices.ContainsFunc(shared, func(r record.Record) bool { return r.Extra != nil }) {
				t.Errorf("with a withdrawal whose home_only was %t, the partner gets %+v", marked, shared)
			}
		}
	})
}

// The withdrawal's store died before its second look. A replica may get the note and the withdrawal in either order, and far apart.
func TestATwinFollowsAKeptWithdrawalWhoseStoreDied(t *testing.T) {
	withNetwork(t, func(n *network) {
		// This sends each replica through its home-only records between the two.
		other := 0
		for record.PartitionOf(fmt.Sprint("road/", other)) != record.PartitionOf("bridge/true") {
			other++
		}
		for _, noteFirst := range []bool{false, true} {
			thing := fmt.Sprint("bridge/", !noteFirst)
			allClear, first := n.overtaking(thing)
			n.write(1, allClear)
			first.HomeOnly = true
			second := ingest.NoteOfKeeping(&first)
			if noteFirst {
				first, second = second, first
			}
			n.save(first)
			_, kept := n.overtaking(fmt.Sprint("road/", other))
			n.write(1, kept)
			time.Sleep(time.Minute)
			if hasWithdrawal(n.abroad(thing)) {
				t.Errorf("the all-clear of %s is withdrawn too soon", thing)
			}
			n.save(second)
			time.Sleep(time.Minute)
			if shared := n.abroad(thing); len(shared) != 2 || !hasWithdrawal(shared) {
				t.Errorf("of %s the partner gets %+v", thing, shared)
			}
		}
	})
}
