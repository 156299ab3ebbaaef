package placement

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"example.org/entente/internal/base/wire"
)

// sixInZones returns a map whose first partition is on s000, s001 and s002. Store i+3 is in the zone of store i.
func sixInZones(t *testing.T) *Map {
	m := plan(t, nil, Map{Copies: 3, Stores: stores(6, 3), Gateways: []Node{{Name: "g"}}})
	m.Partitions[0] = []string{"s000", "s001", "s002"}
	return m
}

func TestARepairOnlyMovesAMinorityToFreeZones(t *testing.T) {
	m := sixInZones(t)
	for name, moves := range map[string][]Move{
		"nothing":              nil,
		"to another's zone":    {{0, "s000", "s004"}},
		"to a replica":         {{0, "s000", "s001"}},
		"to itself":            {{0, "s000", "s000"}},
		"to a stranger":        {{0, "s000", "thief"}},
		"to a gateway":         {{0, "s000", "g"}},
		"what it does not own": {{0, "s003", "s000"}},
		"one replica twice":    {{0, "s000", "s003"}, {0, "s000", "s003"}},
		"a majority":           {{0, "s000", "s003"}, {0, "s001", "s004"}},
	} {
		if _, err := m.Apply(&Repair{m.ID, 1, moves}); err == nil {
			t.Errorf("a repair may move %s", name)
		}
	}
	next, err := m.Apply(&Repair{m.ID, 1, []Move{{0, "s000", "s003"}}})
	if err != nil || !slices.Equal(next.Replicas(0), []string{"s001", "s002", "s003"}) || !m.Holds("s000", 0) || next.Root() != m || next.First() {
		t.Errorf("the repair gives %+v, %v", next, err)
	}
}

func TestARepairRanksBetweenTheRootsMaps(t *testing.T) {
	first := sixInZones(t)
	repair := func(number int) ID { return (&Repair{Parent: first.ID, Number: number}).ID() }
	ids := []ID{"", first.ID, repair(1), repair(256), repair(MaxVersion), IDFromWord(first.ID.word(0) + 1), plan(t, first, *first).ID}
	if !slices.IsSorted(ids) {
		t.Errorf("%v are not in order", ids)
	}
	var fromCBOR, fromJSON []ID
	text, _ := json.Marshal(ids)
	if wire.Unmarshal(wire.MustMarshal(ids), &fromCBOR) != nil || json.Unmarshal(text, &fromJSON) != nil || !slices.Equal(fromCBOR, ids) || !slices.Equal(fromJSON, ids) {
		t.Errorf("%v came back as %v and %v", ids, fromCBOR, fromJSON)
	}
	if !bytes.Equal(wire.MustMarshal(IDFromWord(2<<40|7)), wire.MustMarshal(uint64(2<<40|7))) {
		t.Error("the ID of a root's map is no longer stored as an integer")
	}
}
