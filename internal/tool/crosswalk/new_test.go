package crosswalk_test

import (
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/crosswalk"
)

func TestWhatCrewsFindInOnePlaceIsSuggested(t *testing.T) {
	t.Parallel()
	thing := func(id, name, network string, metres float64) crosswalk.Thing {
		return crosswalk.Thing{ID: id, Name: name, Networks: []string{network}, At: answer.Point{Lon: 10, Lat: 60 + metres/111_195}}
	}
	var got []string
	for _, s := range crosswalk.Suggest([]crosswalk.Thing{
		thing("hazard/new-a", "Wire down", "norvale", 0), thing("hazard/new-b", "Cable on the road", "norvale", 2), thing("hazard/new-c", "Sparks", "tessaly", 20),
		thing("hazard/new-d", "Wire down", "norvale", 500),
		thing("bridge/1", "", "norvale", 0), thing("bridge/t1", "", "tessaly", 10), thing("bridge/new-e", "Footbridge", "norvale", 1),
	}, 50) {
		got = append(got, s.A.ID+" "+s.B.ID)
	}
	if want := []string{"hazard/new-b hazard/new-a", "hazard/new-c hazard/new-b", "bridge/1 bridge/t1", "bridge/new-e bridge/1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
