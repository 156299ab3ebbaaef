package metadata_test

import (
	"encoding/json"
	"strings"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/testkit/knownissue"
)

// Each roster is padded to stand for many.
func TestAPartnersNewestRosterIsTakenHoweverManyCameBefore(t *testing.T) {
	t.Parallel()
	a, b := allies()
	state, next := a.State, *b.State.LatestMap()
	for len(state.RefusedRosters()[b.Name()]) == 0 && next.Version < 100 {
		next.Version++
		docs := metadata.NewMap(b.Root, &next)
		var roster map[string]any
		check(json.Unmarshal(must(docs[1].Open()).Body, &roster))
		roster["padding"] = strings.Repeat("x", 1_000_000)
		state = must(state.AddShared(metadata.NewSettled(store(b), must(b.State.Add(docs...)).LatestMap().ID)))
		state, _ = state.AddShared(b.Root.Document("roster", roster)) // the last is refused
	}
	refused := state.RefusedRosters()[b.Name()]
	knownissue.Shows(t, "rosters-fill-their-reserve", len(refused) > 0, "of %d maps, the rosters of %v are refused", next.Version, refused)
}
