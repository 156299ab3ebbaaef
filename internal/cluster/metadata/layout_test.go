package metadata_test

import (
	"bytes"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/tool/admin"
)

func TestMapsTakeTurns(t *testing.T) {
	a, b := allies()
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}}))
	check(a.Change(admin.Change{Drain: []string{"s2"}}))
	for _, want := range [][]int{{1}, {1, 2}, {2}, {2, 3}, {3}} {
		meet(a, b)
		var got []int
		for _, m := range a.State.MapsInUse() {
			got = append(got, m.Version)
		}
		now, seen := a.State.Map("norvale"), b.State.Map("norvale")
		if !slices.Equal(got, want) || seen.ID != now.ID || !slices.Equal(seen.Replicas(7), now.Replicas(7)) {
			t.Errorf("maps %v are in use, want %v; the partner sees %s", got, want, seen.ID)
		}
		if due := a.State.MapsDue(); len(due) > 0 {
			check(a.Add(metadata.NewBegun(store(a), due[0].ID)))
		} else {
			check(a.Add(metadata.NewSettled(store(a), now.ID)))
		}
	}
}

func TestTheHighestRivalIsInForceAndTheOthersStayInUse(t *testing.T) {
	t.Run("begun", func(t *testing.T) { testRivals(t, true) })
	t.Run("signed by an earlier release", func(t *testing.T) { testRivals(t, false) })
}

func testRivals(t *testing.T, wait bool) {
	a, _ := allies()
	first := a.State.LatestMap()
	var rivals []*placement.Map
	for _, name := range []string{"x", "y"} {
		want := *first
		want.Stores = append(slices.Clone(first.Stores), placement.Node{Name: name, Address: name + ":1"})
		rivals = append(rivals, must(placement.Plan(first, want)))
	}
	if rivals[0].ID > rivals[1].ID {
		slices.Reverse(rivals)
	}
	publish := func(m *placement.Map) []metadata.Document {
		if m.Waits = wait; wait {
			return append(metadata.NewMap(a.Root, m), metadata.NewBegun(store(a), m.ID))
		}
		return metadata.NewMap(a.Root, m)
	}
	low, high := publish(rivals[0]), publish(rivals[1])
	settled := func(i int) []metadata.Document {
		return []metadata.Document{metadata.NewSettled(store(a), rivals[i].ID)}
	}
	undigested := []metadata.Document{store(a).Document("settled", map[string]int{"map": 2})}
	for name, c := range map[string]struct {
		docs []metadata.Document
		want []*placement.Map
	}{
		"neither is settled":         {slices.Concat(low, high), []*placement.Map{first, rivals[0], rivals[1]}},
		"the lower is settled":       {slices.Concat(low, high, settled(0)), rivals},
		"the higher is settled":      {slices.Concat(low, high, settled(1)), rivals[1:]},
		"only its rival is settled":  {slices.Concat(high, settled(0)), []*placement.Map{first, rivals[1]}},
		"0.1.0 settled the only one": {slices.Concat(high, undigested), rivals[1:]},
		"0.1.0 settled one of two":   {slices.Concat(low, high, undigested), rivals},
	} {
		for range 2 {
			s := a.State
			for _, doc := range c.docs {
				s = must(s.Add(doc))
			}
			if !slices.EqualFunc(s.MapsInUse(), c.want, func(a, b *placement.Map) bool { return a.ID == b.ID }) {
				t.Errorf("%s: %d maps are in use, and %s is in force", name, len(s.MapsInUse()), s.Map("norvale").ID)
			}
			slices.Reverse(c.docs)
		}
	}
	if s := must(a.State.Add(low...)); len(s.Rivals(high)) != 2 || len(s.Rivals(low)) != 0 || len(a.State.Rivals(high)) != 0 {
		t.Error("only a second map of a version is a rival, with its roster")
	}
}

// A store that has yet to be upgraded may know nothing of waiting, and follow whatever map it can read.
func TestNoEarlierReleaseCanFollowAMapThatWaits(t *testing.T) {
	a, b := allies()
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}}))
	next := a.State.LatestMap()
	if docs := metadata.NewMap(a.Root, next); bytes.Contains(docs[0], []byte(`"partitions"`)) {
		t.Error("an earlier release can read the map")
	}
	if check(b.Adopt(a.Public()...)); b.State.Map(a.Name()).ID == next.ID {
		t.Error("a partner follows the roster while its map waits")
	}
	check(a.Add(metadata.NewBegun(store(a), next.ID)))
	if check(b.Adopt(a.Public()...)); b.State.Map(a.Name()).ID != next.ID {
		t.Error("a partner does not follow the roster once its map has begun")
	}
}
