package metadata

import (
	"reflect"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// A site that is rebuilt from an old folder lacks the later maps of the site that it has taken over from. Those come with the former machines' hand-over,
// and would move the network's data back onto them. So they are forsaken, and the stores that only they name are former stores.
// That takes the stores' word that they went on without those maps. Stores that have kept their disks need them, whatever the folder knew.

// forsake takes those maps out of home's, which are sorted by ID, and returns them apart.
func (s *builder) forsake(maps []*placement.Map) (kept, forsaken []*placement.Map) {
	for _, e := range s.byKind[kindSite] {
		takeover := e.body.(*site)
		if placed := s.held[takeover.needs()]; e.Anchor == s.home && placed != nil && placed.Kind == kindAddresses {
			forsaken = append(forsaken, s.forsakenAt(takeover.Number, placed.body.(*addresses).Maps, maps)...)
		}
	}
	return slices.DeleteFunc(maps, func(m *placement.Map) bool { return slices.Contains(forsaken, m) }), forsaken
}

// forsakenAt returns those of some maps that one takeover forsakes, given those that it knew.
func (s *builder) forsakenAt(site uint64, known []placement.ID, maps []*placement.Map) []*placement.Map {
	last := slices.IndexFunc(maps, func(m *placement.Map) bool { return len(known) > 0 && m.ID == known[len(known)-1] })
	if last < 0 || !s.wentOnUnder(site, maps[last].ID) {
		return nil
	}
	var signedSince []placement.ID
	for _, e := range s.byKind[kindMap] {
		if l := e.body.(*layout); l.Site >= site {
			signedSince = append(signedSince, l.m.ID)
		}
	}
	return slices.DeleteFunc(slices.Clone(maps), func(m *placement.Map) bool {
		return m.ID < known[0] || slices.Contains(known, m.ID) || slices.Contains(signedSince, m.ID) || reflect.DeepEqual(m.Partitions, maps[last].Partitions)
	})
}

// wentOnUnder reports whether the stores of a site have declared every partition lost while they knew of no map after one.
func (s *builder) wentOnUnder(site uint64, m placement.ID) bool {
	var lost record.PartitionSet
	for _, e := range s.byKind[kindLoss] {
		if l := e.body.(*Loss); l.Map == m && max(l.Site, l.NeedsSite) == site && !l.RolledBack && l.Suspicion == nil {
			for _, p := range l.Partitions {
				lost[p] = true
			}
		}
	}
	return !slices.Contains(lost[:], false)
}
