package sameas_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/sameas"
)

func TestAnUndoneCrosswalkChainsNothing(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)()
	for _, step := range []struct {
		word  string
		shift int
	}{{"same", 1}, {"undo", 1}, {"same", 0}} {
		for n := range 24 {
			for _, network := range networks[:2] {
				r.say(network, "chief", 4, step.word, fmt.Sprint("road/a", n), fmt.Sprint("road/b", n+step.shift), 2)
			}
		}
	}
	want := []string{"road/a11", "road/a12", "road/a13", "road/b11", "road/b12", "road/b13"}
	for _, id := range []string{"road/a12", "road/b12"} {
		if ids := slices.Sorted(slices.Values(sameas.Reach(id, true, r.node))); !slices.Equal(ids, want) {
			t.Errorf("%s leads to %v", id, ids)
		}
	}
}

func TestAnUndoneChainOfDifferentSignersIsFollowedToItsEnd(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)()
	for _, word := range []string{"same", "undo"} {
		for n := 1; n < sameas.MaxIDs; n++ {
			for _, network := range networks[n%2:][:2] {
				r.say(network, "chief", 4, word, fmt.Sprint("road/", n-1), fmt.Sprint("road/", n), 2)
			}
		}
	}
	if ids, cutShort := sameas.KinIn(nil, "road/0", r.node); len(ids) != sameas.MaxIDs || cutShort {
		t.Errorf("it leads to %v", ids)
	}
}
