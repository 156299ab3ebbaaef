package ingest_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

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
