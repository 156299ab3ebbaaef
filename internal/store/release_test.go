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

func TestAPartnerThatGoesBackAReleaseCanReadClosures(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		w.await(time.Minute, b.imported(a, time.Time{}))
		crew := a.client(a.enrol(client.Enrolment{Name: "crew", Authority: "crew", Level: treaty.ExampleLevel(a.name, 2)}), a.stores...)
		device, err := client.NewDevice(crew, client.DeviceConfig{Boot: "b1"})
		w.must(err)
		isMarked := func(thing string) (marked bool) {
			w.must(device.Observe(client.Observation{Thing: thing, Attribute: "status", Value: client.Text("closed"), Age: 30}))
			w.must(device.Flush(w.Context(), func(*client.Entry, client.Result) {}))
			w.must(a.api().Observations(w.Context(), func(o *client.Saved) error {
				marked = marked || o.Thing == thing && slices.Contains(o.Flags, "backdated")
				return nil
			}))
			return marked
		}
		w.cut(a, b, memnet.Reset)
		time.Sleep(5 * time.Second)
		before := isMarked("bridge/1")
		if a.stores[0].Store.BeWatched(b.name, false); isMarked("bridge/2") {
			w.Error("a closure is marked after the partner has gone back")
		}
		if a.stores[0].Store.BeWatched(b.name, true); !isMarked("bridge/3") {
			w.Error("a closure is not marked after it has upgraded again")
		}
		knownissue.Shows(w.T, "going-back-hides-a-closure", before, "a closure from before it linked again has a mark that it cannot read")
	})
}
