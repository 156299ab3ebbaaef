package metadata

import (
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/mvregister"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// inForceStatement is the kind of statement by which a network that has lost data says which map it runs under.
// Partners may hold later ones, whose stores are gone.
const inForceStatement = "map-in-force"

type mapInForce struct {
	mvregister.Edit
	Map placement.ID
}

// deriveStatedMaps finds, for each network, the statements of its map that stand.
func (s *builder) deriveStatedMaps() {
	s.statedMaps = map[string][]mapInForce{}
	for _, st := range s.Statements(inForceStatement) {
		if m := (mapInForce{}); st.Shared && wire.Unmarshal(st.Body, &m) == nil {
			s.statedMaps[st.Network] = append(s.statedMaps[st.Network], m)
		}
	}
	for network, all := range s.statedMaps {
		s.statedMaps[network] = mvregister.Standing(all)
	}
}

// statedMap returns the map under which another network says that it runs, or nil.
func (s *State) statedMap(network string) *placement.Map {
	for _, stated := range s.statedMaps[network] {
		if i := slices.IndexFunc(s.rosters[network], func(m *placement.Map) bool { return m.ID == stated.Map }); i >= 0 {
			return s.rosters[network][i]
		}
	}
	return nil
}

// OwesMap reports whether partners may be going by another map than the one in force, and have yet to be told.
func (s *State) OwesMap() bool {
	now := s.Map(s.Home())
	if now == nil || len(s.others) == 0 {
		return false
	}
	if stated := s.statedMaps[s.Home()]; len(stated) > 0 {
		return slices.ContainsFunc(stated, func(m mapInForce) bool { return m.Map != now.ID.Root() })
	}
	return len(s.allLosses) > 0 || len(s.Statements(leftOut)) > 0 || slices.ContainsFunc(s.byKind[kindRoster], func(e *entry) bool {
		return e.Anchor == s.home && !slices.ContainsFunc(s.signed, func(m *placement.Map) bool { return m.ID == e.body.(*layout).m.ID })
	})
}

// StateMap returns the statement that tells partners of the map in force, if home OwesMap.
func (s *State) StateMap(id *trust.Identity) []Document {
	if !s.OwesMap() {
		return nil
	}
	body := mapInForce{mvregister.Replace(s.statedMaps[s.Home()]), s.Map(s.Home()).ID.Root()}
	return []Document{NewStatement(id, inForceStatement, wire.MustMarshal(body), true)}
}
