package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"entente/client"
	"entente/internal/memnet"
	"entente/internal/record"
	"entente/internal/testkit/knownissue"
)

func closedBridge(origin, _ *network) { origin.save(origin.report("crew", 3, "bridge/1", "closed")) }

func opening(seen string) client.Decision {
	return client.Decision{Thing: "bridge/1", Attribute: "status", Value: new(client.Text("open")), Reason: "inspected", Seen: seen}
}

// The closure is seconds older than the summary, so a restatement that its author has not seen could have the same likeness.
func TestARulingOnASummarysNewestEntryHoldsWithTheLinkDown(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(closedBridge)
		officer := n.officer()
		w.cut(origin, n, memnet.Reset)
		time.Sleep(10 * time.Second)
		ruled, err := officer.Rule(w.Context(), opening(n.fact("bridge/1").InputsDigest))
		w.must(err)
		knownissue.Shows(w.T, "ruling-on-a-summary-reopens", !ruled.Clear, "%s", ruled.Sentence)
	})
}

func TestRelayedPointsGoOnBesideAPartitionWithNoMajority(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, far := w.found("norvale", 6), w.found("tessaly", 1), w.found("aldmoor", 1)
		w.link(origin, relay)
		w.link(relay, far)
		w.boot()
		m, thing := origin.state().Map(origin.name), "bridge/1"
		down := slices.DeleteFunc(slices.Clone(m.Replicas(0)), func(name string) bool { return name == origin.stores[0].name })[:2]
		for i := 2; slices.ContainsFunc(m.Replicas(record.PartitionOf(thing)), func(name string) bool { return name == down[0] }); i++ {
			thing = fmt.Sprint("bridge/", i)
		}
		origin.save(origin.report("crew", 3, thing, "closed"))
		w.await(time.Minute, far.imported(origin, origin.now()))
		for _, store := range origin.stores {
			if slices.Contains(down, store.name) {
				store.stop()
			}
		}
		time.Sleep(10 * time.Second)
		since := origin.now()
		time.Sleep(time.Minute)
		if direct := relay.fact(thing).Imports[origin.name].AsOf; !direct.After(since) {
			w.Fatalf("over the direct link, the point is %v", direct)
		}
		relayed := far.fact(thing).Imports[origin.name].AsOf
		knownissue.Shows(w.T, "relayed-points-stop-together", !relayed.After(since), "a minute after %v, the point of a healthy partition is %v", since, relayed)
	})
}
