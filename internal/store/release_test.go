package store_test

import (
	"slices"
	"testing"
	"time"

	"entente/client"
	"entente/internal/memnet"
	"entente/internal/testkit/knownissue"
	"entente/internal/treaty"
)

// marksAnAgedClosure saves one, and reports whether it has the mark that 46fe55e cannot read.
func (n *network) marksAnAgedClosure() (marked bool) {
	crew := n.client(n.enrol(client.Enrolment{Name: "crew", Authority: "crew", Level: treaty.ExampleLevel(n.name, 2)}), n.stores...)
	device, err := client.NewDevice(crew, client.DeviceConfig{Boot: "b1"})
	n.must(err)
	n.must(device.Observe(client.Observation{Thing: "bridge/1", Attribute: "status", Value: client.Text("closed"), Age: 30}))
	n.must(device.Flush(n.Context(), func(*client.Entry, client.Result) {}))
	n.must(n.api().Observations(n.Context(), func(o *client.Saved) error {
		marked = marked || slices.Contains(o.Flags, "backdated")
		return nil
	}))
	return marked
}

func TestAPartnerThatGoesBackAReleaseCanReadClosures(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		w.await(time.Minute, b.imported(a, time.Time{}))
		w.await(time.Minute, a.imported(b, time.Time{}))
		w.cut(a, b, memnet.Reset)
		time.Sleep(5 * time.Second)
		a.stores[0].Store.BeWatched(b.name)
		knownissue.Shows(w.T, "going-back-hides-a-closure", a.marksAnAgedClosure(), "a closure has a mark that the partner cannot read")
	})
}

func TestAWatchFromBeforeAnUpgradeLeavesNoWarningUnmarked(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		w.await(time.Minute, a.imported(b, time.Time{}))
		time.Sleep(10 * time.Second)
		w.cut(a, b, memnet.Reset) // as if the upgraded partner watched another store
		time.Sleep(5 * time.Second)
		if a.stores[0].Store.BeWatched(b.name); !a.marksAnAgedClosure() {
			w.Error("a closure is not marked, though every partner has said that it reads marks")
		}
	})
}
