package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

// closesBridges has a source close a hundred bridges. It returns those that were saved, and of which a store then gave a default read.
func (n *network) closesBridges(crew *client.Device, at *machine) (closed []string) {
	for i := range 100 {
		n.must(crew.Observe(client.Observation{Thing: fmt.Sprint("bridge/x", i), Attribute: "status", Value: client.Text("closed")}))
	}
	_ = crew.Flush(n.Context(), func(e *client.Entry, r client.Result) {
		if r.Saved() {
			closed = append(closed, e.Thing)
		}
	})
	reader := n.client(n.operator.OperatorToken(), at)
	return slices.DeleteFunc(closed, func(thing string) bool {
		_, err := reader.Fact(n.Context(), thing, "status")
		return err != nil
	})
}

// bridgesWithAMajority counts those of closesBridges whose partitions have one while some stores are down.
func (n *network) bridgesWithAMajority(down ...*machine) (count int) {
	for i := range 100 {
		replicas := n.operator.State.LatestMap().Replicas(record.PartitionOf(fmt.Sprint("bridge/x", i)))
		out := slices.DeleteFunc(slices.Clone(down), func(m *machine) bool { return !slices.Contains(replicas, m.name) })
		if len(out) < 2 {
			count++
		}
	}
	if count == 0 {
		n.Fatal("no bridge keeps its majority")
	}
	return count
}

func TestTwoStoresOfFiveStopOnlyTheirOwnPartitions(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.foundIn("norvale", "north", "east", "east", "south", "south")
		w.boot()
		at := n.stores[4]
		crew := n.crewAt(at)
		n.stores[0].stop()
		n.stores[1].stop()
		time.Sleep(time.Minute)
		if got, want := len(n.closesBridges(crew, at)), n.bridgesWithAMajority(n.stores[:2]...); got != want {
			w.Errorf("%d closures were saved and read, of %d whose partitions have a majority", got, want)
		}
		w.must(at.Board.Publish(w.Context(), metadata.NewTokenRevocation(n.identity(), "press")))
	})
}

func TestAMinorityOfTheStoresServesThePartitionsOfWhichItHasAMajority(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		at := n.stores[4]
		crew := n.crewAt(at)
		for _, m := range n.stores[:3] {
			m.stop()
		}
		time.Sleep(time.Minute)
		got, want := len(n.closesBridges(crew, at)), n.bridgesWithAMajority(n.stores[:3]...)
		knownissue.Shows(w.T, "no-quorum-stops-whole-partitions", got < want, "%d closures were saved and read, of %d whose partitions have a majority", got, want)
	})
}

func TestOneBadBlockBesideADeadStoreStopsOnlyItsPartition(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		at, hurt := n.stores[0], n.stores[1]
		crew := n.crewAt(at)
		n.populate(20_000)
		time.Sleep(time.Minute) // for packing
		hurt.stop()
		n.stores[2].stop()
		files := hurt.disk.Copy()
		var pack []byte
		for name, file := range files {
			if strings.HasSuffix(name, ".pack") && len(file) > len(pack) {
				pack = file
			}
		}
		pack[40] ^= 1 // in its first block
		hurt.disk.Restore(files)
		for start := range 2 {
			n.launch(hurt, n.operator.State.Documents())
			time.Sleep(20 * time.Second)
			w.must(n.alarmed("so 1 partitions have no majority")())
			if got := len(n.closesBridges(crew, at)); got < 95 {
				w.Errorf("after start %d, %d closures of 100 were saved and read", start+1, got)
			}
			hurt.stop()
		}
	})
}
