package store

import (
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/host"
)

// A gateway forgets a partner's second site when it restarts, and says nothing while it is down. So the stores remember, and tell each other.

// secondSiteDialsWithin is longer than two sites take to find a gateway that has come back.
const secondSiteDialsWithin = time.Minute

// A sighting is a gateway's word that it refuses a second site of a network.
type sighting struct{ origin, gateway string }

// key is the sighting's among the site notes. No name has a space.
func (seen sighting) key() string { return seen.origin + " at " + seen.gateway }

func sightingOf(key string) (seen sighting, ok bool) {
	seen.origin, seen.gateway, ok = strings.Cut(key, " at ")
	return seen, ok
}

// runSightings keeps each until its gateway has been answering for a while without it, or has left the map.
func (s *Store) runSightings() {
	for {
		changed := s.Routes.Changed()
		for _, origin := range s.Board.State().Others() {
			for _, gateway := range s.Routes.Refusing(origin) {
				s.sighted.Store(sighting{origin, gateway}, time.Now())
			}
		}
		for seen, at := range s.sighted.Range {
			s.reviewSighting(seen.(sighting), at.(time.Time))
		}
		if !host.Pause(s.ctx, time.Second, changed) {
			return
		}
	}
}

func (s *Store) sightings() (keys []string) {
	for seen := range s.sighted.Range {
		keys = append(keys, seen.(sighting).key())
	}
	return keys
}

// hearSightings takes only those that stand, or stores would hand one back and forth for ever.
func (s *Store) hearSightings(keys []string) {
	for _, key := range keys {
		if seen, ok := sightingOf(key); ok && s.sightingStands(seen) {
			s.sighted.Store(seen, time.Now())
		}
	}
}

func (s *Store) sightingStands(seen sighting) bool {
	_, named := s.layout().Now.Node(seen.gateway)
	return named && s.Board.State().EverMember(seen.origin) && !slices.Contains(s.Routes.NotRefusing(seen.origin), seen.gateway)
}

func (s *Store) reviewSighting(seen sighting, at time.Time) {
	stands := s.sightingStands(seen)
	held := stands || time.Since(at) < secondSiteDialsWithin
	if s.standing.noteSite(seen.key(), siteNote{Held: held}); stands {
		s.sighted.Store(seen, time.Now())
	} else if !held {
		s.sighted.Delete(seen)
	}
	if stands && !slices.Contains(s.Routes.Refusing(seen.origin), seen.gateway) {
		s.Alarms.Raise(route.AlarmCopied, seen.key(), "%s was refusing a second site of %s when it last answered, so that network's import point stands still. "+
			"Start the gateway, or drain it.", seen.gateway, seen.origin)
	} else {
		s.Alarms.Clear(route.AlarmCopied, seen.key())
	}
}

func (s *Store) hasSecondSite(origin string) bool {
	if len(s.Routes.Refusing(origin)) > 0 {
		return true
	}
	for seen := range s.sighted.Range {
		if seen.(sighting).origin == origin {
			return true
		}
	}
	return false
}
