package sites

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/standing"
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
func (t *Tracker) runSightings(ctx context.Context) {
	for {
		changed := t.Routes.Changed()
		for _, origin := range t.Board.State().Others() {
			for _, gateway := range t.Routes.Refusing(origin) {
				t.sighted.Store(sighting{origin, gateway}, time.Now())
			}
		}
		for seen, at := range t.sighted.Range {
			t.reviewSighting(seen.(sighting), at.(time.Time))
		}
		if !host.Pause(ctx, time.Second, changed) {
			return
		}
	}
}

// Sightings returns the keys of those that this store remembers, for a peer to Hear.
func (t *Tracker) Sightings() (keys []string) {
	for seen := range t.sighted.Range {
		keys = append(keys, seen.(sighting).key())
	}
	return keys
}

// Hear takes only those that stand, or stores would hand one back and forth for ever.
func (t *Tracker) Hear(keys []string) {
	for _, key := range keys {
		if seen, ok := sightingOf(key); ok && t.sightingStands(seen) {
			t.sighted.Store(seen, time.Now())
		}
	}
}

func (t *Tracker) sightingStands(seen sighting) bool {
	_, named := peers.LayoutOf(t.Board.State().MapsInUse()).Now.Node(seen.gateway)
	return named && t.Board.State().EverMember(seen.origin) && !slices.Contains(t.Routes.NotRefusing(seen.origin), seen.gateway)
}

func (t *Tracker) reviewSighting(seen sighting, at time.Time) {
	stands := t.sightingStands(seen)
	held := stands || time.Since(at) < secondSiteDialsWithin
	if t.Notes.NoteSite(seen.key(), standing.SiteNote{Held: held}); stands {
		t.sighted.Store(seen, time.Now())
	} else if !held {
		t.sighted.Delete(seen)
	}
	if stands && !slices.Contains(t.Routes.Refusing(seen.origin), seen.gateway) {
		t.Alarms.Raise(route.AlarmCopied, seen.key(), "%s was refusing a second site of %s when it last answered, so that network's import point stands still. "+
			"Start the gateway, or drain it.", seen.gateway, seen.origin)
	} else {
		t.Alarms.Clear(route.AlarmCopied, seen.key())
	}
}

func (t *Tracker) hasSecondSite(origin string) bool {
	if len(t.Routes.Refusing(origin)) > 0 {
		return true
	}
	for seen := range t.sighted.Range {
		if seen.(sighting).origin == origin {
			return true
		}
	}
	return false
}
